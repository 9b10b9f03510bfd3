"""An exhibit of release 0.4.0 whose total is right must be accepted.

Under 0.4.0 a retired device is corrected away from the site, an offset is withdrawn, and the device
is corrected back. It has no reading in the exhibit's period. Needs $PASTNET_PREVIOUS_BINARY.
control: the offset is withdrawn before the corrections.
"""

import os
import time

from exhibit_helpers import (
    IS_CONTROL,
    get_last_line,
    parse_csv,
    replay_slowly,
    run_python_verifier,
    run_verifier,
    write_file,
)
from harness import BINARY, Cluster, check_condition, format_time, log_message, run_main


def correct_site(cluster, site):
    name = write_file(cluster, "correction.csv", f"id,site\nold,{site}\n")
    cluster.run_command("add", "--sensors-file", name, "--update", "--correct-past", "--yes")


def main():
    options = ("--stations", 7, "--sensors", 1, "--window-length", 1)
    options += ("--testimony-interval", "500ms")
    cluster = Cluster(*options, binary=os.environ["PASTNET_PREVIOUS_BINARY"])
    cluster.run_command("up", "--no-gateway")
    table = "id,site,variables,units,sample period\nold,weir,discharge,m3/s,1s\n"
    cluster.run_command("add", "--sensors-file", write_file(cluster, "sensors.csv", table))
    offset = ("annotate", "--site", "weir", "--variable", "discharge", "--offset", 5)
    offset += ("--from", format_time(time.time()), "--to", format_time(time.time() + 3600))
    record_id = cluster.run_command(*offset, "--reason", "Drift", "--yes").stdout.split()[-1]
    cluster.run_command("replace-sensor", "--id", "old", "--new-id", "new")
    withdrawal = ("withdraw", record_id, "--reason", "No drift", "--yes")
    if IS_CONTROL:
        cluster.run_command(*withdrawal)
    correct_site(cluster, "ditch")
    if not IS_CONTROL:
        cluster.run_command(*withdrawal)
    correct_site(cluster, "weir")
    times_ms = replay_slowly(cluster, "new", ["10", "10"])
    period = ("--from", format_time(times_ms[0] / 1000), "--to", format_time(times_ms[1] / 1000))
    cluster.run_command(
        "exhibit", "--site", "weir", "--total", "discharge", *period, "--output", "x"
    )
    with open(cluster.get_path("x", "totals.csv")) as file:
        row = parse_csv(file.read())[0]
    log_message(row)
    if row["total"] != row["total_without_annotations"]:
        raise RuntimeError(f"expected a total without the withdrawn offset, got {row}")
    cluster.run_command("verify", "x", "--root", cluster.fingerprint)
    cluster.run_command("down")
    cluster.binary = BINARY
    for result in run_verifier(cluster, "x"), run_python_verifier(cluster, "x"):
        check_condition(
            result.returncode == 0, f"exit {result.returncode}: {get_last_line(result)}"
        )


run_main(main)
