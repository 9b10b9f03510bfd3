"""Decodes evidence.bin into the JSON form of pages, as exhibit-format.md specifies."""

from base64 import b64encode
from collections.abc import Callable, Iterator
from io import BufferedReader, BytesIO
from typing import NamedTuple

from exhibit_encoding import Json, JsonValue, hash_parts, read_varint, require, unzigzag

MAGIC = b"pastnet/evidence/v1\n"
MAX_TABLE_BYTES = 96 << 20
MAX_PAGE_BYTES = 256 << 20
ITEM_BYTES = 768


def encode_base64(data: bytes) -> str:
    return b64encode(data).decode()


class Fields:
    """The content of one record."""

    def __init__(self, content: bytes) -> None:
        self.stream, self.length = BytesIO(content), len(content)

    def count_remaining(self) -> int:
        return self.length - self.stream.tell()

    def read_number(self, bit_count: int = 64) -> int:
        number = read_varint(self.stream)
        require(number < 1 << bit_count, f"{number} has more than {bit_count} bits")
        return number

    def read_bytes(self, length: int) -> bytes:
        require(length <= self.count_remaining(), "a field of evidence.bin is truncated")
        return self.stream.read(length)


class Group(NamedTuple):
    station: int
    epoch_part: bytes
    keys: dict[int, bytes]
    # The root is node 1, and the children of node n are 2n and 2n + 1.
    nodes: dict[int, bytes]


class Signature(NamedTuple):
    period: int
    value: bytes
    group: Group

    def convert_to_json(self) -> Json:
        group, node = self.group, 512 + self.period % 512
        path = b"".join(group.nodes[(node >> height) ^ 1] for height in range(9))
        return {
            "station": group.station,
            "period": self.period,
            "key_proof": encode_base64(group.keys[self.period] + path + group.epoch_part),
            "bytes": encode_base64(self.value),
        }


def read_group(fields: Fields) -> Iterator[Signature]:
    station, epoch = fields.read_number(16), fields.read_number(23)
    group, index = Group(station, fields.read_bytes(384), {}, {}), -1
    for _ in range(fields.read_number()):
        index += fields.read_number()
        require(0 <= index < 512, f"the index {index} of a period key is outside its epoch")
        period = 512 * epoch + index
        if period not in group.keys:
            key = group.keys[period] = fields.read_bytes(32)
            group.nodes[512 + index] = hash_parts(b"\0", period.to_bytes(4), key)
        yield Signature(period, fields.read_bytes(64), group)
    require(group.keys, "a group has no signature")
    nodes, level = group.nodes, list(group.nodes)
    for _ in range(9):
        for node in level:
            if node ^ 1 not in nodes:
                nodes[node ^ 1] = fields.read_bytes(32)
        level = sorted({node // 2 for node in level})
        nodes |= {node: hash_parts(b"\1", nodes[2 * node], nodes[2 * node + 1]) for node in level}


def parse_signatures(content: bytes) -> list[Signature]:
    fields = Fields(content)
    signatures: list[Signature] = []
    while fields.count_remaining():
        signatures.extend(read_group(fields))
    return sorted(signatures, key=lambda signature: signature.period)


class PageFields(Fields):
    def __init__(self, content: bytes, signatures: list[Signature], record_ids: bytes) -> None:
        super().__init__(content)
        self.signatures, self.signature_number = signatures, 0
        self.expanded_bytes = len(content)
        # The bases of the next summary's lists.
        self.record_ids, self.sealed = record_ids, b""
        self.leaf_hashes: list[bytes] = []

    def add_expanded_size(self, size_bytes: int) -> None:
        self.expanded_bytes += size_bytes
        require(self.expanded_bytes <= MAX_PAGE_BYTES, "a page's expanded size exceeds the limit")

    def read_list(self, read_item: Callable[[], JsonValue]) -> list[JsonValue]:
        count = self.read_number()
        self.add_expanded_size(count * ITEM_BYTES)
        return [read_item() for _ in range(count)]

    def read_byte_string(self) -> str:
        return encode_base64(self.read_bytes(self.read_number()))

    def read_range(self) -> Json:
        return {"from_ms": self.read_number(), "to_ms": self.read_number()}

    def read_path(self) -> Json:
        return {
            "leaf_index": self.read_number(32),
            "leaf_count": self.read_number(32),
            "proof": encode_base64(self.read_bytes(32 * self.read_number())),
        }

    def read_signature(self) -> Json:
        number = self.signature_number = self.signature_number + unzigzag(self.read_number())
        require(0 <= number < len(self.signatures), f"there is no signature {number}")
        return self.signatures[number].convert_to_json()

    def read_digests(self, base: bytes) -> bytes:
        runs = []
        while length := 32 * self.read_number():
            self.add_expanded_size(length)
            start = 32 * (self.read_number() - 1)
            runs.append(self.read_bytes(length) if start < 0 else base[start : start + length])
            require(len(runs[-1]) == length, "a run of digests ends beyond its base")
        return b"".join(runs)

    def read_excerpt(self) -> Json:
        kind, leaf = self.read_number(1), self.read_bytes(self.read_number())
        self.leaf_hashes.append(hash_parts(b"\0", leaf))
        return {
            "kind": ["testimony", "seal"][kind],
            "leaf": encode_base64(leaf),
            **self.read_path(),
            "signatures": self.read_list(self.read_signature),
            "timestamp_tokens": self.read_list(self.read_byte_string),
        }

    def read_summary(self) -> Json:
        summary = {"nonce": encode_base64(self.read_bytes(16)), "as_of_ms": self.read_number()}
        summary |= self.read_range()
        self.record_ids = self.read_digests(self.record_ids)
        self.sealed = self.read_digests(self.sealed)
        return summary | {
            "record_ids": encode_base64(self.record_ids),
            "sealed": encode_base64(self.sealed),
            "unsealed": self.read_byte_string(),
            **self.read_path(),
            "signature": self.read_signature(),
        }

    def read_page(self) -> Json:
        page = {"sensor": self.read_number(32), **self.read_range()}
        page["excerpts"] = self.read_list(self.read_excerpt)
        self.sealed = b"".join(self.leaf_hashes)
        page["summaries"] = self.read_list(self.read_summary)
        require(not self.count_remaining(), "bytes follow a page's last summary")
        return page


def decode_pages(file: BufferedReader) -> Iterator[Json]:
    """Yields the pages of file, unverified. Raises ValueError if it is malformed."""
    require(file.read(len(MAGIC)) == MAGIC, f"evidence.bin does not start with {MAGIC!r}")
    signatures: list[Signature] = []
    table_bytes, record_ids = 0, b""
    while header := file.read(5):
        kind, length = header[0], int.from_bytes(header[1:])
        limits = {0: 0, 1: MAX_TABLE_BYTES - table_bytes, 2: MAX_PAGE_BYTES}
        require(length <= limits.get(kind, -1), f"a record has type {kind} and {length} bytes")
        content = file.read(length)
        require((len(header), len(content)) == (5, length), "evidence.bin is truncated")
        if kind == 0:
            require(signatures, "a reset follows no signature")
            signatures, table_bytes = [], 0
        elif kind == 1:
            require(content, "a record of signatures is empty")
            signatures += parse_signatures(content)
            table_bytes += length
        else:
            fields = PageFields(content, signatures, record_ids)
            page, record_ids = fields.read_page(), fields.record_ids
            yield page
