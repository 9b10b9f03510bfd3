"""`query` must verify each reading that the archive verifies. Four stations are declared; control: two."""

import time

from archives import get_archive_path, wait_until_archived
from clusters import start_cluster
from commands import parse_csv
from harness import IS_CONTROL, STATIONS, check_condition, format_time, get_verified_keys, run_main


def main():
    cluster = start_cluster("id,site,variable,unit,sample period\nmeter,pump,discharge,m3/s,1s\n")
    cluster.start_fleet()
    start_s = time.time()
    wait_until_archived(cluster, start_s + 45)
    for station in STATIONS[: 2 if IS_CONTROL else 4]:
        cluster.run_command(
            "declare", "--station", station, "--at", "now", "--reason", "test", "--yes"
        )
    time.sleep(12)
    selection = [
        "--site",
        "pump",
        "--from",
        format_time(start_s),
        "--to",
        format_time(start_s + 35),
    ]
    archive = ["--archive", get_archive_path(cluster)]
    cluster.run_command("exhibit", *selection, *archive, "--output", "exhibit", check=False)
    with open(cluster.get_path("exhibit", "readings.csv")) as table:
        archived_keys = get_verified_keys(parse_csv(table.read()))
    exit_code, rows = cluster.query_rows(*selection)
    if exit_code or not archived_keys:
        raise RuntimeError(
            f"{len(archived_keys)} verified rows in the archive; {cluster.last_error}"
        )
    live_keys = get_verified_keys(rows)
    check_condition(
        archived_keys <= live_keys,
        f"verified rows: {len(live_keys)} at the stations, {len(archived_keys)} in the archive",
    )


run_main(main)
