"""One cell's outage must not stop the history table of another cell.

One of two cells is off from before the end of an archive month until after its closing, 7 days later. The gateway
restarts, and a sensor of the healthy cell reports. control: the other cell runs too.
"""

import time

from aged_cluster import DAY_S
from commands import parse_csv
from harness import (
    IS_CONTROL,
    Cluster,
    check_condition,
    format_time,
    require_condition,
    run_main,
    wait_until,
)
from history_table import open_history_table

MONTH_S = 30 * DAY_S


def get_closed_until_s(cluster, cell):
    connection = open_history_table(cluster)
    return (
        connection.execute(
            "SELECT epoch(closed_until) FROM snapshot WHERE cell = ?", [cell]
        ).fetchone()[0]
        if connection
        else 0
    )


def main():
    # The deployment is created one day before the end of a month.
    offset_s = MONTH_S - int(time.time()) % MONTH_S - DAY_S
    cluster = Cluster(
        "--stations",
        14,
        "--sensors",
        2,
        "--sample-period",
        "1s",
        "--window-length",
        1,
        "--testimony-interval",
        "1s",
        "--seal-interval",
        "4s",
        clock_offset_s=offset_s,
    )
    cluster.start_stations()
    sensor = parse_csv(cluster.run_command("list", "sensors").stdout)[0]
    cell = int(sensor["cell"])
    other_members = next(
        item["stations"] for item in cluster.get_status()["cells"] if item["id"] != cell
    )

    def run_sensor():
        """Returns whether the table closes the time of the run, and a time in it."""
        cluster.run_command("sensor", "--id", sensor["id"], "--duration", "12s")
        time_s = cluster.get_time() - 6
        return wait_until(lambda: get_closed_until_s(cluster, cell) > time_s, 90, 3), time_s

    cluster.run_fleet("8s")
    require_condition(run_sensor()[0], "the table does not advance")
    for day in (6, 9):
        cluster.run_command("down")
        cluster.clock_offset_s = offset_s + day * DAY_S
        names = [
            f"station-{index}"
            for index in range(14)
            if IS_CONTROL or f"station-{index}" not in other_members
        ]
        cluster.start_stations(*names)
        gateway = cluster.start_command("gateway")
        is_closed, time_s = run_sensor()
        check_condition(
            is_closed,
            f"day {day}: the healthy cell is closed until {format_time(get_closed_until_s(cluster, cell))}; expected after {format_time(time_s)}",
        )
        if day == 6:
            gateway.terminate()
            gateway.wait()
    cluster.start_stations(*other_members)
    cluster.run_fleet("15s")
    time_s = cluster.get_time() - 8
    check_condition(
        wait_until(lambda: get_closed_until_s(cluster, 1 - cell) > time_s, 300, 3),
        f"after its return, the other cell is closed until {format_time(get_closed_until_s(cluster, 1 - cell))}",
    )


run_main(main)
