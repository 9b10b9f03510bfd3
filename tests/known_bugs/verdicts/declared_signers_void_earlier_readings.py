"""Readings that were verified before stations were captured must stay verified when those are declared.

The readings verify in one key period. Five members seal them in the next, while two are off, and three stations are declared from a time in that period.
control: the seal interval is a day, so the testimony of the earlier period is still there.
"""

import time

from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    count_verdicts,
    format_time,
    get_row_key,
    get_verified_keys,
    log_message,
    run_main,
    wait_until,
)


def main():
    # The stations start 75 s before a key period ends; periods are the hours of UTC.
    offset_s = 3600 - int(time.time()) % 3600 + 3600 - 45
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        3,
        "--sample-period",
        "1s",
        "--window-length",
        1,
        "--testimony-interval",
        "1s",
        "--seal-interval",
        "1d" if IS_CONTROL else "10m",
        clock_offset_s=offset_s - 1800,
    )
    cluster.clock_offset_s = offset_s - 30
    cluster.run_command("up", "--no-gateway")
    cluster.run_fleet("8s")
    cluster.wait_until_verified()
    verified = get_verified_keys(cluster.query_rows()[1])
    log_message(
        len(verified),
        "verified at",
        format_time(cluster.get_time()),
        "; seals",
        len(cluster.list_segments("station-6", "seal")),
    )
    cluster.run_command("down")
    cluster.clock_offset_s += 1500
    cluster.run_command(
        "up", *[part for station in STATIONS[:5] for part in ("--station", station)]
    )
    cluster.run_fleet("5s")
    wait_until(lambda: cluster.list_segments("station-0", "seal"), 20 if IS_CONTROL else 150)
    cluster.run_command("up", "--no-gateway")
    time.sleep(15)
    log_message(
        "declaring at",
        format_time(cluster.get_time()),
        "; seals",
        len(cluster.list_segments("station-6", "seal")),
    )
    for count, station in enumerate(STATIONS[:3], 1):
        cluster.run_command(
            "declare", "--station", station, "--at", "now", "--reason", "test", "--yes"
        )
        rows = [row for row in cluster.query_rows()[1] if get_row_key(row) in verified]
        check_condition(
            get_verified_keys(rows) == verified, f"{count} declared: {count_verdicts(rows)}"
        )


run_main(main)
