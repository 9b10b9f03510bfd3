"""A stolen sensor must not make another sensor's verified readings unreadable (V2, X1). Needs `pip install blake3`.

sensor-0 is honest: 125,000 readings of 16 noisy channels, in order and on time. They stand for months of a real sensor.
sensor-1 is stolen. It sends five small readings a second, all with its first timestamp. With `control` they carry the present time.
With `burst`, the stolen sensor sends the large readings itself, all with one timestamp, and the honest one the small ones.
Both follow docs/spec/radio-protocol.md. Their keys are derived from this deployment's slot secrets.
"""

import glob
import os
import random
import socket
import struct
import sys
import threading
import time

import blake3

from harness import STATIONS, Cluster, check_condition, log_message, run_main

IS_CONTROL, IS_BURST = "control" in sys.argv, "burst" in sys.argv
READING_COUNT, BLOCKS_PER_FRAME, FRAMES_PER_ROUND = 125_000, 5, 175
RANDOM = random.Random(1)


def compute_hash(secret, purpose, data):
    return blake3.blake3(
        (secret.ljust(32, b"\0") + bytes([purpose]) + data).ljust(64, b"\0"),
        key=b"pastnet radio protocol version 1",
    ).digest()


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def compute_chain_key(key, position):
    node = 0
    for level in (3, 2, 1, 0):
        while node < position >> 8 * level:
            key, node = compute_hash(key, 1, struct.pack("<BI", level, node))[:16], node + 1
        if level:
            key, node = compute_hash(key, 1, struct.pack("<BI", level, node))[16:], node * 256
    return key


class MockSensor:
    """A sensor with window_length 1."""

    def __init__(self, secrets, number):
        self.sensor, self.next_index, self.index_keys, self.time_keys = (
            struct.pack("<I", number),
            0,
            [],
            {},
        )
        self.seeds = [compute_hash(secrets[slot], 5, self.sensor) for slot in range(7)]
        self.link_keys = [compute_hash(secrets[slot], 6, self.sensor)[:16] for slot in range(7)]

    def create_block(self, timestamp_ms, payload):
        index, period = self.next_index, timestamp_ms // 10000
        self.next_index += 1
        if index % 256:
            self.index_keys = [
                compute_hash(key, 1, struct.pack("<BI", 0, index - 1))[:16]
                for key in self.index_keys
            ]
        else:
            self.index_keys = [compute_chain_key(seed[:16], index) for seed in self.seeds]
        if period not in self.time_keys:
            self.time_keys[period] = [compute_chain_key(seed[16:], period) for seed in self.seeds]
        data = self.sensor + struct.pack("<IQB", index, timestamp_ms, len(payload)) + payload
        witnesses = [
            compute_hash(
                self.index_keys[slot] + self.time_keys[period][slot], 2, bytes([slot]) + data
            )[:8]
            for slot in range(7)
        ]
        return encode_varint(len(payload) << 1) + payload + b"".join(witnesses)

    def create_frame(self, slot, timestamp_ms, payloads):
        body = (
            bytes([0x60 | slot])
            + self.sensor
            + b"\0"
            + encode_varint(self.next_index)
            + encode_varint(timestamp_ms)
        )
        body += b"".join(self.create_block(timestamp_ms, payload) for payload in payloads)
        return body + compute_hash(self.link_keys[slot], 3, blake3.blake3(body).digest()[:16])[:4]


def create_radio():
    radio = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    radio.settimeout(0.05)
    return radio


def send_until_acked(radio, addresses, frames):
    pending = {frame[-4:]: frame for frame in frames}
    for _ in range(20):
        for frame in pending.values():
            radio.sendto(frame, addresses[frame[0] & 15])
        deadline = time.time() + 2.5
        while pending and time.time() < deadline:
            try:
                reply = radio.recv(2000)
            except TimeoutError:
                continue
            if reply[0] == 0x70:
                pending.pop(reply[5:9], None)
        if not pending:
            return
    raise RuntimeError(f"{len(pending)} frames got no ack")


def create_large_payload():
    return bytes([0x5E, 0, 16]) + b"".join(
        b"\x02" + encode_varint(RANDOM.getrandbits(62) | 1 << 62) for _ in range(16)
    )


def count_verified_readings(cluster, *arguments):
    result = cluster.run_command(
        "query", *arguments, "--variable", "value", "--format", "csv", check=False
    )
    count = sum(
        ",sensor-0," in line and ",verified," in line for line in result.stdout.splitlines()
    )
    log_message(
        f"query {' '.join(arguments)}: exit code {result.returncode}, {count} verified readings of sensor-0; {result.stderr[:160].strip()}"
    )
    return result.returncode, count


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        2,
        "--sample-period",
        "1s",
        "--window-length",
        1,
        "--seal-interval",
        "3s",
        "--testimony-interval",
        "1s",
    )
    cluster.run_command("up", "--no-gateway")
    entries = next(
        record["stations"]
        for record in cluster.read_records()
        if "radio_address" in str(record.get("stations"))
    )
    secrets, addresses = {}, {}
    for station, entry in zip(STATIONS, entries, strict=False):
        (path,) = glob.glob(cluster.get_station_path(station, "keys/slot-*"))
        slot, (host, port) = (
            int(os.path.basename(path).split("-")[2]),
            entry["radio_address"].split(":"),
        )
        secrets[slot], addresses[slot] = open(path, "rb").read()[1:], (host, int(port))
    radio = create_radio()
    honest, stolen, first_ms = (
        MockSensor(secrets, 0),
        MockSensor(secrets, 1),
        int(time.time() * 1000) - 1000,
    )
    large, small = (stolen, honest) if IS_BURST else (honest, stolen)

    def choose_timestamp(sensor):
        return first_ms if sensor is stolen and not IS_CONTROL else int(time.time() * 1000)

    def send_small_readings():
        small_radio = create_radio()
        while not is_finished.wait(0.2):
            frame = small.create_frame(small.next_index % 7, choose_timestamp(small), [b"\x50\x02"])
            small_frames.append(frame)
            small_radio.sendto(frame, addresses[frame[0] & 15])

    # A thread of its own puts a small reading in every seal, however slow the large ones are.
    is_finished, small_frames = threading.Event(), []
    thread = threading.Thread(target=send_small_readings, daemon=True)
    thread.start()
    while large.next_index < READING_COUNT:
        start_time = time.time()
        frames = [
            large.create_frame(
                number % 7,
                choose_timestamp(large),
                [create_large_payload() for _ in range(BLOCKS_PER_FRAME)],
            )
            for number in range(FRAMES_PER_ROUND)
        ]
        # Adapted: the cell stops acking the thief soon after 16,384 readings. It sends the rest without waiting.
        if large is stolen and large.next_index > 16_384:
            for frame in frames:
                radio.sendto(frame, addresses[frame[0] & 15])
        else:
            send_until_acked(radio, addresses, frames)
        time.sleep(max(0, start_time + 0.5 - time.time()))
    time.sleep(5)
    is_finished.set()
    thread.join()
    for offset in range(0, len(small_frames), FRAMES_PER_ROUND):
        send_until_acked(radio, addresses, small_frames[offset : offset + FRAMES_PER_ROUND])
    seal_names = list(map(os.path.basename, cluster.list_segments(STATIONS[0], "seal")))
    log_message(
        f"{sum(name.startswith(str(first_ms)) for name in seal_names)} of {len(seal_names)} seals start at the stolen sensor's timestamp"
    )
    log_message(
        f"acked: {honest.next_index} readings of the honest sensor, {stolen.next_index} of the stolen one"
    )
    cluster.declare_sensor("sensor-1", first_ms / 1000 - 1)
    time.sleep(8)
    selection = ["--all"] if IS_BURST else ["--sensor", "sensor-0"]
    exit_code, count = count_verified_readings(cluster, *selection)
    check_condition(
        (exit_code, count) == (0, honest.next_index),
        f"the query succeeds with all {honest.next_index} readings of the honest sensor verified",
    )


run_main(main)
