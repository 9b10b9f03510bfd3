#!/usr/bin/env python3
"""Verifies a pastnet exhibit offline. Needs Python 3.11 and the `cryptography` package.

This is a second implementation of docs/exhibit-format.md and docs/evidence-format.md, and shares
no code with `pastnet verify`. It ignores RFC 3161 tokens and does not check report.html.
Exit code 0: verified. 1: rejected. 3: the rows match the evidence, but see the warnings.
"""

import argparse
import base64
import json
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from functools import lru_cache
from hashlib import file_digest, sha256
from io import BytesIO
from pathlib import Path
from typing import Any, NamedTuple

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

Json = dict[str, Any]
HOUR_MS = 3_600_000
NEVER = 1 << 80  # Greater than every time; stands for the specification's "none".
FILES = ["evidence.jsonl", "exhibit.json", "readings.csv", "registry.txt", "report.html"]
HEADER = "site,sensor,index,timestamp,variable,value,unit,verdict,reason,received_at,clock_error_ms"
ROOT_KINDS = {"parameters", "stations", "cells", "replacement", "recovery", "operator"}
ROOT_KINDS |= {"revocation", "rekeys"}
OPERATOR_KINDS = {"reader", "sensors", "declaration", "withdrawal"}


def require(condition: object, message: str) -> None:
    if not condition:
        raise ValueError(message)


def hash_parts(*parts: bytes) -> bytes:
    return sha256(b"".join(parts)).digest()


def decode_base64(text: str) -> bytes:
    return base64.b64decode(text, validate=True)


def split_digests(data: bytes) -> list[bytes]:
    require(len(data) % 32 == 0, f"a digest list has {len(data)} bytes")
    return [data[offset : offset + 32] for offset in range(0, len(data), 32)]


def select_least(values: Iterable[int], rank: int = 1) -> int:
    """Returns the rank-th least of values, or NEVER if there are fewer."""
    ordered = sorted(values)
    return ordered[rank - 1] if len(ordered) >= rank else NEVER


@lru_cache(maxsize=4096)
def verify_ed25519(key: bytes, message: bytes, signature: bytes) -> None:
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


def format_decimal(encoded: int, scale: int) -> str:
    digits = str(abs(unzigzag(encoded))).rjust(scale + 1, "0")
    return "-" * (encoded & 1) + (f"{digits[:-scale]}.{digits[-scale:]}" if scale else digits)


def parse_values(payload: bytes) -> list[str] | None:
    """Returns the text of each value of payload, or None if payload is invalid."""
    stream = BytesIO(payload[1:])
    form = payload[0] & 15 if payload else 15
    if form <= 11 and len(payload) <= 9 and not payload[1:].endswith(b"\0"):
        return [format_decimal(int.from_bytes(payload[1:], "little"), form)]
    if form in (12, 13) and len(payload) == 1:
        return [""] if form == 12 else []
    if form != 14:
        return None
    try:
        skipped_count, (channel_count,), values = read_varint(stream), stream.read(1), []
        for _ in range(channel_count):
            (scale,) = stream.read(1)
            require(scale <= 38 or scale == 255, "invalid scale")
            require(channel_count > 1 or skipped_count or 11 < scale < 255, "not the shortest form")
            values.append("" if scale == 255 else format_decimal(read_varint(stream), scale))
    except ValueError:
        return None
    is_valid = skipped_count < 1 << 32 and 1 <= channel_count <= 16 and not stream.read()
    return values if is_valid else None


def get_clock_error_ms(payload: bytes) -> int | None:
    is_known = parse_values(payload) is not None and payload[0] >> 4 != 15
    return 1 << ((payload[0] >> 4) + 7) if is_known else None


class Record(NamedTuple):
    """Records order as the specification's "later"."""

    issued_at_ms: int
    id: str
    signer: str
    is_root: bool
    kind: str
    value: Any


def parse_records(path: Path, fingerprint: bytes) -> Iterator[Record]:
    *lines, remainder = path.read_bytes().split(b"\n")
    require(not remainder, f"{path} does not end in a line feed")
    for line in lines:
        signer_hex, signature_hex, content = line.split(b" ", 2)
        signer, signature = (bytes.fromhex(text.decode()) for text in (signer_hex, signature_hex))
        record_id = hash_parts(b"pastnet/record-id/v1", signer, content)
        verify_ed25519(signer, hash_parts(b"pastnet/record/v1", fingerprint, record_id), signature)
        document = json.loads(content.decode())
        require(document["version"] == 1, f"record {record_id.hex()} has an unknown version")
        ((kind, value),) = document["body"].items()
        is_root = hash_parts(signer) == fingerprint
        yield Record(document["issued_at_ms"], record_id.hex(), signer.hex(), is_root, kind, value)


@dataclass
class Tenure:
    slot: int
    generation: int = 0
    since_ms: int = 0
    until_ms: int = NEVER
    retirement_period: int = NEVER
    listed_roots: list[str] = field(default_factory=list)


class Registry:
    """The state that a set of records implies. Raises ValueError if a record is invalid."""

    def __init__(self, records: Iterable[Record], fingerprint: bytes) -> None:
        self.fingerprint = fingerprint
        self.records = {record.id: record for record in records}
        self.effective = sorted(self.records.values())
        self.check_authority()
        retained = {
            item["key"]: item["retained_records"] for item in self.list_values("revocation")
        }
        self.effective = [
            record
            for record in self.effective
            if record.signer not in retained or record.id in retained[record.signer]
        ]
        require(self.list_values("parameters"), "the registry has no parameters record")
        parameters = self.list_values("parameters")[-1]
        f, self.k = parameters["quorum"]["f"], parameters["quorum"]["k"]
        self.n, self.q = 2 * f + self.k - 1, f + self.k
        self.retention_ms: int = parameters["witness_retention_ms"]
        self.stations = {
            item["id"]: item for batch in self.list_values("stations") for item in batch
        }
        self.cells = {item["id"]: item for batch in self.list_values("cells") for item in batch}
        self.compromise_times: dict[int, int] = defaultdict(lambda: NEVER)
        self.exposed_periods: dict[int, int] = defaultdict(lambda: NEVER)
        withdrawn_ids = {item["declaration"] for item in self.list_values("withdrawal")}
        for record in self.effective:
            if record.kind == "declaration" and record.id not in withdrawn_ids:
                self.apply_declaration(record.value["subject"], record.value["at_ms"])

    def list_values(self, kind: str) -> list[Any]:
        return [record.value for record in self.effective if record.kind == kind]

    def check_authority(self) -> None:
        operator_keys = {item["key"] for item in self.list_values("operator")}
        for record in self.records.values():
            is_operator = record.signer in operator_keys and record.kind in OPERATOR_KINDS
            is_root = record.is_root and record.kind in ROOT_KINDS | OPERATOR_KINDS
            require(is_root or is_operator, f"the signer of record {record.id} has no authority")
            if record.kind == "revocation":
                key = bytes.fromhex(record.value["key"])
                require(hash_parts(key) != self.fingerprint, "the root key is revoked")
            if record.kind == "withdrawal":
                target = self.records.get(record.value["declaration"], record)
                require(target.kind == "declaration", f"record {record.id} withdraws nothing")
                sensors = target.value["subject"].get("sensors")
                scope = {"Cell": sensors[0] >> 20} if sensors else "Global"
                is_valid = record.value["scope"] == scope and (is_root or not target.is_root)
                require(is_valid, f"withdrawal {record.id} has the wrong scope or signer")

    def apply_declaration(self, subject: Json, at_ms: int) -> None:
        for sensor in subject.get("sensors", []):
            self.compromise_times[sensor] = min(self.compromise_times[sensor], at_ms)
        if "station" in subject:
            station, proven = (
                subject["station"]["station"],
                subject["station"]["last_proven_period"],
            )
            periods = self.exposed_periods[station], at_ms // HOUR_MS, proven
            self.exposed_periods[station] = min(item for item in periods if item is not None)

    def find_sensor(self, sensor: int) -> list[Any]:
        """Returns the entry that defines sensor, with the variable list in place of its index."""
        entries: dict[bool, list[list[Any]]] = {True: [], False: []}
        for record in self.effective:
            if record.kind == "sensors":
                offset = sensor - record.value["first_sensor"]
                if 0 <= offset < len(record.value["sensors"]):
                    entry = list(record.value["sensors"][offset])
                    entry[2] = record.value["variable_lists"][entry[2]]
                    entries[record.is_root].append(entry)
        candidates = entries[True][-1:] or entries[False]
        is_defined = candidates and all(entry == candidates[0] for entry in candidates)
        require(is_defined, f"sensor {sensor} is undefined")
        return candidates[0]

    def compute_tenures(self, cell: int) -> dict[int, Tenure]:
        """Returns the tenure of each station that holds or held a slot of cell."""
        tenures = {item: Tenure(slot) for slot, item in enumerate(self.cells[cell]["stations"])}
        present = dict(enumerate(tenures.values()))
        require(len(self.cells[cell]["stations"]) == len(tenures) == self.n, "wrong slot count")
        changes = [
            change
            for record in reversed(self.effective)
            if record.kind in ("replacement", "recovery") and record.value["cell"] == cell
            for change in record.value.get("changes", [record.value.get("change")])
        ]
        for change in sorted(changes, key=lambda change: (change["generation"], change["slot"])):
            slot, generation, since_ms = change["slot"], change["generation"], change["since_ms"]
            ended = present.get(slot)
            if ended and change["station"] not in tenures and generation == ended.generation + 1:
                ended.until_ms, ended.listed_roots = since_ms, change["listed_roots"]
                ended.retirement_period = min(change["last_proven_period"], since_ms // HOUR_MS)
                present[slot] = tenures[change["station"]] = Tenure(slot, generation, since_ms)
        return tenures

    def verify_signature(self, signature: Json, digest: bytes) -> None:
        proof, period = decode_base64(signature["key_proof"]), signature["period"]
        require(len(proof) == 704, f"key_proof has {len(proof)} bytes")
        period_key, epoch_key, epoch = proof[:32], proof[320:352], period // 512
        period_leaf, epoch_leaf = period.to_bytes(4) + period_key, epoch.to_bytes(4) + epoch_key
        period_root = compute_proof_root(period_leaf, period % 512, 512, proof[32:320])
        signing_root = compute_proof_root(epoch_leaf, epoch % 512, 512, proof[352:640])
        station = self.stations[signature["station"]]
        require(signing_root.hex() == station["signing_root"], "a key is not its station's")
        verify_ed25519(epoch_key, hash_parts(b"pastnet/epoch/v1", period_root), proof[640:])
        verify_ed25519(period_key, digest, decode_base64(signature["bytes"]))

    def is_declared(self, signature: Json) -> bool:
        return bool(signature["period"] >= self.exposed_periods[signature["station"]])


class Excerpt(NamedTuple):
    is_seal: bool
    root: bytes
    leaf_hash: bytes
    entries: dict[Reading, int]
    signatures: list[Json]


class Proof(NamedTuple):
    is_seal: bool
    received_s: int
    trusted_s: int  # NEVER if the proof is not trusted.


class Verdict(NamedTuple):
    verdict: str
    reason: str
    received_s: int


class Page:
    """One line of evidence.jsonl. Raises ValueError unless conditions 5 to 7 hold."""

    def __init__(self, page: Json, registry: Registry) -> None:
        self.sensor: int = page["sensor"]
        self.range = range(page["from_ms"], page["to_ms"])
        self.summaries: list[Json] = page["summaries"]
        self.excerpts = [self.verify_excerpt(excerpt, registry) for excerpt in page["excerpts"]]
        self.listed_times: dict[Reading, list[int]] = defaultdict(list)
        tenures = registry.compute_tenures(self.sensor >> 20)
        self.proofs, seal_hashes = self.collect_proofs(registry)
        as_of_by_slot = {}
        for summary in self.summaries:
            self.verify_summary(summary, registry, seal_hashes)
            station = summary["signature"]["station"]
            require(station in tenures, f"station {station} has no tenure in the cell")
            tenure = tenures[station]
            as_of_by_slot[tenure.slot] = min(summary["as_of_ms"], tenure.until_ms)
        has_quorum = len(as_of_by_slot) == len(self.summaries) >= registry.q
        require(has_quorum, f"a page needs summaries of {registry.q} or more distinct slots")
        self.as_of_ms: int = sorted(as_of_by_slot.values())[-registry.q]

    def verify_excerpt(self, excerpt: Json, registry: Registry) -> Excerpt:
        kind, leaf = ["testimony", "seal"].index(excerpt["kind"]), decode_base64(excerpt["leaf"])
        count, signatures = excerpt["leaf_count"], excerpt["signatures"]
        root = compute_proof_root(
            leaf, excerpt["leaf_index"], count, decode_base64(excerpt["proof"])
        )
        fields = bytes([kind]), (self.sensor >> 20).to_bytes(2), count.to_bytes(4), root
        digest = hash_parts(b"pastnet/statement/v1", registry.fingerprint, *fields)
        require(1 <= len(signatures) <= (32 if kind else 1), "wrong number of signatures")
        for signature in signatures:
            registry.verify_signature(signature, digest)
        entries = parse_leaf(leaf, self.sensor)
        require(len({item.number for item in entries}) == len(entries), "a leaf repeats an index")
        require(select_least(entries.values()) >= 2, "a signed reading has no receive time")
        return Excerpt(kind == 1, root, hash_parts(b"\0", leaf), entries, signatures)

    def verify_summary(self, summary: Json, registry: Registry, seal_hashes: set[bytes]) -> None:
        nonce, record_ids, sealed, unsealed, proof = (
            decode_base64(summary[key])
            for key in ("nonce", "record_ids", "sealed", "unsealed", "proof")
        )
        from_ms, to_ms, count = summary["from_ms"], summary["to_ms"], summary["leaf_count"]
        entry = from_ms.to_bytes(8) + to_ms.to_bytes(8) + (len(sealed) // 32).to_bytes(4)
        root = compute_proof_root(entry + sealed + unsealed, summary["leaf_index"], count, proof)
        fields = nonce, summary["as_of_ms"].to_bytes(8), count.to_bytes(4), root, record_ids
        digest = hash_parts(b"pastnet/summary/v1", registry.fingerprint, *fields)
        require(len(nonce) == 16, f"a nonce has {len(nonce)} bytes")
        registry.verify_signature(summary["signature"], digest)
        require(from_ms <= self.range.start and self.range.stop <= to_ms, "a summary is too short")
        for record_id in split_digests(record_ids):
            require(record_id.hex() in registry.records, f"record {record_id.hex()} is missing")
        require(seal_hashes.issuperset(split_digests(sealed)), "a listed seal is missing")
        for reading, received_s in parse_leaf(unsealed, self.sensor).items():
            require(parse_values(reading.payload) is not None, "a listed payload is invalid")
            if reading.timestamp_ms in self.range:
                self.listed_times[reading].append(received_s)
                proven_s = select_least(item.received_s for item in self.proofs.get(reading, []))
                require(received_s < 2 or proven_s <= received_s, f"{reading} lacks its proof")

    def collect_proofs(self, registry: Registry) -> tuple[dict[Reading, list[Proof]], set[bytes]]:
        """Returns the proofs of the readings in the range, and the quorum seals' leaf hashes."""
        tenures, k, q = registry.compute_tenures(self.sensor >> 20), registry.k, registry.q
        proofs: dict[Reading, list[Proof]] = defaultdict(list)
        testimony: dict[Reading, list[tuple[int, int, bool]]] = defaultdict(list)
        seal_hashes = set()
        for excerpt in self.excerpts:
            signers = [
                (tenure, signature["period"], registry.is_declared(signature))
                for signature in excerpt.signatures
                if (tenure := tenures.get(signature["station"]))
                and (
                    signature["period"] < tenure.retirement_period
                    or excerpt.root.hex() in tenure.listed_roots
                )
            ]
            if excerpt.is_seal and len({tenure.slot for tenure, _, _ in signers}) < q:
                continue
            if excerpt.is_seal:
                seal_hashes.add(excerpt.leaf_hash)
            for reading, received_s in excerpt.entries.items():
                if reading.timestamp_ms not in self.range:
                    continue
                counted = [
                    (received_s, tenure.slot, is_declared)
                    for tenure, period, is_declared in signers
                    if period * HOUR_MS <= reading.timestamp_ms + registry.retention_ms
                    and (
                        excerpt.is_seal or tenure.since_ms <= reading.timestamp_ms < tenure.until_ms
                    )
                ]
                if excerpt.is_seal:
                    proofs[reading] += combine_signatures(counted, True, k, q)
                else:
                    testimony[reading] += counted
        for reading, counted in testimony.items():
            if certificate := combine_signatures(counted, False, k, q):
                proofs[reading] += certificate
        return dict(proofs), seal_hashes


def combine_signatures(
    counted: list[tuple[int, int, bool]], is_seal: bool, k: int, q: int
) -> list[Proof]:
    """Returns the proof, if any, from the (received_s, slot, is_declared) of each signature."""
    slot_times = {slot: received_s for received_s, slot, _ in sorted(counted, reverse=True)}
    if len(slot_times) < q:
        return []
    received_s = select_least(slot_times.values(), k + 1)
    undeclared = [(time_s, slot) for time_s, slot, is_declared in counted if not is_declared]
    is_trusted = len({slot for _, slot in undeclared}) > k
    return [
        Proof(is_seal, received_s, max(received_s, min(undeclared)[0]) if is_trusted else NEVER)
    ]


def decide_verdict(
    page: Page, registry: Registry, reading: Reading, proofs: list[Proof]
) -> Verdict:
    """Applies the table of verdicts without condition 3."""
    compromise_ms, listed_times = registry.compromise_times[page.sensor], page.listed_times[reading]
    trusted_s = select_least(proof.trusted_s for proof in proofs)
    received_s = trusted_s if trusted_s < NEVER else select_least(p.received_s for p in proofs)
    listed_s = select_least((time_s for time_s in listed_times if time_s >= 2), registry.q)
    stable_s = select_least(
        p.trusted_s if p.is_seal else max(p.trusted_s, listed_s) for p in proofs
    )
    table = [
        (reading.timestamp_ms >= compromise_ms, "tainted", "after_compromise"),
        (proofs and received_s * 1000 >= compromise_ms, "tainted", "received_after_compromise"),
        (get_clock_error_ms(reading.payload) is None, "unverifiable", "clock_unknown"),
        (stable_s * 1000 < compromise_ms, "verified", ""),
        (trusted_s < NEVER, "pending", "awaiting_witnesses"),
        (proofs, "unverifiable", "notaries_compromised"),
        (reading.timestamp_ms + registry.retention_ms < page.as_of_ms, "unverifiable", "expired"),
        (listed_times.count(1) > registry.k, "pending", "witness_mismatch"),
        (True, "pending", "awaiting_witnesses"),
    ]
    return next(Verdict(verdict, reason, received_s) for holds, verdict, reason in table if holds)


def compute_verdicts(
    page: Page, registry: Registry, proofs: dict[Reading, list[Proof]]
) -> dict[Reading, Verdict]:
    """Returns the verdict of each reading of page, in the order of the rows."""
    readings = sorted({*page.listed_times, *proofs})
    verdicts = {
        item: decide_verdict(page, registry, item, proofs.get(item, [])) for item in readings
    }
    verified = {item for item in readings if verdicts[item].verdict == "verified"}
    index_counts = Counter(item.number for item in verified)
    conflicting = {item for item in readings if index_counts[item.number] > (item in verified)}
    for direction in (1, -1):
        extreme_ms = -NEVER
        for reading in readings[::direction]:
            if extreme_ms > direction * reading.timestamp_ms:
                conflicting.add(reading)
            elif reading in verified:
                extreme_ms = direction * reading.timestamp_ms
    for reading in conflicting:
        if verdicts[reading].verdict != "tainted":
            verdicts[reading] = Verdict("unverifiable", "conflict", verdicts[reading].received_s)
    return verdicts


def format_time(time_ms: int) -> str:
    time = datetime(1970, 1, 1) + timedelta(milliseconds=min(time_ms, 253_402_127_999_999))
    return time.isoformat(timespec="milliseconds") + "Z"


def escape_text(text: str) -> str:
    text = "'" + text if len(text) > 1 and text[0] in "=+-@\t\r" else text
    return '"' + text.replace('"', '""') + '"' if re.search('[,"\r\n]', text) else text


def format_rows(definition: list[Any], reading: Reading, verdict: Verdict) -> Iterator[bytes]:
    name, site, variables = definition[:3]
    received_at = format_time(verdict.received_s * 1000) if verdict.received_s < NEVER else ""
    for channel, value in enumerate(parse_values(reading.payload) or []):
        unnamed = {"name": f"channel_{channel + 1}", "unit": ""}
        variable = variables[channel] if channel < len(variables) else unnamed
        yield (
            f"{escape_text(site)},{escape_text(name)},{reading.number},"
            f"{format_time(reading.timestamp_ms)},{escape_text(variable['name'])},{value},"
            f"{escape_text(variable['unit'])},{verdict.verdict},{verdict.reason},{received_at},"
            f"{get_clock_error_ms(reading.payload) or ''}\n"
        ).encode()


def verify_manifest(directory: Path) -> None:
    expected_lines = []
    for name in FILES:
        with (directory / name).open("rb") as file:
            expected_lines.append(f"{file_digest(file, 'sha256').hexdigest()}  {name}\n".encode())
    lines = (directory / "SHA256SUMS").read_bytes().splitlines(keepends=True)
    require(sorted(lines) == sorted(expected_lines), "SHA256SUMS does not match the files")


def read_pages(directory: Path, registry: Registry) -> Iterator[Page]:
    """Yields the verified pages, which must tile the ranges of exhibit.json."""
    claim = json.loads((directory / "exhibit.json").read_bytes())
    require(claim["version"] == 1, f"unknown exhibit version {claim['version']}")
    sensors = [item["sensor"] for item in claim["ranges"]]
    require(sensors and sensors == sorted(set(sensors)), "ranges is empty or does not ascend")
    with (directory / "evidence.jsonl").open("rb") as lines:
        for item in claim["ranges"]:
            sensor, from_ms, to_ms = item["sensor"], item["from_ms"], item["to_ms"]
            require(0 <= from_ms < to_ms, f"the range of sensor {sensor} is empty")
            name = registry.find_sensor(sensor)[0]
            print(f"sensor {name!r} from {format_time(from_ms)} to {format_time(to_ms)}")
            while from_ms < to_ms:
                page = Page(json.loads(lines.readline()), registry)
                is_next = (page.sensor, page.range.start) == (sensor, from_ms)
                require(is_next and from_ms < page.range.stop <= to_ms, "pages do not tile ranges")
                if page.as_of_ms < page.range.stop:
                    print(f"  not complete from {format_time(max(page.as_of_ms, from_ms))} on")
                yield page
                from_ms = page.range.stop
        require(not lines.read(1), "evidence.jsonl has a page outside the ranges")


def list_warnings(
    page: Page, verdicts: dict[Reading, Verdict], registry: Registry, newer: Registry
) -> Iterator[str]:
    tenures = newer.compute_tenures(page.sensor >> 20)
    trusted_count = sum(
        signature["station"] in tenures
        and signature["period"] < tenures[signature["station"]].retirement_period
        and not newer.is_declared(signature)
        for signature in (summary["signature"] for summary in page.summaries)
    )
    if trusted_count <= newer.k:
        yield "completeness is unproven: at most k summaries have a trusted signature"
    for recovery in registry.list_values("recovery"):
        if recovery["cell"] == page.sensor >> 20 and recovery["at_ms"] > page.range.start:
            yield "completeness is unproven: the cell was recovered"
    if newer.records.keys() != registry.records.keys():
        newer_verdicts = compute_verdicts(page, newer, page.collect_proofs(newer)[0])
        for reading, verdict in verdicts.items():
            is_verified = (
                reading in newer_verdicts and newer_verdicts[reading].verdict == "verified"
            )
            if verdict.verdict == "verified" and parse_values(reading.payload) and not is_verified:
                yield f"a row of sensor {page.sensor} is no longer verified"


def verify_exhibit(directory: Path, fingerprint: bytes, record_paths: list[Path]) -> set[str]:
    """Prints the findings and returns the warnings. Raises an exception to reject the exhibit."""
    verify_manifest(directory)
    records = list(parse_records(directory / "registry.txt", fingerprint))
    registry = Registry(records, fingerprint)
    records += [record for path in record_paths for record in parse_records(path, fingerprint)]
    newer = Registry(records, fingerprint)
    warnings: set[str] = set()
    row_counts: Counter[str] = Counter()
    as_of_ms, last_verified = NEVER, (-1, 0)
    with (directory / "readings.csv").open("rb") as rows:
        require(rows.readline() == f"{HEADER}\n".encode(), "readings.csv has the wrong header")
        for page in read_pages(directory, registry):
            definition = registry.find_sensor(page.sensor)
            verdicts = compute_verdicts(page, registry, page.proofs)
            for reading, verdict in verdicts.items():
                if verdict.verdict == "verified":
                    require(last_verified < (page.sensor, reading.number), "two pages conflict")
                    last_verified = page.sensor, reading.number
                for row in format_rows(definition, reading, verdict):
                    require(rows.read(len(row)) == row, f"readings.csv lacks the row {row!r}")
                    row_counts[verdict.verdict] += 1
            warnings.update(list_warnings(page, verdicts, registry, newer))
            as_of_ms = min(as_of_ms, page.as_of_ms)
        require(not rows.read(1), "readings.csv has rows without evidence")
    print(f"rows: {dict(row_counts)}\ncomplete as of {format_time(as_of_ms)}")
    print("report.html and the timestamp tokens were not checked")
    return warnings


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the exhibit")
    parser.add_argument("--root", required=True, type=bytes.fromhex, help="the root fingerprint")
    parser.add_argument("--records", action="append", default=[], type=Path, help="newer records")
    arguments = parser.parse_args()
    try:
        warnings = verify_exhibit(arguments.directory, arguments.root, arguments.records)
    except (ValueError, LookupError, TypeError, AttributeError, OverflowError, OSError) as error:
        print(f"REJECTED: {type(error).__name__}: {error}", file=sys.stderr)
        return 1
    print("\n".join(f"WARNING: {warning}" for warning in sorted(warnings)) or "VERIFIED")
    return 3 if warnings else 0


if __name__ == "__main__":
    sys.exit(main())
