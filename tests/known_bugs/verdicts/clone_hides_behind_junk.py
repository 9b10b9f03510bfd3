"""V20: a cell that hears both a clone and the original must declare the sensor.

The clone uses the next 50 indices first, and sends three junk blocks for each index through each origin. They have a valid link tag
and invalid witnesses. The original then runs for 40 s, and its frames reach the stations. With `control` there is no junk.
"""

import os
import time

import blake3

from harness import (
    STATIONS,
    check_condition,
    count_verdicts,
    get_verified_keys,
    log_message,
    read_history,
    run_main,
    wait_until,
)
from mock_sensor import MockSensor, compute_hash, encode_varint
from verdict_support import IS_CONTROL, create_cluster, list_cell_declarations, send_readings

INDEX_COUNT, JUNK_COUNT = 50, 3


def send_junk(sensor, origin, index, value):
    slot = sensor.slots[origin]
    body = (
        bytes([0x60 | slot])
        + sensor.sensor
        + b"\0"
        + encode_varint(index)
        + encode_varint(int(time.time() * 1000))
        + bytes([4, 0x50, 2 * value])
        + os.urandom(56)
    )
    sensor.send_frame(
        origin,
        body
        + compute_hash(
            compute_hash(sensor.secrets[slot], 6, sensor.sensor)[:16],
            3,
            blake3.blake3(body).digest()[:16],
        )[:4],
    )


def main():
    cluster = create_cluster()
    clone = MockSensor(cluster)
    for index in range(INDEX_COUNT):
        clone.send_reading(STATIONS[index % 7], time.time(), 98)
    assert wait_until(lambda: len(get_verified_keys(cluster.query_rows()[1])) == INDEX_COUNT, 30)
    for value in range(1, 1 + (0 if IS_CONTROL else JUNK_COUNT)):
        for index in range(INDEX_COUNT):
            for origin in STATIONS:
                send_junk(clone, origin, index, value)
            time.sleep(0.02)
        time.sleep(1.5)
    cluster.run_command(
        "sensor",
        "--id",
        "sensor-0",
        "--duration",
        "40s",
        "--drain-timeout",
        "20s",
        "--history",
        cluster.history,
        check=False,
    )
    taken, acked = read_history(cluster.history)
    time.sleep(15)
    send_readings(clone, 6, 99)
    time.sleep(4)
    log_message(f"the original took {len(taken)} readings, and {len(acked)} were acked")
    log_message(
        cluster.run_command("status", check=False).stdout.partition("\n\n")[2].partition("\n\n")[2]
    )
    assert len(taken) >= 30
    verdicts = count_verdicts(
        row
        for row in cluster.query_rows("--sensor", "sensor-0")[1]
        if "99" in (row["value"], row["claimed_value"])
    )
    check_condition(
        list_cell_declarations(cluster) and "verified" not in verdicts,
        f"the cell declares the sensor; the clone's later readings are {verdicts}",
    )


run_main(main)
