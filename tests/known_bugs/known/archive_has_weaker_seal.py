"""The archive must prove every sealed reading that the cell still proves (V10; J20). Four stations are declared; control: two."""

import time

from harness import STATIONS, check_condition, format_time, get_verified_keys, log_message, run_main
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
    original, original_keys = (
        get_total(cluster, *options),
        get_verified_keys(cluster.query_rows()[1]),
    )
    log_message("before:", original["coverage"])
    time.sleep(10)
    for station in STATIONS[: 2 if IS_CONTROL else 4]:
        cluster.run_command(
            "declare", "--station", station, "--at", "now", "--reason", "test", "--yes"
        )
    time.sleep(15)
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
    cluster.run_command("exhibit", *selection, *archive, "--output", "exhibit", check=False)
    with open(cluster.get_path("exhibit", "readings.csv")) as table:
        archived_keys = get_verified_keys(parse_csv(table.read()))
    live_keys = get_verified_keys(cluster.query_rows(*selection)[1])
    check_condition(
        live_keys <= archived_keys <= original_keys,
        f"verified rows: {len(live_keys)} at the stations, {len(archived_keys)} in the archive, {len(original_keys)} before",
    )


run_main(main)
