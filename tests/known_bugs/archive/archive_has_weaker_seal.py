"""The archive must prove every sealed reading that the cell still proves. Four stations are declared; control: two.

With five declared stations, it must prove less than before the declarations.
"""

import time

from archives import get_archive_path, wait_until_archived
from clusters import start_cluster
from commands import get_last_line, get_total, parse_csv
from harness import (
    IS_CONTROL,
    STATIONS,
    check_condition,
    format_time,
    get_verified_keys,
    log_message,
    run_main,
)


def declare_stations(cluster, stations, at):
    for station in stations:
        cluster.run_command(
            "declare", "--station", station, "--at", at, "--reason", "test", "--yes"
        )
    time.sleep(15)


def export_rows(cluster, output_directory, *options):
    cluster.run_command("exhibit", *options, "--output", output_directory, check=False)
    with open(cluster.get_path(output_directory, "readings.csv")) as table:
        return parse_csv(table.read())


def main():
    cluster = start_cluster("id,site,variable,unit,sample period\nmeter,pump,discharge,m3/s,1s\n")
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
    original, original_keys = (
        get_total(cluster, *options),
        get_verified_keys(cluster.query_rows()[1]),
    )
    log_message("before:", original["coverage"])
    time.sleep(10)
    declare_stations(cluster, STATIONS[: 2 if IS_CONTROL else 4], "now")
    expected = get_total(cluster, *options)
    archive = ["--archive", get_archive_path(cluster)]
    result = cluster.run_command("total", *options, *archive, check=False)
    row = (parse_csv(result.stdout) or [{}])[0]
    # The archive merges the signatures of all copies, so it can prove more than one reader of the stations.
    totals = [expected["total"] or 0, row.get("total") or -1, original["total"]]
    check_condition(
        float(totals[0]) <= float(totals[1]) <= float(totals[2]),
        f"stations: {expected['total']} at coverage {expected['coverage']}; archive: {row.get('total')} at {row.get('coverage')}; {get_last_line(result)}",
    )
    selection = ["--site", "pump", *options[4:]]
    archived_keys = get_verified_keys(export_rows(cluster, "exhibit", *selection, *archive))
    live_keys = get_verified_keys(cluster.query_rows(*selection)[1])
    check_condition(
        live_keys <= archived_keys <= original_keys,
        f"verified rows: {len(live_keys)} at the stations, {len(archived_keys)} in the archive, {len(original_keys)} before",
    )
    # A declaration voids no signature of an earlier key period, and one may have ended since `start`.
    declare_stations(cluster, STATIONS[:5], format_time(start))
    rows = export_rows(cluster, "five-declared", *selection, *archive)
    remaining_keys = get_verified_keys(rows)
    log_message(
        f"five declared: {len(remaining_keys)} of {len(rows)} rows; earlier: {len(archived_keys)}"
    )
    check_condition(
        bool(rows) and not remaining_keys,
        f"with five declared stations, the archive verifies {len(remaining_keys)} of {len(rows)} rows; expected none",
    )
    result = cluster.run_command("total", *options, *archive, check=False)
    row = (parse_csv(result.stdout) or [{}])[0]
    check_condition(
        bool(row) and float(row["total"] or 0) < float(original["total"]),
        f"with five declared stations, the archive's total is {row.get('total')}; expected less than {original['total']}; {get_last_line(result)}",
    )


run_main(main)
