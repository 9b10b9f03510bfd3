"""G7: `attribute` and `bbox` must narrow the selection of `totals`, or be refused. With `control`, `site` alone selects."""

import atexit
import os
import sys
import tempfile

from harness import Cluster, check_condition, run_main


def main():
    table_path = tempfile.mktemp(".csv", dir=os.environ.get("PROMISE_WORK_DIRECTORY"))
    with open(table_path, "w") as table:
        table.write(
            "id,site,variables,units,sample period,lat,lon,owner\n"
            "sensor-0,site-0,discharge,m3/s,1s,40,-100,ranch\nsensor-1,site-1,discharge,m3/s,1s,41,-101,city\n"
        )
    atexit.register(os.remove, table_path)
    cluster = Cluster("--stations", 7, "--sensors-file", table_path)
    cluster.start_stations()
    cluster.run_fleet("5s")
    if not cluster.wait_until_verified():
        raise RuntimeError("the readings are not verified")
    selections = (
        ["site=site-0"]
        if "control" in sys.argv
        else [
            "site=site-0&site=site-1&" + condition
            for condition in ("attribute=owner:ranch", "bbox=-100.5,39,-99,40.5")
        ]
    )
    for selection in selections:
        sites = {}
        for endpoint in ("readings", "totals"):
            status, rows = cluster.fetch_rows(f"/api/v1/{endpoint}?variable=discharge&{selection}")
            sites[endpoint] = sorted({row["site"] for row in rows})
        check_condition(
            status == 400 or sites["totals"] == sites["readings"],
            f"{selection}: status {status}; sites by endpoint: {sites}",
        )


run_main(main)
