"""A gateway with `archive = "none"` must not meet the condition of the critical alert PastnetArchiveStalled.

With `control`, it has the default archive.
"""

import os
import re
import sys
import time

from harness import Cluster, check_condition, run_main


def main():
    cluster = Cluster(
        "--stations", 7, "--sensors", 1, "--seal-interval", "5s", "--testimony-interval", "1s"
    )
    os.makedirs(cluster.deployment + "/gateway", exist_ok=True)
    open(cluster.deployment + "/gateway/gateway.toml", "w").write(
        "" if sys.argv[-1] == "control" else 'archive = "none"\n'
    )
    cluster.start_stations()
    time.sleep(15)
    samples = re.findall(
        r"^pastnet_gateway_last_archive_pass_timestamp_seconds (\S+)",
        cluster.fetch_url("/metrics")[1].decode(),
        re.MULTILINE,
    )
    check_condition(
        all(time.time() - float(sample) <= 1800 for sample in samples),
        f"the last pass is at {samples}",
    )


run_main(main)
