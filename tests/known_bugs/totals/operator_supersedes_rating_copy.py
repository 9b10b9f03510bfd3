"""An operator key must not supersede the root key's rating on a device that joined the site after it.

control: the device is replaced before the root key signs the rating.
"""

import os
import shutil
import time

from exhibit_helpers import IS_CONTROL, create_cluster, get_total, write_file
from harness import check_condition, format_time, log_message, run_main
from tools.machines import read_text
from verdicts.verdict_support import publish_records, sign_record


def publish_operator_rating(cluster, from_s):
    """Publishes a rating of 100 m3/s for only the second device, which `rating add` refuses to sign."""
    entry = next(body["series"][0]["value"] for body in cluster.read_records() if "series" in body)
    entry["from_ms"] = from_s * 1000
    entry["effect"]["rating"]["curve"]["linear"]["points"] = [["-1000", "100"], ["1000", "100"]]
    key_path = os.path.join(cluster.deployment, "operator", "operator.key")
    line = sign_record(cluster, key_path, "series", {"sensors": [1]}, [entry], version=5)[1]
    result = publish_records(cluster, cluster.deployment, [line], check=False)
    log_message("publish exits with", result.returncode, result.stderr[-400:])


def main():
    cluster = create_cluster("id,site,variable,unit,sample period\na,flume,stage,m,1s\n")
    replacement = ("replace-sensor", "--id", "a", "--new-id", "b")
    if IS_CONTROL:
        cluster.run_command(*replacement)
    signing = cluster.start_command(
        *("rating", "add", "--site", "flume", "--variable", "stage", "--unit", "m3/s"),
        *("--file", write_file(cluster, "rating.csv", "stage,discharge\n-1000,1\n1000,1\n")),
        *("--from", format_time(time.time() - 60), "--reason", "test", "--yes"),
        environment={"PASTNET_OPERATOR_KEY": os.path.join(cluster.deployment, "root", "root.key")},
    )
    if signing.wait():
        raise RuntimeError(read_text(signing.log_path))
    shutil.move(os.path.join(cluster.deployment, "root"), cluster.get_path("offline-root"))
    if not IS_CONTROL:
        cluster.run_command(*replacement)
    cluster.run_fleet("12s")
    end_s = int(time.time()) - 3
    cluster.wait_until_verified()
    options = ("--site", "flume", "--variable", "discharge")
    options += ("--from", format_time(end_s - 2), "--to", format_time(end_s))
    expected = get_total(cluster, *options)["total"]
    if float(expected or 0) != 2:
        raise RuntimeError(f"expected 2 m3 under the root key's rating, got {expected!r}")
    publish_operator_rating(cluster, end_s - 3)
    total = get_total(cluster, *options)["total"]
    check_condition(total == expected, f"expected {expected} m3, got {total!r}")


run_main(main)
