"""An offset must not make `total` and `exhibit` fail if a retired device of the site had another unit.

control: the new device keeps the old one's unit.
"""

import time

from clusters import SENSOR_TABLE_HEADER, start_cluster
from commands import describe_result, replay_slowly, run_python_verifier, run_verifier, write_file
from harness import IS_CONTROL, check_condition, format_time, log_message, run_main


def main():
    cluster = start_cluster(SENSOR_TABLE_HEADER + "old,ditch,discharge,cfs,1s\n")
    replay_slowly(cluster, "old", [5])
    cluster.run_command("replace-sensor", "--id", "old", "--new-id", "new")
    if not IS_CONTROL:
        table = write_file(cluster, "unit.csv", "id,variables,units\nnew,discharge,l/s\n")
        cluster.run_command(
            "add",
            "--sensors-file",
            table,
            "--update",
            "--reason",
            "The new probe is metric",
            "--yes",
        )
    time.sleep(15)  # The amendment applies from about 10 s after its attestation.
    timestamps_ms = replay_slowly(cluster, "new", [140, 141, 142])
    options = [
        "--site",
        "ditch",
        "--from",
        format_time(timestamps_ms[0] / 1000),
        "--to",
        format_time(timestamps_ms[-1] / 1000 + 1),
    ]
    time.sleep(2)
    cluster.run_command("total", *options, "--variable", "discharge")

    cluster.run_command(
        "annotate",
        *options,
        "--variable",
        "discharge",
        "--offset",
        "2",
        "--reason",
        "Calibration",
        "--yes",
    )
    for remedy in "publish", "migrate":
        log_message(remedy, "exits with", cluster.run_command(remedy, check=False).returncode)
    total = cluster.run_command("total", *options, "--variable", "discharge", check=False)
    check_condition(total.returncode == 0, "total: " + describe_result(total))
    exhibit = cluster.run_command(
        "exhibit", *options, "--total", "discharge", "--output", "exhibit", check=False
    )
    exit_codes = [exhibit.returncode] + [
        verify(cluster, "exhibit").returncode for verify in (run_verifier, run_python_verifier)
    ]
    check_condition(
        exit_codes == [0, 0, 0], f"exit codes of exhibit and both verifiers: {exit_codes}"
    )


run_main(main)
