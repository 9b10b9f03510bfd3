"""Decrypts the requests of sensor 0 as docs/spec/radio-protocol.md describes, for a cell of seven and a window length of 1."""

import json
import os
import struct

from harness import Cluster
from scripted_sensor import compute_hash

WITNESS_BYTES = 7 * 8
COMPACT_REQUEST, GENERAL_FRAME = 0xD, 0xE
OPTION_ENCRYPTED, FLAG_ENCRYPTED, FLAG_RANGE, FLAG_STREAMED = 2, 4, 16, 128


def derive_value_key(cluster: Cluster, slot: int, slot_secret: bytes, sensor: bytes) -> bytes:
    """Returns the value key of `sensor` in key epoch 0. The cluster must have had no replacement."""
    with open(os.path.join(cluster.deployment, "registry")) as registry:
        headers = [json.loads(line.split(" ", 2)[2]).get("header", {}) for line in registry]
    (record,) = [header["value_secrets"] for header in headers if "value_secrets" in header]
    wrapped = bytes.fromhex(record["wrapped_secrets"][slot])
    pad = compute_hash(slot_secret, 27, bytes(2))
    return compute_hash(bytes(a ^ b for a, b in zip(wrapped, pad, strict=True)), 24, sensor)[:16]


def decrypt_payload(key: bytes, index: int, timestamp_ms: int, payload: bytes) -> bytes:
    """`payload` has at most 32 bytes."""
    for round_number in (3, 2, 1, 0):
        mask = 0xF0 if round_number % 2 else 0x0F
        tweak = struct.pack("<BHIQ", round_number, len(payload), index, timestamp_ms)
        pad = compute_hash(key, 25, tweak + bytes(byte & mask for byte in payload))
        payload = bytes(byte ^ pad[offset] & ~mask for offset, byte in enumerate(payload))
    return payload


def read_varint(data: bytes, offset: int) -> tuple[int, int]:
    """Returns the value at `offset`, and the offset after it."""
    if data[offset] < 128:
        return data[offset], offset + 1
    high_bits, end = read_varint(data, offset + 1)
    return data[offset] & 127 | high_bits << 7, end


def decrypt_request(key: bytes, body: bytes) -> bytes | None:
    """Returns the plain form of the frame `body`, or None unless it is an encrypted request without a range or a run."""
    plain, is_compact = bytearray(body), body[0] >> 4 == COMPACT_REQUEST
    mark_offset, mark = (11, FLAG_ENCRYPTED) if is_compact else (5, OPTION_ENCRYPTED)
    is_general = body[0] >> 4 == GENERAL_FRAME and body[5] == OPTION_ENCRYPTED
    if not (is_compact or is_general) or not body[mark_offset] & mark:
        return None
    plain[mark_offset] ^= mark
    offset = 12 if is_compact else 7
    flags = plain[offset - 1]
    if flags & (FLAG_RANGE | FLAG_STREAMED):
        return None
    for _ in range((flags & 0b1110).bit_count()):
        _, offset = read_varint(body, offset)
    if is_compact:
        packed = int.from_bytes(body[1:11], "little")
        timestamp_ms = 1735689600000 + 5000 * (packed >> 52)
        index, payload = packed >> 27 & 2**25 - 1, body[offset:-WITNESS_BYTES]
        plain[offset:-WITNESS_BYTES] = decrypt_payload(key, index, timestamp_ms, payload)
    elif offset < len(body):
        index, offset = read_varint(body, offset)
        (timestamp_ms, offset), interval_ms = read_varint(body, offset), 0
        while offset < len(body):
            prefix, offset = read_varint(body, offset)
            if prefix & 1:
                interval_ms, offset = read_varint(body, offset)
            timestamp_ms, end = timestamp_ms + interval_ms, offset + (prefix >> 1)
            plain[offset:end] = decrypt_payload(key, index, timestamp_ms, body[offset:end])
            index, offset = index + 1, end + WITNESS_BYTES
    return bytes(plain)
