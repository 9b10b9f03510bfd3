"""`total` and /api/v1/voided must name a voided meter with its volume, also if it was its site's only meter.

A revocation voids the meters of `ranch`, which has no other device, and of `field`, which also has a soil probe.
control: both sites have another meter.
"""

import os
import shutil
import time

from clusters import copy_reader_machine
from harness import (
    IS_CONTROL,
    Cluster,
    check_condition,
    format_time,
    log_message,
    run_main,
    write_temporary_table,
)

HEADER = "id,site,variables,units,sample period,parallel meter\n"


def main():
    rows = "canal-meter,canal,discharge,m3/s,1s,yes\nprobe,field,moisture,%,1s,yes\n"
    if IS_CONTROL:
        rows += "ranch-2,ranch,discharge,m3/s,1s,yes\nfield-2,field,discharge,m3/s,1s,yes\n"
    cluster = Cluster(
        "--stations",
        7,
        "--sensors-file",
        write_temporary_table(HEADER + rows),
        "--window-length",
        1,
        "--testimony-interval",
        "1s",
    )
    cluster.run_command("up")
    start = format_time(time.time() - 5)
    cluster.run_command(
        "key", "issue", "--name", "technician", "--role", "operator", "--output", "technician.key"
    )
    machine = copy_reader_machine(cluster, "technician", cluster.get_path("technician.key"))
    table = write_temporary_table(
        HEADER
        + "ranch-meter,ranch,discharge,m3/s,1s,yes\nfield-meter,field,discharge,m3/s,1s,yes\n"
    )
    cluster.run_command(
        "add", "--sensors-file", table, "--window-length", 1, "--yes", deployment=machine
    )
    cluster.run_command("publish")
    shutil.copy(os.path.join(machine, "coverage"), cluster.deployment)
    cluster.run_fleet("12s")
    time.sleep(5)
    log_message(cluster.fetch_url("/api/v1/totals?variable=discharge")[1].decode())
    cluster.run_command(
        "key", "revoke", "--name", "technician", "--reason", "Lost", "--void-from", start, "--yes"
    )
    time.sleep(6)
    for site in ("ranch", "field"):
        result = cluster.run_command(
            "total", "--site", site, "--variable", "discharge", check=False
        )
        check_condition(
            f'"{site}-meter" of site' in result.stderr,
            f"`total --site {site}` exits with {result.returncode}: {result.stderr.strip()}",
        )
        for selection in (f"site={site}&", ""):
            status, body = cluster.fetch_url(f"/api/v1/voided?{selection}variable=discharge")
            check_condition(
                f'"name":"{site}-meter","volume"'.encode() in body,
                f"{site}-meter: voided?{selection}variable=discharge has status {status}: {body.decode()}",
            )


run_main(main)
