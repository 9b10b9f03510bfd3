"""The archive must prove every sealed reading that the cell still proves (V10; J20). Four stations are declared; control: two."""

import time

from harness import STATIONS, check_condition, format_time, log_message, run_main
from known_helpers import (
    IS_CONTROL,
    create_cluster,
    get_archive_path,
    get_last_line,
    get_total,
    parse_csv,
    wait_until_archived,
)


def main():
    cluster = create_cluster("id,site,variable,unit,sample period\nmeter,pump,discharge,m3/s,1s\n")
    cluster.start_fleet()
    start = time.time() + 4
    wait_until_archived(cluster, start + 40)
    options = [
        "--site",
        "pump",
        "--variable",
        "discharge",
        "--from",
        format_time(start),
        "--to",
        format_time(start + 35),
    ]
    log_message("before:", get_total(cluster, *options)["coverage"])
    time.sleep(10)
    for station in STATIONS[: 2 if IS_CONTROL else 4]:
        cluster.run_command(
            "declare", "--station", station, "--at", "now", "--reason", "test", "--yes"
        )
    time.sleep(15)
    expected = get_total(cluster, *options)
    result = cluster.run_command(
        "total", *options, "--archive", get_archive_path(cluster), check=False
    )
    row = (parse_csv(result.stdout) or [{}])[0]
    check_condition(
        row.get("total") == expected["total"],
        f"stations: {expected['total']} at coverage {expected['coverage']}; archive: {row.get('total')} at {row.get('coverage')}; {get_last_line(result)}",
    )


run_main(main)
