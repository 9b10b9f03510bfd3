"""`key revoke` must keep an honest offset that was added after an equal void one was withdrawn.

The void offset is on two devices. One is corrected away, and the site is renamed. In each of two
sites another device leaves.
control: the honest offset has another reason.
"""

import json
import os
import time

from exhibit_helpers import IS_CONTROL, create_cluster, write_file
from harness import check_condition, format_time, log_message, run_main


def correct_sites(cluster, sites, *options):
    rows = "".join(f"{sensor},{site}\n" for sensor, site in sites.items())
    name = write_file(cluster, "correction.csv", "id,site\n" + rows)
    options += ("--update", "--correct-past", "--yes")
    cluster.run_command("add", "--sensors-file", name, *options)


def check_offsets(cluster, stage):
    for sensor in "bc":
        row = cluster.query_rows("--sensor", sensor)[1][0]
        offset = round(float(row["corrected_value"]) - float(row["value"]))
        check_condition(offset == 5, f"{stage}: the offset of {sensor} is {offset}")


def main():
    sites = {"a": "weir", "b": "weir", "c": "flume", "d": "flume", "e": "ditch"}
    rows = "".join(f"{sensor},{site},discharge,m3/s,1s\n" for sensor, site in sites.items())
    cluster = create_cluster("id,site,variables,units,sample period\n" + rows)
    start = format_time(time.time() - 100)
    offset = ("annotate", "--variable", "discharge", "--offset", 5, "--from", start, "--yes")
    offset += ("--to", format_time(time.time() + 3600))
    cluster.run_command("key", "issue", "--role", "operator", "--name", "field", "--output", "key")
    cluster.run_fleet("2s")
    os.environ["PASTNET_OPERATOR_KEY"] = cluster.get_path("key")
    for site in "weir", "flume":
        cluster.run_command(*offset, "--site", site, "--reason", "Drift")
    del os.environ["PASTNET_OPERATOR_KEY"]
    correct_sites(cluster, {"a": "ditch", "d": "ditch"}, "--keep-records")
    correct_sites(cluster, {"b": "upper weir", "c": "upper flume"})
    for site in "upper weir", "upper flume":
        lines = cluster.run_command("log", "--site", site, "--json").stdout.splitlines()
        for event in reversed([json.loads(line) for line in lines]):
            withdrawal = ("withdraw", event["id"], "--reason", "Doubtful", "--yes")
            is_series = event["kind"] == "series"
            if is_series and cluster.run_command(*withdrawal, check=False).returncode == 0:
                break
        cluster.run_command(*offset, "--site", site, "--reason", "Fit" if IS_CONTROL else "Drift")
    check_offsets(cluster, "before")
    options = ("--name", "field", "--void-from", start, "--reason", "Stolen", "--yes")
    log_message(cluster.run_command("key", "revoke", *options).stderr)
    check_offsets(cluster, "after")


run_main(main)
