"""The site records of evidence-format.md: which apply to a sensor, and under which names."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from copy import copy
from dataclasses import dataclass, field

from exhibit_encoding import Json, JsonValue, get_integer, hash_parts, require
from exhibit_series import SeriesEntry, get_members, get_text


@dataclass
class Sensor:
    name: str
    site: str
    variables: list[list[str]]  # The name and the unit of each channel.
    sample_period_ms: int
    window_length: int
    installed_at_ms: int
    predecessor: int | None
    attributes: dict[str, str]
    # The stable ids that differ from the names.
    site_id: str | None = None
    variable_ids: dict[int, str] = field(default_factory=dict)

    def apply_field(self, kind: str, value: JsonValue) -> None:
        if kind == "site":
            self.site, self.site_id = value, None
        elif kind == "site_id":
            self.site_id = value
        elif kind == "attribute":
            self.attributes[value[0]] = value[1]
        elif kind == "coordinates" or value[0] >= len(self.variables):
            return
        elif kind == "variable_id":
            self.variable_ids[value[0]] = value[1]
        else:
            self.variables[value[0]][kind == "unit"] = value[1]
            if kind == "variable":
                self.variable_ids.pop(value[0], None)

    def get_site_id(self) -> str:
        return self.site if self.site_id is None else self.site_id


def normalize_attribute(name: str) -> str:
    return name.replace("_", " ").encode().lower().decode()


def is_spare_attribute(name: str) -> bool:
    return normalize_attribute(name) not in ("counter rollover", "parallel meter", "same register")


def create_sensor(entry: list[JsonValue]) -> Sensor:
    """Returns the description that the entry of a sensor_range defines."""
    sensor = Sensor(*entry[:6], *entry[7:9])
    for ids in entry[9:]:
        sensor.site_id = ids["site"]
        sensor.variable_ids = {int(channel): item for channel, item in ids["variables"].items()}
    return sensor


@dataclass
class SeriesTarget:
    """What a series record names."""

    entry: SeriesEntry
    site_id: str
    variable_id: str | None
    devices: list[int]  # Empty for all devices of the site.
    home: int | None  # None for a `series` record that no migration has adopted.
    is_root: bool
    has_root_precedence: bool
    is_site_kind: bool

    def find_names(self, description: Sensor) -> tuple[str, str] | None:
        """Returns the names of the site and of the variable in description."""
        if description.get_site_id() != self.site_id:
            return None
        names = [name for name, _ in description.variables]
        if self.variable_id is not None:
            for channel, name in enumerate(names):
                if description.variable_ids.get(channel, name) == self.variable_id:
                    return description.site, name
            if self.entry.variable in names:
                return None
        return description.site, self.entry.variable

    def list_entries(self, descriptions: list[Sensor]) -> Iterator[SeriesEntry]:
        """Yields the entry under each pair of names that one of descriptions gives it."""
        pairs = {names for item in descriptions if (names := self.find_names(item))}
        has_left = all(item.site != self.entry.site for item in descriptions)
        if not pairs and has_left and self.home is None:
            yield self.entry
        for site, variable in sorted(pairs):
            entry = copy(self.entry)
            entry.site, entry.variable = site, variable
            yield entry

    def get_variable_key(self) -> str:
        return self.entry.variable if self.variable_id is None else self.variable_id

    def is_measured(self, description: Sensor) -> bool:
        names = self.find_names(description)
        return any(names and names[1] == name for name, _ in description.variables)

    def can_supersede(self, earlier: "SeriesTarget") -> bool:
        """Returns whether the start of this record ends earlier, if it follows that."""
        entry, other = self.entry, earlier.entry
        if self.site_id != earlier.site_id or entry.from_ms < other.from_ms:
            return False
        if entry.kind == other.kind == "rating":
            return bool(entry.effect.variable == other.effect.variable)
        is_later = entry.kind == "shift" or (
            entry.kind == "rating" and entry.from_ms > other.from_ms
        )
        has_same_stage = self.get_variable_key() == earlier.get_variable_key()
        return is_later and other.kind == "shift" and has_same_stage

    def get_offset_key(self) -> tuple[object, ...]:
        entry, variable = self.entry, self.get_variable_key()
        times_ms = entry.from_ms, entry.to_ms
        return self.site_id, variable, times_ms, entry.effect.rescale(38), entry.unit, entry.reason

    def overrides(self, later: "SeriesTarget") -> bool:
        """Returns whether this rating or offset, which is in force, applies instead of later."""
        if not (self.is_site_kind or later.is_site_kind) or self.entry.kind != later.entry.kind:
            return False
        if self.entry.kind == "offset":
            return self.get_offset_key() == later.get_offset_key()
        return (
            self.has_root_precedence
            and not later.is_root
            and (self.site_id, self.entry.effect.variable)
            == (later.site_id, later.entry.effect.variable)
            and self.entry.from_ms <= later.entry.from_ms < self.entry.to_ms
        )


class Succession:
    """The ratings and shifts of in_force, in stored order, for the stages of descriptions."""

    def __init__(self, in_force: list[SeriesTarget], descriptions: list[Sensor]) -> None:
        self.targets = [
            item
            for item in in_force
            if item.entry.kind in ("rating", "shift") and any(map(item.is_measured, descriptions))
        ]
        # By id: the time at which a record is ended before its stated end, and its successor.
        self.ends: dict[str, tuple[int, SeriesEntry]] = {}
        for kind in ("rating", "shift"):
            for index, item in enumerate(self.targets):
                if item.entry.kind == kind and (ends := list(self.list_ends(index))):
                    end_ms, successor = min(ends)
                    if end_ms < item.entry.to_ms:
                        self.ends[item.entry.record_id] = end_ms, self.targets[successor].entry

    def get_end_ms(self, entry: SeriesEntry) -> int:
        return self.ends.get(entry.record_id, (entry.to_ms, entry))[0]

    def list_ends(self, index: int) -> Iterator[tuple[int, int]]:
        """Yields the time and the index of each record that would end the one at index."""
        target = self.targets[index]
        stage, from_ms = (target.site_id, target.get_variable_key()), target.entry.from_ms
        rated_ends_ms = [
            self.get_end_ms(item.entry)
            for item in self.targets
            if (target.entry.kind, item.entry.kind) == ("shift", "rating")
            and (item.site_id, item.get_variable_key()) == stage
            and item.entry.from_ms <= from_ms
        ]
        for other_index, item in enumerate(self.targets):
            if item.can_supersede(target) and (item.entry.from_ms, other_index) > (from_ms, index):
                times_ms = rated_ends_ms if item.entry.kind == "rating" else []
                yield max([item.entry.from_ms, *times_ms]), other_index

    def get_concerned_range(self, target: SeriesTarget) -> range:
        """Returns the timestamps whose rows can depend on whether target is in force."""
        entry = target.entry
        ends_ms = [
            item.entry.to_ms
            for item in self.targets
            if target.can_supersede(item) and entry.from_ms <= self.get_end_ms(item.entry)
        ]
        to_ms = entry.from_ms + 1 if entry.kind == "meter_change" else entry.to_ms
        return range(entry.from_ms, max([to_ms, *ends_ms]))


def hash_site_id(site_id: str) -> str:
    return hash_parts(b"pastnet/site-id/v1", site_id.encode()).hex()


def parse_site_series(record_id: str, home: int, value: JsonValue, is_root: bool) -> SeriesTarget:
    """Raises ValueError if value is not the entry of a `site_series` record."""
    keys = "site_id", "variable_id", "unit", "devices", "series"
    site_id, variable_id, unit, devices, series = get_members(value, *keys)
    require(isinstance(devices, list), f"the devices of record {record_id} are no list")
    require(all(get_integer(item) < 1 << 32 for item in devices), "a device is out of range")
    entry = SeriesEntry(record_id, series)
    entry.unit = None if unit is None else get_text(unit)
    variable_id = None if variable_id is None else get_text(variable_id)
    return SeriesTarget(
        entry, get_text(site_id), variable_id, devices, home, is_root, is_root, True
    )


def parse_series(
    record_id: str, sensors: list[int], value: JsonValue, is_root: bool, adoption: Json | None
) -> SeriesTarget:
    """Like parse_site_series for a `series` record. adoption is its item of `adopted`."""
    entry = SeriesEntry(record_id, value)
    target = SeriesTarget(entry, entry.site, entry.variable, sensors, None, is_root, is_root, False)
    if adoption:
        entry.unit, target.devices, target.home = adoption["unit"], [], sensors[0]
        target.has_root_precedence = is_root and not adoption["is_delegated"]
    return target


def list_adoptions(links: Iterable[Json]) -> dict[str, Json | None]:
    """Returns what the latest of links says about each migrated record: None for a copy."""
    adoptions: dict[str, Json | None] = {}
    for link in links:
        if migration := link["migration"]:
            adoptions |= dict.fromkeys(migration["copies"])
            adoptions |= {item["id"]: item for item in reversed(migration["adopted"])}
    return adoptions


def list_withdrawn_ids(targets: list[SeriesTarget]) -> set[str]:
    """Returns the ids of those of targets that another of them withdraws."""
    withdrawals = [item for item in targets if item.entry.kind == "withdrawal"]
    signed = {(item.entry.effect, item.is_root) for item in withdrawals}
    ids = ((item.entry.record_id, item.is_root) for item in targets)
    return {
        record_id
        for record_id, is_root in ids
        if {(record_id, True), (record_id, is_root)} & signed
    }


def select_in_force(targets: list[SeriesTarget]) -> list[SeriesTarget]:
    """Returns targets, which are in stored order, without the withdrawn and overridden ones."""
    withdrawn_ids = list_withdrawn_ids(targets)
    in_force: list[SeriesTarget] = []
    groups: dict[object, list[SeriesTarget]] = defaultdict(list)
    for item in targets:
        kind = item.entry.kind
        if kind == "withdrawal" or item.entry.record_id in withdrawn_ids:
            continue
        if kind in ("rating", "offset"):
            earlier = groups[item.entry.from_ms if kind == "offset" else kind]
            if any(other.overrides(item) for other in earlier):
                continue
            earlier.append(item)
        in_force.append(item)
    return in_force
