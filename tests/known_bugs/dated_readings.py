"""dated_readings.py SENSORS.csv READINGS.csv [COMMAND ...]: runs each pastnet COMMAND on a cluster that holds the dated readings.

READINGS.csv has `sensor,time,value`, within 6 days. The cluster's clock is set to just after the last one.
Needs libfaketime.
"""

import csv
import decimal
import functools
import os
import shlex
import struct
import sys
import time

import blake3

import mock_sensor
from harness import (
    STATIONS,
    Cluster,
    count_verdicts,
    get_verified_keys,
    parse_time_ms,
    run_main,
    wait_until,
)
from mock_sensor import MockSensor, compute_chain_key, compute_hash, encode_varint

mock_sensor.compute_hash = functools.cache(compute_hash)


def create_frame(sensor, timestamp_ms, text):
    scale = -decimal.Decimal(text).as_tuple().exponent
    number = int(text.replace(".", ""))
    zigzag = 2 * number if number >= 0 else -2 * number - 1
    payload = bytes([0x50 | scale]) + zigzag.to_bytes(8, "little").rstrip(b"\0")
    index, witnesses = sensor.next_index, b""
    sensor.next_index += 1
    for slot in range(7):
        seeds = compute_hash(sensor.secrets[slot], 5, sensor.sensor)
        key = compute_chain_key(seeds[:16], index) + compute_chain_key(
            seeds[16:], timestamp_ms // 10000
        )
        witnesses += compute_hash(
            key,
            2,
            bytes([slot])
            + sensor.sensor
            + struct.pack("<IQB", index, timestamp_ms, len(payload))
            + payload,
        )[:8]
    slot = sensor.slots[STATIONS[0]]
    body = (
        bytes([0x60 | slot])
        + sensor.sensor
        + b"\0"
        + encode_varint(index)
        + encode_varint(timestamp_ms)
        + encode_varint(len(payload) << 1)
        + payload
        + witnesses
    )
    return (
        body
        + compute_hash(
            compute_hash(sensor.secrets[slot], 6, sensor.sensor)[:16],
            3,
            blake3.blake3(body).digest()[:16],
        )[:4]
    )


def create_cluster(sensors_path, readings_path, **cluster_options):
    ids = [row["id"] for row in csv.DictReader(open(sensors_path))]
    readings = [
        (row["sensor"], parse_time_ms(row["time"]), row["value"])
        for row in csv.DictReader(open(readings_path))
    ]
    times_s = [time_ms // 1000 for _, time_ms, _ in readings]
    cluster = Cluster(
        "--stations",
        7,
        "--sensors-file",
        os.path.abspath(sensors_path),
        "--window-length",
        1,
        "--testimony-interval",
        "1s",
        clock_offset_s=int(min(times_s) - 600 - time.time()),
        **cluster_options,
    )
    cluster.clock_offset_s = int(max(times_s) + 7200 - time.time())
    cluster.start_stations()
    sensors = {name: MockSensor(cluster, number) for number, name in enumerate(ids)}
    frames = [
        (sensors[name], create_frame(sensors[name], time_ms, value))
        for name, time_ms, value in readings
    ]
    for _ in range(6):
        for sensor, frame in frames:
            sensor.send_frame(STATIONS[0], frame)
            time.sleep(0.004)
        if wait_until(lambda: len(get_verified_keys(cluster.query_rows()[1])) == len(readings), 8):
            return cluster
    raise RuntimeError(count_verdicts(cluster.query_rows()[1]))


def show(cluster, command):
    result = cluster.run_command(*shlex.split(command), check=False)
    print(
        f"$ pastnet {command}\n{result.stdout}{result.stderr}exit {result.returncode}", flush=True
    )
    return result


def main():
    cluster = create_cluster(*sys.argv[1:3])
    for command in sys.argv[3:]:
        show(cluster, command)


if __name__ == "__main__":
    run_main(main)
