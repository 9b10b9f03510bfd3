"""A cell whose clocks are right must serve by itself when it first starts, or restarts, 8 days later.

control: 6 days. The later time is set with libfaketime for every process.
"""

from commands import get_last_line
from harness import IS_CONTROL, Cluster, check_condition, log_message, read_history, run_main


def main():
    cluster = Cluster(
        "--stations", 7, "--sensors", 3, "--sample-period", "1s", "--window-length", 1
    )
    cluster.clock_offset_s = (6 if IS_CONTROL else 8) * 86400
    up = cluster.run_command("up", "--no-gateway", "--timeout", "20s", check=False)
    log_message("up exits", up.returncode, get_last_line(up))
    fleet = cluster.run_fleet("20s", "--drain-timeout", "20s", check=False)
    acked = read_history(cluster.history)[1]
    check_condition(
        acked,
        f"{len(acked)} readings acked; fleet exits {fleet.returncode}: {get_last_line(fleet)}",
    )


run_main(main)
