"""A gateway that repeats a missing checkpoint must cover the same time again.

One checkpoint in the middle of the archive is deleted, and the gateway is restarted. With `control`, the newest one is.
"""

import glob
import os
import re
import sys
import time

from harness import Cluster, check_condition, log_message, run_main, wait_until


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
    archive = cluster.deployment + "/gateway/archive"

    def list_checkpoints():
        return sorted(
            glob.glob(archive + "/v1/*/cell-0/checkpoints/*/*.checkpoint"),
            key=lambda path: os.path.basename(path).split("-")[1],
        )

    cluster.start_stations()
    cluster.run_fleet("25s")
    time.sleep(28)
    expected = cluster.make_exhibit("before", "--archive", archive, "--sensor", "sensor-0")[2]
    paths = list_checkpoints()
    assert expected and len(paths) >= 4
    cluster.kill_gateway()
    os.remove(paths[-1 if sys.argv[-1] == "control" else 1])
    time.sleep(1)
    cluster.start_stations()
    assert wait_until(lambda: len(list_checkpoints()) >= len(paths), 30), (
        "the checkpoint is not repeated"
    )
    time.sleep(8)
    log_message(
        re.findall(
            r"^pastnet_gateway_(?:last_archive_pass|archive_failures).*",
            cluster.fetch_url("/metrics")[1].decode(),
            re.MULTILINE,
        ),
        time.time(),
    )
    exhibit, _, counts = cluster.make_exhibit("after", "--archive", archive, "--sensor", "sensor-0")
    check_condition(
        counts == expected,
        f"the archived exhibit has {counts}; expected {expected}; {exhibit.stderr.strip()}",
    )


run_main(main)
