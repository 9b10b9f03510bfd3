#!/usr/bin/env python3
"""Checks the record of `rolling_upgrade.py`, and that each rule detects an altered record.

Usage: check_rolling_upgrade.py DIRECTORY/record
"""

import copy
import csv
import json
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

Row = dict[str, str]
# A reading this long before a declaration may have got its witnesses only after it.
MAX_RECEIPT_DELAY = timedelta(seconds=90)
# The register rose from 5,000 under release 0.5.0 to 5,100 after the upgrade.
METER_VOLUME = 100


@dataclass
class Record:
    taken: list[dict[str, Any]]
    fleet_reports: list[dict[str, int]]
    compromise_times: dict[str, str]
    # The rows, the totals and the copies of the feed, by file name.
    tables: dict[str, list[Row]]
    feeds: dict[str, list[str]]
    archive_before: dict[str, str]
    archive_final: dict[str, str]

    def list_tables(self, prefix: str) -> list[tuple[str, list[Row]]]:
        return [(name, rows) for name, rows in self.tables.items() if name.startswith(prefix)]


Rule = Callable[[Record], Iterator[str]]


def load_record(directory: Path) -> Record:
    def load_lines(pattern: str) -> list[Any]:
        texts = (path.read_text() for path in directory.glob(pattern))
        return [json.loads(line) for text in texts for line in text.splitlines()]

    return Record(
        taken=[event for event in load_lines("history-*.jsonl") if event["event"] == "taken"],
        fleet_reports=load_lines("fleet-reports.jsonl"),
        compromise_times=load_lines("compromise-times.json")[0],
        tables={
            path.stem: list(csv.DictReader(path.read_text().splitlines()))
            for path in directory.glob("*.csv")
        },
        feeds={path.stem: path.read_text().splitlines() for path in directory.glob("feed-*.txt")},
        archive_before=load_lines("archive-before.json")[0],
        archive_final=load_lines("archive-final.json")[0],
    )


def get_key(row: Row) -> tuple[str, ...]:
    return row["sensor"], row["index"], row["variable"]


def get_timestamp_ms(row: Row) -> int:
    return round(datetime.fromisoformat(row["timestamp"]).timestamp() * 1000)


def check_samples(record: Record) -> Iterator[str]:
    """No sensor skipped a sample, and all were acked."""
    if len(record.fleet_reports) != 2:
        yield f"{len(record.fleet_reports)} runs of the fleet have a report; expected 2"
    for report in record.fleet_reports:
        for name in "skipped_count", "unacked_block_count", "unsynchronized_sensor_count":
            if report[name] != 0:
                yield f"the fleet's {name} is {report[name]}"
    if not any(report["evicted_count"] for report in record.fleet_reports):
        yield "no sensor has evicted a reading, so no spool had the only copy of one"


def check_readings(record: Record) -> Iterator[str]:
    """The final rows are exactly the readings that the sensors took."""
    taken = {
        (event["sensor"], event["index"], event["timestamp_ms"], event["values"][0])
        for event in record.taken
    }
    rows = Counter(
        (row["sensor"], int(row["index"]), get_timestamp_ms(row), row["value"])
        for row in record.tables["rows-final"]
        if row["variable"] == "stage"
    )
    yield from (f"no row has the reading {reading}" for reading in taken - rows.keys())
    yield from (f"no sensor took the row {reading}" for reading in rows - Counter(taken))


def check_verdicts(record: Record) -> Iterator[str]:
    """Each final row is verified, unless a declaration concerns it."""
    for row in record.tables["rows-final"]:
        expected = {("verified", "")}
        if compromise_time := record.compromise_times.get(row["sensor"]):
            age = datetime.fromisoformat(compromise_time) - datetime.fromisoformat(row["timestamp"])
            if age <= timedelta(0):
                expected = {("tainted", "after_compromise")}
            elif age < MAX_RECEIPT_DELAY:
                expected.add(("unverifiable", "received_after_compromise"))
        if (row["verdict"], row["reason"]) not in expected:
            yield f"{get_key(row)} is {row['verdict']},{row['reason']}; expected {expected}"


def check_earlier_rows(record: Record) -> Iterator[str]:
    """Each certified row of an earlier answer, or of the archive, is among the final ones."""
    final = {get_key(row): row for row in record.tables["rows-final"]}
    for name, rows in record.list_tables("rows-"):
        if not rows:
            yield f"{name} is empty"
        for row in (row for row in rows if row["value"]):
            final_row = final.get(get_key(row), {})
            changed = {column for column, text in row.items() if final_row.get(column) != text}
            # Further testimony may prove an earlier receipt.
            if final_row.get("received_at", "~") < row["received_at"]:
                changed.remove("received_at")
            # `check_verdicts` covers the pending rows, and those that a later declaration concerns.
            is_declared = name != "rows-before" and row["sensor"] in record.compromise_times
            if is_declared or row["verdict"] == "pending":
                changed -= {"verdict", "reason"}
            if changed:
                yield f"{get_key(row)} of {name} has other final values of {sorted(changed)}"


def check_totals(record: Record) -> Iterator[str]:
    """Each total keeps the columns of release 0.5.0, and the counter continues."""
    for kind in "rating", "counter":
        expected = record.tables[f"total-{kind}-before"]
        if not expected or not all(float(row["total"]) > 0 for row in expected):
            yield f"the {kind} has no total before the upgrade"
        for name, rows in record.list_tables(f"total-{kind}-"):
            actual = [{column: row[column] for column in expected[0]} for row in rows]
            if actual != expected:
                yield f"{name} is {actual}; expected {expected}"
    total = float(record.tables["meter-total"][0]["total"])
    if total != METER_VOLUME:
        yield f"the meter's total is {total}; expected {METER_VOLUME}"


def check_feeds(record: Record) -> Iterator[str]:
    """Both copies that began under release 0.5.0 equal the final rows."""
    columns = ["sensor", "index", "timestamp", "variable", "verdict"]
    expected = {",".join(row[column] for column in columns) for row in record.tables["rows-final"]}
    for name in "feed-idle", "feed-polled":
        differences = expected.symmetric_difference(record.feeds[name])
        yield from (f"{name} differs from the final rows in {line}" for line in differences)


def check_archive(record: Record) -> Iterator[str]:
    """Nothing that release 0.5.0 archived is gone. Only a seal may change, by signatures."""
    for name, digest in record.archive_before.items():
        if name not in record.archive_final:
            yield f"the archive has lost {name}"
        elif record.archive_final[name] != digest and not name.endswith(".seal"):
            yield f"the archive's {name} has changed"
    for suffix in ".month", ".pack", ".parquet":
        if not any(name.endswith(suffix) for name in record.archive_final):
            yield f"the archive has no {suffix} file"


RULES: list[Rule] = [
    check_samples,
    check_readings,
    check_verdicts,
    check_earlier_rows,
    check_totals,
    check_feeds,
    check_archive,
]


def find_row(record: Record, table: str, verdict: str) -> Row:
    return next(row for row in record.tables[table] if row["verdict"] == verdict)


def remove_months(record: Record) -> None:
    items = record.archive_final.items()
    record.archive_final = {name: digest for name, digest in items if not name.endswith(".month")}


MUTATIONS: list[tuple[Rule, Callable[[Record], object]]] = [
    (check_samples, lambda it: it.fleet_reports[1].update(skipped_count=1)),
    (check_readings, lambda it: it.tables["rows-final"].pop(0)),
    (check_readings, lambda it: it.tables["rows-final"].append(it.tables["rows-final"][0])),
    (check_readings, lambda it: it.taken[-1].update(values=["-1"])),
    (check_verdicts, lambda it: find_row(it, "rows-final", "verified").update(verdict="pending")),
    (
        check_verdicts,
        lambda it: find_row(it, "rows-final", "tainted").update(verdict="verified", reason=""),
    ),
    (check_earlier_rows, lambda it: find_row(it, "rows-before", "tainted").update(verdict="")),
    (check_earlier_rows, lambda it: it.tables["rows-archived"][0].update(value="-1")),
    (check_earlier_rows, lambda it: it.tables["rows-before"][0].update(received_at="2000")),
    (check_totals, lambda it: it.tables["total-rating-final"][0].update(total="1")),
    (check_totals, lambda it: it.tables["meter-total"][0].update(total="30")),
    (check_feeds, lambda it: it.feeds["feed-idle"].pop()),
    (check_archive, lambda it: it.archive_final.pop(next(iter(it.archive_before)))),
    (check_archive, remove_months),
]


def main() -> None:
    record = load_record(Path(sys.argv[1]))
    failures = []
    for rule in RULES:
        if violations := sorted(rule(record)):
            failures += [f"{rule.__name__}: {len(violations)} violations", *violations[:10]]
    if failures:
        sys.exit("\n".join(failures))
    for index, (rule, mutate) in enumerate(MUTATIONS):
        altered = copy.deepcopy(record)
        mutate(altered)
        if not any(rule(altered)):
            sys.exit(f"{rule.__name__} does not detect mutation {index}")
    verdicts = Counter(row["verdict"] for row in record.tables["rows-final"])
    print(f"No violation in the rows {dict(verdicts)}; {len(MUTATIONS)} mutations were detected.")


if __name__ == "__main__":
    main()
