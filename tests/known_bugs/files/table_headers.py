"""A table's header must be understood, or refused with the cause.

sample_period: the sample period is in a column `Frequency`. control: in `sample period`.
rating_unit: `--unit cfs` agrees with a header's `cubic feet per second`. control: the header has `cfs`.
"""

import json
import sys

from exhibit_helpers import create_cluster, get_last_line, write_file
from harness import check_condition, run_main, wait_until

IS_CONTROL = "control" in sys.argv


def check_sample_period(cluster):
    column = "sample period" if IS_CONTROL else "Frequency"
    path = write_file(
        cluster, "new.csv", f"id,site,variable,unit,{column}\nnew,canal,stage,ft,5 min\n"
    )
    result = cluster.run_command("add", "--sensors-file", path, check=False)
    if result.returncode:
        check_condition(column in result.stderr, f"add: {get_last_line(result)}")
        return
    if not wait_until(lambda: cluster.fetch_url("/api/v1/sensors/new")[0] == 200, 30):
        raise RuntimeError("the gateway lacks the new sensor after 30 s")
    period_ms = json.loads(cluster.fetch_url("/api/v1/sensors/new")[1])["sample_period_ms"]
    check_condition(period_ms == 300_000, f"5 min is registered as {period_ms} ms")


def check_rating_unit(cluster):
    unit = "cfs" if IS_CONTROL else "cubic feet per second"
    path = write_file(cluster, "rating.csv", f"Stage (ft),Discharge ({unit})\n1,10\n2,40\n")
    result = cluster.run_command(
        *("rating", "add", "--site=weir", "--variable=stage", "--from=now", "--file", path),
        *("--unit=cfs", "--reason=Survey", "--yes"),
        check=False,
    )
    check_condition(result.returncode == 0, f"rating add: {get_last_line(result)}")


def main():
    check = {"sample_period": check_sample_period, "rating_unit": check_rating_unit}[sys.argv[1]]
    check(create_cluster("id,site,variables,units\ngauge,weir,stage,ft\n"))


run_main(main)
