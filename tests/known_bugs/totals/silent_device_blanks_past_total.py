"""A device that an operator key adds must not change its site's total for an earlier time.

The operator's clock is an hour behind while `add --offline` runs, which gives the device an early installation time. control: the clock is right.
with_stations: a relay is queued too.
"""

import os
import shutil
import sys
import time

from clusters import start_cluster
from commands import get_total, parse_csv, write_file
from harness import (
    IS_CONTROL,
    check_condition,
    create_faketime_environment,
    format_time,
    log_message,
    run_main,
)


def main():
    header = "id,site,variables,units,sample period,parallel meter\n"
    cluster = start_cluster(header + "north,pump,discharge,m3/s,1s,yes\n")
    start = time.time() + 4
    cluster.run_command("fleet", "--duration", "14s")
    time.sleep(2)
    if "with_stations" in sys.argv:
        cluster.run_command("add", "--offline", "--stations", "1", "--relay-only")
    for name in "root", "authority":
        shutil.move(os.path.join(cluster.deployment, name), cluster.get_path("offline-" + name))
    options = [
        "--site",
        "pump",
        "--variable",
        "discharge",
        "--from",
        format_time(start),
        "--to",
        format_time(start + 5),
    ]
    expected = get_total(cluster, *options)
    write_file(cluster, "new.csv", header + "south,pump,discharge,m3/s,1s,yes\n")
    addition = cluster.start_command(
        "add",
        "--offline",
        "--sensors-file",
        "new.csv",
        environment={} if IS_CONTROL else create_faketime_environment(-3600),
    )
    log_message("add exits", addition.wait(), open(addition.log_path).read()[-300:])
    log_message("publish exits", cluster.run_command("publish", check=False).returncode)
    result = cluster.run_command("total", *options, check=False)
    row = (parse_csv(result.stdout) or [{}])[0]
    check_condition(
        row == expected,
        f"before: {expected['total']} at coverage {expected['coverage']}; after: {row.get('total')!r} at {row.get('coverage')}; "
        f"exit {result.returncode}; stderr: {result.stderr.strip() or 'empty'}",
    )


run_main(main)
