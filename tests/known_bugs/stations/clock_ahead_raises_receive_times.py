"""After a cell's clocks were ahead and are corrected, new readings must get true receive times.

Usage: clock_ahead_raises_receive_times.py [limit] [control]. `limit` sets a delivery limit of 1 day first.
The control restarts the cell with the true time instead.
"""

import os
import sys
import time

from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    count_verdicts,
    create_faketime_environment,
    log_message,
    parse_time_ms,
    run_main,
    wait_until,
)
from scripted_sensor import ScriptedSensor


def main():
    cluster = Cluster(
        "--stations", 7, "--sensors", 2, "--sample-period", "1s", "--window-length", 1
    )
    cluster.run_command("up", "--no-gateway")
    if "limit" in sys.argv:
        cluster.run_command("configure", "--max-delivery-delay", "1d")
    cluster.stop_stations(*STATIONS)
    environment = (
        {}
        if IS_CONTROL
        else create_faketime_environment(int(os.environ.get("OFFSET_S", 3 * 86400)))
    )
    children = [
        cluster.start_command("station", "--id", station, environment=environment)
        for station in STATIONS
    ]
    assert wait_until(
        lambda: all("caught up" in open(child.log_path).read() for child in children), 30
    )
    time.sleep(3)
    for child in children:
        child.terminate()
        child.wait()
    # The clocks are right from here on. No sensor has run yet.
    cluster.run_command("up", "--no-gateway", "--confirm-time")
    cluster.run_fleet("6s")
    if "limit" in sys.argv:
        cluster.wait_until_verified(15)
        counts = count_verdicts(cluster.query_rows()[1])
        return check_condition(
            set(counts) == {"verified"},
            f"readings that arrive within seconds are verified under a delivery limit of 1 day: {counts}",
        )
    assert cluster.wait_until_verified()
    rows = cluster.query_rows("--sensor", "sensor-0")[1]
    lead_s = max(parse_time_ms(row["received_at"]) for row in rows) / 1000 - time.time()
    status = cluster.get_status()
    log_message(count_verdicts(rows), "status problems:", list(status["problems"]))
    check_condition(
        lead_s < 2, f"received_at is not in the future: it is {lead_s:.0f} s after the query"
    )
    _exhibit, verify, counts = cluster.make_exhibit("exhibit", "--sensor", "sensor-0")
    log_message("exhibit:", counts, "verify exited with", verify and verify.returncode)
    time.sleep(3)
    cluster.declare_sensor("sensor-0", time.time())
    counts = count_verdicts(cluster.query_rows("--sensor", "sensor-0")[1])
    check_condition(
        set(counts) == {"verified"}, f"readings that were verified before T stay verified: {counts}"
    )
    clone = ScriptedSensor(cluster, 1)
    for origin in STATIONS[:3]:
        clone.send_reading(origin, time.time(), 99)
    is_declared = wait_until(
        lambda: "sensor_declared_by_cell" in cluster.get_status()["problems"], 40, 2
    )
    check_condition(is_declared, "the cell declares a cloned sensor within 40 s")


run_main(main)
