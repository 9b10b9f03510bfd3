"""A day of `daily_volumes` must not have `is_complete` while a sensor's buffered readings of it can still arrive.

All clocks start 70 s before midnight UTC. The one station that sensor-0 hears is off across midnight,
and the sensor delivers its buffer after the table has closed the day.

control: no station is off.
"""

import json
import time
import urllib.parse
from pathlib import Path

import duckdb

from gateways import send_request
from harness import (
    IS_CONTROL,
    Cluster,
    check_condition,
    format_time,
    require_condition,
    run_main,
    wait_until,
    write_temporary_table,
)

DAY_S = 86_400
SENSOR_TABLE = """id,site,variables,units,sample period,audible stations
sensor-0,site-0,discharge,m3/s,2s,station-0
sensor-1,site-1,discharge,m3/s,2s,station-1
"""


def read_complete_day(cluster: Cluster, site: str) -> tuple[float, int] | None:
    """Returns `total_m3` and `covered_ms` of the complete day of `site`, if there is one."""
    snapshots = Path(cluster.deployment).glob("gateway/archive/v1/*/history/snapshots/*.parquet")
    if not (path := next(snapshots, None)):
        return None
    history = path.parents[1]
    connection = duckdb.connect(config={"threads": 1})
    connection.execute(f"SET VARIABLE history = '{history}'")
    connection.execute((history / "views/duckdb.sql").read_text())
    sql = "SELECT total_m3, covered_ms FROM daily_volumes WHERE site = ? AND is_complete"
    return connection.execute(sql, [site]).fetchone()


def has_verified_rows(cluster: Cluster) -> bool:
    return len(cluster.query_rows("--sensor=sensor-0", "--verdict=verified")[1]) >= 3


def main() -> None:
    midnight_s = (int(time.time()) // DAY_S + 1) * DAY_S
    cluster = Cluster(
        *("--stations", 7, "--sensors-file", write_temporary_table(SENSOR_TABLE)),
        *("--testimony-interval=1s", "--seal-interval=5s"),
        clock_offset_s=midnight_s - 70 - int(time.time()),
    )
    cluster.run_command("up")
    cluster.start_fleet()
    require_condition(wait_until(lambda: has_verified_rows(cluster), 30), "no row is verified")
    remaining_s = midnight_s - cluster.get_time()
    require_condition(remaining_s >= 15, f"only {remaining_s:.0f} s remain until midnight")
    if not IS_CONTROL:
        cluster.stop_stations("station-0")
    time.sleep(remaining_s)
    is_closed = wait_until(lambda: read_complete_day(cluster, "site-1"), 90)
    require_condition(is_closed, "the day of the other site is not complete")
    first_result = read_complete_day(cluster, "site-0")

    cluster.run_command("up")
    first_result = first_result or wait_until(lambda: read_complete_day(cluster, "site-0"), 120)
    time.sleep(30)
    times = ["--from", format_time(midnight_s - DAY_S), "--to", format_time(midnight_s)]
    selection = ["--site=site-0", "--variable=discharge", "--format=jsonl", *times]
    total = json.loads(cluster.run_command("total", *selection).stdout)
    query = {
        "site": "site-0",
        "variable": "discharge",
        "format": "jsonl",
        "from": times[1],
        "to": times[3],
    }
    path = "/api/v1/totals?" + urllib.parse.urlencode(query)
    body = send_request(cluster.get_gateway_address(), path)[2]
    check_condition(json.loads(body) == total, "/api/v1/totals equals `pastnet total`")
    expected = total["total"], total["covered_ms"]
    check_condition(
        first_result == expected,
        f"the day was first complete with {first_result}; `pastnet total` has {expected}",
    )


run_main(main)
