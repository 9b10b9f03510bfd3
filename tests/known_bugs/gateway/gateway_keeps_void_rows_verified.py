"""After three stations are declared, the gateway must give the verdicts of `query`.

Two members are paused for 15 s, so a few seals have only five signers, three of which are then declared. control: no member is paused.
"""

import os
import signal
import time

from gateways import get_upsert_key, send_request, start_additional_gateway
from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    count_verdicts,
    format_time,
    log_message,
    parse_rows,
    run_main,
    wait_until,
)


def main():
    cluster = Cluster(
        *("--stations", 7, "--sensors", 4, "--sample-period", "200ms"),
        *("--seal-interval", "5s", "--testimony-interval", "1s"),
    )
    cluster.run_command("up")
    cluster.start_fleet()
    time.sleep(12)
    pids = cluster.get_station_pids()
    for _ in range(0 if IS_CONTROL else 2):
        cluster.paused_pids = [pids[station] for station in STATIONS[5:]]
        for pid in cluster.paused_pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(15)
        for pid in cluster.paused_pids:
            os.kill(pid, signal.SIGCONT)
        time.sleep(10)
    time.sleep(10)
    to_time = format_time(time.time())
    for station in STATIONS[:3]:
        cluster.run_command("declare", "--station", station, "--at=now", "--reason=test", "--yes")
    time.sleep(12)
    path = f"/api/v1/readings?to={to_time}" + "".join(f"&sensor=sensor-{n}" for n in range(4))

    def compare_answers(label, fetch_rows):
        def list_differences():
            expected = cluster.query_rows("--all", "--to", to_time)[1]
            actual = {get_upsert_key(row): row["verdict"] for row in fetch_rows()}
            return [row for row in expected if actual.get(get_upsert_key(row)) != row["verdict"]]

        wait_until(lambda: not list_differences(), 20, 4)
        rows = list_differences()
        log_message(*(f"{row['sensor']}:{row['index']}@{row['timestamp'][14:23]}" for row in rows))
        check_condition(not rows, f"{label}: rows that differ, by `query`: {count_verdicts(rows)}")

    rows = cluster.query_rows("--sensor", "sensor-0", "--to", to_time)[1]
    for previous, row in zip([{}, *rows], rows, strict=False):
        if previous.get("verdict") != row["verdict"]:
            log_message("sensor-0 from", row["index"], row["timestamp"], row["verdict"])
    compare_answers("running", lambda: cluster.fetch_rows(path)[1])
    cluster.kill_gateway()
    cluster.run_command("up", "--timeout", "180s")
    compare_answers("restarted", lambda: cluster.fetch_rows(path)[1])
    address, _ = start_additional_gateway(cluster, "second")
    compare_answers(
        "new gateway", lambda: parse_rows(send_request(address, path + "&format=jsonl")[2].decode())
    )


run_main(main)
