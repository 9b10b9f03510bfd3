"""A sensor with window_length 1 whose timestamps and payloads a test chooses. It follows docs/spec/radio-protocol.md."""

import glob
import os
import socket
import struct
import time

import blake3

from harness import STATIONS, count_verdicts, get_verified_keys, wait_until


def compute_hash(secret, purpose, data):
    return blake3.blake3(
        (secret.ljust(32, b"\0") + bytes([purpose]) + data).ljust(64, b"\0"),
        key=b"pastnet radio protocol version 1",
    ).digest()


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_payload(values, clock_class=5):
    """`values` are decimal texts or None. An empty list gives a closing block."""

    def split_value(text):
        mantissa = int(text.replace(".", ""))
        return len(text.partition(".")[2]), 2 * mantissa if mantissa >= 0 else -2 * mantissa - 1

    if not values or values == [None]:
        return bytes([clock_class << 4 | (12 if values else 13)])
    if len(values) == 1 and split_value(values[0])[0] <= 11:
        scale, number = split_value(values[0])
        return bytes([clock_class << 4 | scale]) + number.to_bytes(8, "little").rstrip(b"\0")
    channels = [
        b"\xff"
        if text is None
        else bytes([split_value(text)[0]]) + encode_varint(split_value(text)[1])
        for text in values
    ]
    return bytes([clock_class << 4 | 14, 0, len(values)]) + b"".join(channels)


def create_receipt(frame):
    """Returns a custody receipt for `frame` in the form that needs no key."""
    if frame[0] >> 4 & 3 == 2:
        sensor = frame[1:5]
    else:
        header = int.from_bytes(frame[1:11], "little")
        sensor = ((header & 511) << 20 | header >> 9 & 8191).to_bytes(4, "little")
    return b"\x72" + sensor + frame[-4:]


class KeyChain:
    def __init__(self, seed):
        self.keys = {(3, 0): seed}

    def get_key(self, node, level=0):
        first = node
        while (level, first) not in self.keys and first % 256:
            first -= 1
        if (level, first) not in self.keys:
            parent = first // 256
            self.keys[level, first] = compute_hash(
                self.get_key(parent, level + 1), 1, struct.pack("<BI", level + 1, parent)
            )[16:]
        key = self.keys[level, first]
        for previous in range(first, node):
            key = compute_hash(key, 1, struct.pack("<BI", level, previous))[:16]
        self.keys[level, node] = key
        return key


class ScriptedSensor:
    """Sensor `number` of cell 0. Its keys are derived from the slot secrets of the cluster's first stations."""

    def __init__(self, cluster, number=0):
        self.sensor, self.next_index = struct.pack("<I", number), 0
        self.slots, self.chains, self.link_keys, self.addresses = {}, {}, {}, {}
        # Only the stations of this test's own deployment are addressed.
        entries = next(
            record["stations"] for record in cluster.read_records() if "stations" in record
        )
        for station, entry in zip(STATIONS, entries, strict=False):
            (path,) = glob.glob(cluster.get_station_path(station, "keys/slot-0-*"))
            slot = self.slots[station] = int(os.path.basename(path).split("-")[2])
            self.derive_keys(slot, open(path, "rb").read()[1:])
            host, port = entry["radio_address"].split(":")
            self.addresses[slot] = host, int(port)
        self.radio = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)

    def derive_keys(self, slot, slot_secret):
        seeds = compute_hash(slot_secret, 5, self.sensor)
        self.chains[slot] = KeyChain(seeds[:16]), KeyChain(seeds[16:])
        self.link_keys[slot] = compute_hash(slot_secret, 6, self.sensor)[:16]

    def create_block(self, timestamp_ms, values, clock_class=5):
        """Returns the block with the next index."""
        index, payload, witnesses = self.next_index, encode_payload(values, clock_class), b""
        self.next_index += 1
        for slot, (index_chain, time_chain) in sorted(self.chains.items()):
            key = index_chain.get_key(index) + time_chain.get_key(timestamp_ms // 10000)
            witnesses += compute_hash(
                key,
                2,
                bytes([slot])
                + self.sensor
                + struct.pack("<IQB", index, timestamp_ms, len(payload))
                + payload,
            )[:8]
        return index, timestamp_ms, payload, witnesses

    def create_frame(self, blocks, slot):
        """Returns a request with `blocks` that names `slot` as its origin."""
        body, previous_ms = (
            bytes([0x60 | slot])
            + self.sensor
            + b"\0"
            + encode_varint(blocks[0][0])
            + encode_varint(blocks[0][1]),
            blocks[0][1],
        )
        for _, timestamp_ms, payload, witnesses in blocks:
            body += (
                encode_varint(len(payload) << 1 | 1)
                + encode_varint(timestamp_ms - previous_ms)
                + payload
                + witnesses
            )
            previous_ms = timestamp_ms
        return body + compute_hash(self.link_keys[slot], 3, blake3.blake3(body).digest()[:16])[:4]

    def create_reading_frame(self, origin, timestamp_ms, value=1):
        """Returns a request with one block, for the station `origin`."""
        return self.create_frame(
            [self.create_block(timestamp_ms, [str(value)])], self.slots[origin]
        )

    def send_datagram(self, station, frame):
        self.radio.sendto(frame, self.addresses[self.slots[station]])

    def send_reading(self, origin, time_s, value=1):
        self.send_datagram(origin, self.create_reading_frame(origin, int(time_s * 1000), value))

    def send_frame(self, blocks, slot):
        self.radio.sendto(self.create_frame(blocks, slot), self.addresses[slot])

    def send_blocks(self, blocks, slot=0, frame_interval_s=0.004):
        """Sends `blocks`, which ascend, in frames of up to 10 consecutive ones."""
        frame = []
        for block in [*blocks, None]:
            if frame and (block is None or block[0] != frame[-1][0] + 1 or len(frame) == 10):
                self.send_frame(frame, slot)
                frame = []
                time.sleep(frame_interval_s)
            frame.append(block)


class SensorFeed:
    """Sends the readings of sensor `number`, one every period_s from start_s."""

    def __init__(self, cluster, number, name, start_s, period_s):
        self.cluster, self.name, self.sensor = cluster, name, ScriptedSensor(cluster, number)
        self.next_time_s, self.period_s = start_s, period_s

    def send_values(self, values):
        """Returns once all `values` are verified. None is a missing value."""
        blocks = []
        for value in values:
            text = None if value is None else str(value)
            blocks.append(self.sensor.create_block(round(self.next_time_s * 1000), [text]))
            self.next_time_s += self.period_s

        def is_verified():
            self.sensor.send_blocks(blocks)
            keys = get_verified_keys(self.query_rows())
            return {block[0] for block in blocks} <= {key[1] for key in keys}

        if not wait_until(is_verified, 40):
            raise RuntimeError(f"{self.name} has the verdicts {count_verdicts(self.query_rows())}")

    def query_rows(self):
        return self.cluster.query_rows("--sensor", self.name)[1]


def send_fork(sensor, reading_count=3):
    """Sends `reading_count` readings of the ScriptedSensor `sensor`, and then others at the same indices."""
    first_index = sensor.next_index
    for value in (1, 2):
        sensor.next_index = first_index
        for _ in range(reading_count):
            sensor.send_reading(STATIONS[(sensor.next_index + value) % 7], time.time(), value)
            time.sleep(1)
        time.sleep(2)


def send_readings(sensor, reading_count, value):
    for _ in range(reading_count):
        sensor.send_reading(STATIONS[sensor.next_index % 7], time.time(), value)
        time.sleep(0.5)
