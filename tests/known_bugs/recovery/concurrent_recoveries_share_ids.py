"""If two machines recover two cells within seconds and both exit with 0, both cells must have a quorum.

control: the second recovery starts when the first has ended.
"""

import time

from clusters import copy_operator_machine
from commands import parse_csv, read_text
from harness import IS_CONTROL, Cluster, check_condition, log_message, run_main, wait_until


def count_serving_members(cluster):
    return [cell["serving_count"] for cell in cluster.get_status()["cells"]]


def main():
    cluster = Cluster(
        "--stations", 14, "--sensors", 2, "--sample-period", "2s", "--testimony-interval", "1s"
    )
    cluster.run_command("up", "--no-gateway")
    machines = [cluster.deployment, copy_operator_machine(cluster, "second-machine")]
    stations = parse_csv(cluster.run_command("list", "stations").stdout)
    lost = [[row["id"] for row in stations if row["cells"] == cell][:3] for cell in "01"]
    cluster.run_fleet("6s")
    cluster.kill_stations(*lost[0], *lost[1])
    options = ("--reason", "fire", "--yes")
    try:
        commands = []
        for names, machine in zip(lost, machines, strict=True):
            commands.append(
                cluster.start_command(
                    "recover-cell", "--lost", *names, *options, deployment=machine
                )
            )
            commands[-1].wait(120) if IS_CONTROL else time.sleep(3)
        for command in commands:
            log_message(
                "recover-cell: exit code",
                command.wait(180),
                read_text(command.log_path).split()[-3:],
            )
        wait_until(lambda: count_serving_members(cluster) == [7, 7], 10)
        counts = count_serving_members(cluster)
        has_succeeded = all(command.returncode == 0 for command in commands)
        check_condition(
            min(counts) >= 5 or not has_succeeded,
            f"serving members of each cell after both commands: {counts}",
        )
    finally:
        cluster.run_command("down", deployment=machines[1], check=False)


run_main(main)
