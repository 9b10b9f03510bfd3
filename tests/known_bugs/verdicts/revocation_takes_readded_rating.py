"""`key revoke` must keep an honest operator's rating that was added separately, after a competing one.

control: the honest rating has another reason.
"""

import os
import time

from exhibit_helpers import IS_CONTROL, create_cluster, get_total, write_file
from harness import check_condition, format_time, run_main
from tools.machines import run_logged


def main():
    cluster = create_cluster("id,site,variables,units,sample period\nweir,weir,stage,m,1s\n")
    start = format_time(int(time.time()) - 100)
    key_path = cluster.get_path("field.key")
    cluster.run_command(
        "key", "issue", "--role", "operator", "--name", "field", "--output", key_path
    )

    def add_rating(discharge, reason="test"):
        write_file(cluster, "rating.csv", f"stage,discharge\n-1000,{discharge}\n1000,{discharge}\n")
        cluster.run_command(
            *("rating", "add", "--site", "weir", "--variable", "stage", "--file", "rating.csv"),
            *("--unit", "m3/s", "--from", start, "--reason", reason, "--yes"),
        )

    os.environ["PASTNET_OPERATOR_KEY"] = key_path
    add_rating(1)
    del os.environ["PASTNET_OPERATOR_KEY"]
    add_rating(100)
    add_rating(1, "other" if IS_CONTROL else "test")
    run_logged(
        cluster,
        "key",
        "revoke",
        "--name",
        "field",
        "--void-from",
        start,
        "--reason",
        "lost",
        "--yes",
    )
    cluster.run_fleet("10s")
    end_s = int(time.time()) - 3
    cluster.wait_until_verified()
    period = ("--from", format_time(end_s - 2), "--to", format_time(end_s))
    total = get_total(cluster, "--site", "weir", "--variable", "discharge", *period)["total"]
    check_condition(float(total) == 2, f"expected 2 m3, got {total}")


run_main(main)
