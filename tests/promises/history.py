"""The checker's input: what sensors took, what operators declared and what readers received.

It is loaded from a directory that `record.py` wrote, or from the history file of
`pastnet scenario`. All times are Unix milliseconds.
"""

import csv
import json
import math
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from datetime import datetime
from decimal import Decimal
from functools import cache
from itertools import groupby
from pathlib import Path
from typing import Any, NamedTuple

RECORD_VERSION = 2
# The default for the sensors that `record.py` steals, which take one reading a second.
STOLEN_WINDOW_LENGTH = 7
# The gateway's proof is at most this old, unless a lease delays declarations.
PROOF_AGE_MS = 5_000
# A cell's declaration can exist this long before its time, and must apply this long after it.
CELL_DECLARATION_LEAD_MS = 15_000
CELL_DECLARATION_DELAY_MS = 60_000
# The recorder's ratings are straight lines from this stage, which is below every synthetic value.
ZERO_FLOW_STAGE = -1000
RATING_STAGE_SPAN = 100_000
STAGE_VARIABLE = "stage"
DERIVED_VARIABLE = "flow"
Event = dict[str, Any]


class Reading(NamedTuple):
    """A reading's identity. `values` are exact decimals, and a missing value is empty."""

    sensor_index: int
    timestamp_ms: int
    values: tuple[str, ...]


class Correction(NamedTuple):
    """A CSV line that is derived or has a qualifier, or whose corrected value is not its value."""

    variable: str
    number: Decimal | None
    qualifier: frozenset[str]
    corrected_value: Decimal | None


class Row(NamedTuple):
    reading: Reading
    verdict: str
    reason: str
    received_at_ms: int | None
    clock_error_ms: int | None
    # Whether the `value` column is filled, and whether the default output has the row, if known.
    has_value: bool = False
    is_in_default_output: bool | None = None
    corrections: tuple[Correction, ...] = ()


@dataclass
class Answer:
    """One sensor's part of a response. `is_complete` means that the reader reported success.

    `is_cut_off` means that a scenario's own faults left the reader without a quorum.
    The request began `age_ms` after `start_ms`, the time as of which a replica answered it.
    """

    source: str
    sensor: str
    from_ms: float
    to_ms: float
    start_ms: int
    end_ms: int
    is_complete: bool
    is_cut_off: bool
    is_final: bool
    rows: list[Row]
    age_ms: int = 0
    is_default_output: bool = False


@dataclass
class Declaration:
    """It can be in force from `start_ms` to `withdrawn_ms`.

    It must be in force from `acknowledged_ms` to `withdrawing_ms`.
    """

    compromise_ms: int
    start_ms: int
    acknowledged_ms: float = math.inf
    withdrawing_ms: float = math.inf
    withdrawn_ms: float = math.inf
    # For an end of service, which is at `compromise_ms`: when the cell had stored it.
    stored_ms: int = 0
    # The stored times that clients have seen attested, which replace `stored_ms`.
    attested_ms: set[int] = field(default_factory=set)
    is_by_cell: bool = False

    def is_possible(self, answer: Answer) -> bool:
        return self.start_ms <= answer.end_ms and answer.start_ms <= self.withdrawn_ms

    def is_certain(self, answer: Answer) -> bool:
        known_until_ms = answer.start_ms + max(0, answer.age_ms - PROOF_AGE_MS)
        return self.acknowledged_ms < known_until_ms and answer.end_ms < self.withdrawing_ms


class SeriesRecord(NamedTuple):
    """A rating, shift or annotation. `value` is the slope, the addend or the flag's text."""

    kind: str
    value: str
    from_ms: int
    to_ms: float
    lifetime: Declaration


class Total(NamedTuple):
    """A volume of the sensor's site, in the variable's unit times seconds.

    `channel` is the index of a measured value, or None for the derived variable. `is_settled`
    means that no verdict or record has changed between the request and the final answer.
    """

    source: str
    channel: int | None
    sample_period_ms: int
    from_ms: int
    to_ms: int
    volume: Decimal
    covered_ms: int
    is_settled: bool


class Shard(NamedTuple):
    """The `number`th of `total_count` sets of sensors, each of which can be checked alone."""

    number: int = 0
    total_count: int = 1

    def has_sensor(self, name: str) -> bool:
        return zlib.crc32(name.encode()) % self.total_count == self.number


@dataclass
class SensorHistory:
    """`taken`, `forged` and `acked` map a reading to the time of that event."""

    taken: dict[Reading, int] = field(default_factory=dict)
    forged: dict[Reading, int] = field(default_factory=dict)
    acked: dict[Reading, int] = field(default_factory=dict)
    # The readings whose only `taken` event was repeated by a later run, long after the measurement.
    repeated: set[Reading] = field(default_factory=set)
    # The indices that the sensor removed from a full buffer, and the readings per witness window.
    evicted_indices: set[int] = field(default_factory=set)
    # Those that an honest station has heard which had the time to spool them, and keeps its data.
    custodian_indices: set[int] = field(default_factory=set)
    deferred_indices: set[int] = field(default_factory=set)
    # Whether a fault may forge the sensor's custody receipts, or destroy the frames that have them.
    may_lose_custody: bool = False
    window_length: int = 1
    declarations: list[Declaration] = field(default_factory=list)
    service_ends: list[Declaration] = field(default_factory=list)
    series_records: list[SeriesRecord] = field(default_factory=list)
    # The names of the stations of the sensor's cell, if known.
    stations: list[str] = field(default_factory=list)
    # After a recovery of the cell, windows that began until then need inherited secrets: the time
    # of the first ack after a rekey.
    rekeyed_ms: float = -math.inf
    # The time of the cell's first recovery, and those at which the sensor applied a rekey message.
    recovered_ms: float = math.inf
    rekey_times_ms: list[int] = field(default_factory=list)
    # Intervals during which no origin, or no reader, could reach a quorum of the sensor's cell.
    ack_outages: list[tuple[int, int]] = field(default_factory=list)
    read_outages: list[tuple[int, int]] = field(default_factory=list)
    # The time of the theft, and the latest sampling time that the sensor had processed by then.
    theft: tuple[int, int] | None = None
    # The indices of the closing blocks that a thief emitted at its shutdown. They have no rows.
    forged_closing_indices: range = range(0)
    # They are dated before this time, at which the thief had exited.
    thief_exit_ms: int = 0
    can_finish: bool = True
    # From this time a captured member of the cell may add uncertified copies of a reading.
    copies_from_ms: float = math.inf
    # From this time a member of the cell may be captured or have lost data, so a certificate may
    # vanish. `record.py` does not state it.
    certificate_loss_from_ms: float = 0
    # The number of verified readings in the gateway's summaries, after the final query.
    summarized_count: int | None = None
    totals: list[Total] = field(default_factory=list)

    def add_cell_declaration(self, at_ms: int) -> None:
        start_ms, applied_ms = at_ms - CELL_DECLARATION_LEAD_MS, at_ms + CELL_DECLARATION_DELAY_MS
        declaration = Declaration(at_ms, start_ms, applied_ms, is_by_cell=True)
        if declaration not in self.declarations:
            self.declarations.append(declaration)


@dataclass
class History:
    sensors: dict[str, SensorHistory]
    # Yields the answers by ascending `end_ms`.
    read_answers: Callable[[], Iterable[Answer]]
    # Pairs of rule and detail that answers cannot show, such as a rejected exhibit.
    failures: list[tuple[str, str]]
    # A seal replaces only testimony that is at most this much older.
    seal_interval_ms: int = 3_600_000
    max_delivery_delay_ms: int = 7 * 86_400_000
    witness_retention_ms: int = 180 * 86_400_000
    k: int = 2
    # The stations that the run replaces or recovers, if the recorder states them.
    predecessors: list[str] | None = None
    station_declarations: dict[str, list[Declaration]] = field(default_factory=dict)


def read_events(path: Path, skipped_prefix: str = "\0") -> Iterator[Event]:
    with path.open() as lines:
        yield from (json.loads(line) for line in lines if not line.startswith(skipped_prefix))


def parse_reading(event: Event) -> Reading:
    values = tuple(value or "" for value in event["values"])
    return Reading(event["index"], event["timestamp_ms"], values)


@cache
def parse_time_ms(text: str) -> int:
    return round(datetime.fromisoformat(text).timestamp() * 1000)


def load_events(events: Iterable[Event], history: History, is_thief: bool = False) -> None:
    """Adds the sensor and operator events of one producer to `history`."""
    latest_readings: dict[tuple[str, int], Reading] = {}
    declarations: dict[str, Declaration] = {}
    cells: list[list[str]] = []
    rekeyed_sensors: set[str] = set()
    for event in events:
        kind, at_ms = event["event"], event["at_ms"]
        if kind in ("taken", "forged"):
            sensor, reading = history.sensors[event["sensor"]], parse_reading(event)
            if event.get("is_repeated") and reading not in sensor.taken:
                sensor.repeated.add(reading)
            (sensor.forged if is_thief or kind == "forged" else sensor.taken).setdefault(
                reading, at_ms
            )
            if kind == "taken":
                latest_readings[event["sensor"], event["index"]] = reading
        elif kind == "acked":
            reading = latest_readings[event["sensor"], event["index"]]
            sensor = history.sensors[event["sensor"]]
            sensor.acked.setdefault(reading, at_ms)
            if event["sensor"] in rekeyed_sensors:
                sensor.rekeyed_ms = min(sensor.rekeyed_ms, at_ms)
        elif kind == "rekeyed":
            rekeyed_sensors.add(event["sensor"])
            history.sensors[event["sensor"]].rekey_times_ms.append(at_ms)
        elif kind == "stolen":
            sensor = history.sensors[event["sensor"]]
            sensor.theft = sensor.theft or (at_ms, event["last_sample_ms"])
        elif kind == "thief_exited":
            history.sensors[event["sensor"]].thief_exit_ms = at_ms
        elif kind == "deferred":
            history.sensors[event["sensor"]].deferred_indices.add(event["index"])
        elif kind == "evicted":
            history.sensors[event["sensor"]].evicted_indices.add(event["index"])
        elif kind == "heard_by_custodian":
            history.sensors[event["sensor"]].custodian_indices.add(event["index"])
        elif kind == "sensor":
            sensor = history.sensors[event["sensor"]]
            sensor.window_length = event["window_length"]
            sensor.stations = cells[event["cell"]]
            sensor.can_finish = not event["is_isolated"]
            sensor.may_lose_custody = event.get("may_lose_custody", False)
            sensor.copies_from_ms = event.get("copies_from_ms") or math.inf
            sensor.certificate_loss_from_ms = event.get("certificate_loss_from_ms") or math.inf
        elif kind == "destroyed":
            history.sensors[event["sensor"]].can_finish = False
        elif kind == "outage":
            operations = event.get("operations", ("ack", "read"))
            for name in event["sensors"]:
                if "ack" in operations:
                    history.sensors[name].ack_outages.append((event["start_ms"], at_ms))
                if "read" in operations:
                    history.sensors[name].read_outages.append((event["start_ms"], at_ms))
        elif kind == "declaring":
            record = Declaration(event["compromise_ms"], at_ms, stored_ms=event.get("stored_ms", 0))
            declarations[event["id"]] = record
            if name := event["subject"].get("sensor"):
                sensor = history.sensors[name]
                (sensor.service_ends if record.stored_ms else sensor.declarations).append(record)
            else:
                station = event["subject"]["station"]
                history.station_declarations.setdefault(station, []).append(record)
        elif kind == "annotating":
            record = declarations[event["id"]] = Declaration(event["from_ms"], at_ms)
            bounds_ms = event["from_ms"], event["to_ms"] or math.inf
            series_record = SeriesRecord(event["kind"], event["value"], *bounds_ms, record)
            history.sensors[event["sensor"]].series_records.append(series_record)
        elif kind == "activated":
            record = declarations[event["id"]]
            record.compromise_ms, record.stored_ms = event["end_ms"], event["stored_ms"]
        elif kind == "attested":
            record = declarations[event["id"]]
            record.attested_ms.add(max(event["stored_ms"], record.start_ms))
            record.stored_ms = min(record.attested_ms)
        elif kind == "declared_by_cell":
            history.sensors[event["sensor"]].add_cell_declaration(event["compromise_ms"])
        elif kind == "summarized":
            for name, count in event["verified_counts"].items():
                history.sensors[name].summarized_count = count
        elif kind == "total":
            fields = {key: event[key] for key in Total._fields}
            total = Total(**fields)._replace(volume=Decimal(event["volume"]))
            history.sensors[event["sensor"]].totals.append(total)
        elif kind == "captured":
            for name in event["sensors"]:
                sensor = history.sensors[name]
                sensor.copies_from_ms = min(sensor.copies_from_ms, at_ms)
        elif kind == "setup":
            cells = event.get("cells", [])
            parameters = {"max_delivery_delay_ms", "witness_retention_ms", "k", "seal_interval_ms"}
            for key in event.keys() & {*parameters, "predecessors"}:
                setattr(history, key, event[key])
        elif kind == "declared":
            declarations[event["id"]].acknowledged_ms = at_ms
        elif kind == "withdrawing":
            declarations[event["id"]].withdrawing_ms = at_ms
        elif kind == "withdrawn":
            declarations[event["id"]].withdrawn_ms = at_ms
        elif kind == "violation":
            history.failures.append((event["rule"], event["detail"]))
        elif kind == "recovered":
            for name, sensor in history.sensors.items():
                if sensor.stations == cells[event["cell"]]:
                    sensor.rekeyed_ms = math.inf
                    sensor.recovered_ms = min(sensor.recovered_ms, at_ms)
                    rekeyed_sensors.discard(name)


def parse_corrections(line: list[str]) -> tuple[Correction, ...]:
    """Returns the correction in `line`, if any. Exhibits before version 4 lack its columns."""
    if line[12:] in ([], ["", line[5], ""]):
        return ()
    number, corrected = (
        Decimal(text) if text else None for text in (line[5] or line[11], line[13])
    )
    return (Correction(line[4], number, frozenset(filter(None, line[12].split(";"))), corrected),)


def read_lines(path: Path, is_selected: Callable[[str], bool]) -> Iterator[list[str]]:
    """Yields the fields of the selected sensors' lines in a CSV response."""
    with path.open(newline="") as lines:
        next(lines, None)
        # An interrupted response can end inside a line.
        yield from csv.reader(
            line for line in lines if line.endswith("\n") and is_selected(line.split(",", 2)[1])
        )


def read_rows(
    path: Path, is_default_output: bool, is_selected: Callable[[str], bool]
) -> Iterator[tuple[str, list[Row]]]:
    """Yields each sensor's rows from a CSV response, with a reading's variables merged."""
    for sensor, sensor_lines in groupby(read_lines(path, is_selected), lambda line: line[1]):
        rows: list[Row] = []
        first_variable = None
        measured_line: list[str] = []
        for line in sensor_lines:
            corrections = parse_corrections(line)
            # A derived line that differs from its reading in these columns counts as a
            # further measured value, which no sensor took.
            is_derived = any(line[14:]) and line[2:4] == measured_line[2:4]
            if is_derived and line[7:11] == measured_line[7:11]:
                rows[-1] = rows[-1]._replace(corrections=rows[-1].corrections + corrections)
                continue
            measured_line = line
            index, timestamp, variable, value, _, verdict, reason, received, error = line[2:11]
            # A version 1 exhibit has no `claimed_value`.
            has_value = bool(value and line[11:12])
            value = value or "".join(line[11:12])
            first_variable = first_variable or variable
            if variable != first_variable:
                corrections = rows[-1].corrections + corrections
            previous_values = () if variable == first_variable else rows.pop().reading.values
            reading = Reading(int(index), parse_time_ms(timestamp), (*previous_values, value))
            received_at_ms = parse_time_ms(received) if received else None
            clock_error_ms = int(error) if error else None
            row = Row(reading, verdict, reason, received_at_ms, clock_error_ms, has_value)
            row = row._replace(corrections=corrections) if corrections else row
            rows.append(row._replace(is_in_default_output=True) if is_default_output else row)
        yield sensor, rows


def load_record(directory: Path, shard: Shard) -> History:
    """Loads the sensors of `shard` from the `record` directory of a run, except the aged ones."""
    events = list(read_events(directory / "events.jsonl"))
    if events[0]["version"] != RECORD_VERSION:
        raise ValueError(f"record version is {events[0]['version']}, expected {RECORD_VERSION}")
    responses = sorted((e for e in events if e["event"] == "response"), key=lambda e: e["at_ms"])
    aged_sensors = {name for e in events if e["event"] == "aged" for name in e["sensors"]}

    @cache
    def is_selected(name: str) -> bool:
        return name not in aged_sensors and shard.has_sensor(name)

    def create_answer(response: Event, sensor: str, rows: list[Row]) -> Answer:
        start_ms = min(response["start_ms"], response["as_of_ms"] or response["start_ms"])
        return Answer(
            source=response["file"],
            sensor=sensor,
            from_ms=response["from_ms"] or 0,
            to_ms=response["to_ms"] or math.inf,
            start_ms=start_ms,
            end_ms=response["at_ms"],
            is_complete=response["is_complete"],
            is_cut_off=False,
            is_final=response["is_final"],
            rows=rows,
            age_ms=response["start_ms"] - start_ms,
            is_default_output=response["is_default_output"],
        )

    def read_answers() -> Iterator[Answer]:
        for response in responses:
            sensors_without_rows = set(filter(is_selected, response["sensors"] or history.sensors))
            path = directory / response["file"]
            for sensor, rows in read_rows(path, response["is_default_output"], is_selected):
                sensors_without_rows.remove(sensor)
                yield create_answer(response, sensor, rows)
            yield from (create_answer(response, sensor, []) for sensor in sensors_without_rows)

    history = History(defaultdict(SensorHistory), read_answers, [])
    load_events(events, history)
    for run in (event for event in events if event["event"] == "fleet"):
        load_events(
            (
                {**event, "at_ms": event["at_ms"] - run["clock_offset_ms"]}
                for event in read_events(directory / run["file"])
                if is_selected(event["sensor"])
            ),
            history,
        )
    for path in directory.glob("thief-*.jsonl"):
        load_events(read_events(path), history, is_thief=True)
        sensor = history.sensors[path.stem.removeprefix("thief-")]
        sensor.window_length = STOLEN_WINDOW_LENGTH
        if sensor.forged:
            last_index = max(sensor.forged).sensor_index
            sensor.forged_closing_indices = range(last_index + 1, last_index + STOLEN_WINDOW_LENGTH)
    for name in [name for name in history.sensors if not is_selected(name)]:
        del history.sensors[name]
    return history


def load_scenario_history(path: Path) -> History:
    """Loads a `pastnet scenario --history` file, without the verdicts of its own checker."""

    def parse_rows(rows: list[Event], is_in_default_output: bool) -> list[Row]:
        return [
            Row(
                parse_reading(row),
                row["verdict"],
                row.get("reason", ""),
                row["received_at_ms"],
                row["clock_error_ms"],
                is_in_default_output=is_in_default_output,
            )
            for row in rows
        ]

    def read_answers() -> Iterator[Answer]:
        for query in read_events(path, '{"event":"taken"'):
            if query["event"] == "query":
                yield Answer(
                    source="scenario",
                    sensor=query["sensor"],
                    from_ms=query["from_ms"],
                    to_ms=query["to_ms"],
                    start_ms=query["started_ms"],
                    end_ms=query["at_ms"],
                    is_complete=query["is_complete"],
                    is_cut_off=query.get("is_cut_off", False),
                    is_final=query.get("is_final", False),
                    rows=parse_rows(query["rows"], is_in_default_output=True)
                    + parse_rows(query.get("omitted_rows", []), is_in_default_output=False),
                )

    history = History(defaultdict(SensorHistory), read_answers, [])
    load_events(read_events(path, '{"event":"query"'), history)
    # A cell's declaration is acknowledged once a complete answer has it.
    cell_declarations: dict[tuple[str, int], Declaration] = {}
    with path.open() as lines:
        for query in (json.loads(line) for line in lines if '"cell_declarations_ms"' in line):
            for at_ms in filter(None, query["cell_declarations_ms"]):
                record = Declaration(at_ms, query["at_ms"], is_by_cell=True)
                if (query["sensor"], at_ms) not in cell_declarations:
                    history.sensors[query["sensor"]].declarations.append(record)
                record = cell_declarations.setdefault((query["sensor"], at_ms), record)
                if query["is_complete"]:
                    record.acknowledged_ms = min(record.acknowledged_ms, query["at_ms"])
    return history
