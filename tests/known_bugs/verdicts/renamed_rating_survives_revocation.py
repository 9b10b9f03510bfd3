"""`key revoke --void-from` must end a thief's rating after `--correct-past` has renamed its site (docs/ratings.md).

The honest operator signs the ratings A and B with one start, and the thief signs A again. control: the thief's A has another reason.
"""

import os
import time

from exhibit_helpers import IS_CONTROL, create_cluster, get_total, write_file
from harness import check_condition, format_time, log_message, run_main
from tools.machines import run_logged


def main():
    cluster = create_cluster("id,site,variables,units,sample period\nweir,wier,stage,m,1s\n")
    start = format_time(int(time.time()) - 100)
    key_path = cluster.get_path("field.key")
    options = ["--role", "operator", "--name", "field", "--output", key_path]
    cluster.run_command("key", "issue", *options)

    def add_rating(discharge, reason="test"):
        write_file(cluster, "rating.csv", f"stage,discharge\n-1000,{discharge}\n1000,{discharge}\n")
        cluster.run_command(
            *("rating", "add", "--site", "wier", "--variable", "stage", "--file", "rating.csv"),
            *("--unit", "m3/s", "--from", start, "--reason", reason, "--yes"),
        )

    add_rating(1)
    add_rating(100)
    os.environ["PASTNET_OPERATOR_KEY"] = key_path
    add_rating(1, "other" if IS_CONTROL else "test")
    del os.environ["PASTNET_OPERATOR_KEY"]
    table = write_file(cluster, "sites.csv", "id,site\nweir,weir\n")
    cluster.run_command("add", "--sensors-file", table, "--update", "--correct-past", "--yes")
    options = ["--name", "field", "--void-from", start, "--reason", "stolen", "--yes"]
    run_logged(cluster, "key", "revoke", *options)
    run_logged(cluster, "publish")
    cluster.run_fleet("10s")
    end_s = int(time.time()) - 3
    cluster.wait_until_verified()
    log_message(cluster.run_command("log", "--site", "weir").stdout)
    period = ("--from", format_time(end_s - 2), "--to", format_time(end_s))
    total = get_total(cluster, "--site", "weir", "--variable", "discharge", *period)["total"]
    check_condition(float(total) == 200, f"expected 200 m3, got {total}")


run_main(main)
