"""The history table must have every row before a cell's `closed_until`, also while two gateways fill a new archive.

Two cells have readings in five archive months. One cell goes off just after its newest closed month has got a checkpoint.
lost-replica: one gateway has closed the first month, and restarts without its replica after the cell's failure.
control: only one gateway runs, and it keeps its replica.
"""

import glob
import os
import shutil
import signal
import sys
import time

from archive_writers import get_archive_root, write_gateway_settings
from clusters import copy_reader_machine
from commands import parse_csv
from gateways import find_free_port
from harness import (
    IS_CONTROL,
    Cluster,
    check_condition,
    format_time,
    log_message,
    parse_time_ms,
    require_condition,
    run_main,
    wait_until,
)
from history_table import open_history_table

DAY_S = 86400
MONTH_S = 30 * DAY_S


def get_closed_until_s(cluster):
    database = open_history_table(cluster)
    row = (
        database
        and database.execute("SELECT epoch(closed_until) FROM snapshot WHERE cell=1").fetchone()
    )
    return (row and row[0]) or 0


def main():
    has_lost_replica = "lost-replica" in sys.argv[1:]
    offset_s = MONTH_S - int(time.time()) % MONTH_S + 10 * DAY_S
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
        "500ms",
        "--seal-interval",
        "2s",
        clock_offset_s=offset_s,
    )
    for month in range(5):
        cluster.run_command("down")
        cluster.clock_offset_s = offset_s + month * MONTH_S
        cluster.run_command("up", "--no-gateway", "--confirm-time")
        cluster.run_fleet("4s")
        time.sleep(4)
        log_message("month", month)
        if has_lost_replica and month == 0:
            write_gateway_settings(cluster, "")
            gateway = cluster.start_command("gateway")
            require_condition(
                wait_until(lambda: get_closed_until_s(cluster), 90, 1),
                "no time of cell 1 is closed",
            )
            gateway.terminate()
            gateway.wait(60)
    cells = {
        r["id"]: int(r["cell"]) for r in parse_csv(cluster.run_command("list", "sensors").stdout)
    }
    rows = [
        r for r in cluster.query_rows()[1] if cells[r["sensor"]] == 1 and r["verdict"] == "verified"
    ]
    log_message(len(rows), "rows of cell 1")
    members = next(x["stations"] for x in cluster.get_status()["cells"] if x["id"] == 1)
    pids = cluster.get_station_pids()
    write_gateway_settings(cluster, "")
    root = get_archive_root(cluster)
    second = copy_reader_machine(cluster, "second")
    os.mkdir(second + "/gateway")
    open(second + "/gateway/gateway.toml", "w").write(f'archive = "{root.parent.parent}"\n')
    gateway = cluster.start_command("gateway")

    def list_months():
        return [
            str(path.relative_to(root)) for path in root.rglob("*.month") if "cell-1" in str(path)
        ]

    wait_until(list_months, 40, 0.002)
    for name in members:
        os.kill(pids[name], signal.SIGKILL)
    log_message([str(path.relative_to(root)) for path in root.rglob("*.month")])
    if has_lost_replica:
        gateway.kill()
        gateway.wait(60)
        for path in (
            [] if IS_CONTROL else glob.glob(cluster.get_path("deployment/gateway/replica*"))
        ):
            (shutil.rmtree if os.path.isdir(path) else os.remove)(path)
        cluster.start_command("gateway")
    elif not IS_CONTROL:
        cluster.start_command(
            "gateway", "--listen", f"127.0.0.1:{find_free_port()}", deployment=second
        )
    cluster.start_command("sensor", "--id", next(k for k in cells if cells[k] == 0))
    sensor = rows[0]["sensor"]

    def describe_table():
        database = open_history_table(cluster)
        if not database:
            return 0, 0, 0
        closed = database.execute(
            "SELECT epoch(closed_until) FROM snapshot WHERE cell=1"
        ).fetchone()
        closed = (closed and closed[0]) or 0
        return (
            closed,
            database.execute("SELECT count(*) FROM readings WHERE sensor=?", [sensor]).fetchone()[
                0
            ],
            sum(parse_time_ms(r["timestamp"]) < closed * 1000 for r in rows),
        )

    def lacks_rows():
        _, actual, expected = describe_table()
        return actual < expected

    is_wrong = wait_until(lacks_rows, 75, 2)
    time.sleep(5)
    closed, actual, expected = describe_table()
    log_message(list_months())
    check_condition(
        not is_wrong,
        f"cell 1 is closed until {format_time(closed)} with {actual} rows; expected {expected}",
    )
    cluster.run_command("up", "--no-gateway")
    check_condition(
        wait_until(lambda: describe_table()[1] >= len(rows), 90, 2),
        f"after the cell's return: {describe_table()}",
    )


run_main(main)
