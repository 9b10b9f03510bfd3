"""A declared station's disk must not count as erased, also if the declaration follows the statement about it.

Three dead stations of other hosts are replaced while the sensor is paused. station-0 is recorded as erased and then
declared, so three disks can forge, and no successor may vouch with an inherited secret. The sensor's next readings have
only the former keys, so they must stay pending. control: the declaration precedes the statement.
"""

import signal
import time

from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    count_verdicts,
    format_time,
    get_verified_keys,
    read_history,
    require_condition,
    run_main,
    wait_until,
)


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        1,
        "--sample-period",
        "1s",
        "--window-length",
        1,
        "--audible-stations",
        7,
        "--testimony-interval",
        "500ms",
    )
    cluster.run_command("up", "--no-gateway")
    fleet = cluster.start_fleet()
    require_condition(wait_until(lambda: len(read_history(cluster.history)[1]) >= 3, 60), "no acks")
    fleet.send_signal(signal.SIGSTOP)
    for station in STATIONS[:3]:
        cluster.stop_stations(station)
        cluster.run_command("export-station", "--id", station, "--output", f"disk-{station}")
        cluster.run_command(
            "replace-station", "--id", station, "--reason=Dead", "--yes", "--no-wait"
        )
        time.sleep(3)
    commands = [
        ("replace-station", "--id", "station-0", "--reason=Burnt", "--disks-destroyed", "--yes"),
        ("declare", "--station", "station-0", "--at", "now", "--reason=Disk stolen", "--yes"),
    ]
    for command in reversed(commands) if IS_CONTROL else commands:
        cluster.run_command(*command)
    cluster.run_command("down")
    start_s = time.time()
    fleet.send_signal(signal.SIGCONT)
    time.sleep(8)
    selection = ("--all", "--from", format_time(start_s), "--to", format_time(time.time()))
    cluster.run_command("up", "--no-gateway")
    require_condition(
        wait_until(lambda: len(cluster.query_rows(*selection)[1]) >= 5, 60), "no rows"
    )
    time.sleep(15)
    rows = cluster.query_rows(*selection)[1]
    check_condition(
        not get_verified_keys(rows), f"readings with the former keys: {count_verdicts(rows)}"
    )


run_main(main)
