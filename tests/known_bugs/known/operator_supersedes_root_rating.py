"""An operator key must not supersede a rating of the root key, which it cannot withdraw (R6, V16, Q22; L14, J27).

control: the operator only tries to withdraw the rating.
"""

import os
import shutil
import time

from harness import check_condition, format_time, log_message, run_main
from known_helpers import IS_CONTROL, create_cluster, get_last_line, get_total, write_file


def main():
    cluster = create_cluster("id,site,variable,unit,sample period\nprobe,flume,stage,m,1s\n")
    start = time.time() + 4
    cluster.run_command("fleet", "--duration", "14s")
    write_file(cluster, "root.csv", "stage,discharge\n-1000,1\n1000,1\n")
    write_file(cluster, "operator.csv", "stage,discharge\n-1000,100\n1000,100\n")

    def add_rating(name, time_s):
        return [
            "rating",
            "add",
            "--site",
            "flume",
            "--variable",
            "stage",
            "--file",
            name,
            "--unit",
            "m3/s",
            "--from",
            format_time(time_s),
            "--reason",
            name,
            "--yes",
        ]

    signing = cluster.start_command(
        *add_rating("root.csv", start - 3600),
        environment={"PASTNET_OPERATOR_KEY": os.path.join(cluster.deployment, "root", "root.key")},
    )
    if signing.wait():
        raise RuntimeError(open(signing.log_path).read())
    rating_id = open(signing.log_path).read().split()[-1]
    for name in "root", "authority":
        shutil.move(os.path.join(cluster.deployment, name), cluster.get_path("offline-" + name))
    options = [
        "--site",
        "flume",
        "--variable",
        "discharge",
        "--from",
        format_time(start),
        "--to",
        format_time(start + 5),
    ]
    expected = get_total(cluster, *options)["total"]
    log_message(
        "withdraw by the operator:",
        get_last_line(
            cluster.run_command("withdraw", rating_id, "--reason", "test", "--yes", check=False)
        ),
    )
    if not IS_CONTROL:
        log_message(
            "rating add by the operator exits",
            cluster.run_command(*add_rating("operator.csv", start - 3599), check=False).returncode,
        )
    log_message(cluster.run_command("log").stdout[-700:])
    total = get_total(cluster, *options)["total"]
    check_condition(total == expected, f"total under the root key's rating {expected}, now {total}")


run_main(main)
