"""`verify --rating` reads the recipient's table in the units of a rating that starts after the period and that the report does not show.

control: there is no later rating.
"""

import json
import time

from exhibit_helpers import (
    IS_CONTROL,
    create_cluster,
    read_report_text,
    replay_values,
    run_verifier,
    write_file,
)
from harness import check_condition, format_time, log_message, run_main


def main():
    cluster = create_cluster("id,site,variables,units,sample period\na,gauge,stage,ft,1s\n")
    write_file(cluster, "rating.csv", "stage,discharge\n0,0\n10,100\n")
    options = [
        "--site",
        "gauge",
        "--variable",
        "stage",
        "--file",
        "rating.csv",
        "--reason",
        "test",
        "--yes",
    ]
    cluster.run_command(
        "rating", "add", *options, "--unit", "cfs", "--from", format_time(time.time() - 3600)
    )
    replay_values(cluster, "a", [5, 5, 5])
    if not IS_CONTROL:
        cluster.run_command(
            "rating",
            "add",
            *options,
            "--unit",
            "m3/s",
            "--stage-unit",
            "m",
            "--from",
            format_time(time.time() + 86400),
        )
    time.sleep(2)
    cluster.run_command(
        "exhibit",
        "--site",
        "gauge",
        "--total",
        "discharge",
        "--to",
        format_time(time.time() - 0.5),
        "--output",
        "exhibit",
    )
    findings = json.loads(
        run_verifier(cluster, "exhibit", "--rating", "rating.csv", "--json").stdout
    )
    own, other = findings["totals"][0]["whole"]["total"], findings["other_rating_totals"][0]
    log_message(
        "ratings in the report:", read_report_text(cluster, "exhibit").count("Its full id is")
    )
    check_condition(
        own == other["totals"]["Ok"]["whole"]["total"],
        f"the period's own table as --rating: expected {own} m3, got {other['totals']['Ok']['whole']['total']} ({other['description']})",
    )


run_main(main)
