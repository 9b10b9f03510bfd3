"""R4, D3: a stolen key must be revocable in the healthy cells while another cell has no quorum.

Three stations of cell 1 are off. The declared sensor is in cell 0. With `control` two are off.
"""

import json
import time

from harness import Cluster, check_condition, count_verdicts, log_message, run_main
from verdict_support import IS_CONTROL, copy_machine, describe_result, issue_key


def main():
    cluster = Cluster(
        "--stations",
        14,
        "--sensors",
        4,
        "--sample-period",
        "1s",
        "--window-length",
        1,
        "--testimony-interval",
        "1s",
    )
    cluster.run_command("up")
    stolen_key = issue_key(cluster, "operator", "field-team")
    cluster.run_fleet("3s")
    assert cluster.wait_until_verified()
    sensors = map(
        json.loads, cluster.run_command("list", "sensors", "--format", "jsonl").stdout.splitlines()
    )
    sensor = next(entry["id"] for entry in sensors if int(entry["cell"]) == 0)
    declaration = cluster.declare_sensor(sensor, time.time() - 600)
    thief = copy_machine(cluster, "thief", stolen_key)
    cluster.stop_stations(*cluster.get_status()["cells"][1]["stations"][: 2 if IS_CONTROL else 3])
    log_message(
        "key revoke:",
        describe_result(
            cluster.run_command(
                "key", "revoke", "--name", "field-team", "--reason", "Stolen", "--yes", check=False
            )
        ),
    )
    log_message(
        "configure:",
        describe_result(
            cluster.run_command("configure", "--max-delivery-delay", "14d", check=False)
        ),
    )
    result = cluster.run_command(
        "withdraw", declaration, "--reason", "By the thief", "--yes", deployment=thief, check=False
    )
    verdicts = count_verdicts(cluster.query_rows("--sensor", sensor)[1])
    check_condition(
        set(verdicts) == {"tainted:after_compromise"},
        f"cell 0 refuses the stolen key after `key revoke`; its `withdraw` exited with {result.returncode}, verdicts {verdicts}",
    )


run_main(main)
