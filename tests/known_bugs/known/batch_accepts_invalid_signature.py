"""A signature that stations and exhibits refuse must neither verify a row in `query` nor make it fail (V8, V10, D3, B6; J35).

80 readings have valid witnesses for four honest slots only. The captured station-0 adds its own testimony to its log, with signatures whose
point R is the identity. These satisfy the batch equation, and fail the strict single check. control: its signatures fail both checks.
valid: they are valid, which shows that the log records are well formed.
Needs `pip install blake3 cryptography zstandard`.
"""

import collections
import glob
import hashlib
import io
import struct
import sys
import time
import zlib

import zstandard
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from harness import Cluster, check_condition, count_verdicts, format_time, log_message, run_main
from known_helpers import IS_CONTROL, get_last_line
from mock_sensor import MockSensor, encode_varint

GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
MARKER = 0xFFFFFFFF
READING_COUNT = 80


def read_varint(stream):
    byte = stream.read(1)[0]
    return byte if byte < 128 else byte & 127 | read_varint(stream) << 7


def read_bytes(stream):
    return stream.read(read_varint(stream))


def encode_bytes(data):
    return encode_varint(len(data)) + data


def read_log(path):
    """Returns the records, and the end offset and record count of the last marker."""
    data, records, offset = open(path, "rb").read(), [], 0
    while any(data[offset : offset + 12]):
        (length,) = struct.unpack_from("<I", data, offset + 4)
        payload = data[offset + 12 : offset + 12 + (8 if length == MARKER else length)]
        offset += 12 + len(payload)
        if length == MARKER:
            end = offset, int.from_bytes(payload, "little")
        else:
            records.append(
                zstandard.ZstdDecompressor().decompress(payload[1:], max_output_size=1 << 24)
                if payload[0] == 2
                else payload
            )
    return records, *end


def append_records(path, records):
    salt, (_, offset, record_count) = int(path.split("-")[-1].split(".")[0], 16), read_log(path)
    with open(path, "r+b") as log:
        log.seek(offset)
        for length, payload in [
            *((len(record), record) for record in records),
            (MARKER, struct.pack("<Q", record_count + len(records))),
        ]:
            log.write(
                struct.pack("<III", salt ^ log.tell(), length, zlib.crc32(payload, length ^ MARKER))
                + payload
            )


def parse_testimony(record):
    """Returns the fields of a `LogRecord::Evidence(Evidence::Whole)` of cell 0."""
    stream = io.BytesIO(record[5:])
    return {
        "leaf_count": read_varint(stream),
        "root": stream.read(32),
        "station": read_varint(stream),
        "period": read_varint(stream),
        "key_proof": read_bytes(stream),
        "signature": read_bytes(stream),
        "leaves": read_bytes(stream),
    }


def load_period_key(path):
    stream = io.BytesIO(open(path, "rb").read()[1:])
    for _ in range(3):
        read_varint(stream)
    read_bytes(stream)
    return hashlib.sha256(b"pastnet/signer/v1/key" + read_bytes(stream)).digest()


def sign_digest(seed, digest):
    key = Ed25519PrivateKey.from_private_bytes(seed)
    if IS_CONTROL or "valid" in sys.argv:
        return key.sign(digest + b"." * IS_CONTROL)
    scalar = int.from_bytes(hashlib.sha512(seed).digest()[:32], "little") & (2**254 - 8) | 2**254
    identity = b"\1" + bytes(31)
    challenge = int.from_bytes(
        hashlib.sha512(identity + key.public_key().public_bytes_raw() + digest).digest(), "little"
    )
    return identity + (challenge * scalar % GROUP_ORDER).to_bytes(32, "little")


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        1,
        "--sample-period",
        "1s",
        "--window-length",
        1,
        "--testimony-interval",
        "100ms",
    )
    cluster.run_command("up", "--no-gateway")
    sensor, start = MockSensor(cluster), time.time()
    sensor.send_reading("station-1", start)
    time.sleep(3)
    for station in "station-0", "station-5", "station-6":
        sensor.secrets[sensor.slots[station]] = bytes(32)
    for _ in range(READING_COUNT):
        sensor.send_reading("station-1", time.time())
        time.sleep(1.1)
    time.sleep(3)
    log_message("before:", count_verdicts(cluster.query_rows()[1]))
    cluster.stop_stations("station-0")
    paths = sorted(glob.glob(cluster.get_station_path("station-0", "data/cell-0/log/*.log1")))
    testimony = [
        parse_testimony(record)
        for path in paths
        for record in read_log(path)[0]
        if record.startswith(b"\1\2\0\0\0")
    ]
    own = next(entry for entry in testimony if entry["station"] == 0)
    seed, records = load_period_key(cluster.get_station_path("station-0", "keys", "signer")), []
    for entry in [entry for entry in testimony if entry["station"] == 1][1:]:
        digest = hashlib.sha256(
            b"pastnet/statement/v1"
            + bytes.fromhex(cluster.fingerprint)
            + struct.pack(">BHI", 0, 0, entry["leaf_count"])
            + entry["root"]
        ).digest()
        records.append(
            b"\1\2\0\0\0"
            + encode_varint(entry["leaf_count"])
            + entry["root"]
            + b"\0"
            + encode_varint(own["period"])
            + encode_bytes(own["key_proof"])
            + encode_bytes(sign_digest(seed, digest))
            + encode_bytes(entry["leaves"])
        )
    append_records(paths[-1], records)
    cluster.start_stations("station-0")
    time.sleep(5)
    answers = []
    for running_count in 7, 6:
        if running_count == 6:
            cluster.stop_stations("station-6")
        errors = []
        for _ in range(15):
            exit_code, rows = cluster.query_rows()
            answers.append(count_verdicts(rows))
            errors += [cluster.last_error] * bool(exit_code)
        check_condition(
            not errors,
            f"{len(errors)} of 15 queries fail while {running_count} members run: {errors[:1]}",
        )
    log_message(len(records), "signatures; answers:", collections.Counter(map(str, answers)))
    verified_count = max(answer.get("verified", 0) for answer in answers)
    exhibit, verify, counts = cluster.make_exhibit(
        "exhibit", "--sensor", "sensor-0", "--from", format_time(start - 1)
    )
    check_condition(
        not counts or counts.get("verified", 0) >= verified_count,
        f"`query` had {verified_count} verified rows; the exhibit has {counts}: {get_last_line(verify or exhibit)}",
    )
    cluster.stop_stations("station-0")
    later = count_verdicts(cluster.query_rows()[1])
    check_condition(
        later.get("verified", 0) >= verified_count,
        f"`query` had {verified_count} verified rows; without station-0 it has {later}",
    )


run_main(main)
