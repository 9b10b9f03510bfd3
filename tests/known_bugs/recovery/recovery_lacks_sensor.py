"""A sensor that the recovering machine and its archive both lack must get acks after `restore` and `publish`.

A second machine adds the sensor and issues its state. All seven members are then lost. With `control`, the first machine has fetched the sensor.
"""

from clusters import copy_operator_machine
from commands import run_logged
from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    read_history,
    run_main,
    wait_until,
)


def main():
    cluster = Cluster("--stations", 7, "--sensors", 1, "--sample-period", "1s")
    cluster.run_command("up")
    archive = cluster.deployment + "/gateway/archive"
    if not wait_until(lambda: cluster.run_command("restore", check=False).returncode == 0, 120):
        raise RuntimeError("the gateway has archived no registry")
    cluster.run_command("down")
    cluster.run_command("up", "--no-gateway")
    second = copy_operator_machine(cluster, "second")
    cluster.run_command("add", "--sensors", 1, deployment=second)

    def count_acks(name, duration):
        history = cluster.get_path(name)
        arguments = "--duration", duration, "--drain-timeout", "20s", "--history", history
        run_logged(cluster, "fleet", *arguments, deployment=second)
        return sum(key[0] == "sensor-1" for key in read_history(history)[1])

    if not count_acks("before", "15s"):
        raise RuntimeError("sensor-1 got no ack before the recovery")
    if IS_CONTROL:
        cluster.run_command("log")
    cluster.stop_stations()
    options = "--reason", "test", "--yes", "--trust-local-clock"
    cluster.run_command("recover-cell", "--lost", *STATIONS, *options)
    # The second machine learns of the successors from the records of the first one's registry.
    with (
        open(cluster.deployment + "/registry") as source,
        open(second + "/registry", "a") as target,
    ):
        target.write(source.read())
    run_logged(cluster, "restore", "--archive", archive, deployment=second)
    run_logged(cluster, "publish", deployment=second)
    check_condition(count_acks("after", "30s"), "sensor-1 gets acks after the recovery")


run_main(main)
