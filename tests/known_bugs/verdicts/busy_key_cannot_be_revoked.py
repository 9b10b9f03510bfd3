"""R4, B9: a key that has signed many records must be revocable without voiding them.

The key declares 47,000 sensors, each with its own time and therefore its own record. With `control` it declares 46,000.
"""

from harness import (
    START_TIME,
    STATIONS,
    Cluster,
    check_condition,
    format_time,
    log_message,
    run_main,
)
from verdict_support import IS_CONTROL, copy_machine, issue_key

RECORD_COUNT = 46_000 if IS_CONTROL else 47_000


def main():
    cluster = Cluster("--stations", 7, "--sensors", RECORD_COUNT, "--sample-period", "1h")
    cluster.start_stations(*STATIONS)
    machine = copy_machine(cluster, "field-laptop", issue_key(cluster, "operator", "field-team"))
    with open(cluster.get_path("flood.csv"), "w") as table:
        table.write("id,time\n")
        table.writelines(
            f"sensor-{index},{format_time(START_TIME - index)}\n" for index in range(RECORD_COUNT)
        )
    result = cluster.run_command(
        "declare",
        "--sensors-file",
        "flood.csv",
        "--at-column",
        "time",
        "--reason",
        "Flood",
        "--yes",
        deployment=machine,
    )
    log_message(result.stderr.splitlines()[-1])
    result = cluster.run_command(
        "key", "revoke", "--name", "field-team", "--reason", "Laptop stolen", "--yes", check=False
    )
    check_condition(
        result.returncode == 0,
        f"`key revoke` succeeds; exit code {result.returncode}: {result.stderr.splitlines()[-1]!r}",
    )


run_main(main)
