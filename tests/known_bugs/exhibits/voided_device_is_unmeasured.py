"""`total` must name a voided device with its volume.

`only_device`: the site has no other device. `archive`: the total is from the archive, and its period spans the revocation.
control: the site has another device, and the total is from the stations.
"""

import re
import sys
import time

from archives import get_archive_path, wait_until_archived
from clusters import start_cluster
from commands import write_file
from harness import IS_CONTROL, check_condition, format_time, run_main

HEADER = "id,site,variables,units,sample period,parallel meter\n"


def main() -> None:
    mode = "control" if IS_CONTROL else sys.argv[1]
    site = "canal" if mode == "only_device" else "weir"
    cluster = start_cluster(HEADER + "pump-a,weir,discharge,m3/s,1s,yes\n")
    cluster.run_command("key", "issue", "--role=operator", "--name=field", "--output=field.key")
    table = write_file(cluster, "second.csv", HEADER + f"pump-b,{site},discharge,m3/s,1s,yes\n")
    environment = {"PASTNET_OPERATOR_KEY": "field.key"}
    if cluster.start_command("add", "--sensors-file", table, environment=environment).wait():
        raise RuntimeError("add failed")
    start_s = time.time()
    cluster.run_fleet("5s")
    cluster.wait_until_verified()
    void_from = "--void-from=2020-01-01T00:00:00Z"
    cluster.run_command("key", "revoke", "--name=field", "--reason=lost", "--yes", void_from)
    end_s, options = time.time(), []
    if mode == "archive":
        cluster.run_fleet("20s")
        end_s = time.time() - 3
        wait_until_archived(cluster, end_s)
        options = ["--archive", get_archive_path(cluster), "--as-of", format_time(end_s)]
    options += ["--from", format_time(start_s), "--to", format_time(end_s)]
    result = cluster.run_command(
        "total", "--site", site, "--variable=discharge", *options, check=mode != "only_device"
    )
    is_stated = re.search(r'"pump-b" .* volume \d', result.stderr)
    check_condition(is_stated, f"total states the volume of pump-b: {result.stderr}")


if __name__ == "__main__":
    run_main(main)
