"""R5, O8, O13: `status` and a gateway must work from a directory with only deployment.toml, registry and reader.key, also when a sensor is silent.

With `control` the directory also has `coverage`.
"""

import json
import os
import shutil
import sys
import time

from harness import Cluster, check_condition, log_message, run_main, wait_until


def main():
    cluster = Cluster("--stations", 7, "--sensors", 2, "--sample-period", "1s")
    reader = cluster.get_path("reader")
    os.mkdir(reader, 0o700)
    for name in ["deployment.toml", "registry", "reader.key"] + ["coverage"] * (
        "control" in sys.argv
    ):
        shutil.copy(os.path.join(cluster.deployment, name), reader)
    cluster.run_command("up", "--no-gateway")
    cluster.start_command("gateway", deployment=reader)
    cluster.run_fleet("3s")
    log_message(
        "no silent sensor: status exited with",
        cluster.run_command("status", deployment=reader, check=False).returncode,
    )
    assert wait_until(lambda: cluster.get_status()["silent_sensors"], 120, 3)
    result = cluster.run_command("status", "--json", deployment=reader, check=False)
    check_condition(
        result.returncode in (0, 3) and json.loads(result.stdout)["silent_sensors"],
        f"the reader's status lists the silent sensors: exit {result.returncode} {result.stderr.replace(cluster.directory, '').strip()}",
    )
    time.sleep(6)
    for path in ["/api/v1/health", "/api/v1/silent-sensors", "/api/v1/map", "/metrics"]:
        status, body = cluster.fetch_url(path)
        check_condition(
            status == 200, f"{path}: status {status} {body[:150] if status != 200 else ''}"
        )


run_main(main)
