"""After the ratings A, B and A with one start, a correction of a device's site must not restore B.

The device `first` is corrected away before A is added again. It then returns.
control: A is added again before `first` is corrected away.
"""

import sys
import time

from exhibit_helpers import create_cluster, replay_values, write_file
from harness import check_condition, format_time, log_message, run_main


def correct_site(cluster, sensor, site):
    name = write_file(cluster, "correction.csv", f"id,site\n{sensor},{site}\n")
    options = ("--update", "--correct-past", "--keep-records", "--yes")
    cluster.run_command("add", "--sensors-file", name, *options)


def main():
    sites = {"first": "weir", "second": "weir", "other": "ditch"}
    rows = "".join(f"{sensor},{site},stage,ft,1s\n" for sensor, site in sites.items())
    cluster = create_cluster("id,site,variables,units,sample period\n" + rows)
    series = ("--site", "weir", "--variable", "stage", "--from", format_time(time.time() - 100))
    sensor = "second"
    replay_values(cluster, sensor, ["1"])

    def add_rating(coefficient):
        curve = ("--coefficient", coefficient, "--exponent", 1, "--max-stage", 10, "--unit", "cfs")
        cluster.run_command("rating", "add", *series, *curve, "--reason", "Survey", "--yes")

    add_rating(2)
    add_rating(3)
    if "control" in sys.argv:
        add_rating(2)
    correct_site(cluster, "first", "ditch")
    if "control" not in sys.argv:
        add_rating(2)
    correct_site(cluster, "first", "weir")
    result = cluster.run_command("publish", check=False)
    log_message("publish:", result.returncode, result.stdout, result.stderr)
    values = [
        float(row["value"]) for row in cluster.query_rows("--sensor", sensor)[1] if row["rating"]
    ]
    check_condition(values == [2], f"expected the discharge [2.0] of rating A, got {values}")


run_main(main)
