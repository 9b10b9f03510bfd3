"""The registry rules of evidence-format.md: records, and the state that they imply."""

import base64
import re
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from copy import deepcopy
from dataclasses import dataclass, field
from enum import IntEnum
from functools import cache
from itertools import pairwise
from typing import Any, NamedTuple

from exhibit_encoding import (
    HOUR_MS,
    NEVER,
    Json,
    JsonValue,
    compute_proof_root,
    decode_base64,
    decode_hex,
    get_integer,
    hash_parts,
    parse_json,
    require,
    verify_ed25519,
)
from exhibit_schema import (
    ATTESTATION,
    CELL_DECLARATION,
    SINGLE_ROUND_ATTESTATION,
    SKELETON,
    SPARE_ENTRY,
    VERSION_1_CONTENT,
    check_sensor_lists,
    convert_value,
    list_entry_schemas,
)
from exhibit_series import Channel, SeriesEntry, get_members, list_channels
from exhibit_sites import (
    Sensor,
    SeriesTarget,
    Succession,
    create_sensor,
    hash_site_id,
    is_spare_attribute,
    list_adoptions,
    parse_series,
    parse_site_series,
    select_in_force,
)

ROOT_KINDS = {"parameters", "stations", "cells", "replacement", "recovery", "operator", "lease"}
ROOT_KINDS |= {"revocation", "rekeys", "root_list", "delivery_limit", "migration", "record_list"}
ROOT_KINDS |= {"value_secrets", "confirmation", "closed_indices"}
OPERATOR_KINDS = {"reader", "sensor_range", "declaration", "withdrawal", "sites", "amendment"}
OPERATOR_KINDS |= {"end_of_service", "activation", "address_change", "time_zone", "series"}
OPERATOR_KINDS |= {"site_series", "site_link"}


class Record(NamedTuple):
    """Records order as the specification's "later"."""

    issued_at_ms: int
    id: str
    signer: str
    is_root: bool
    kind: str
    value: Any
    entries: list[Any]  # The value of each entry, or WITHHELD.
    supersedes: str | None
    proof: Json | None = None  # The claim and the statements of a record that a cell made.


WITHHELD = object()
ID_KINDS = ("sensor_range", "amendment")
CAUSES = ("fork", "tamper")
VERSION_6_MEMBERS = ("record_list_ids", "exempt_cells", "exempt_stations")


def convert_version_1(kind: str, value: JsonValue) -> tuple[str, Any, list[Any]]:
    """Returns the kind, header and entries of version 2 that a body of version 1 stands for."""
    if kind == "sensors":
        lists = [
            [[item["name"], item["unit"]] for item in variables]
            for variables in value["variable_lists"]
        ]
        entries: list[Any] = [
            [*item[:2], lists[item[2]], *item[3:], {}] for item in value["sensors"]
        ]
        return "sensor_range", value, entries
    return kind, value, [item["stations"] for item in value] if kind == "cells" else []


def list_changes(kind: str, value: JsonValue) -> list[Json]:
    """Returns the slot changes of a replacement or recovery, and none for another kind."""
    is_change = kind in ("replacement", "recovery")
    return list(value.get("changes", [value.get("change")])) if is_change else []


def list_listed_records(kind: str, value: JsonValue) -> list[str]:
    """Returns the ids that a migration, replacement or recovery keeps effective."""
    headers = [value] if kind == "migration" else list_changes(kind, value)
    return [item for header in headers for item in header.get("listed_records", [])]


def has_stable_ids(kind: str, entries: list[Any]) -> bool:
    lists = [item for item in entries if isinstance(item, list)]
    if kind == "amendment":
        return any(item.keys() & {"site_id", "variable_id"} for fields in lists for item in fields)
    ids = [ids for item in lists for ids in item[9:]] if kind == "sensor_range" else []
    return any(item["site"] is not None or item["variables"] for item in ids)


def list_spare_attributes(kind: str, entries: list[Any]) -> Iterator[tuple[int, str, str]]:
    """Yields the sensor's index in the record, the name and the value of each spare attribute."""
    for index, entry in enumerate(entries[kind == "amendment" :] if kind in ID_KINDS else []):
        if not isinstance(entry, list):
            continue
        if kind == "amendment":
            pairs = [item["attribute"] for item in entry if "attribute" in item]
        else:
            pairs = list(entry[8].items())
        yield from ((index, name, text) for name, text in pairs if is_spare_attribute(name))


def check_spare_entry(kind: str, spare: JsonValue, entries: list[Any]) -> None:
    """Raises ValueError unless spare has exactly the spare attributes of the other entries."""
    is_inline = any(list_spare_attributes(kind, entries))
    require(not is_inline, "a spare attribute is outside the last entry")
    if spare is not WITHHELD:
        sensor_count = len(entries) - (kind == "amendment")
        require(len(spare) == sensor_count, "the last entry lacks one object for each sensor")
        is_spare = all(is_spare_attribute(name) for item in spare for name in item)
        require(is_spare, "the last entry has an attribute that affects totals")


def parse_content(signer: bytes, content: bytes) -> tuple[bytes, Json, tuple[str, Any, list[Any]]]:
    """Returns a record's id, its skeleton, and its kind, header and entries."""
    skeleton, texts = content, []
    if b"\t" in content and content.endswith(b"]}}"):
        head, tail = content[:-3].split(b"\t", 1)
        skeleton, texts = head + b"]}}", tail.split(b",\t")
    document = parse_json(skeleton)
    is_version_1 = document["version"] == 1 and not texts
    document = convert_value(document, VERSION_1_CONTENT if is_version_1 else SKELETON)
    if is_version_1:
        ((kind, value),) = document["body"].items()
        record_id = hash_parts(b"pastnet/record-id/v1", signer, content)
        return record_id, document, convert_version_1(kind, value)
    ((kind, value),) = document["header"].items()
    version = 3 if kind == "migration" or list_listed_records(kind, value) else 2
    if kind == "delivery_limit" and value.get("keeps_overdue"):
        version = 4
    if kind == "series":
        version = 5
    if kind == "sensor_range" and value.get("key_epoch"):
        version = 6
    if kind == "record_list" or (kind == "revocation" and any(map(value.get, VERSION_6_MEMBERS))):
        version = 6
    if kind == "lease" or (kind == "root_list" and value.get("survivor") is not None):
        version = 6
    if any(change["inheritance"] for change in list_changes(kind, value)):
        version = 7
    if kind == "confirmation":
        version = 7
    # An entry with stable ids can be withheld, so the header does not decide these versions.
    if kind in ("site_series", "site_link") or (kind in ID_KINDS and document["version"] == 7):
        version = 7
    has_spare_entry = kind in ID_KINDS and document["version"] == 8
    if has_spare_entry or kind == "closed_indices" or (kind == "site_series" and len(texts) == 2):
        version = 8
    require(document["version"] == version, "a record has an unknown version")
    digests, entries = [], []
    schemas = list_entry_schemas(kind, value, len(texts) - has_spare_entry)
    schemas += [SPARE_ENTRY] * has_spare_entry
    require(len(schemas) == len(texts), f"a {kind} has {len(texts)} entries, not {len(schemas)}")
    for text, schema in zip(texts, schemas, strict=True):
        if match := re.fullmatch(rb'\{"digest":"([0-9a-fA-F]{64})"\}', text):
            digests.append(bytes.fromhex(match[1].decode()))
            entries.append(WITHHELD)
        else:
            digests.append(hash_parts(b"pastnet/entry/v2", text))
            entries.append(convert_value(parse_json(text), schema).get("value"))
    if has_spare_entry:
        check_spare_entry(kind, entries.pop(), entries)
    require(version >= 7 or not has_stable_ids(kind, entries), "stable ids need version 7")
    record_id = hash_parts(b"pastnet/record-id/v2", signer, hash_parts(skeleton), *digests)
    return record_id, document, (kind, value, entries)


def hash_attestation(domain: bytes, cell: int, claim: Json) -> bytes:
    ids = map(bytes.fromhex, claim["records"])
    return hash_parts(domain, cell.to_bytes(2), claim["at_ms"].to_bytes(8), *ids)


def has_two_rounds(record: Record) -> bool:
    return "proposal" in (record.proof or {})


def parse_cell_record(content: bytes) -> Record:
    """Returns an attestation or a declaration with its proof, which is not yet verified."""
    document = parse_json(content)
    version = get_integer(document["version"])
    schema = {3: SINGLE_ROUND_ATTESTATION, 7: ATTESTATION}.get(version, CELL_DECLARATION)
    document = convert_value(document, schema)
    if version != 2:
        value, body = document["header"]["attestation"], document["body"]["attestation"]
        proof = value | ({"endorsements": body} if version == 3 else body)
        domain = b"pastnet/attestation/v%d" % version
        record_id = hash_attestation(domain, value["cell"], value).hex()
        return Record(value["at_ms"], record_id, "", False, "attestation", value, [], None, proof)
    proof = document["header"]["cell_declaration"] | document["body"]["cell_declaration"]
    proof["cell"] = proof["sensor"] >> 20
    proof["subject"] = proof["sensor"].to_bytes(4) + bytes([CAUSES.index(proof["cause"])])
    times = proof["since_ms"].to_bytes(8), proof["at_ms"].to_bytes(8)
    record_id = hash_parts(b"pastnet/cell-declaration/v2", proof["subject"], *times).hex()
    value = {"subject": {"sensors": [proof["sensor"]]}, "at_ms": proof["at_ms"]}
    return Record(proof["at_ms"], record_id, "", False, "declaration", value, [], None, proof)


def parse_records(text: bytes, fingerprint: bytes) -> Iterator[Record]:
    *lines, remainder = text.split(b"\n")
    require(not remainder, "a record file does not end in a line feed")
    for line in lines:
        require(re.match(b"[0-9a-fA-F]{64} [0-9a-fA-F]{128} ", line), "a record is malformed")
        signer_hex, signature_hex, content = line.split(b" ", 2)
        signer, signature = (bytes.fromhex(text.decode()) for text in (signer_hex, signature_hex))
        if signer == bytes(32):
            yield parse_cell_record(content)
            continue
        record_id, document, body = parse_content(signer, content)
        check_sensor_lists(body[0], body[1], len(body[2]))
        verify_ed25519(signer, hash_parts(b"pastnet/record/v1", fingerprint, record_id), signature)
        is_root = hash_parts(signer) == fingerprint
        identity = document["issued_at_ms"], record_id.hex(), signer.hex(), is_root
        yield Record(*identity, *body, document.get("supersedes"))


def get_scope(record: Record) -> Json | str:
    """Returns the scope of a record that a withdrawal or an activation can name."""
    subject = record.value.get("subject") or record.value.get("device") or record.value
    sensors = [subject["sensor"]] if "sensor" in subject else subject.get("sensors")
    return {"Cell": sensors[0] >> 20} if sensors else "Global"


def list_named_sensors(record: Record) -> list[int]:
    """Returns the sensors in the header of a series record, or the devices of a link."""
    value = record.value
    return [value["home"]] if "home" in value else list(value.get("sensors") or value["devices"])


def get_site_digest(record: Record) -> str | None:
    """Returns the second entry of a `site_series` record, if it has and discloses one."""
    entries = record.entries[1:] if record.kind == "site_series" else []
    return next((item for item in entries if item is not WITHHELD), None)


def is_exempt(record: Record, revocation: Json) -> bool:
    """Returns whether record stays effective, even if revocation does not retain it."""
    match record.kind:
        case "declaration" if station := record.value["subject"].get("station"):
            return station["station"] in revocation.get("exempt_stations", [])
        case "declaration" | "end_of_service" | "amendment" | "series":
            scope = get_scope(record)
        case "withdrawal" | "activation":
            scope = record.value["scope"]
        case "sensor_range":
            scope = {"Cell": record.value["first_sensor"] >> 20}
        case "site_series" | "site_link":
            scope = {"Cell": list_named_sensors(record)[0] >> 20}
        case "sites":
            scope = {"Cell": record.value["cell"]}
        case _:
            return False
    return any(scope == {"Cell": cell} for cell in revocation.get("exempt_cells", []))


def list_slot_holders(record: Record) -> list[int]:
    """Returns the stations that record names for a slot, in the entries that it discloses."""
    if record.kind == "cells":
        return [item for members in record.entries if members is not WITHHELD for item in members]
    if record.kind in ("replacement", "recovery"):
        changes = record.value.get("changes", [record.value.get("change")])
        return [change["station"] for change in changes]
    return []


class Span(NamedTuple):
    """A time in which a sensor's description and its channels stay the same."""

    from_ms: int
    to_ms: int
    description: Sensor
    channels: list[Channel]


class Timeliness(IntEnum):
    TIMELY = 0
    LATE = 1
    RETIRED = 2
    COMPROMISED = 3


@dataclass
class Tenure:
    slot: int
    generation: int = 0
    since_ms: int = 0
    inheritance: Json | None = None
    until_ms: int = NEVER
    retirement_period: int = NEVER
    summary_retirement_period: int = NEVER
    listed_roots: set[str] = field(default_factory=set)

    def counts_for_root(self, period: int, root: bytes) -> bool:
        """Returns whether the key of period counts for the seal or summary with root."""
        return period < self.summary_retirement_period or root.hex() in self.listed_roots

    def counts_testimony(self, timestamp_ms: int) -> bool:
        from_ms = min(self.since_ms, self.inheritance["from_ms"] if self.inheritance else NEVER)
        return bool(from_ms <= timestamp_ms < self.until_ms)


class Registry:
    """The state that a set of records implies. Raises ValueError if a record is invalid."""

    def __init__(self, records: Iterable[Record], fingerprint: bytes) -> None:
        self.fingerprint = fingerprint
        self.records: dict[str, Record] = {}
        # Set these two before the first description or series record is derived.
        self.omitted_ids: set[str] = set()  # The corrections that describe no reading.
        self.uses_series_issue_times = False  # As exhibits up to version 6 do.
        cell_records: list[Record] = []
        for record in records:
            if record.proof:
                cell_records.append(record)
            copies = zip(self.records.get(record.id, record).entries, record.entries, strict=True)
            entries = [second if first is WITHHELD else first for first, second in copies]
            self.records[record.id] = record._replace(entries=entries)
        self.effective = sorted(self.records.values())
        self.check_authority()
        self.adoptions = list_adoptions(self.list_values("site_link"))
        self.series_targets = self.parse_series_targets()
        self.links = self.list_values("site_link")
        self.remove_revoked_records()
        self.is_migrated = bool(self.list_records("migration"))
        self.listed_ids = {
            item for record in self.effective for item in list_listed_records(*record[4:6])
        }
        require(self.list_values("parameters"), "the registry has no parameters record")
        parameters = self.list_values("parameters")[-1]
        f, self.k = parameters["quorum"]["f"], parameters["quorum"]["k"]
        self.n, self.q = 2 * f + self.k - 1, f + self.k
        self.retention_ms: int = parameters["witness_retention_ms"]
        self.list_signing_roots = cache(self.compute_signing_roots)
        self.confirmed_ids = {
            record_id for item in self.list_values("confirmation") for record_id in item["records"]
        }
        definitions = sorted(self.list_records("cells"), key=lambda it: it.id in self.confirmed_ids)
        self.cells = {
            item["id"]: members
            for record in definitions
            for item, members in zip(record.value, record.entries, strict=True)
        }
        self.known_ids = {*self.records, *(item.supersedes for item in self.records.values())}
        self.list_tenures = cache(self.compute_tenures)
        self.list_cell_dated_ids = cache(self.compute_cell_dated_ids)
        self.list_versions = cache(self.compute_versions)
        self.list_deadlines = cache(self.compute_deadlines)
        self.list_history = cache(self.compute_history)
        self.list_series = cache(self.compute_series)
        self.get_succession = cache(self.compute_succession)
        self.list_spans = cache(self.compute_spans)
        self.compromise_times: dict[int, int] = defaultdict(lambda: NEVER)
        self.exposed_periods: dict[int, int] = defaultdict(lambda: NEVER)
        self.capture_times: dict[int, int] = defaultdict(lambda: NEVER)
        self.withdrawn_ids = {item["declaration"] for item in self.list_values("withdrawal")}
        for record in self.list_records("declaration"):
            if record.id not in self.withdrawn_ids and not record.proof:
                self.apply_declaration(record.value["subject"], record.value["at_ms"])
        self.remove_ineffective_records(cell_records)
        self.apply_cell_declarations()

    def list_records(self, kind: str) -> list[Record]:
        return [record for record in self.effective if record.kind == kind]

    def list_corrections(self) -> list[Record]:
        """Returns the amendments that correct the past, effective or not."""
        amendments = (item for item in self.records.values() if item.kind == "amendment")
        return [item for item in amendments if item.value["corrected_from_ms"] is not None]

    def list_values(self, kind: str) -> list[Any]:
        return [record.value for record in self.list_records(kind)]

    def remove_revoked_records(self) -> None:
        """Applies the latest revocation of each key."""
        lists = {item.id: item.value["records"] for item in self.list_records("record_list")}
        revocations, retained = {}, {}
        for item in self.list_values("revocation"):
            list_ids = item.get("record_list_ids", [])
            require(lists.keys() >= set(list_ids), "a revocation lacks one of its lists")
            revocations[item["key"]] = item
            retained[item["key"]] = set(item["retained_records"])
            retained[item["key"]].update(*(lists[list_id] for list_id in list_ids))
        self.effective = [
            record
            for record in self.effective
            if record.signer not in revocations
            or record.id in retained[record.signer]
            or is_exempt(record, revocations[record.signer])
        ]

    def remove_ineffective_records(self, cell_records: list[Record]) -> None:
        """Applies the rules for activations, and for each copy of a record that a cell made."""
        kept_ids = set(self.listed_ids)
        if self.is_migrated:
            kept_ids.update(self.withdrawn_ids)
        kept_ids.update(record.id for record in cell_records if self.verify_proof(record))
        withdrawals = (item for item in self.records.values() if item.kind == "withdrawal")
        visible_ids = kept_ids.union(item.value["declaration"] for item in withdrawals)
        void_records = [record for record in cell_records if record.id not in visible_ids]
        # A summary that names one of them shows that another copy exists.
        self.known_ids -= {
            record.id for record in void_records if self.is_migrated or record.kind == "attestation"
        }
        self.effective = [
            record
            for record in self.effective
            if record.id in kept_ids
            or not (record.proof or (self.is_migrated and record.kind == "activation"))
        ]

    def has_unattested_activation(self) -> bool:
        activations = self.list_records("activation")
        return not self.is_migrated and not all(record.is_root for record in activations)

    def list_attested_times(self, cell: int) -> dict[str, list[int]]:
        """Returns the times of the effective attestations by cell, by record id."""
        attested: dict[str, list[int]] = defaultdict(list)
        for item in self.list_values("attestation"):
            for record_id in item["records"] if item["cell"] == cell else []:
                attested[record_id].append(item["at_ms"])
        return attested

    def compute_cell_dated_ids(self, cell: int) -> set[str]:
        """Returns the records without an activation whose earliest attestations have two rounds."""
        attestations = [it for it in self.list_records("attestation") if it.value["cell"] == cell]
        attestations.sort(key=lambda item: (item.value["at_ms"], has_two_rounds(item)))
        earliest = {key: item for item in reversed(attestations) for key in item.value["records"]}
        activated_ids = {item["record"] for item in self.list_values("activation")}
        return {key for key, item in earliest.items() if has_two_rounds(item)} - activated_ids

    def list_stored(self, kind: str, cell: int) -> list[tuple[int, Record]]:
        """Returns the records of kind in force that have a stored time in cell, each with it."""
        attested, dated_ids = self.list_attested_times(cell), self.list_cell_dated_ids(cell)
        activated: dict[str, int] = defaultdict(lambda: NEVER)
        for item in self.list_values("activation"):
            activated[item["record"]] = min(activated[item["record"]], item["at_ms"])
        times = {
            record_id: max(at_ms for at_ms in candidates if at_ms < min(candidates) + HOUR_MS)
            for record_id, candidates in attested.items()
        } | activated
        if kind in ("series", "site_series") and not self.uses_series_issue_times:
            dated_ids = set(times)
        return [
            (max(times[record.id], 0 if record.id in dated_ids else record.issued_at_ms), record)
            for record in self.list_records(kind)
            if record.id in times and record.id not in self.withdrawn_ids
        ]

    def check_authority(self) -> None:
        operator_keys = {item["key"] for item in self.list_values("operator")}
        for record in self.records.values():
            if record.proof:
                continue
            is_correction = record.kind == "amendment" and (
                record.value["corrected_from_ms"] is not None
            )
            is_correction |= record.kind == "site_link" and record.value["migration"] is not None
            needs_root = is_correction or record.supersedes or record.kind not in OPERATOR_KINDS
            is_operator = record.signer in operator_keys and not needs_root
            is_root = record.is_root and record.kind in ROOT_KINDS | OPERATOR_KINDS
            require(is_root or is_operator, f"the signer of record {record.id} has no authority")
            if record.kind == "revocation":
                key = bytes.fromhex(record.value["key"])
                require(hash_parts(key) != self.fingerprint, "the root key is revoked")
            if record.kind == "withdrawal":
                target = self.records.get(record.value["declaration"], record)
                is_valid = target.kind in ("declaration", "end_of_service")
                is_valid = is_valid and (is_root or not target.is_root)
            elif record.kind == "activation":
                target = self.records.get(record.value["record"], record)
                is_valid = target.kind in ("delivery_limit", "amendment") or (
                    target.kind == "end_of_service" and "sensor" in target.value["device"]
                )
            else:
                continue
            is_valid = is_valid and record.value["scope"] == get_scope(target)
            require(is_valid, f"record {record.id} has the wrong target, scope or signer")

    def parse_series_targets(self) -> dict[str, SeriesTarget]:
        """Returns what each disclosed series record names, effective or not, except copies."""
        targets = {}
        for record in self.list_records("series"):
            (sensors,), (entry,) = get_members(record.value, "sensors"), record.entries
            cells = {get_integer(sensor) >> 20 for sensor in sensors}
            is_valid = len(set(sensors)) == len(sensors) and len(cells) == 1
            require(is_valid and max(sensors) < 1 << 32, f"record {record.id} has invalid sensors")
            if entry is not WITHHELD:
                adoption = self.adoptions.get(record.id)
                target = parse_series(record.id, sensors, entry, record.is_root, adoption)
                if adoption or record.id not in self.adoptions:
                    targets[record.id] = target
        for record in self.list_records("site_series"):
            digest = get_site_digest(record)
            require(digest is None or re.fullmatch("[0-9a-f]{64}", digest), "invalid site digest")
            if (entry := record.entries[0]) is not WITHHELD:
                home = record.value["home"]
                targets[record.id] = parse_site_series(record.id, home, entry, record.is_root)
                is_equal = digest in (None, hash_site_id(targets[record.id].site_id))
                require(is_equal, f"the site digest of record {record.id} contradicts its entry")
        return targets

    def compute_history(self, sensor: int) -> list[SeriesTarget]:
        """Returns the series records of sensor, effective or not, with their withdrawals."""
        site_ids = {item.get_site_id() for _, item in self.list_versions(sensor)}
        history, homes = {}, {}
        for record_id, item in self.series_targets.items():
            is_of_site = item.site_id in site_ids and item.entry.kind != "withdrawal"
            if sensor in (item.devices or [sensor]) and (item.home is None or is_of_site):
                history[record_id], homes[record_id] = item, item.home
        for record_id, item in self.series_targets.items():
            is_withdrawal = item.entry.kind == "withdrawal"
            named = list_named_sensors(self.records[record_id])
            if is_withdrawal and homes.get(item.entry.effect) in named:
                has_digest = len(self.records[record_id].entries) == 2
                if not has_digest or item.site_id == history[item.entry.effect].site_id:
                    history[record_id] = item
        return list(history.values())

    def list_homes(self, sensor: int) -> set[int]:
        """Returns the other sensors under which the records of the sites of sensor are stored."""
        links = (item for item in self.list_values("site_link") if sensor in item["devices"])
        homes = {home for item in links for home in item["homes"]}
        homes.update(item.home for item in self.list_history(sensor) if item.home is not None)
        return homes - {sensor}

    def list_remote_homes(self, sensor: int) -> set[int]:
        """Returns those of list_homes whose records the summaries of sensor do not list."""
        linked = {
            home for item in self.links if sensor in item["devices"] for home in item["homes"]
        }
        homes = self.list_homes(sensor)
        return {home for home in homes if home not in linked or home >> 20 != sensor >> 20}

    def get_series_cell(self, record_id: str) -> int:
        return list_named_sensors(self.records[record_id])[0] >> 20

    def list_stored_series(self, sensor: int) -> list[SeriesTarget]:
        """Returns the effective ones of list_history that have a stored time, in stored order."""
        history = {item.entry.record_id: item for item in self.list_history(sensor)}
        stored = [
            (stored_ms, record)
            for cell in set(map(self.get_series_cell, history))
            for kind in ("series", "site_series")
            for stored_ms, record in self.list_stored(kind, cell)
            if record.id in history and self.get_series_cell(record.id) == cell
        ]
        return [history[record.id] for _, record in sorted(stored)]

    def is_entry_needed(
        self, record: Record, index: int, sensors: set[int], homes: set[int]
    ) -> bool:
        """Returns whether an exhibit of sensors must disclose entry index. homes has sensors."""
        value, cells = record.value, {sensor >> 20 for sensor in homes}
        match record.kind:
            case "sensor_range":
                return value["first_sensor"] + index in sensors
            case "cells":
                return value[index]["id"] in cells
            case "sites":
                return not sensors.isdisjoint(value["sites"][index])
            case "amendment":
                return index > 0 and value["sensors"][index - 1] in sensors
            case "series" | "site_series":
                # With a site digest, check_site_disclosure decides.
                is_stored = not homes.isdisjoint(list_named_sensors(record))
                return is_stored and get_site_digest(record) is None
            case "withdrawal":
                return self.is_entry_needed(self.records[value["declaration"]], 0, sensors, homes)
            case "declaration" | "end_of_service":
                subject = value.get("subject") or value["device"]
                if "station" not in subject:
                    return False  # The reason can name other sites, and affects no result.
                station = subject["station"]
                station = station["station"] if record.kind == "declaration" else station
                return any(station in self.compute_tenures(cell) for cell in cells)
        return False

    def check_disclosure(self, sensors: set[int]) -> None:
        homes = sensors.union(*map(self.list_homes, sensors))
        for record in self.records.values():
            for index, entry in enumerate(record.entries):
                is_hidden = entry is WITHHELD and self.is_entry_needed(
                    record, index, sensors, homes
                )
                require(not is_hidden, f"record {record.id} withholds the needed entry {index}")

    def list_covered_site_ids(self, ranges: list[tuple[int, range]], sites: list[str]) -> set[str]:
        """Returns the ids of sites, and of the sites that the sensors have in their ranges."""
        descriptions = []
        for sensor, times_ms in ranges:
            descriptions.append(self.find_sensor(sensor, times_ms.start))
            descriptions += [it for start, it in self.list_versions(sensor) if start in times_ms]
        for site in sites:
            versions = (
                it for sensor in self.list_devices(site) for it in self.list_versions(sensor)
            )
            descriptions += [item for _, item in versions if item.site == site]
        return {item.get_site_id() for item in descriptions}

    def check_site_disclosure(self, site_ids: set[str]) -> None:
        digests = set(map(hash_site_id, site_ids))
        for record in self.list_records("site_series"):
            is_hidden = record.entries[0] is WITHHELD and get_site_digest(record) in digests
            require(not is_hidden, f"record {record.id} withholds the needed entry 0")

    def compute_succession(self, sensor: int) -> Succession:
        descriptions = [item for _, item in self.list_versions(sensor)]
        return Succession(select_in_force(self.list_stored_series(sensor)), descriptions)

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
            self.capture_times[station] = min(self.capture_times[station], at_ms)

    def apply_cell_declarations(self) -> None:
        cleared_ms: dict[int, int] = defaultdict(int)
        for withdrawal in self.list_records("withdrawal"):
            if proof := self.records[withdrawal.value["declaration"]].proof:
                attested = self.list_attested_times(proof["cell"])[withdrawal.id]
                withdrawn_ms = min([withdrawal.issued_at_ms, *attested])
                times = cleared_ms[proof["sensor"]], withdrawn_ms, proof["at_ms"]
                cleared_ms[proof["sensor"]] = max(times)
        for record in self.list_records("declaration"):
            if proof := record.proof:
                is_current = proof["since_ms"] >= cleared_ms[proof["sensor"]]
                if is_current and record.id not in self.withdrawn_ids:
                    self.apply_declaration(record.value["subject"], proof["at_ms"])

    def verify_proof(self, record: Record) -> bool:
        """Raises ValueError unless record is valid. Returns whether its keys make it effective."""
        proof, is_attestation = record.proof or {}, record.kind == "attestation"
        tenures, at_ms = self.compute_tenures(proof["cell"]), proof["at_ms"]

        def verify_hex(signature: Json, digest: bytes) -> None:
            keys = "key_proof", "bytes"
            encoded = {key: base64.b64encode(decode_hex(signature[key])).decode() for key in keys}
            self.verify_signature(signature | encoded, digest)

        proposal = proof.get("proposal")
        required_count = self.q if is_attestation and not proposal else self.k + 1

        def has_enough_slots(signatures: list[Json], count: int = required_count) -> bool:
            stations = tenures.keys() & {item["station"] for item in signatures}
            return len({tenures[station].slot for station in stations}) >= count

        def verify_endorsements(claim: Json, claim_id: bytes) -> None:
            for item in claim["endorsements"]:
                age = claim["at_ms"] // HOUR_MS - item["period"]
                is_in_period = age in (0, 1) or (age == -1 and not is_attestation)
                require(is_in_period, "a key is out of period")
                verify_hex(item, hash_parts(b"pastnet/record/v1", self.fingerprint, claim_id))

        def list_unretired(signatures: list[Json]) -> list[Json]:
            known = [item for item in signatures if item["station"] in tenures]
            return [it for it in known if it["period"] < tenures[it["station"]].retirement_period]

        for item in proof.get("findings", []):
            require(item["dated_ms"] > proof["since_ms"], "a finding precedes its claim")
            fields = proof["subject"], item["index"].to_bytes(4), item["dated_ms"].to_bytes(8)
            digest = hash_parts(b"pastnet/finding/v2", self.fingerprint, *fields)
            verify_hex(item["signature"], digest)
        verify_endorsements(proof, bytes.fromhex(record.id))
        groups = [proof["endorsements"]]
        groups += [] if is_attestation else [[item["signature"] for item in proof["findings"]]]
        require(all(map(has_enough_slots, groups)), "a cell's record has too few signers")
        if proposal:
            domain = b"pastnet/attestation-proposal/v7"
            verify_endorsements(proposal, hash_attestation(domain, proof["cell"], proposal))
            is_valid = has_enough_slots(proposal["endorsements"], self.q)
            is_valid &= proposal["at_ms"] <= at_ms and {*proof["records"]} <= {*proposal["records"]}
            require(is_valid, "an attestation lacks a proposal of its records")
            if not has_enough_slots(list_unretired(proposal["endorsements"]), self.q):
                return False
        known = [item for item in proof["endorsements"] if item["station"] in tenures]
        unretired = list_unretired(known)
        if self.is_migrated or is_attestation:
            return has_enough_slots(unretired)
        serving = [item for item in known if at_ms < tenures[item["station"]].until_ms + 60_000]
        return has_enough_slots(serving) and any(
            item in unretired and not self.is_declared(item) for item in serving
        )

    def list_entries(self, sensor: int) -> list[tuple[Record, Any]]:
        """Returns the effective records that cover sensor, each with its entry or None."""
        covering = [
            (record, record.entries[offset])
            for record in self.list_records("sensor_range")
            if 0 <= (offset := sensor - record.value["first_sensor"]) < len(record.entries)
        ]
        return [(record, None if entry is WITHHELD else entry) for record, entry in covering]

    def find_definition(self, sensor: int) -> JsonValue:
        """Returns the entry that defines sensor, or None."""
        entries = self.list_entries(sensor)
        attested_ids = {record.id for _, record in self.list_stored("sensor_range", sensor >> 20)}
        candidates: list[Any] = (
            [entry for record, entry in entries if record.is_root][-1:]
            or [entry for record, entry in entries if record.id in attested_ids]
            or [entry for _, entry in entries]
        )
        is_defined = candidates and all(entry == candidates[0] for entry in candidates)
        return candidates[0] if is_defined else None

    def compute_versions(self, sensor: int) -> list[tuple[int, Sensor]]:
        """Returns the descriptions of sensor, each with its first timestamp; none if undefined."""
        if (definition := self.find_definition(sensor)) is None:
            return []
        original = create_sensor(definition)
        fields: list[tuple[int, str, Any]] = []
        dated_ids = self.list_cell_dated_ids(sensor >> 20)
        amendments = sorted(self.list_stored("amendment", sensor >> 20))
        for stored_ms, record in sorted(amendments, key=lambda item: item[1].id in dated_ids):
            if sensor in record.value["sensors"] and record.id not in self.omitted_ids:
                changes = record.entries[1 + record.value["sensors"].index(sensor)]
                from_ms = record.value["corrected_from_ms"]
                for change in [] if changes is WITHHELD else changes:
                    ((kind, value),) = change.items()
                    fields.append((stored_ms if from_ms is None else from_ms, kind, value))
        versions = []
        for start_ms in sorted({0, *(from_ms for from_ms, _, _ in fields)}):
            version = deepcopy(original)
            for from_ms, kind, value in fields:
                if from_ms <= start_ms:
                    version.apply_field(kind, value)
            versions.append((start_ms, version))
        return versions

    def find_sensor(self, sensor: int, timestamp_ms: int = NEVER) -> Sensor:
        versions = self.list_versions(sensor)
        require(versions, f"sensor {sensor} is undefined or left out")
        return next(item for from_ms, item in reversed(versions) if from_ms <= timestamp_ms)

    def find_unconfirmed_since(self, cell: int) -> int | None:
        """Returns the time from which cell is unconfirmed, if it is."""
        complete = [it for it in self.list_records("confirmation") if it.value["is_complete"]]
        if not complete:
            return 0
        recoveries = (item for item in self.list_records("recovery") if item.value["cell"] == cell)
        times = (item.issued_at_ms for item in recoveries)
        return next((time_ms for time_ms in times if time_ms >= complete[-1].issued_at_ms), None)

    def find_service_start(self, sensor: int) -> int:
        cell, installed_ms = sensor >> 20, self.find_sensor(sensor).installed_at_ms
        definition = self.find_definition(sensor)
        records = [record for record, entry in self.list_entries(sensor) if entry == definition]
        attested, dated_ids = self.list_attested_times(cell), self.list_cell_dated_ids(cell)
        if not records or any(
            item.is_root or item.id in self.confirmed_ids | (attested.keys() - dated_ids)
            for item in records
        ):
            return installed_ms
        attested_ms = min((at_ms for it in records for at_ms in attested[it.id]), default=NEVER)
        since_ms = self.find_unconfirmed_since(cell)
        is_unconfirmed = since_ms is not None and since_ms <= attested_ms
        return installed_ms if is_unconfirmed else max(installed_ms, attested_ms)

    def compute_series(self, sensor: int) -> list[SeriesEntry]:
        """Returns the series records of sensor that are in force, in stored order."""
        descriptions = [item for _, item in self.list_versions(sensor)]
        in_force = select_in_force(self.list_stored_series(sensor))
        return [entry for item in in_force for entry in item.list_entries(descriptions)]

    def compute_spans(self, sensor: int, is_annotated: bool, is_version_4: bool) -> list[Span]:
        """Returns spans that tile all times. Unless is_annotated, only ratings and shifts apply."""
        entries = self.list_series(sensor)
        entries = [item for item in entries if is_annotated or item.kind in ("rating", "shift")]
        times = {NEVER, *(from_ms for from_ms, _ in self.list_versions(sensor))}
        times.update(time_ms for item in entries for time_ms in (item.from_ms, item.to_ms))
        spans = []
        for from_ms, to_ms in pairwise(sorted(times)):
            description = self.find_sensor(sensor, from_ms)
            channels = list_channels(
                description.site, description.variables, entries, from_ms, is_version_4
            )
            spans.append(Span(from_ms, to_ms, description, channels))
        return spans

    def find_span(self, sensor: int, timestamp_ms: int, is_version_4: bool) -> Span:
        spans = self.list_spans(sensor, True, is_version_4)
        return spans[bisect_right(spans, timestamp_ms, key=lambda span: span.from_ms) - 1]

    def find_site_extent(self, sensor: int, site: str) -> range:
        """Returns the timestamps from the first to the last at which sensor has site."""
        versions = self.list_versions(sensor)
        ends_ms = [from_ms for from_ms, _ in versions[1:]] + [NEVER]
        stays = [
            (item[0], end)
            for item, end in zip(versions, ends_ms, strict=False)
            if item[1].site == site
        ]
        return range(stays[0][0], stays[-1][1]) if stays else range(0)

    def list_sites(self, sensor: int, times_ms: range) -> set[str]:
        """Returns the sites that sensor has in times_ms, which is not empty."""
        later = (item for from_ms, item in self.list_versions(sensor) if from_ms in times_ms)
        return {item.site for item in (self.find_sensor(sensor, times_ms.start), *later)}

    def is_cancelled(self, sensor: int) -> bool:
        """Returns whether the latest root-signed entry of sensor is a disclosed null."""
        entries = [
            record.entries[offset]
            for record in self.list_records("sensor_range")
            if record.is_root
            and 0 <= (offset := sensor - record.value["first_sensor"]) < len(record.entries)
        ]
        return entries[-1:] == [None]

    def list_devices(self, site: str) -> list[int]:
        """Returns the devices of site, from the oldest to the newest."""
        described = {
            sensor
            for record in self.list_records("sensor_range")
            for sensor, entry in enumerate(record.entries, record.value["first_sensor"])
            if entry is not WITHHELD
            and any(item.site == site for _, item in self.list_versions(sensor))
        }
        devices = set(described)
        for record in self.list_records("sites"):
            for listed, name in zip(record.value["sites"], record.entries, strict=True):
                cells = {sensor >> 20 for sensor in described.intersection(listed)}
                if name == site and record.value["cell"] in cells:
                    devices.update(listed)
        devices = {sensor for sensor in devices if not self.is_cancelled(sensor)}
        require(devices, f"the records have no site {site!r}")
        return sorted(devices, key=lambda item: (self.find_sensor(item).installed_at_ms, item))

    def compute_deadlines(self, sensor: int) -> tuple[list[tuple[int, int]], list[tuple[int, Any]]]:
        """Returns the ends of service and the delivery limits, latest first, with stored times."""
        ends = [
            (stored_ms, record.value["at_ms"])
            for stored_ms, record in self.list_stored("end_of_service", sensor >> 20)
            if record.value["device"] == {"sensor": sensor}
        ]
        limits = self.list_stored("delivery_limit", sensor >> 20)
        dated_ids = self.list_cell_dated_ids(sensor >> 20)
        limits.sort(key=lambda item: item[0] if item[1].id in dated_ids else -1)
        return ends, [(stored_ms, record.value) for stored_ms, record in reversed(limits)]

    def is_retired(self, sensor: int, time_ms: int, received_s: int) -> bool:
        ends, _ = self.list_deadlines(sensor)
        return any(stored_ms <= received_s * 1000 and at_ms <= time_ms for stored_ms, at_ms in ends)

    def classify(self, sensor: int, timestamp_ms: int, received_s: int) -> Timeliness:
        if max(timestamp_ms, received_s * 1000 + 999) >= self.compromise_times[sensor]:
            return Timeliness.COMPROMISED
        if self.is_retired(sensor, timestamp_ms, received_s):
            return Timeliness.RETIRED
        is_overdue = self.is_overdue(sensor, timestamp_ms, received_s)
        return Timeliness.LATE if is_overdue else Timeliness.TIMELY

    def is_overdue(self, sensor: int, timestamp_ms: int, received_s: int) -> bool:
        received_ms, (_, limits) = received_s * 1000, self.list_deadlines(sensor)
        while in_force := [item for item in limits if item[0] <= received_ms]:
            stored_ms, limit = in_force[0]
            if received_ms - timestamp_ms > limit["max_delay_ms"]:
                return True
            if not limit.get("keeps_overdue"):
                break
            received_ms = stored_ms - 1
        return False

    def compute_tenures(self, cell: int) -> dict[int, Tenure]:
        """Returns the tenure of each station that holds or held a slot of cell."""
        tenures = {item: Tenure(slot) for slot, item in enumerate(self.cells[cell])}
        present = dict(enumerate(tenures.values()))
        require(len(self.cells[cell]) == len(tenures) == self.n, "wrong slot count")
        changes = [
            change
            for record in reversed(self.effective)
            if record.kind in ("replacement", "recovery") and record.value["cell"] == cell
            for change in record.value.get("changes", [record.value.get("change")])
        ]
        lists = {
            item.id: item.value["roots"]
            for item in self.effective
            if item.kind == "root_list" and item.value["cell"] == cell
        }
        changes = [item for item in changes if lists.keys() >= set(item.get("root_list_ids", []))]
        for change in sorted(changes, key=lambda change: (change["generation"], change["slot"])):
            slot, generation, since_ms = change["slot"], change["generation"], change["since_ms"]
            ended = present.get(slot)
            if ended and change["station"] not in tenures and generation == ended.generation + 1:
                more_roots = (lists[item] for item in change.get("root_list_ids", []))
                ended.until_ms, ended.listed_roots = since_ms, set(change["listed_roots"])
                ended.listed_roots.update(*more_roots)
                ended.retirement_period = min(change["last_proven_period"], since_ms // HOUR_MS)
                summary_period = min(change["last_summary_period"] or 0, since_ms // HOUR_MS)
                ended.summary_retirement_period = max(summary_period, ended.retirement_period)
                tenure = Tenure(slot, generation, since_ms, change["inheritance"])
                present[slot] = tenures[change["station"]] = tenure
        return tenures

    def compute_signing_roots(self, station: int) -> list[str]:
        """Returns the roots of station that were issued with a slot, or else its latest root."""
        slot_times_ms = {
            record.issued_at_ms for record in self.effective if station in list_slot_holders(record)
        }
        definitions = [
            (record.issued_at_ms, item["signing_root"])
            for record in self.list_records("stations")
            for item in record.value
            if item["id"] == station
        ]
        holders = [item for item in definitions if item[0] in slot_times_ms]
        return [root for _, root in holders or definitions[-1:]]

    def verify_signature(self, signature: Json, digest: bytes) -> None:
        proof, period = decode_base64(signature["key_proof"]), signature["period"]
        require(len(proof) == 704, f"key_proof has {len(proof)} bytes")
        period_key, epoch_key, epoch = proof[:32], proof[320:352], period // 512
        period_leaf, epoch_leaf = period.to_bytes(4) + period_key, epoch.to_bytes(4) + epoch_key
        period_root = compute_proof_root(period_leaf, period % 512, 512, proof[32:320])
        signing_root = compute_proof_root(epoch_leaf, epoch % 512, 512, proof[352:640])
        roots = self.list_signing_roots(signature["station"])
        require(signing_root.hex() in roots, "a key is not its station's")
        verify_ed25519(epoch_key, hash_parts(b"pastnet/epoch/v1", period_root), proof[640:])
        verify_ed25519(period_key, digest, decode_base64(signature["bytes"]))

    def is_declared(self, signature: Json) -> bool:
        return bool(signature["period"] >= self.exposed_periods[signature["station"]])

    def is_exposed(self, signature: Json, cell: int, timestamp_ms: int, received_s: int) -> bool:
        """Returns whether signature can rest on the secret of a declared earlier holder."""
        tenures = self.list_tenures(cell)
        signer = tenures[signature["station"]]
        declared = {key: item for key, item in tenures.items() if self.capture_times[key] < NEVER}
        declared_slots = {item.slot for item in declared.values() if timestamp_ms < item.until_ms}
        return any(
            terms["from_ms"] <= timestamp_ms < terms["until_ms"]
            and signature["period"] >= self.capture_times[station] // HOUR_MS
            and (
                received_s >= (timestamp_ms + terms["delay_ms"]) // 1000
                or len(declared_slots) > self.k
            )
            for station, earlier in declared.items()
            for successor in tenures.values()
            if earlier.slot == successor.slot == signer.slot
            and earlier.generation + 1 == successor.generation <= signer.generation
            and (terms := successor.inheritance)
        )
