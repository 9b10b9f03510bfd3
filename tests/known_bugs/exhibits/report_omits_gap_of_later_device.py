"""The report says "Missing: none" although the site's device was in service and silent for most of the period.

The period starts after one device's retirement and before the next one is added.
control: the period starts at the next device's installation.
"""

import json
import re
import time

from exhibit_helpers import IS_CONTROL, create_cluster, read_report_text, run_verifier, write_file
from harness import check_condition, format_time, run_main


def main():
    header = "id,site,variables,units,sample period\n"
    cluster = create_cluster(header + "old,weir,discharge,m3/s,1s\n")
    cluster.run_command("fleet", "--duration", "3s")
    cluster.run_command("retire", "--sensor", "old", "--reason", "Removed for the winter", "--yes")
    start = time.time()
    cluster.run_command(
        "add",
        "--sensors-file",
        write_file(cluster, "new.csv", header + "new,weir,discharge,m3/s,1s\n"),
        "--window-length",
        1,
    )
    if IS_CONTROL:
        start = time.time()
    time.sleep(20)
    cluster.start_command("sensor", "--id", "new")
    time.sleep(9)
    cluster.run_command(
        "exhibit",
        "--site",
        "weir",
        "--from",
        format_time(start),
        "--to",
        format_time(time.time() - 4),
        "--output",
        "exhibit",
    )
    result = run_verifier(cluster, "exhibit", "--json")
    gap_count = sum(sensor["gap_count"] for sensor in json.loads(result.stdout)["sensors"])
    statement = re.search(r"Missing: .*?\. ", read_report_text(cluster, "exhibit"))[0]
    check_condition(
        gap_count and "Missing: none" not in statement,
        f"20 s without a reading at a period of 1 s: verify exits {result.returncode} with {gap_count} gaps; {statement}",
    )


run_main(main)
