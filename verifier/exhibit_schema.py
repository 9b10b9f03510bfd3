"""The JSON shapes of records, of exhibit.json and of pages. No rule reads an unchecked value."""

from dataclasses import dataclass
from typing import Any

from exhibit_encoding import Json, JsonValue, normalize_digest, require

# A schema is one of the classes below, a range of integers, a type, a list with the schema of all
# items, a tuple with that of each item, or a dict with that of each member.
Schema = Any
U8, U16, U32, U64 = (range(1 << bit_count) for bit_count in (8, 16, 32, 64))


class Digest:
    """An id, a key or a digest of 32 bytes, in hexadecimal."""


@dataclass
class Nullable:
    """A value or null. As a member it may be absent, which stands for null."""

    schema: Schema


@dataclass
class Omissible:
    """A member that may be absent."""

    schema: Schema


@dataclass
class Variants:
    """An object with exactly one of the members of schemas, or else one of the strings names."""

    schemas: dict[str, Schema]
    names: tuple[str, ...] = ()


@dataclass
class TextMap:
    """An object with any keys, whose values are strings."""


@dataclass
class OptionalTail:
    """An array like the tuple schemas, whose last element may be absent."""

    schemas: tuple[Schema, ...]


class ExactMembers(Json):
    """Like a dict, for an object that must have no other member."""


def convert_members(value: Json, schemas: dict[str, Schema]) -> Json:
    if isinstance(schemas, ExactMembers):
        require(value.keys() <= schemas.keys(), f"an object has the unknown members {[*value]}")
    members = {}
    for key, schema in schemas.items():
        if key in value or isinstance(schema, Nullable):
            members[key] = convert_value(value.get(key), schema)
        else:
            require(isinstance(schema, Omissible), f"an object lacks the member {key!r}")
    return members


def convert_value(value: JsonValue, schema: Schema) -> JsonValue:
    """Returns value with normalized digests and without the members that schema does not name.

    Raises ValueError if value does not have the shape of schema.
    """
    match schema, value:
        case Nullable(), None:
            return None
        case Nullable() | Omissible(), _:
            return convert_value(value, schema.schema)
        case range(), int() if not isinstance(value, bool) and value in schema:
            return value
        case type(), str() if schema is Digest:
            return normalize_digest(value)
        case type(), str() if schema is str:
            return value.encode().decode()  # Raises UnicodeError for an unpaired surrogate.
        case type(), _ if schema in (object, type(value)) or (schema, type(value)) == (float, int):
            return value
        case list(), list():
            return [convert_value(item, schema[0]) for item in value]
        case tuple(), list() if len(value) == len(schema):
            return list(map(convert_value, value, schema))
        case OptionalTail(), list() if len(schema.schemas) - len(value) in (0, 1):
            return list(map(convert_value, value, schema.schemas))
        case dict(), dict():
            return convert_members(value, schema)
        case TextMap(), dict():
            return {key: convert_value(item, str) for key, item in value.items()}
        case Variants(), str() if value in schema.names:
            return value
        case Variants(), dict() if len(value) == 1 and value.keys() <= schema.schemas.keys():
            return {key: convert_value(item, schema.schemas[key]) for key, item in value.items()}
    raise ValueError(f"the JSON value {value!r:.200} is malformed")


SCOPE = Variants({"Cell": U16}, ("Global",))
NAMED_KEY = {"name": str, "key": Digest}
SLOT_CHANGE = {
    "slot": U8,
    "generation": U16,
    "station": U16,
    "since_ms": U64,
    "last_proven_period": U32,
    "listed_roots": [Digest],
    "root_list_ids": Omissible([Digest]),
    "listed_records": Omissible([Digest]),
    "inheritance": Nullable({"from_ms": U64, "until_ms": U64, "delay_ms": U64}),
    "last_summary_period": Nullable(U32),
    "is_disk_erased": Omissible(bool),
}
STATION_SUBJECT = {"station": U16, "last_proven_period": Nullable(U32)}
ADOPTED_RECORD = ExactMembers(id=Digest, unit=Nullable(str), is_delegated=bool)
SITE_MIGRATION = ExactMembers(adopted=[ADOPTED_RECORD], copies=[Digest])
HEADERS: dict[str, Schema] = {
    "parameters": {"quorum": {"f": U8, "k": U8}, "witness_retention_ms": U64},
    "delivery_limit": {"max_delay_ms": U64, "keeps_overdue": Omissible(bool)},
    "stations": [{"id": U16, "signing_root": Digest}],
    "cells": [{"id": U16}],
    "replacement": {"cell": U16, "change": SLOT_CHANGE},
    "recovery": {"cell": U16, "at_ms": U64, "survivors": [U16], "changes": [SLOT_CHANGE]},
    "root_list": {"cell": U16, "roots": [Digest], "survivor": Omissible(U16)},
    "record_list": {"records": [Digest]},
    "lease": {"station": U16, "holder": Digest},
    "operator": NAMED_KEY,
    "revocation": {
        "key": Digest,
        "retained_records": [Digest],
        "record_list_ids": Omissible([Digest]),
        "exempt_cells": Omissible([U16]),
        "exempt_stations": Omissible([U16]),
    },
    "migration": {"listed_records": [Digest]},
    "confirmation": {"records": [Digest], "is_complete": bool},
    "rekeys": {"cell": U16},
    "value_secrets": {"cell": U16},
    "closed_indices": {"cell": U16},
    "reader": NAMED_KEY,
    "sensor_range": ExactMembers(first_sensor=U32, key_epoch=Omissible(U16)),
    "sites": {"cell": U16, "sites": [[U32]]},
    "amendment": {"sensors": [U32], "corrected_from_ms": Nullable(U64)},
    "series": object,  # Its keys are exact, and Registry checks them.
    "site_series": ExactMembers(home=U32),
    "site_link": ExactMembers(devices=[U32], homes=[U32], migration=Nullable(SITE_MIGRATION)),
    "declaration": {
        "at_ms": U64,
        "subject": Variants({"sensors": [U32], "station": STATION_SUBJECT}),
    },
    "end_of_service": {"at_ms": U64, "device": Variants({"sensor": U32, "station": U16})},
    "withdrawal": {"declaration": Digest, "scope": SCOPE},
    "activation": {"record": Digest, "scope": SCOPE, "at_ms": U64},
    "address_change": {"station": U16},
    "time_zone": str,
}
SKELETON = ExactMembers(
    version=U8, issued_at_ms=U64, supersedes=Nullable(Digest), header=Variants(HEADERS), body=object
)
# The elements of a sensor between its variables and its attributes.
SENSOR_DETAILS = U64[1:], range(1, 8), U64, Nullable((float, float)), Nullable(U32)
STABLE_IDS = ExactMembers(site=Nullable(str), variables=TextMap())
SENSOR = OptionalTail((str, str, [(str, str)], *SENSOR_DETAILS, TextMap(), STABLE_IDS))
SPARE_ENTRY = {"value": [TextMap()]}
FIELD = Variants(
    {
        "site": str,
        "site_id": str,
        "variable_id": (U8, str),
        "coordinates": Nullable({"latitude": float, "longitude": float}),
        "variable": (U8, str),
        "unit": (U8, str),
        "attribute": (str, str),
    }
)
VERSION_1_KINDS = "parameters", "replacement", "recovery", "operator", "revocation", "rekeys"
VERSION_1_BODIES = {kind: HEADERS[kind] for kind in (*VERSION_1_KINDS, "reader", "stations")} | {
    "declaration": HEADERS["declaration"] | {"reason": str},
    "withdrawal": HEADERS["withdrawal"] | {"reason": str},
    "cells": [{"id": U16, "stations": [U16]}],
    "sensors": {
        "first_sensor": U32,
        "variable_lists": [[{"name": str, "unit": str}]],
        "sensors": [(str, str, U64, *SENSOR_DETAILS)],
    },
}
VERSION_1_CONTENT = ExactMembers(version=U8, issued_at_ms=U64, body=Variants(VERSION_1_BODIES))

SIGNATURE = {"station": U16, "period": U32, "key_proof": str, "bytes": str}
ATTESTATION_HEADER = Variants({"attestation": {"cell": U16, "at_ms": U64, "records": [Digest]}})
SINGLE_ROUND_ATTESTATION = {
    "version": range(3, 4),
    "header": ATTESTATION_HEADER,
    "body": Variants({"attestation": [SIGNATURE]}),
}
PROPOSAL = {"at_ms": U64, "records": [Digest], "endorsements": [SIGNATURE]}
ATTESTATION = {
    "version": range(7, 8),
    "header": ATTESTATION_HEADER,
    "body": Variants({"attestation": {"proposal": PROPOSAL, "endorsements": [SIGNATURE]}}),
}
COMPROMISE_CLAIM = {"sensor": U32, "cause": str, "since_ms": U64, "at_ms": U64}
FINDING = {"index": U32, "dated_ms": U64, "signature": SIGNATURE}
CELL_DECLARATION = {
    "version": range(2, 3),
    "header": Variants({"cell_declaration": COMPROMISE_CLAIM}),
    "body": Variants({"cell_declaration": {"findings": [FINDING], "endorsements": [SIGNATURE]}}),
}

RANGE = {"sensor": U32, "from_ms": U64, "to_ms": U64}
AUDIT_PATH = {"leaf_index": U32, "leaf_count": U32, "proof": str}
SUMMARY: Json = dict.fromkeys(("nonce", "record_ids", "sealed", "unsealed"), str) | AUDIT_PATH
SUMMARY |= {"as_of_ms": U64, "from_ms": U64, "to_ms": U64, "signature": SIGNATURE}
EXCERPT = {"kind": str, "leaf": str, "signatures": [SIGNATURE], "timestamp_tokens": [str]}
PAGE = RANGE | {"summaries": [SUMMARY], "excerpts": [EXCERPT | AUDIT_PATH]}
TOTALS = {"variable": str, "kind": Omissible(str), "unit": str, "boundaries_ms": [U64]}
LABELS = "case_reference", "preparer", "fingerprint_source", "verifier_source"
CLAIM = dict.fromkeys(LABELS, Omissible(str)) | {
    "version": U32,
    "ranges": [RANGE],
    "absences": Omissible([RANGE]),
    "sites": Omissible([str]),
    "totals": Nullable(TOTALS),
    "time_zone": Omissible({"name": str, "offsets": [(U64, range(-(1 << 31), 1 << 31))]}),
    "record_pages": Omissible([PAGE]),
    "voided_pages": Omissible([PAGE]),
    "omitted_corrections": Omissible([str]),
}


def list_entry_schemas(kind: str, header: JsonValue, entry_count: int) -> list[Schema]:
    """Returns the schema of each entry that a record of version 2 or later must have."""
    match kind:
        case "stations":
            return [{}] * len(header)
        case "cells":
            values: list[Schema] = [[U16]] * len(header)
        case "sensor_range":
            values = [Nullable(SENSOR)] * entry_count
        case "sites":
            values = [str] * len(header["sites"])
        case "amendment":
            values = [str] + [[FIELD]] * len(header["sensors"])
        case "declaration" | "end_of_service" | "withdrawal":
            values = [str]
        case "site_series" if entry_count == 2:
            values = [Nullable(object), str]
        case "series" | "site_series" | "address_change":
            values = [Nullable(object)]
        case _:
            values = []
    return [{"value": schema} for schema in values]


def check_sensor_lists(kind: str, header: JsonValue, entry_count: int) -> None:
    """Raises ValueError unless the sensors of a record are distinct and of the right cell."""
    lists = []
    if kind == "sensor_range":
        require(entry_count <= 1024, f"a sensor_range has {entry_count} entries")
        lists = [range(header["first_sensor"], header["first_sensor"] + entry_count)]
    elif kind == "amendment":
        lists = [header["sensors"]]
    elif kind == "declaration" and "sensors" in header["subject"]:
        lists = [header["subject"]["sensors"]]
    elif kind == "site_link":
        lists = [header["devices"]]
    elif kind == "sites":
        lists = header["sites"]
    for sensors in lists:
        cells = {sensor >> 20 for sensor in sensors}
        is_valid = header["cell"] in cells if kind == "sites" else len(cells) == 1
        require(is_valid and len(set(sensors)) == len(sensors), f"a {kind} has invalid sensors")
