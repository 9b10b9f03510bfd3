"""A relay with one valid custody key among three must keep sensors at their full rate in an outage.

The relay is off while two of the members that gave it keys are replaced. one: only one is replaced. control: none is.
"""

import os
import sys
import tempfile
import time

from harness import STATIONS, Cluster, check_condition, log_message, read_history, run_main

SENSOR_COUNT, OUTAGE_S = 3, 220


def read_key_slots(path):
    """Returns the slots of each sensor's keys. All varints of this deployment have one byte."""
    with open(path, "rb") as file:
        data = iter(file.read()[1:])
    slots = {}
    for _ in range(next(data)):
        sensor = next(data)
        slots[sensor] = [bytes(next(data) for _ in range(18))[1] for _ in range(next(data))]
    return slots


def main():
    with tempfile.NamedTemporaryFile(
        "w", suffix=".csv", dir=os.environ.get("PROMISE_WORK_DIRECTORY")
    ) as table:
        table.write("id,site,variables,units,sample period,audible stations\n")
        audible = ";".join(["station-7", *STATIONS])
        table.writelines(
            f"sensor-{index},site-{index},discharge,m3/s,500ms,{audible}\n"
            for index in range(SENSOR_COUNT)
        )
        table.flush()
        cluster = Cluster(
            "--stations", 8, "--sensors-file", table.name, "--testimony-interval", "1s"
        )
    cluster.run_command("up", "--no-gateway")
    cluster.start_fleet()
    time.sleep(35)
    path = cluster.get_station_path("station-7", "data/custody-keys")
    slots = read_key_slots(path)
    log_message("slots", slots)
    cluster.stop_stations("station-7")
    replaced_count = 0 if "control" in sys.argv else 1 if "one" in sys.argv else 2
    for slot in slots[0][:replaced_count]:
        cluster.run_command(
            "replace-station", "--id", STATIONS[slot], "--reason", "renewal", "--yes", "--no-wait"
        )
        time.sleep(4)
    time.sleep(15)
    cluster.run_command("down")
    start_ms = time.time() * 1000
    cluster.start_command("up", "--station", "station-7")
    time.sleep(OUTAGE_S)
    log_message("slots", read_key_slots(path))
    taken_count = sum(key[2] >= start_ms for key in read_history(cluster.history)[0])
    expected_count = SENSOR_COUNT * OUTAGE_S * 2
    check_condition(
        taken_count > 0.99 * expected_count, f"{taken_count} of {expected_count} samples taken"
    )


run_main(main)
