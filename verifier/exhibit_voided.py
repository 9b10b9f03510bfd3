"""The voided devices and amendments of report-format.md, and the devices' volumes."""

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
from exhibit_verdicts import Evaluation, Page, Quorum

NOT_STATED = "not stated"
MAX_MEASURED_DEVICE_COUNT = 256


class VoidedDevice(NamedTuple):
    site: str
    sensor: int
    name: str | None
    record_id: str | None
    volume: str
    is_volume_required: bool = False

    def __str__(self) -> str:
        name = "without a definition" if self.name is None else repr(self.name)
        return f"device {self.sensor} {name} of site {self.site!r}, volume {self.volume}"


class VoidedAmendment(NamedTuple):
    site: str
    sensor: str
    id: str

    def __str__(self) -> str:
        return f"amendment {self.id} at site {self.site!r}, for device {self.sensor!r}"


def list_named_devices(registry: Registry, site: str) -> set[int]:
    """Returns the sensors of site, and those that their lists name for it, effective or not."""
    described = {
        sensor
        for sensor in registry.list_devices(site)
        if any(item.site == site for _, item in registry.list_versions(sensor))
    }
    devices = set(described)
    for record in (item for item in registry.records.values() if item.kind == "sites"):
        for listed, name in zip(record.value["sites"], record.entries, strict=True):
            cells = {sensor >> 20 for sensor in described.intersection(listed)}
            if name == site and record.value["cell"] in cells:
                devices.update(listed)
    return devices


def list_void_records(registry: Registry, kind: str) -> list[Record]:
    effective_ids = {record.id for record in registry.effective}
    records = (item for item in registry.records.values() if item.kind == kind)
    return [record for record in records if record.id not in effective_ids]


def list_voided_amendments(registry: Registry, site: str) -> list[VoidedAmendment]:
    devices = list_named_devices(registry, site)
    pairs = {
        (sensor, record.id)
        for record in list_void_records(registry, "amendment")
        for sensor in devices.intersection(record.value["sensors"])
        if registry.list_versions(sensor)
    }
    return [
        VoidedAmendment(site, registry.find_sensor(sensor).name, record_id[:12])
        for sensor, record_id in sorted(pairs)
    ]


def lacks_void_definition(registry: Registry, sensor: int) -> bool:
    """Returns whether sensor is cancelled, and no void record discloses its entry."""
    return registry.is_cancelled(sensor) and not any(
        0 <= (offset := sensor - record.value["first_sensor"]) < len(record.entries)
        and record.entries[offset] is not WITHHELD
        for record in list_void_records(registry, "sensor_range")
    )


def find_void_definitions(registry: Registry) -> dict[int, Record]:
    """Returns the void record that defines each undefined sensor."""
    attested_ids = {
        (item["cell"], record_id)
        for item in registry.list_values("attestation")
        for record_id in item["records"]
    }
    records = [
        ((record.value["first_sensor"] >> 20, record.id) not in attested_ids, record)
        for record in list_void_records(registry, "sensor_range")
    ]
    definitions: dict[int, Record] = {}
    for _, record in sorted(records):
        for sensor, entry in enumerate(record.entries, record.value["first_sensor"]):
            if entry is not None and entry is not WITHHELD and not registry.list_versions(sensor):
                definitions.setdefault(sensor, record)
    return definitions


class RestoredRegistry(Registry):
    """The registry in which the void definitions apply, and `device` is alone at every site."""

    def __init__(self, records: list[Record], registry: Registry, void: dict[int, Record]) -> None:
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
        super().__init__(records + restored, registry.fingerprint)
        self.omitted_ids = registry.omitted_ids
        self.uses_series_issue_times = registry.uses_series_issue_times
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
            RestoredRegistry(records, registry, self.definitions) if self.definitions else None
        )
        self.pages: dict[int, list[Json]] = defaultdict(list)
        for page in claim.get("voided_pages", []):
            self.pages[page["sensor"]].append(page)
        sites = claim.get("sites", [])
        self.devices = [item for site in sites for item in self.list_devices(site)]
        self.amendments = [
            item for site in sites for item in list_voided_amendments(registry, site)
        ]
        measured = {item.sensor for item in self.devices if claim["totals"]}
        is_valid = measured.intersection(self.definitions).issuperset(self.pages)
        require(is_valid, "voided_pages has a page that is not of a voided device with a total")

    def list_devices(self, site: str) -> Iterator[VoidedDevice]:
        registry, restored = self.registry, self.restored
        named = list_named_devices(registry, site)
        site_ids = {
            description.get_site_id()
            for sensor in named
            for _, description in registry.list_versions(sensor)
            if description.site == site
        }
        own_sites: dict[int, str | None] = {
            sensor: None for sensor in named if not registry.list_versions(sensor)
        }
        for sensor in self.definitions:
            versions = restored.list_versions(sensor) if restored else []
            names = {item.get_site_id(): item.site for _, item in versions}
            if shared_ids := site_ids.intersection(names):
                own_sites[sensor] = names[max(shared_ids)]
        for sensor, own_site in sorted(own_sites.items()):
            if restored and sensor in self.definitions:
                name, record_id = restored.find_sensor(sensor).name, self.definitions[sensor].id
                totals = self.create_totals(restored, sensor, own_site)
                volume = self.compute_volume(restored, sensor, totals)
                is_required = totals is not None and self.was_in_period(restored, sensor)
                yield VoidedDevice(site, sensor, name, record_id, volume, is_required)
            else:
                yield VoidedDevice(site, sensor, None, None, NOT_STATED)

    def create_totals(
        self, restored: RestoredRegistry, sensor: int, own_site: str | None
    ) -> SiteTotals | None:
        restored.device, request = sensor, self.claim.get("totals")
        if request and own_site is not None:
            with suppress(ValueError):
                version = self.claim["version"]
                return create_whole_totals(restored, own_site, {"kind": "rate"} | request, version)
        return None

    def was_in_period(self, restored: RestoredRegistry, sensor: int) -> bool:
        """Returns whether a cell can have saved readings of sensor from the totals' period."""
        boundaries_ms, signer = (
            self.claim["totals"]["boundaries_ms"],
            self.definitions[sensor].signer,
        )
        revocations = self.registry.list_records("revocation")
        times_ms = [item.issued_at_ms for item in revocations if item.value["key"] == signer]
        return bool(
            boundaries_ms[0] < max(times_ms, default=0)
            and restored.find_sensor(sensor).installed_at_ms < boundaries_ms[-1]
            and sensor >> 20 in self.registry.cells
        )

    def may_have_definition(self, sensor: int, has_every_cell: bool) -> bool:
        """Returns whether the cell of sensor may exist, and no page proves sensor undefined."""
        registry = self.registry
        revoked_ms = max(
            (item.issued_at_ms for item in registry.list_records("revocation")), default=0
        )
        pages = (item for item in self.claim.get("record_pages", []) if item["sensor"] == sensor)
        is_proven = any(
            quorum.is_trusted(registry) and quorum.as_of_ms >= revoked_ms
            for quorum in (Quorum(page, registry) for page in pages)
        )
        is_withheld = any(
            0 <= (offset := sensor - record.value["first_sensor"]) < len(record.entries)
            and record.entries[offset] is WITHHELD
            for record in registry.records.values()
            if record.kind == "sensor_range"
        )
        may_have_cell = sensor >> 20 in registry.cells or not has_every_cell
        return may_have_cell and (is_withheld or not is_proven)

    def list_omissions(self, has_every_cell: bool) -> Iterator[str]:
        """Describes what the exhibit leaves out about its voided devices and amendments."""
        if self.claim.get("version", 1) < 6:
            for item in (*self.devices, *self.amendments):
                yield f"the report does not name the voided {item}; use a new exhibit"
            return
        for index, device in enumerate(self.devices):
            name = f"voided device {device.sensor}"
            is_required = device.is_volume_required and index < MAX_MEASURED_DEVICE_COUNT
            is_unknown = device.name is None and index < MAX_MEASURED_DEVICE_COUNT
            if lacks_void_definition(self.registry, device.sensor) or (
                is_unknown and self.may_have_definition(device.sensor, has_every_cell)
            ):
                yield f"the definition of {name} is withheld; use a new exhibit"
            elif is_required and device.volume == NOT_STATED:
                yield f"the evidence for the volume of {name} is missing; use a new exhibit"

    def compute_volume(
        self, restored: RestoredRegistry, sensor: int, totals: SiteTotals | None
    ) -> str:
        request, ranges = self.claim.get("totals"), list(map(get_range, self.pages.get(sensor, [])))
        if not (request and ranges):
            return NOT_STATED
        version = self.claim["version"]
        restored.check_disclosure({sensor})
        is_tiled = all(first.stop == second.start for first, second in pairwise(ranges))
        require(is_tiled and all(ranges), f"the pages of voided device {sensor} do not adjoin")
        from_ms = max(request["boundaries_ms"][0], restored.find_sensor(sensor).installed_at_ms)
        is_proven = ranges[0].start <= from_ms and request["boundaries_ms"][-1] <= ranges[-1].stop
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
        prefix = "at least " * (row["exception_count"] != "0" or totals.periods[0].can_hide_restart)
        text = f"{prefix}{row['total']} {row['unit']} (coverage {row['coverage']})"
        return text if row["total"] else "none"
