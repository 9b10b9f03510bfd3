"""The gateway must repair or report an archive that has lost objects which the stations still hold.

First the archive's storage is replaced by an empty one while the gateway runs. Then, after a restart, one bit of an archived
seal flips. With `control`, nothing is damaged.
"""

import glob
import re
import shutil
import sys
import time

from harness import Cluster, check_condition, run_main

IS_CONTROL = "control" in sys.argv


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        1,
        "--sample-period",
        "1s",
        "--seal-interval",
        "3s",
        "--testimony-interval",
        "1s",
    )
    cluster.start_stations()
    archive = cluster.deployment + "/gateway/archive"

    def check_archive(name):
        exhibit, _verify, _counts = cluster.make_exhibit(
            name, "--archive", archive, "--sensor", "sensor-0"
        )
        metrics = cluster.fetch_url("/metrics")[1].decode()
        pass_age_s = time.time() - float(
            re.search(
                r"^pastnet_gateway_last_archive_pass_timestamp_seconds (\S+)", metrics, re.MULTILINE
            )[1]
        )
        check_condition(
            exhibit.returncode == 0 or pass_age_s > 10,
            f"{name}: exhibit exits {exhibit.returncode} {exhibit.stderr.strip()[:60]!r}; a pass succeeded {pass_age_s:.0f} s ago",
        )

    def restart_gateway():
        cluster.kill_gateway()
        cluster.start_stations()
        time.sleep(15)

    cluster.run_fleet("8s")
    time.sleep(20)
    if not IS_CONTROL:
        shutil.rmtree(archive + "/v1")
    cluster.run_fleet("5s")
    time.sleep(25)
    check_archive("emptied")
    restart_gateway()
    if not IS_CONTROL:
        with open(sorted(glob.glob(archive + "/v1/*/cell-0/segments/*/*.seal"))[0], "r+b") as seal:
            seal.seek(-20, 2)
            byte = seal.read(1)[0]
            seal.seek(-20, 2)
            seal.write(bytes([byte ^ 1]))
    restart_gateway()
    check_archive("corrupt")


run_main(main)
