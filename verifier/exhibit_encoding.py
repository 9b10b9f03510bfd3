"""The encodings of evidence-format.md: hashes, signatures, audit paths, leaves and payloads."""

import base64
import json
import re
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta, timezone
from fractions import Fraction
from functools import lru_cache
from hashlib import sha256
from io import BytesIO
from typing import Any, NamedTuple, cast

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

Json = dict[str, Any]
JsonValue = Any
HOUR_MS = 3_600_000
NEVER = 1 << 80  # Greater than every time; stands for the specification's "none".
MAX_TIME_MS = 253_402_127_999_999
FIELD_PRIME = (1 << 255) - 19
ORDER_8_Y = 0x7A03AC9277FDC74EC6CC392CFA53202A0F67100D760B3CBA4FD84D3D706A17C7
SMALL_ORDER_Y = {0, 1, FIELD_PRIME - 1, ORDER_8_Y, FIELD_PRIME - ORDER_8_Y}


class UnreadableError(Exception):
    """An input is missing, or is in a form that cannot be checked. This is no sign of tampering."""


def require(condition: object, message: str) -> None:
    if not condition:
        raise ValueError(message)


def hash_parts(*parts: bytes) -> bytes:
    return sha256(b"".join(parts)).digest()


def decode_base64(text: str) -> bytes:
    data = base64.b64decode(text, validate=True)
    require(base64.b64encode(data).decode() == text, "a base64 string is not canonical")
    return data


def decode_hex(text: str) -> bytes:
    """Unlike bytes.fromhex, it accepts no white space."""
    return base64.b16decode(text, casefold=True)


def normalize_digest(text: str) -> str:
    """Returns the one spelling of a 32-byte id, key or digest that may be compared as text."""
    digest = decode_hex(text)
    require(len(digest) == 32, f"the digest {text!r} has {len(digest)} bytes, expected 32")
    return digest.hex()


def create_object(members: list[tuple[str, Any]]) -> Json:
    require(len(dict(members)) == len(members), "a JSON object has a key twice")
    return dict(members)


def parse_integer(text: str) -> int | float:
    """Negative zero exists only as a float."""
    return -0.0 if text == "-0" else int(text)


def reject_constant(text: str) -> None:
    raise ValueError(f"{text} is not a JSON value")


def parse_json(text: bytes) -> Json:
    value = json.loads(
        text.decode(),
        object_pairs_hook=create_object,
        parse_int=parse_integer,
        parse_constant=reject_constant,
    )
    return cast(Json, value)


def get_integer(value: object) -> int:
    require(type(value) is int and 0 <= value < 1 << 64, f"{value!r} is not a 64-bit integer")
    return cast(int, value)


def split_digests(data: bytes) -> list[bytes]:
    require(len(data) % 32 == 0, f"a digest list has {len(data)} bytes")
    return [data[offset : offset + 32] for offset in range(0, len(data), 32)]


def select_least(values: Iterable[int], rank: int = 1) -> int:
    """Returns the rank-th least of values, or NEVER if there are fewer."""
    ordered = sorted(values)
    return ordered[rank - 1] if len(ordered) >= rank else NEVER


@lru_cache(maxsize=4096)
def verify_ed25519(key: bytes, message: bytes, signature: bytes) -> None:
    for point in key, signature[:32]:
        y = int.from_bytes(point, "little") % (1 << 255) % FIELD_PRIME
        require(y not in SMALL_ORDER_Y, f"invalid signature by key {key.hex()}: small order")
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, message)
    except InvalidSignature:
        raise ValueError(f"invalid signature by key {key.hex()}") from None


def compute_proof_root(leaf: bytes, index: int, count: int, proof: bytes) -> bytes:
    require(0 <= index < count, f"leaf_index {index} is not below leaf_count {count}")
    path, digest, last = split_digests(proof), hash_parts(b"\0", leaf), count - 1
    while last > 0:
        if index & 1:
            digest = hash_parts(b"\1", path.pop(0), digest)
        elif index < last:
            digest = hash_parts(b"\1", digest, path.pop(0))
        index, last = index >> 1, last >> 1
    require(not path, "an audit path has entries left")
    return digest


class Reading(NamedTuple):
    number: int  # The reading's index; tuples already have a method of that name.
    timestamp_ms: int
    payload: bytes


def read_varint(stream: BytesIO) -> int:
    value = 0
    for shift in range(0, 70, 7):
        (byte,) = stream.read(1)
        value |= (byte & 127) << shift
        if byte < 128:
            require(value < 1 << 64 and (byte or not shift), "a varint is not canonical")
            return value
    raise ValueError("a varint has more than 64 bits")


def unzigzag(value: int) -> int:
    return (value >> 1) ^ -(value & 1)


def parse_leaf(leaf: bytes, sensor: int) -> dict[Reading, int]:
    """Returns the received_s of each reading of a leaf, which must be of sensor."""
    stream = BytesIO(leaf)
    require(stream.read(4) == sensor.to_bytes(4), f"a leaf is not of sensor {sensor}")
    entries: dict[Reading, int] = {}
    index = timestamp_ms = step = received_s = 0
    while stream.tell() < len(leaf):
        index += read_varint(stream)
        step += unzigzag(read_varint(stream))
        timestamp_ms = (timestamp_ms + step) % (1 << 64)
        received_s += unzigzag(read_varint(stream))
        length = read_varint(stream)
        require(index < 1 << 32 and 0 <= received_s < 1 << 32 and length <= 183, "leaf overflow")
        reading = Reading(index, timestamp_ms, stream.read(length))
        require(len(reading.payload) == length, "a leaf is truncated")
        require(not entries or next(reversed(entries)) < reading, "a leaf does not ascend")
        entries[reading] = received_s
    return entries


class Number(NamedTuple):
    """The specification's decimal: mantissa / 10^scale."""

    mantissa: int
    scale: int

    def rescale(self, scale: int) -> int:
        """Returns the mantissa at scale, rounded down."""
        return int(self.mantissa * 10**scale // 10**self.scale)

    def to_fraction(self) -> Fraction:
        return Fraction(self.mantissa, 10**self.scale)

    def __str__(self) -> str:
        digits, scale = str(abs(self.mantissa)).rjust(self.scale + 1, "0"), self.scale
        sign = "-" * (self.mantissa < 0)
        return f"{sign}{digits[:-scale]}.{digits[-scale:]}" if scale else sign + digits


def parse_values(payload: bytes) -> list[Number | None] | None:
    """Returns the values of payload, with None for a missing one, or None if it is invalid."""
    stream = BytesIO(payload[1:])
    form = payload[0] & 15 if payload else 15
    if form <= 11 and len(payload) <= 9 and not payload[1:].endswith(b"\0"):
        return [Number(unzigzag(int.from_bytes(payload[1:], "little")), form)]
    if form in (12, 13) and len(payload) == 1:
        return [None] if form == 12 else []
    if form != 14:
        return None
    try:
        skipped_count, (channel_count,), values = read_varint(stream), stream.read(1), []
        for _ in range(channel_count):
            (scale,) = stream.read(1)
            require(scale <= 38 or scale == 255, "invalid scale")
            require(channel_count > 1 or skipped_count or 11 < scale < 255, "not the shortest form")
            values.append(None if scale == 255 else Number(unzigzag(read_varint(stream)), scale))
    except ValueError:
        return None
    is_valid = skipped_count < 1 << 32 and 1 <= channel_count <= 16 and not stream.read()
    return values if is_valid else None


def get_clock_error_ms(payload: bytes) -> int | None:
    is_known = parse_values(payload) is not None and payload[0] >> 4 != 15
    return 1 << ((payload[0] >> 4) + 7) if is_known else None


def get_range(value: Json) -> range:
    return range(get_integer(value["from_ms"]), get_integer(value["to_ms"]))


def format_time(time_ms: int, offset_s: int = 0) -> str:
    time = datetime(1970, 1, 1, tzinfo=UTC) + timedelta(milliseconds=min(time_ms, MAX_TIME_MS))
    zone = timezone(timedelta(minutes=int(offset_s / 60)))
    return time.astimezone(zone).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def convert_to_lower(text: str) -> str:
    """Converts only ASCII letters."""
    return text.encode().lower().decode()


def escape_text(text: str) -> str:
    text = "'" + text if len(text) > 1 and text[0] in "=+-@\t\r" else text
    return '"' + text.replace('"', '""') + '"' if re.search('[,"\r\n]', text) else text
