"""A gateway that serves one of two cells must report no problem in a healthy deployment.

With `control`, it serves both.
"""

import os
import re
import shutil
import sys
import time

from harness import Cluster, check_condition, run_main


def main():
    cluster = Cluster(
        "--stations", 14, "--sensors", 2, "--sample-period", "1s", "--testimony-interval", "1s"
    )
    second = cluster.get_path("second")
    shutil.copytree(cluster.deployment, second, ignore=shutil.ignore_patterns("stations"))
    os.makedirs(second + "/gateway", exist_ok=True)
    open(second + "/gateway/gateway.toml", "w").write(
        "" if sys.argv[-1] == "control" else "cells = [0]\n"
    )
    cluster.start_stations(*[f"station-{index}" for index in range(14)])
    cluster.start_command("gateway", deployment=second)
    cluster.run_command("configure", "--max-delivery-delay", "14d")
    assert cluster.get_status()["problems"] == {}
    time.sleep(30)
    problems = re.findall(
        r"^pastnet_gateway_problem.*", cluster.fetch_url("/metrics")[1].decode(), re.MULTILINE
    )
    check_condition(not problems, f"the gateway's problems are {problems}")


run_main(main)
