"""A gateway whose clock is a year ahead must not date the history table in the future.

control: the gateway has the right clock.
"""

import json
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    Cluster,
    check_condition,
    create_faketime_environment,
    require_condition,
    run_main,
    wait_until,
)

OPTIONS = ["--window-length=1", "--testimony-interval=200ms", "--seal-interval=2s"]


def list_as_of_times_s(cluster: Cluster) -> list[float]:
    """Returns the `as_of` of each snapshot, which is also the time of its Delta entry."""
    pattern = "gateway/archive/v1/*/history/snapshot/_delta_log/*.json"
    lines = [path.read_text().splitlines()[0] for path in Path(cluster.deployment).glob(pattern)]
    return [json.loads(line)["commitInfo"]["timestamp"] / 1000 for line in lines]


def main() -> None:
    cluster = Cluster("--stations=7", "--sensors=1", "--sample-period=1s", *OPTIONS)
    cluster.run_command("up", "--no-gateway")
    cluster.run_fleet("8s")
    environment = None if IS_CONTROL else create_faketime_environment(365 * 86400)
    cluster.start_command("gateway", environment=environment)
    has_snapshot = wait_until(lambda: any(list_as_of_times_s(cluster)), 90)
    require_condition(has_snapshot, "no snapshot has an as-of time")
    lead_s = max(list_as_of_times_s(cluster)) - time.time()
    check_condition(lead_s <= 0, f"as_of is not in the future: it is {lead_s:+.0f} s from now")


run_main(main)
