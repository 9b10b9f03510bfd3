"""Withdrawing a shift must restore the one that it replaced, also after a correction of the devices.

The shifts 1 and 2 have one start. One command corrects `wrong` away and `right` to the site.
control: shift 2 is withdrawn before the correction.
"""

import time

from exhibit_helpers import IS_CONTROL, create_cluster, replay_values, write_file
from harness import check_condition, format_time, log_message, run_main


def main():
    table = (
        "id,site,variables,units,sample period\nwrong,weir,stage,ft,1s\nright,ditch,stage,ft,1s\n"
    )
    cluster = create_cluster(table)
    series = ("--site", "weir", "--variable", "stage", "--from", format_time(time.time() - 100))
    series += ("--reason", "Survey", "--yes")
    replay_values(cluster, "right", ["10"])
    curve = ("--coefficient", 1, "--exponent", 1, "--max-stage", 100, "--unit", "cfs")
    cluster.run_command("rating", "add", *series, *curve)
    cluster.run_command("rating", "shift", *series, "--shift", 1)
    record_id = cluster.run_command("rating", "shift", *series, "--shift", 2).stdout.split()[-1]
    withdrawal = ("withdraw", record_id, "--reason", "Misread", "--yes")
    if IS_CONTROL:
        cluster.run_command(*withdrawal)
    name = write_file(cluster, "correction.csv", "id,site\nwrong,ditch\nright,weir\n")
    options = ("--update", "--correct-past", "--keep-records", "--yes")
    cluster.run_command("add", "--sensors-file", name, *options)
    if not IS_CONTROL:
        cluster.run_command(*withdrawal)
    log_message("publish:", cluster.run_command("publish").stderr)
    log_message(cluster.run_command("log", "--site", "weir").stdout)
    row = cluster.query_rows("--site", "weir", "--variable", "discharge")[1][0]
    discharge = float(row["corrected_value"])
    check_condition(discharge == 11, f"expected a discharge of 11, got {discharge}")


run_main(main)
