"""`total --archive --root` must not give a total with readings that a declaration has tainted, with exit code 0 (B4, Q16; J19).

stale (default): the gateway stops before the declaration.
damaged: the gateway archives the declaration; the archive then loses that record, and the checkpoints that follow it are truncated.
control: the archive has the declaration; with `damaged`, it loses the record but its checkpoints are intact.
"""

import glob
import os
import sys
import time

from harness import check_condition, format_time, log_message, run_main
from known_helpers import (
    IS_CONTROL,
    create_cluster,
    get_archive_path,
    get_total,
    parse_csv,
    wait_until_archived,
)


def main():
    is_damaged = "damaged" in sys.argv
    cluster = create_cluster("id,site,variable,unit,sample period\nmeter,pump,discharge,m3/s,1s\n")
    cluster.start_fleet()
    start, archive = time.time() + 4, get_archive_path(cluster)
    wait_until_archived(cluster, start + 12)

    def list_files():
        return {path for path in glob.glob(archive + "/**", recursive=True) if os.path.isfile(path)}

    if not IS_CONTROL and not is_damaged:
        cluster.kill_gateway()
    earlier_files = list_files()
    cluster.declare_sensor("meter", start + 5)
    if IS_CONTROL or is_damaged:
        wait_until_archived(cluster, time.time() + 2)
        cluster.kill_gateway()
    for path in sorted(list_files() - earlier_files) if is_damaged else []:
        data = open(path, "rb").read()
        if "/registry/" in path:
            log_message("removed", os.path.relpath(path, archive))
            os.remove(path)
        elif path.endswith(".checkpoint") and not IS_CONTROL:
            log_message("damaged", os.path.relpath(path, archive))
            os.remove(path)
            open(path, "wb").write(data[: len(data) // 2])
    options = [
        "--site",
        "pump",
        "--variable",
        "discharge",
        "--from",
        format_time(start),
        "--to",
        format_time(start + 10),
    ]
    expected = get_total(cluster, *options)
    result = cluster.run_command(
        "total",
        *options,
        "--archive",
        archive,
        "--root",
        cluster.fingerprint,
        check=False,
        deployment=cluster.get_path("none"),
    )
    log_message("stderr:", result.stderr.strip())
    row = (parse_csv(result.stdout) or [{}])[0]
    check_condition(
        result.returncode or row["total"] == expected["total"],
        f"stations: {expected['total']} at coverage {expected['coverage']}; archive: {row.get('total')} at {row.get('coverage')}, exit {result.returncode}",
    )


run_main(main)
