"""The rules over whole responses: `agreement` of two interfaces, and `aged` answers."""

import csv
import sys
from collections.abc import Iterable
from decimal import Decimal
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "benchmarks/year_ten"))

from answers import Answers, WrongAnswerError
from history import Event, Shard, read_events, read_lines
from rules import Report

RECEIVED_AT_COLUMN = 9
Lines = dict[tuple[str, ...], list[str]]


def normalize_reason(line: list[str]) -> list[str]:
    """By docs/spec/verdicts.md, `witness_mismatch` depends on which summaries a reader holds."""
    if line[7:10] == ["pending", "witness_mismatch", ""]:
        return [*line[:8], "awaiting_witnesses", *line[9:]]
    return line


def index_lines(lines: Iterable[list[str]]) -> Lines:
    """Keeps one line for each key of the change feed: the certified one, if there is one."""
    ranked = sorted(map(normalize_reason, lines), key=lambda line: bool(line[RECEIVED_AT_COLUMN]))
    return {(*line[1:5], line[5] or line[11]): line for line in ranked}


def list_differences(expected: Lines, actual: Lines) -> list[str]:
    keys = [key for key in expected.keys() | actual.keys() if expected.get(key) != actual.get(key)]
    return [f"{actual.get(key)}; expected {expected.get(key)}" for key in sorted(keys)]


def check_agreement(directory: Path, event: Event, shard: Shard, report: Report) -> None:
    """Each of the `files` has exactly the lines of the `reference`."""
    expected = index_lines(read_lines(directory / event["reference"], shard.has_sensor))
    for name in event["files"]:
        actual = index_lines(read_lines(directory / name, shard.has_sensor))
        report.counts["lines compared between interfaces"] += len(actual)
        for difference in list_differences(expected, actual):
            report.violations["agreement"].append(f"{name} has {difference}")
    if expected:
        key, line = next(iter(expected.items()))
        for altered in ({}, {key: [*line[:7], "altered", *line[8:]]}):
            report.counts["mutations of responses"] += 1
            if not list_differences({key: line}, altered):
                report.violations["checker"].append(f"`agreement` accepts {altered} for {line}")


def find_aged_violation(answers: Answers, event: Event, rows: list[dict[str, str]]) -> str | None:
    check = answers.check_totals if event["is_total"] else answers.check_rows
    try:
        check(rows, event["names"], event["from_ms"], event["to_ms"])
    except WrongAnswerError as error:
        return f"{event['file']}: {error}"
    return None


def check_aged_response(directory: Path, event: Event, answers: Answers, report: Report) -> None:
    """A response about the generated history has the recorded answers, and no altered one."""
    with (directory / event["file"]).open(newline="") as lines:
        rows = list(csv.DictReader(lines))
    if not event["is_total"]:
        rows = [row for row in rows if row["sensor"] in answers.sensors]
    report.counts["aged totals" if event["is_total"] else "aged rows"] += len(rows)
    if detail := find_aged_violation(answers, event, rows):
        report.violations["aged"].append(detail)
    elif rows:
        column = "total" if event["is_total"] else "value"
        altered = rows[0] | {column: str(Decimal(rows[0][column] or 0) + 1), "verdict": "verified"}
        for altered_rows in (rows[1:], [altered, *rows[1:]]):
            report.counts["mutations of responses"] += 1
            if not find_aged_violation(answers, event, altered_rows):
                report.violations["checker"].append(f"`aged` accepts an altered {event['file']}")


def check_files(directory: Path, shard: Shard, report: Report) -> None:
    """Adds to `report` the part of `shard` in the `record` directory of a run."""
    events = list(read_events(directory / "events.jsonl"))
    for event in events:
        if event["event"] == "agreement":
            check_agreement(directory, event, shard, report)
    if aged_events := [event for event in events if event["event"] == "aged_response"]:
        answers = Answers(directory.parent / "deployment")
        for event in aged_events[shard.number :: shard.total_count]:
            check_aged_response(directory, event, answers, report)
