"""An exhibit of a past period from the archive is never accepted if a rating or annotation of that period was stored after it.

The archive has later checkpoints that name the record, so it was not stored "after the archive's last checkpoint".
control: the annotation is stored before the period.
"""

import time

from exhibit_helpers import (
    IS_CONTROL,
    create_cluster,
    get_archive_path,
    get_last_line,
    run_verifier,
    wait_until_archived,
)
from harness import check_condition, format_time, log_message, run_main


def main():
    cluster = create_cluster("id,site,variables,units,sample period\na,weir,discharge,m3/s,1s\n")
    start = time.time() + 15 * IS_CONTROL

    def annotate():
        return cluster.run_command(
            "annotate",
            "--site",
            "weir",
            "--variable",
            "discharge",
            "--from",
            format_time(start + 3),
            "--to",
            format_time(start + 5),
            "--exclude",
            "--reason",
            "The probe was iced",
            "--yes",
        )

    cluster.start_fleet()
    if IS_CONTROL:
        annotate()
    wait_until_archived(cluster, start + 16)
    if not IS_CONTROL:
        annotate()
    wait_until_archived(cluster, time.time() + 15)
    log_message("the archive has checkpoints from 15 s after the annotation was stored")
    result = cluster.run_command(
        "exhibit",
        "--archive",
        get_archive_path(cluster),
        "--root",
        cluster.fingerprint,
        "--site",
        "weir",
        "--total",
        "discharge",
        "--from",
        format_time(start),
        "--to",
        format_time(start + 10),
        "--output",
        "exhibit",
        check=False,
    )
    check_condition(
        result.returncode == 0,
        f"exhibit --archive exits {result.returncode}: {get_last_line(result)}",
    )
    result = run_verifier(cluster, "exhibit")
    check_condition(
        result.returncode == 0, f"verify exits {result.returncode}: {get_last_line(result)}"
    )


run_main(main)
