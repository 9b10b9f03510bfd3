"""`attribute` and `bbox` must select past rows by the device's description at their time.

A meter measures at North's weir, and is then moved to South's ranch. Totals of the time before the move
must not change. control: it is not moved.
"""

import time

from clusters import start_cluster
from commands import parse_csv
from harness import (
    IS_CONTROL,
    check_condition,
    format_time,
    require_condition,
    run_main,
    write_temporary_table,
)

HEADER = "id,site,variables,units,sample period,owner,latitude,longitude\n"
SELECTIONS = [
    "attribute=owner:North",
    "attribute=owner:South",
    "bbox=-115,43.9,-114,44.5",
    "bbox=-113,41.9,-112,42.5",
]


def main():
    cluster = start_cluster(
        HEADER + "meter,weir,discharge,m3/s,1s,North,44.1,-114.3\n"
        "north-2,canal,discharge,m3/s,1s,North,44.2,-114.4\nsouth-2,well,discharge,m3/s,1s,South,42.2,-112.4\n"
    )
    from_s = time.time()
    cluster.run_fleet("12s")
    period = f"variable=discharge&from={format_time(from_s)}&to={format_time(time.time())}"
    require_condition(cluster.wait_until_verified(), "the readings do not verify")
    time.sleep(6)

    def fetch_totals(selection):
        status, body = cluster.fetch_url(f"/api/v1/totals?{selection}&{period}")
        require_condition(status == 200, f"totals?{selection} has status {status}: {body[:200]}")
        return {row["site"]: row["total"] for row in parse_csv(body.decode())}

    expected = {selection: fetch_totals(selection) for selection in SELECTIONS}
    if not IS_CONTROL:
        table = write_temporary_table(
            "id,site,owner,latitude,longitude\nmeter,ranch,South,42.1,-112.3\n"
        )
        cluster.run_command("add", "--sensors-file", table, "--update", "--yes")
    time.sleep(6)
    for selection in SELECTIONS:
        totals = fetch_totals(selection)
        check_condition(
            totals == expected[selection],
            f"totals?{selection} of the earlier time: {totals}; before the move {expected[selection]}",
        )


run_main(main)
