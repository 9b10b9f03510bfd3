"""R13; threat model, "No reading beyond ... its sensor's end of service is verified".

Someone with a sensor's state sends readings that are dated 40 s ahead and claim a clock error of 35 minutes. The sensor is then retired.
With `control` the same readings are sent when their timestamps have come.
"""

import struct
import time

import blake3

from harness import STATIONS, check_condition, count_verdicts, format_time, log_message, run_main
from mock_sensor import MockSensor, compute_chain_key, compute_hash, encode_varint
from verdict_support import IS_CONTROL, create_cluster

LARGEST_CLOCK_ERROR_CLASS = 14


def send_reading(sensor, index, timestamp_ms):
    payload, witnesses, origin = (
        bytes([LARGEST_CLOCK_ERROR_CLASS << 4, 2 * 99]),
        b"",
        STATIONS[index % 7],
    )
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
    slot = sensor.slots[origin]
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
    sensor, first_ms = MockSensor(cluster), int(time.time() + 40) * 1000

    def send_all():
        return [send_reading(sensor, index, first_ms + 1000 * index) for index in range(5)]

    if not IS_CONTROL:
        send_all()
        time.sleep(2)
    cluster.run_command("retire", "--sensor", "sensor-0", "--reason", "Closed", "--yes")
    retired_s = time.time()
    assert retired_s * 1000 < first_ms - 10_000
    time.sleep(first_ms / 1000 + 5 - time.time())
    if IS_CONTROL:
        send_all()
    time.sleep(6)
    rows = cluster.query_rows("--sensor", "sensor-0")[1]
    log_message(
        "`retire` returned at",
        format_time(retired_s),
        [(row["timestamp"], row["received_at"], row["verdict"]) for row in rows[:2]],
    )
    check_condition(
        "verified" not in count_verdicts(rows),
        f"no reading that is dated after the retirement is verified; got {count_verdicts(rows)}",
    )


run_main(main)
