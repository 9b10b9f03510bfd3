"""After `recover-cell` and `restore`, every sensor's new readings must verify, also if one old archived seal is damaged.

sensor-0 reports throughout, sensor-1 only at first, and sensor-2 is a spare that first reports after the recovery.
The archive has over 48 seals. All members are lost; a numeric argument sets another count.
header: the damage is in the header, so nothing tells which sensors the seal has.
remedy: the operator deletes the damaged file, repeats both commands and restarts the stations.
control: no seal is damaged.
"""

import glob
import os
import sys
import time

from harness import (
    IS_CONTROL,
    STATIONS,
    check_condition,
    count_verdicts,
    format_time,
    log_message,
    require_condition,
    run_main,
    wait_until,
)
from local_cluster import create_cluster

LOST_COUNT = next((int(argument) for argument in sys.argv[1:] if argument.isdigit()), 7)


def main():
    cluster = create_cluster(
        "--sensors",
        3,
        "--sample-period",
        "500ms",
        "--window-length",
        1,
        "--seal-interval",
        "1s",
        "--testimony-interval",
        "200ms",
        clock_offset_s=-3 * 3600,
    )

    def list_seals():
        return sorted(glob.glob(cluster.deployment + "/gateway/archive/**/*.seal", recursive=True))

    cluster.run_command("up")
    sensor = cluster.start_command("sensor", "--id", "sensor-0")
    cluster.run_command("sensor", "--id", "sensor-1", "--duration", "3s")
    require_condition(
        wait_until(lambda: len(list_seals()) >= 66, 200), f"only {len(list_seals())} seals"
    )
    sensor.terminate()
    sensor.wait()
    time.sleep(8)
    cluster.run_command("down")
    lost_s, cluster.clock_offset_s = cluster.get_time(), 0
    if not IS_CONTROL:
        with open(list_seals()[12], "r+b") as seal_file:
            content = bytearray(seal_file.read())
            content[20 if "header" in sys.argv[1:] else -20] ^= 1
            seal_file.seek(0)
            seal_file.write(content)
    for survivor in STATIONS[LOST_COUNT:]:
        cluster.start_command("station", "--id", survivor)
    time.sleep(3)
    result = cluster.run_command(
        "recover-cell",
        "--lost",
        *STATIONS[:LOST_COUNT],
        "--reason",
        "Wildfire",
        "--yes",
        "--trust-local-clock",
        "--last-running",
        format_time(lost_s),
    )
    log_message(len(list_seals()), "seals; recover-cell:", result.stderr[-600:])
    cluster.run_command("up", "--no-gateway")
    result = cluster.run_command("restore", check=False)
    log_message("restore:", result.returncode, result.stdout[-600:], result.stderr[-900:])
    if "remedy" in sys.argv[1:]:
        os.remove(list_seals()[12])
        for command in (
            (
                "recover-cell",
                "--lost",
                *STATIONS[:LOST_COUNT],
                "--reason",
                "Wildfire",
                "--yes",
                "--archive",
                cluster.deployment + "/gateway/archive",
            ),
            ("restore",),
            ("down",),
            ("up", "--no-gateway"),
        ):
            result = cluster.run_command(*command, check=False)
            log_message(command[0], result.returncode, result.stderr[-300:])
    cluster.run_command("migrate", check=False)
    start_s = time.time()
    log_message("fleet:", cluster.run_fleet("20s", check=False).stdout[-300:])
    time.sleep(40)
    for name in ("sensor-0", "sensor-1", "sensor-2"):
        _code, rows = cluster.query_rows("--sensor", name, "--from", format_time(start_s))
        require_condition(rows, f"no rows of {name}: {cluster.last_error}")
        check_condition(
            all(row["verdict"] == "verified" for row in rows),
            f"{name} after the restore: {count_verdicts(rows)}",
        )
    log_message(cluster.run_command("status", check=False).stdout[-1200:])


run_main(main)
