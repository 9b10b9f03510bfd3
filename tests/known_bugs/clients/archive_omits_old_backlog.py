"""Q16, E16: `total --archive` must not omit readings that were verified and sealed before the as-of time that it prints.

A backlog that is 3 days old arrives and is sealed alone. Fresh readings follow, and get checkpoints. With `control`, the seal of the
backlog also has a fresh reading.
"""

import time

from exhibit_helpers import IS_CONTROL, get_archive_path, get_total, parse_csv, wait_until_archived
from harness import (
    Cluster,
    check_condition,
    create_sensors_file,
    format_time,
    log_message,
    run_main,
)
from scripted_sensor import ScriptedSensor


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors-file",
        create_sensors_file(["5m", "5m"]),
        "--window-length",
        1,
        "--seal-interval",
        "3s",
        "--testimony-interval",
        "500ms",
        clock_offset_s=-4 * 86400,
    )
    cluster.clock_offset_s = 0
    cluster.start_stations()
    gauge, other, start_s = (
        ScriptedSensor(cluster, 0),
        ScriptedSensor(cluster, 1),
        int(time.time()) - 3 * 86400,
    )
    blocks = [
        gauge.create_block((start_s + index * 300) * 1000, ["900" if 4 <= index < 8 else "1"])
        for index in range(12)
    ]

    def send_fresh_reading():
        other.send_blocks([other.create_block(int(time.time() * 1000), ["1"])])

    def archive_fresh_readings():
        time_s = time.time()
        for _ in range(12):
            send_fresh_reading()
            time.sleep(1)
        wait_until_archived(cluster, time_s)

    send_fresh_reading()
    gauge.send_blocks(blocks[:4] + blocks[8:])
    archive_fresh_readings()
    time.sleep(12)
    for step in range(60):
        if IS_CONTROL:
            send_fresh_reading()
        if step == 20:
            gauge.send_blocks(blocks[4:8])
        time.sleep(0.25)
    options = [
        "--site",
        "site-0",
        "--variable",
        "discharge",
        "--from",
        format_time(start_s),
        "--to",
        format_time(start_s + 3600),
    ]
    expected = get_total(cluster, *options)["total"]
    log_message(f"the stations' total is {expected} m3 at {format_time(time.time())}")
    archive_fresh_readings()
    time.sleep(10)
    result = cluster.run_command(
        "total", *options, "--archive", get_archive_path(cluster), check=False
    )
    check_condition(
        result.returncode or parse_csv(result.stdout)[0]["total"] == expected,
        f"total --archive exits {result.returncode}: {result.stdout.splitlines()[1:]} {result.stderr}",
    )


run_main(main)
