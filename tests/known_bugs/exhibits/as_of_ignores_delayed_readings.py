"""With every option at its strictest, `verify` accepts an exhibit that lacks readings which were verified before --as-of.

The exhibit is made while the sensor still buffers a part of the period. No option constrains the age of its lists of readings.
control: the exhibit is made after the backlog has arrived.
"""

import re
import time

from exhibit_helpers import (
    IS_CONTROL,
    create_cluster,
    get_last_line,
    get_total,
    parse_csv,
    run_verifier,
)
from harness import check_condition, format_time, log_message, run_main


def main():
    cluster = create_cluster("id,site,variables,units,sample period\na,weir,discharge,m3/s,1s\n")
    start, fleet = time.time(), cluster.start_fleet()
    time.sleep(5)
    cluster.stop_stations()
    time.sleep(15)
    fleet.kill()
    fleet.wait()
    period = ["--site", "weir", "--from", format_time(start), "--to", format_time(time.time())]
    cluster.start_stations()
    time.sleep(5)

    def make_exhibit():
        return cluster.run_command(
            "exhibit", *period, "--total", "discharge", "--output", "exhibit"
        )

    if not IS_CONTROL:
        make_exhibit()
    cluster.run_fleet("8s")
    if not cluster.wait_until_verified():
        raise RuntimeError("the backlog is not verified")
    current, as_of = (
        get_total(cluster, *period, "--variable", "discharge"),
        format_time(time.time()),
    )
    time.sleep(4)
    if IS_CONTROL:
        make_exhibit()
    stated = parse_csv(open(cluster.get_path("exhibit", "totals.csv")).read())[0]
    log_message(
        f"exhibit: {stated['total']} m3, coverage {stated['coverage']}; before --as-of: {current['total']} m3, coverage {current['coverage']}"
    )
    cluster.run_command("records", "exhibit", "--output", "records.json")
    # A later release may constrain the readings by an option of its own.
    names = set(re.findall(r"--[a-z-]*as-of", cluster.run_command("verify", "--help").stdout))
    result = run_verifier(
        cluster,
        "exhibit",
        *period,
        "--records",
        "records.json",
        *[part for name in names for part in (name, as_of)],
    )
    check_condition(
        (result.returncode == 0) == (stated["total"] == current["total"]),
        f"verify exits {result.returncode}: {get_last_line(result)}",
    )


run_main(main)
