"""S12, V20: a cell that has found tamper readings or forks must declare those sensors, also after a restart.

Usage: restart_loses_compromise_finding.py tamper|fork [declaration] [control]
The trigger is a restart of all members while declarations are outstanding, or with `declaration` an operator's
`declare --station` at that time. SEAL_INTERVAL (default 2s) decides whether a seal precedes the trigger.
"""

import os
import struct
import sys
import time

import blake3

from harness import (
    STATIONS,
    Cluster,
    check_condition,
    count_verdicts,
    format_time,
    get_verified_keys,
    log_message,
    run_main,
    wait_until,
)
from mock_sensor import MockSensor, compute_chain_key, compute_hash, encode_varint

SENSOR_COUNT = 60


class PayloadSensor(MockSensor):
    def create_payload_frame(self, origin, timestamp_ms, payload):
        index, witnesses = self.next_index, b""
        self.next_index += 1
        for slot in range(7):
            seeds = compute_hash(self.secrets[slot], 5, self.sensor)
            key = compute_chain_key(seeds[:16], index) + compute_chain_key(
                seeds[16:], timestamp_ms // 10000
            )
            witnesses += compute_hash(
                key,
                2,
                bytes([slot])
                + self.sensor
                + struct.pack("<IQB", index, timestamp_ms, len(payload))
                + payload,
            )[:8]
        slot = self.slots[origin]
        body = (
            bytes([0x60 | slot])
            + self.sensor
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
                compute_hash(self.secrets[slot], 6, self.sensor)[:16],
                3,
                blake3.blake3(body).digest()[:16],
            )[:4]
        )


def send_readings(sensors, origin, value=1):
    for sensor in sensors:
        sensor.send_reading(origin, time.time(), value)


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        SENSOR_COUNT,
        "--sample-period",
        "1s",
        "--window-length",
        1,
        "--seal-interval",
        os.environ.get("SEAL_INTERVAL", "2s"),
    )
    children = [cluster.start_command("station", "--id", station) for station in STATIONS]

    def count_logs(text):
        return sum(text in open(child.log_path).read() for child in children)

    def count_declarations():
        return sum(
            entry["signer"] == "cell" and entry["kind"] != "attestation"
            for entry in cluster.list_log_entries()
        )

    assert wait_until(lambda: count_logs("caught up") == 7, 30)
    sensors = [PayloadSensor(cluster, number) for number in range(SENSOR_COUNT)]
    send_readings(sensors, STATIONS[0])
    assert wait_until(lambda: len(get_verified_keys(cluster.query_rows()[1])) == SENSOR_COUNT, 30)
    for sensor in sensors:
        if "tamper" in sys.argv:
            payload = b"\x5e" + encode_varint(2**32 - 1) + b"\x01\xff"
            sensor.send_frame(
                STATIONS[1],
                sensor.create_payload_frame(STATIONS[1], int(time.time() * 1000), payload),
            )
        else:
            sensor.next_index -= 1
            sensor.send_reading(STATIONS[1], time.time(), 99)
    assert wait_until(lambda: count_logs("keys are compromised") >= 5, 30, 0.1), "no finding"
    time.sleep(8)
    declared_count = count_declarations()
    log_message(declared_count, "sensors are declared before the trigger")
    assert declared_count < SENSOR_COUNT
    if sys.argv[-1] == "control":
        pass
    elif "declaration" in sys.argv:
        cluster.run_command(
            "declare", "--station", STATIONS[6], "--at", "now", "--reason", "test", "--yes"
        )
    else:
        for child in children:
            child.kill()
            child.wait()
        children = [cluster.start_command("station", "--id", station) for station in STATIONS]
        assert wait_until(lambda: count_logs("caught up") == 7, 30)
    wait_until(lambda: count_declarations() >= SENSOR_COUNT, 70, 2)
    check_condition(
        count_declarations() >= SENSOR_COUNT,
        f"the cell declares all {SENSOR_COUNT} sensors within 70 s: {count_declarations()}",
    )
    # A cell's declaration applies from about 10 s after it is made.
    time.sleep(15)
    thief_start_s = time.time()
    send_readings(sensors, STATIONS[2], 77)
    time.sleep(9)
    counts = count_verdicts(
        cluster.query_rows("--all", "--from", format_time(thief_start_s - 0.5))[1]
    )
    log_message(
        "status problems:",
        {name: len(items) for name, items in cluster.get_status()["problems"].items()},
    )
    check_condition(
        set(counts) == {"tainted:after_compromise"},
        f"the thieves' later readings are tainted: {counts}",
    )


run_main(main)
