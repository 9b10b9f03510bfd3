"""The rules of policy-format.md for records."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress

from exhibit_encoding import NEVER, format_time, select_least
from exhibit_log import NO_NUMBER, Policy, RecordEntry, create_runs, has_number
from exhibit_registry import WITHHELD, Record, Registry, is_exempt, list_named_sensors
from exhibit_series import SeriesEntry
from exhibit_sites import create_sensor
from exhibit_voided import list_named_devices

NO_END_MS = (1 << 64) - 1
OMISSION_REMEDY = " (`exhibit --omit-correction` proves the earlier readings as they were logged)"
SERIES_KINDS = "series", "site_series"
LISTED_KINDS = {"declaration", "withdrawal", "end_of_service", "amendment", *SERIES_KINDS}
LISTED_KINDS |= {"site_link", "revocation", "replacement", "recovery", "sensor_range"}
INTERPRETATION_KINDS = {"declaration", "site_link", *SERIES_KINDS}


def list_covered_sensors(record: Record) -> range:
    first = record.value["first_sensor"]
    return range(first, min(first + len(record.entries), 1 << 32))


def create_entry(record: Record) -> RecordEntry:
    """Returns the log entry of record. If a series is withheld, it lacks the effect and range."""
    kind, value = record.kind, record.value
    effect, from_ms, to_ms, cell, station = "", 0, NO_END_MS, NO_NUMBER, NO_NUMBER
    sensors: list[int] = []
    homes: list[int] = []
    references: list[str] = []
    match kind:
        case "sensor_range":
            sensors = list(list_covered_sensors(record))
        case "declaration" if "station" in value["subject"]:
            from_ms, station = value["at_ms"], value["subject"]["station"]["station"]
        case "declaration":
            from_ms, sensors = value["at_ms"], value["subject"]["sensors"]
        case "end_of_service" if "station" in value["device"]:
            from_ms, station = value["at_ms"], value["device"]["station"]
        case "end_of_service":
            from_ms, sensors = value["at_ms"], [value["device"]["sensor"]]
        case "amendment":
            from_ms, sensors = value["corrected_from_ms"], value["sensors"]
            from_ms = record.issued_at_ms if from_ms is None else from_ms
        case "series" | "site_series" | "site_link":
            sensors, homes = list_named_sensors(record), value.get("homes", [])
        case "sites":
            cell, sensors = value["cell"], [item for site in value["sites"] for item in site]
        case "withdrawal" | "activation":
            from_ms, references = (
                value.get("at_ms", 0),
                [value.get("record") or value["declaration"]],
            )
            cell = NO_NUMBER if value["scope"] == "Global" else value["scope"]["Cell"]
        case "attestation":
            cell, from_ms, references = value["cell"], value["at_ms"], value["records"]
        case (
            "replacement" | "recovery" | "root_list" | "rekeys" | "value_secrets" | "closed_indices"
        ):
            cell = value["cell"]
    if kind in SERIES_KINDS and (content := record.entries[0]) is not WITHHELD:
        series = SeriesEntry(record.id, content if kind == "series" else content["series"])
        effect = series.kind
        if effect != "withdrawal":
            from_ms, to_ms = series.from_ms, min(series.to_ms, NO_END_MS)
    cell = sensors[0] >> 20 if sensors and cell == NO_NUMBER else cell
    sets = (create_runs(range(item, item + 1) for item in items) for items in (sensors, homes))
    fields = record.id, kind, effect, record.issued_at_ms, from_ms, to_ms, cell, station
    return RecordEntry(*fields, next(sets), next(sets), references)


def describe_new_subjects(
    registry: Registry, sensors: set[int], sites: list[str], end_ms: int
) -> Iterator[str]:
    """Describes each of sites, and each other one of sensors, that did not exist before end_ms."""
    installed = {item for item in sensors if registry.find_sensor(item).installed_at_ms < end_ms}
    new_sensors, subjects = sensors - installed, []
    for site in sites:
        stays = {it: stay for it in sensors if (stay := registry.find_site_extent(it, site))}
        if not any(item in installed and stay.start < end_ms for item, stay in stays.items()):
            subjects.append(f"site {site!r}")
        new_sensors -= stays.keys()
    for subject in subjects + [f"sensor {registry.find_sensor(it).name!r}" for it in new_sensors]:
        yield f"the records do not show that {subject} existed before {format_time(end_ms)}"


def list_late_corrections(policy: Policy, registry: Registry) -> Iterator[str]:
    """Yields the effective corrections that were issued after the deadline of what they correct."""
    for record in registry.list_corrections():
        definitions = filter(None, map(registry.find_definition, record.value["sensors"]))
        installed_ms = select_least(create_sensor(item).installed_at_ms for item in definitions)
        deadline_ms = policy.get_deadline_ms(max(installed_ms, record.value["corrected_from_ms"]))
        if record.issued_at_ms > deadline_ms and record in registry.effective:
            yield record.id


def describe_entry(entry: RecordEntry) -> str:
    kind = {"": entry.kind, "exclude": "exclusion"}.get(entry.effect, entry.effect)
    return f"{kind} {entry.id[:12]}"


class RecordChecker:
    """The records that can affect an exhibit of sensors and sites, with their cosigned times."""

    def __init__(self, registry: Registry, sensors: Iterable[int], sites: Iterable[str]) -> None:
        self.registry, self.sensors = registry, set(sensors)
        self.records = [item for item in registry.records.values() if item.id in registry.known_ids]
        self.entries = {record.id: create_entry(record) for record in self.records}
        self.effective_ids = {record.id for record in registry.effective}
        self.cosigned_times: dict[str, int] = defaultdict(lambda: NEVER)
        self.devices = set(self.sensors)
        ranges = [list_covered_sensors(it) for it in self.records if it.kind == "sensor_range"]
        for site in sites:
            with suppress(ValueError):  # An undefined device is reported on its own.
                named, listed = list_named_devices(registry, site), registry.list_devices(site)
                voided = [item for item in named if not registry.list_versions(item)]
                self.devices.update(listed, (it for it in voided if has_number(tuple(ranges), it)))
        self.homes = self.devices.union(*map(registry.list_homes, self.sensors))
        self.cells = {home >> 20 for home in self.homes}
        self.members = {item for cell in self.cells for item in registry.list_tenures(cell)}
        self.relevant_ids: set[str] = set()
        for _ in range(3):  # A declaration, its withdrawal, and the attestation of that.
            self.relevant_ids = {it.id for it in self.entries.values() if self.is_relevant(it)}

    def is_relevant(self, entry: RecordEntry) -> bool:
        names_record = not self.relevant_ids.isdisjoint(entry.references)
        match entry.kind:
            case "parameters" | "delivery_limit" | "migration" | "revocation":
                return True
            case "replacement" | "recovery" | "root_list":
                return entry.cell in self.cells
            case "withdrawal" | "activation":
                return names_record
            case "attestation":
                return names_record and entry.cell in self.cells
            case "sites":  # Each cell of a site has a copy of the list.
                devices = (sensor for sensor in self.devices if sensor >> 20 == entry.cell)
                return any(has_number(entry.sensors, sensor) for sensor in devices)
            case "declaration" if entry.station in self.members:
                return True
        sensors = self.homes if entry.kind in SERIES_KINDS else self.devices
        return any(has_number(entry.sensors, sensor) for sensor in sensors)

    def is_checked(self, record: Record) -> bool:
        is_common = record.kind in ("stations", "cells", "confirmation")
        is_needed = is_common or record.supersedes or record.id in self.relevant_ids
        return bool(is_needed) and record.id in self.effective_ids

    def holds_record(self, entry: RecordEntry) -> bool:
        if entry.id in self.entries or entry.id not in self.registry.known_ids:
            return entry.id in self.entries
        successor = max(item for item in self.records if item.supersedes == entry.id)
        return entry.kind == successor.kind == "sensor_range"

    def add_entry(self, entry: RecordEntry, cosigned_ms: int) -> None:
        """Notes the time of a logged entry, if it is that of a record."""
        expected = self.entries.get(entry.id)
        if expected and expected.kind in SERIES_KINDS and not expected.effect:
            expected = expected._replace(
                effect=entry.effect, from_ms=entry.from_ms, to_ms=entry.to_ms
            )
        if entry == expected:
            self.cosigned_times[entry.id] = min(self.cosigned_times[entry.id], cosigned_ms)

    def list_voiding_revocations(self, record: Record) -> list[Record]:
        """Returns the revocations, the latest or not, that neither retain nor exempt record."""
        voiding = []
        for item in self.registry.list_records("revocation"):
            lists = [self.registry.records[key] for key in item.value.get("record_list_ids", [])]
            retained = [item.value["retained_records"], *(it.value["records"] for it in lists)]
            is_kept = any(record.id in ids for ids in retained) or is_exempt(record, item.value)
            voiding += [item] * (item.value["key"] == record.signer and not is_kept)
        return voiding

    def collect_claims(self, verified_times: dict[int, int]) -> dict[str, list[int]]:
        """Returns, by id, the times other than its issue time that each record claims. The
        times that a correction describes have the key `corrected ID`."""
        first_times = {item: verified_times.get(item, NEVER) for item in self.devices}
        for device in filter(self.registry.list_versions, self.devices):
            installed_at_ms = self.registry.find_sensor(device).installed_at_ms
            first_times[device] = min(first_times[device], installed_at_ms)
        start_times = {key: 0 if item == NEVER else item for key, item in first_times.items()}
        revocations = {it.value["key"]: it for it in self.registry.list_records("revocation")}
        claims: dict[str, list[int]] = defaultdict(list)
        definitions: dict[int, list[tuple[Record, bool]]] = defaultdict(list)
        for record in self.records:
            kind, value, times_ms = record.kind, record.value, claims[record.id]
            if record.supersedes:
                times_ms.append(0)
            parent = self.registry.records[value["declaration"]] if kind == "withdrawal" else record
            if kind == "activation":
                issued_at_ms = self.registry.records[value["record"]].issued_at_ms
                times_ms.append(max(value["at_ms"], issued_at_ms))
            elif parent.kind == "end_of_service":
                if (sensor := parent.value["device"].get("sensor")) in self.devices:
                    times_ms.append(max(parent.value["at_ms"], start_times[sensor]))
            elif kind == "attestation" and self.is_checked(record):
                for record_id in value["records"]:
                    claims[record_id].append(value["at_ms"])
            elif kind in ("parameters", "migration", "cells"):
                cells = {item["id"] for item in value} if kind == "cells" else self.cells
                times_ms += [first_times[item] for item in self.sensors if item >> 20 in cells]
            elif kind == "amendment" and value["corrected_from_ms"] is not None:
                is_omitted = record.id in self.registry.omitted_ids
                for sensor, fields in zip(value["sensors"], record.entries[1:], strict=True):
                    is_shown = sensor in self.devices and fields is not WITHHELD
                    if is_shown and (is_omitted or any("coordinates" not in it for it in fields)):
                        from_ms = value["corrected_from_ms"]
                        claims[f"corrected {record.id}"].append(max(from_ms, start_times[sensor]))
            elif kind == "sensor_range":
                for sensor, entry in enumerate(record.entries, value["first_sensor"]):
                    if sensor in self.devices:
                        definitions[sensor].append((record, entry not in (None, WITHHELD)))
            is_fixed = record.id in self.relevant_ids and parent.kind not in INTERPRETATION_KINDS
            if is_fixed and record.signer in revocations:
                is_void = record.id not in self.effective_ids
                causes = [record] if is_void else self.list_voiding_revocations(record)
                revocation_id = revocations[record.signer].id
                claims[revocation_id] += [self.cosigned_times[item.id] for item in causes]
        for device, items in definitions.items():
            times_ms = [self.cosigned_times[it.id] for it, is_definition in items if is_definition]
            claimed_ms = min([first_times[device], *times_ms])
            for record, is_definition in items:
                claims[record.id] += [claimed_ms] * (is_definition or record.is_root)
        return claims

    def interprets_period(self, record_id: str, end_ms: int) -> bool:
        """Returns whether the record is or names a declaration or series from before end_ms."""
        if not (entry := self.entries.get(record_id)):
            return False
        if entry.kind in ("declaration", *SERIES_KINDS):
            return record_id in self.relevant_ids and entry.from_ms < end_ms
        return any(self.interprets_period(item, end_ms) for item in entry.references)

    def list_objections(
        self, policy: Policy, period_ms: range, verified_times: dict[int, int]
    ) -> Iterator[str]:
        """period_ms runs from the exhibit's start to its end."""
        claims = self.collect_claims(verified_times)
        for record in filter(self.is_checked, self.records):
            name, cosigned_ms = (
                describe_entry(self.entries[record.id]),
                self.cosigned_times[record.id],
            )
            corrected_times = claims[f"corrected {record.id}"]
            corrected_ms = select_least(corrected_times)
            is_omitted = record.id in self.registry.omitted_ids
            is_applied = corrected_ms < NEVER and not is_omitted
            claimed_ms = min(
                [record.issued_at_ms, *claims[record.id], *[corrected_ms] * is_applied]
            )
            is_due = claimed_ms < period_ms.stop or self.interprets_period(
                record.id, period_ms.stop
            )
            deadline_ms = max(policy.get_deadline_ms(claimed_ms), period_ms.start)
            signed_ms = min(record.issued_at_ms, cosigned_ms)
            is_late = all(
                signed_ms >= max(policy.get_deadline_ms(item) + 1, period_ms.stop)
                for item in corrected_times
                if item < period_ms.stop
            )
            if cosigned_ms == NEVER:
                yield f"the {name} is not cosigned"
            elif is_omitted and not is_late:
                yield f"it does not apply the {name}, which is timely or precedes the exhibit's end"
            elif (
                is_due
                and (time_ms := max(cosigned_ms, record.issued_at_ms * is_applied)) > deadline_ms
            ):
                claim = f"the {name} claims to date from {format_time(claimed_ms)}"
                event = "issued only at" if time_ms > cosigned_ms else "cosigned only by"
                remedy = OMISSION_REMEDY * is_applied
                yield f"{claim}, but was {event} {format_time(time_ms)}{remedy}"
        try:
            self.registry.check_disclosure(self.devices)
        except ValueError as error:
            yield str(error)

    def describe_later_records(self, start_ms: int) -> list[str]:
        attested: dict[tuple[str, int], list[int]] = defaultdict(list)
        for record in filter(self.is_checked, self.records):
            entry = self.entries[record.id]
            for record_id in entry.references * (record.kind in ("attestation", "activation")):
                attested[record_id, entry.cell].append(self.cosigned_times[record.id])
        lines = []
        for entry in map(self.entries.__getitem__, self.relevant_ids & self.effective_ids):
            attested_ms = select_least(attested[entry.id, entry.cell] * (entry.cell != NO_NUMBER))
            time_ms = max(self.cosigned_times[entry.id], attested_ms * (attested_ms < NEVER))
            if entry.kind in LISTED_KINDS and start_ms < time_ms < NEVER:
                start = f", which applies from {format_time(entry.from_ms)}," * (entry.from_ms > 0)
                text = f"{describe_entry(entry)}{start} was cosigned by {format_time(time_ms)}"
                lines.append((time_ms, entry.id, text))
        return [text for _, _, text in sorted(lines)]
