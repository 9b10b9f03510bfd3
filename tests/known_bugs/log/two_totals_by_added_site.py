"""A policy must not accept two totals of one site and period, one with a correction and one without it.

One `add --correct-past` corrects the unit of a meter of 10 days and of a meter of today. The exhibit of today's site
applies it, and that of both sites omits it. control: the correction names only today's meter.
"""

import time

from commands import replay_slowly, write_file
from corrections import (
    HEADER,
    advance_to_present,
    correct_past,
    get_range_options,
    start_logged_cluster,
    verify_new_exhibit,
)
from harness import IS_CONTROL, check_condition, require_condition, run_main


def main():
    cluster = start_logged_cluster("old,weir,discharge,cfs,1s,yes\n", 10)
    replay_slowly(cluster, "old", [5])
    advance_to_present(cluster)
    table = write_file(cluster, "new.csv", HEADER + "new,ditch,discharge,cfs,1s,yes\n")
    cluster.run_command("add", "--sensors-file", table, "--window-length", 1, "--yes")
    time.sleep(3)
    range_options = get_range_options(replay_slowly(cluster, "new", [100, 100, 100]))
    replay_slowly(cluster, "new", [100, 100])
    time.sleep(4)
    rows = "new,discharge,l/s\n" + "old,discharge,l/s\n" * (not IS_CONTROL)
    (record_id,) = correct_past(cluster, "id,variables,units\n" + rows)
    time.sleep(8)
    applied = verify_new_exhibit(cluster, "ditch", range_options)
    omitted = verify_new_exhibit(
        cluster, "ditch", range_options, "--site=weir", "--omit-correction", record_id
    )
    require_condition(applied[0] == [0, 0] and omitted[0], f"applied {applied}, omitted {omitted}")
    check_condition(
        0 not in omitted[0] or omitted[1] == applied[1],
        f"exit codes and total: applied {applied}, omitted {omitted}",
    )


run_main(main)
