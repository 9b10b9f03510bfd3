"""`exhibit` must succeed if its range ends while a device is at another site, and a spare is moved in during that absence.

control: the spare is not moved.
"""

import time

from clusters import SENSOR_TABLE_HEADER, start_cluster
from commands import describe_result, get_total, replay_slowly, write_file
from harness import IS_CONTROL, check_condition, format_time, log_message, run_main


def move_sensor(cluster, sensor, site):
    table = write_file(cluster, "move.csv", f"id,site\n{sensor},{site}\n")
    cluster.run_command("add", "--sensors-file", table, "--update", "--reason", "Moved", "--yes")
    time.sleep(13)  # The amendment applies from about 10 s after its attestation.


def main():
    cluster = start_cluster(
        SENSOR_TABLE_HEADER + "meter,weir,discharge,m3/s,1s\nspare,store,discharge,m3/s,1s\n"
    )
    first_ms = replay_slowly(cluster, "meter", [2, 3])[0]
    move_sensor(cluster, "meter", "workshop")
    options = [
        "--site",
        "weir",
        "--from",
        format_time(first_ms / 1000),
        "--to",
        format_time(time.time()),
    ]
    time.sleep(3)
    if not IS_CONTROL:
        move_sensor(cluster, "spare", "weir")
        move_sensor(cluster, "spare", "store")
    move_sensor(cluster, "meter", "weir")

    log_message("total:", get_total(cluster, *options, "--variable", "discharge")["total"])
    for name, total_options in ("rows", []), ("totals", ["--total", "discharge"]):
        result = cluster.run_command(
            "exhibit", *options, *total_options, "--output", name, check=False
        )
        check_condition(result.returncode == 0, f"exhibit of {name}: {describe_result(result)}")


run_main(main)
