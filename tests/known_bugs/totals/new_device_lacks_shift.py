"""A total must not count a device without its site's shift at full coverage.

One machine adds a parallel meter while another has a queued shift. That machine's `publish` is killed when it has
signed the shift's copy for the new meter. control: `publish` completes.
"""

import time

from exhibit_helpers import IS_CONTROL, get_total, write_file
from harness import Cluster, check_condition, format_time, log_message, run_main
from tools.machines import copy_machine, kill_when, read_text

HEADER = "id,site,variables,units,sample period,parallel meter\n"
SERIES = ("--site", "flume", "--variable", "stage", "--reason", "test", "--yes")


def count_shifts(machine):
    return read_text(machine, "registry").count('{"shift"')


def main():
    cluster = Cluster(
        "--stations", 7, "--sensors", 1, "--window-length", 1, "--testimony-interval", "500ms"
    )
    cluster.run_command("up", "--no-gateway")
    for name in "north", "south":
        write_file(cluster, f"{name}.csv", f"{HEADER}{name},flume,stage,m,1s,yes\n")
    cluster.run_command("add", "--sensors-file", "north.csv")
    # Each simulated stage gives 1 m3/s without the shift, and 5 m3/s with it.
    write_file(cluster, "rating.csv", "stage,discharge\n-1000,1\n1000,1\n9000,5\n11000,5\n")
    start = ("--from", format_time(time.time() - 60))
    cluster.run_command("rating", "add", *SERIES, *start, "--file", "rating.csv", "--unit", "m3/s")
    laptop = copy_machine(cluster, "laptop")
    child = cluster.start_command(
        "rating", "shift", *SERIES, *start, "--shift", 10000, deployment=laptop
    )
    kill_when(child, lambda: count_shifts(laptop))
    cluster.run_command("add", "--sensors-file", "south.csv")
    if count_shifts(cluster.deployment):
        raise RuntimeError("the shift was published before the kill")
    if IS_CONTROL:
        cluster.run_command("publish", deployment=laptop)
    else:
        child = cluster.start_command("publish", deployment=laptop)
        kill_when(child, lambda: count_shifts(laptop) > 1)
    cluster.run_fleet("12s")
    end_s = int(time.time()) - 3
    cluster.wait_until_verified()
    period = ("--from", format_time(end_s - 2), "--to", format_time(end_s))
    if not cluster.query_rows("--sensor", "south", *period)[1]:
        raise RuntimeError("sensor south has no row in the period")
    options = ("--site", "flume", "--variable", "discharge", *period)
    if "different ratings" in cluster.run_command("total", *options, check=False).stderr:
        check_condition(not IS_CONTROL, "the total is refused until `publish`")
        cluster.run_command("publish")
    row = get_total(cluster, *options)
    log_message(row)
    check_condition(
        float(row["total"]) == 20,
        f"expected 20 m3, got {row['total']} at coverage {row['coverage']}",
    )


run_main(main)
