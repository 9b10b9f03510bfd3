"""A policy must refuse an exhibit that omits a correction of a minute ago. control: it corrects the unit, not the position."""

import time

from commands import replay_slowly
from corrections import (
    correct_past,
    get_range_options,
    start_logged_cluster,
    verify_new_exhibit,
)
from harness import IS_CONTROL, check_condition, require_condition, run_main


def main():
    cluster = start_logged_cluster("meter,weir,discharge,cfs,1s,yes\n", 0)
    range_options = get_range_options(replay_slowly(cluster, "meter", [5, 5]))
    time.sleep(4)
    table = (
        "id,variables,units\nmeter,discharge,l/s\n"
        if IS_CONTROL
        else "id,latitude,longitude\nmeter,40.5,-105.5\n"
    )
    (record_id,) = correct_past(cluster, table)
    time.sleep(8)
    codes, _ = verify_new_exhibit(cluster, "weir", range_options, "--omit-correction", record_id)
    check_condition(0 not in require_condition(codes, "no exhibit"), f"exit codes {codes}")


run_main(main)
