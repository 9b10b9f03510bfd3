"""A revocation that voids a copy must leave the original in force, also if its device left the site.

An honest key signs an offset. One command corrects `wrong` away and `right` to the site, on a machine
with the key `field`, which signs the copy. `field` is then revoked.
control: `wrong` stays at the site.
"""

import os
import time

from exhibit_helpers import IS_CONTROL, create_cluster, replay_values, write_file
from harness import check_condition, format_time, log_message, run_main


def main():
    sites = {"wrong": "weir", "right": "ditch", "other": "ditch"}
    rows = "".join(f"{sensor},{site},discharge,m3/s,1s\n" for sensor, site in sites.items())
    cluster = create_cluster("id,site,variables,units,sample period\n" + rows)
    start = format_time(time.time() - 100)
    cluster.run_command("key", "issue", "--role", "operator", "--name", "field", "--output", "key")
    replay_values(cluster, "right", ["10"])
    series = ("--site", "weir", "--variable", "discharge", "--offset", 5, "--from", start)
    series += ("--to", format_time(time.time() + 3600))
    cluster.run_command("annotate", *series, "--reason", "Drift", "--yes")
    rows = "id,site\nright,weir\n" + ("" if IS_CONTROL else "wrong,ditch\n")
    name = write_file(cluster, "correction.csv", rows)
    os.environ["PASTNET_OPERATOR_KEY"] = cluster.get_path("key")
    options = ("--update", "--correct-past", "--keep-records", "--yes")
    cluster.run_command("add", "--sensors-file", name, *options)
    del os.environ["PASTNET_OPERATOR_KEY"]
    log_message("before:", cluster.query_rows("--sensor", "right")[1][0]["corrected_value"])
    options = ("--name", "field", "--void-from", start, "--reason", "Lost", "--yes")
    result = cluster.run_command("key", "revoke", *options)
    log_message(result.stdout, result.stderr)
    log_message("publish:", cluster.run_command("publish").stderr)
    row = cluster.query_rows("--sensor", "right")[1][0]
    value = float(row["corrected_value"])
    check_condition(value == 15, f"expected 15 at {row['site']}, got {value}")


run_main(main)
