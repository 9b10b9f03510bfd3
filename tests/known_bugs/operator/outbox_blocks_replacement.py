"""A queued change whose key was revoked meanwhile must not block the machine's later commands.

The field team queues a sensor with `add --offline`. Another machine revokes the team's key. `replace-station` then runs
on the first machine, with the root key. With `control`, the key is not revoked.
"""

import os
import shutil
import sys

from harness import Cluster, check_condition, log_message, run_main


def main():
    cluster = Cluster(
        "--stations", 7, "--sensors", 2, "--sample-period", "1s", "--testimony-interval", "1s"
    )
    cluster.run_command("up", "--no-gateway")
    cluster.run_command(
        "key", "issue", "--role", "operator", "--name", "field-team", "--output", "field-team.key"
    )
    other = cluster.get_path("other")
    shutil.copytree(cluster.deployment, other, ignore=shutil.ignore_patterns("stations", "run"))
    queueing = cluster.start_command(
        "add", "--sensors", 1, "--offline", environment={"PASTNET_OPERATOR_KEY": "field-team.key"}
    )
    if queueing.wait():
        raise RuntimeError("add --offline failed")
    if "control" not in sys.argv:
        cluster.run_command(
            "key",
            "revoke",
            "--name",
            "field-team",
            "--reason",
            "The employee left",
            "--yes",
            deployment=other,
        )
    for _attempt in range(2):
        publish = cluster.run_command("publish", check=False)
        log_message("publish exits", publish.returncode, publish.stderr.strip())
    for _attempt in range(3):
        result = cluster.run_command(
            "replace-station", "--id", "station-0", "--reason", "Lightning", "--yes", check=False
        )
        log_message("replace-station exits", result.returncode, result.stderr.strip()[:330])
    status = cluster.get_status()
    check_condition(
        "station-0" not in status["cells"][0]["stations"],
        f"station-0 is replaced; outbox: {os.listdir(cluster.deployment + '/outbox')}, "
        f"problems: {status['problems']}",
    )


run_main(main)
