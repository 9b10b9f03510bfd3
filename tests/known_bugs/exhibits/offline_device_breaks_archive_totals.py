"""A device that was added with `add --offline` and published later makes its site's totals from the archive fail for good.

control: the device is added online.
"""

import time

from exhibit_helpers import (
    IS_CONTROL,
    create_cluster,
    get_archive_path,
    get_last_line,
    get_total,
    wait_until_archived,
    write_file,
)
from harness import check_condition, format_time, log_message, run_main


def main():
    header = "id,site,variables,units,sample period,parallel meter\n"
    cluster = create_cluster(header + "north,pump,discharge,m3/s,1s,yes\n")
    cluster.start_command("sensor", "--id", "north")
    start = time.time() + 3
    time.sleep(8)
    cluster.run_command(
        "add",
        "--sensors-file",
        write_file(cluster, "new.csv", header + "south,pump,discharge,m3/s,1s,yes\n"),
        "--window-length",
        1,
        *([] if IS_CONTROL else ["--offline"]),
    )
    wait_until_archived(cluster, time.time() + 5)
    cluster.run_command("publish")
    cluster.start_command("sensor", "--id", "south")
    end = time.time() + 8
    wait_until_archived(cluster, end + 5)
    options = ["--site", "pump", "--from", format_time(start), "--to", format_time(end)]
    archive = ["--archive", get_archive_path(cluster), "--root", cluster.fingerprint]
    log_message(
        "from the stations:", get_total(cluster, "--variable", "discharge", *options)["total"], "m3"
    )
    for arguments in (
        ["total", "--variable", "discharge"],
        ["exhibit", "--total", "discharge", "--output", "exhibit"],
    ):
        result = cluster.run_command(*arguments, *options, *archive, check=False)
        check_condition(
            result.returncode == 0,
            f"{arguments[0]} --archive exits {result.returncode}: {get_last_line(result)}",
        )


run_main(main)
