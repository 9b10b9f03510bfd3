"""The voided devices of report-format.md, and their volumes."""

import csv
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise
from typing import NamedTuple

from exhibit_encoding import NEVER, Json, get_range, require
from exhibit_registry import WITHHELD, Record, Registry
from exhibit_renewal import CERTIFICATION_DELAY_MS
from exhibit_totals import SiteTotals, format_totals_header
from exhibit_verdicts import Evaluation, Page

NOT_STATED = "not stated"


class VoidedDevice(NamedTuple):
    site: str
    sensor: int
    name: str | None
    record_id: str | None
    volume: str

    def __str__(self) -> str:
        name = "without a definition" if self.name is None else repr(self.name)
        return f"device {self.sensor} {name} of site {self.site!r}, volume {self.volume}"


def find_void_definitions(registry: Registry) -> dict[int, Record]:
    """Returns the void record that defines each undefined sensor."""
    effective_ids = {record.id for record in registry.effective}
    attested_ids = {
        (item["cell"], record_id)
        for item in registry.list_values("attestation")
        for record_id in item["records"]
    }
    records = [
        ((record.value["first_sensor"] >> 20, record.id) not in attested_ids, record)
        for record in registry.records.values()
        if record.kind == "sensor_range" and record.id not in effective_ids
    ]
    definitions: dict[int, Record] = {}
    for _, record in sorted(records):
        for sensor, entry in enumerate(record.entries, record.value["first_sensor"]):
            if entry is not None and entry is not WITHHELD and not registry.list_versions(sensor):
                definitions.setdefault(sensor, record)
    return definitions


class RestoredRegistry(Registry):
    """The registry in which the void definitions apply, and `device` is alone at every site."""

    def __init__(self, records: list[Record], fingerprint: bytes, void: dict[int, Record]) -> None:
        restored = [
            record._replace(
                issued_at_ms=NEVER,
                id=f"restored {sensor}",
                signer="",
                is_root=True,
                value={"first_sensor": sensor},
                entries=[record.entries[sensor - record.value["first_sensor"]]],
            )
            for sensor, record in void.items()
        ]
        super().__init__(records + restored, fingerprint)
        self.device = 0

    def list_devices(self, site: str) -> list[int]:
        return [self.device]


def create_whole_totals(registry: Registry, site: str, request: Json, version: int) -> SiteTotals:
    """Returns the totals of request for one period, from its first boundary to its last."""
    boundaries = [request["boundaries_ms"][0], request["boundaries_ms"][-1]]
    return SiteTotals(registry, site, request | {"boundaries_ms": boundaries}, version)


def parse_only_row(totals: SiteTotals) -> dict[str, str]:
    """Returns, by column, the row that totals.csv would have for the only period of totals."""
    csv.field_size_limit(1 << 30)
    (row,) = csv.DictReader([format_totals_header(totals.version), *totals.format_rows([])])
    return row


class VoidedDevices:
    """Raises ValueError if one of the claim's voided_pages is invalid."""

    def __init__(
        self, registry: Registry, records: list[Record], claim: Json, as_of_ms: int
    ) -> None:
        self.registry, self.claim, self.as_of_ms = registry, claim, as_of_ms
        self.definitions = find_void_definitions(registry)
        self.restored = (
            RestoredRegistry(records, registry.fingerprint, self.definitions)
            if self.definitions
            else None
        )
        self.pages: dict[int, list[Json]] = defaultdict(list)
        for page in claim.get("voided_pages", []):
            self.pages[page["sensor"]].append(page)
        self.devices = [item for site in claim.get("sites", []) for item in self.list_devices(site)]
        measured = {item.sensor for item in self.devices if claim["totals"]}
        is_valid = measured.intersection(self.definitions).issuperset(self.pages)
        require(is_valid, "voided_pages has a page that is not of a voided device with a total")

    def list_devices(self, site: str) -> Iterator[VoidedDevice]:
        registry, restored = self.registry, self.restored
        site_ids, described = set(), set()
        for sensor in registry.list_devices(site):
            for _, description in registry.list_versions(sensor):
                if description.site == site:
                    site_ids.add(description.get_site_id())
                    described.add(sensor)
        own_sites: dict[int, str | None] = {}
        for record in (item for item in registry.records.values() if item.kind == "sites"):
            for listed, name in zip(record.value["sites"], record.entries, strict=True):
                cells = {sensor >> 20 for sensor in described.intersection(listed)}
                if name == site and record.value["cell"] in cells:
                    own_sites |= {item: None for item in listed if not registry.list_versions(item)}
        for sensor in self.definitions:
            versions = restored.list_versions(sensor) if restored else []
            names = {item.get_site_id(): item.site for _, item in versions}
            if shared_ids := site_ids.intersection(names):
                own_sites[sensor] = names[max(shared_ids)]
        for sensor, own_site in sorted(own_sites.items()):
            if restored and sensor in self.definitions:
                name, record_id = restored.find_sensor(sensor).name, self.definitions[sensor].id
                volume = self.compute_volume(restored, sensor, own_site)
                yield VoidedDevice(site, sensor, name, record_id, volume)
            else:
                yield VoidedDevice(site, sensor, None, None, NOT_STATED)

    def compute_volume(self, restored: RestoredRegistry, sensor: int, own_site: str | None) -> str:
        request, ranges = self.claim.get("totals"), list(map(get_range, self.pages.get(sensor, [])))
        if not (request and ranges):
            return NOT_STATED
        restored.device, version = sensor, self.claim["version"]
        restored.check_disclosure({sensor})
        is_tiled = all(first.stop == second.start for first, second in pairwise(ranges))
        require(is_tiled and all(ranges), f"the pages of voided device {sensor} do not adjoin")
        from_ms = max(request["boundaries_ms"][0], restored.find_sensor(sensor).installed_at_ms)
        is_proven = ranges[0].start <= from_ms and request["boundaries_ms"][-1] <= ranges[-1].stop
        totals = None
        if own_site is not None:
            with suppress(ValueError):
                totals = create_whole_totals(
                    restored, own_site, {"kind": "rate"} | request, version
                )
        for page in (Page(item, restored) for item in self.pages[sensor]):
            evaluation = Evaluation(page, restored, version)
            evaluation.check_delivery()
            verdicts = evaluation.compute_verdicts()
            is_current = page.as_of_ms + CERTIFICATION_DELAY_MS >= min(
                page.range.stop, self.as_of_ms
            )
            is_proven = is_proven and is_current and page.is_trusted(restored)
            if totals:
                verified = [
                    reading for reading, item in verdicts.items() if item.verdict == "verified"
                ]
                totals.add_page(sensor, page.range, page.as_of_ms, verified)
        if not (totals and is_proven):
            return NOT_STATED
        row = parse_only_row(totals)
        prefix = "at least " * (row["exception_count"] != "0")
        text = f"{prefix}{row['total']} {row['unit']} (coverage {row['coverage']})"
        return text if row["total"] else "none"
