"""A simulated sensor that was retired under 0.4.0 and returns to service after the upgrade must not be declared a clone.

$PASTNET_PREVIOUS_BINARY is release 0.4.0. `control`: the present release runs from the start.
"""

import time

from harness import (
    BINARY,
    IS_CONTROL,
    Cluster,
    check_condition,
    count_verdicts,
    get_previous_binary,
    run_main,
)

FIRST_BINARY = BINARY if IS_CONTROL else get_previous_binary()


def main():
    cluster = Cluster(
        *("--stations", 7, "--sensors", 2, "--sample-period", "500ms"),
        *("--testimony-interval", "1s"),
        binary=FIRST_BINARY,
    )
    cluster.run_command("up", "--no-gateway")
    cluster.run_fleet("5s")
    retirement = cluster.run_command("retire", "--sensor", "sensor-0", "--reason", "dry", "--yes")
    cluster.run_fleet("5s")
    cluster.run_command("down")
    cluster.binary = BINARY
    cluster.run_command("up", "--no-gateway")
    cluster.run_command("publish")
    cluster.run_command("withdraw", retirement.stdout.split()[-1], "--reason", "wet", "--yes")
    fleet = cluster.run_fleet("25s", check=False)
    time.sleep(4)
    verdicts = count_verdicts(cluster.query_rows("--sensor", "sensor-0")[1])
    check_condition(
        set(verdicts) == {"verified"}, f"fleet exits with {fleet.returncode}; verdicts: {verdicts}"
    )


run_main(main)
