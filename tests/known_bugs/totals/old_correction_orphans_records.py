"""An exclusion must apply although release 0.4.0 corrected its only device away from the site.

control: the exclusion is added after the corrections.
"""

import os
import time

from exhibit_helpers import IS_CONTROL, replay_values, write_file
from harness import BINARY, Cluster, check_condition, format_time, run_main

TABLE = (
    "id,site,variables,units,sample period\n"
    "first,{},discharge,m3/s,1s\nsecond,{},discharge,m3/s,1s\n"
)


def main():
    options = ("--stations", 7, "--sensors", 1, "--window-length", 1)
    options += ("--testimony-interval", "500ms")
    cluster = Cluster(*options, binary=os.environ["PASTNET_PREVIOUS_BINARY"])
    cluster.run_command("up", "--no-gateway")
    path = write_file(cluster, "sensors.csv", TABLE.format("weir", "ditch"))
    cluster.run_command("add", "--sensors-file", path)
    times = ("--from", format_time(time.time()), "--to", format_time(time.time() + 3600))
    replay_values(cluster, "second", ["10"])
    exclusion = ("annotate", "--site", "weir", "--variable", "discharge", *times, "--exclude")
    if not IS_CONTROL:
        cluster.run_command(*exclusion, "--reason", "Ice", "--yes")
    for sites in ("ditch", "ditch"), ("ditch", "weir"):
        write_file(cluster, path, TABLE.format(*sites))
        cluster.run_command("add", "--sensors-file", path, "--update", "--correct-past", "--yes")
    if IS_CONTROL:
        cluster.run_command(*exclusion, "--reason", "Ice", "--yes")
    cluster.run_command("down")
    cluster.binary = BINARY
    cluster.run_command("up", "--no-gateway")
    cluster.run_command("publish")
    qualifier = cluster.query_rows("--site", "weir")[1][0]["qualifier"]
    check_condition(qualifier == "excluded", f"expected an excluded row, got {qualifier!r}")


run_main(main)
