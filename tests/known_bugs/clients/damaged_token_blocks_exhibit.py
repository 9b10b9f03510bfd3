"""E15, E21: an unreadable timestamp token in the gateway's archive must not fail an exhibit from the stations, in which tokens are optional.

The script puts a truncated token beside one seal. With `control` it does not.
"""

import glob
import os
import time

from exhibit_helpers import (
    IS_CONTROL,
    create_cluster,
    get_archive_path,
    get_last_line,
    wait_until_archived,
)
from harness import check_condition, run_main


def main():
    cluster = create_cluster("id,site,variables,units,sample period\na,weir,discharge,m3/s,1s\n")
    start_s = time.time()
    cluster.run_fleet("8s")
    wait_until_archived(cluster, start_s)
    path = (
        glob.glob(get_archive_path(cluster) + "/v1/*/cell-0/segments/*/*.seal")[0]
        .replace("/segments/", "/tokens/")
        .replace(".seal", ".example.0123456789abcdef.anchor")
    )
    if not IS_CONTROL:
        os.makedirs(os.path.dirname(path))
        with open(path, "wb") as token:
            token.write(b"\x02\0\0\0\0\0\0\0\x01\0\x30\x82")
    result = cluster.run_command("exhibit", "--site", "weir", "--output", "exhibit", check=False)
    status = cluster.fetch_url("/api/v1/exhibit?site=weir")[0]
    check_condition(
        (result.returncode, status) == (0, 200),
        f"the API has status {status}; exhibit exits {result.returncode}: {get_last_line(result)}",
    )


run_main(main)
