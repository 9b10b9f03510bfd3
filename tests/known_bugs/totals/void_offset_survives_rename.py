"""`key revoke` must end a thief's offset after one device left the site and the site was renamed.

The site has two devices in one cell. In each of two sites another of them is corrected away.
control: no device is corrected away.
"""

import os
import time

from exhibit_helpers import IS_CONTROL, create_cluster, write_file
from harness import check_condition, format_time, log_message, run_main


def correct_sites(cluster, sites, *options):
    rows = "".join(f"{sensor},{site}\n" for sensor, site in sites.items())
    name = write_file(cluster, "correction.csv", "id,site\n" + rows)
    options += ("--update", "--correct-past", "--yes")
    cluster.run_command("add", "--sensors-file", name, *options)


def main():
    sites = {"a": "weir", "b": "weir", "c": "flume", "d": "flume", "e": "ditch"}
    rows = "".join(f"{sensor},{site},discharge,m3/s,1s\n" for sensor, site in sites.items())
    cluster = create_cluster("id,site,variables,units,sample period\n" + rows)
    start = format_time(time.time() - 100)
    cluster.run_command("key", "issue", "--role", "operator", "--name", "field", "--output", "key")
    cluster.run_fleet("2s")
    os.environ["PASTNET_OPERATOR_KEY"] = cluster.get_path("key")
    for site in "weir", "flume":
        series = ("--site", site, "--variable", "discharge", "--offset", 1000, "--from", start)
        series += ("--to", format_time(time.time() + 3600))
        cluster.run_command("annotate", *series, "--reason", "Stolen", "--yes")
    del os.environ["PASTNET_OPERATOR_KEY"]
    if not IS_CONTROL:
        correct_sites(cluster, {"a": "ditch", "d": "ditch"}, "--keep-records")
        del sites["a"], sites["d"]
    del sites["e"]
    correct_sites(cluster, {sensor: "upper " + site for sensor, site in sites.items()})
    options = ("--name", "field", "--void-from", start, "--reason", "Stolen", "--yes")
    log_message(cluster.run_command("key", "revoke", *options).stderr)
    log_message("publish:", cluster.run_command("publish").stderr)
    for sensor in sites:
        row = cluster.query_rows("--sensor", sensor)[1][0]
        value, corrected = row["value"], row["corrected_value"]
        check_condition(value == corrected, f"{sensor}: {value} is corrected to {corrected}")


run_main(main)
