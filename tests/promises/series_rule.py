"""The rule `series`: rows show every acknowledged rating and annotation, and nothing else."""

from decimal import Decimal
from itertools import combinations

from history import (
    DERIVED_VARIABLE,
    RATING_STAGE_SPAN,
    STAGE_VARIABLE,
    ZERO_FLOW_STAGE,
    Answer,
    Correction,
    Row,
    SeriesRecord,
)


def compute_corrections(row: Row, records: list[SeriesRecord]) -> tuple[Correction, ...]:
    """Applies docs/spec/series-format.md to the stage, which is the first value of `row`."""
    records = [r for r in records if r.from_ms <= row.reading.timestamp_ms < r.to_ms]
    if not records:
        return ()
    rating = shift = None
    for record in sorted(records, key=lambda record: record.from_ms):
        if record.kind == "rating":
            rating, shift = record, None
        elif record.kind == "shift":
            shift = record
    kinds = {record.kind for record in records}
    words = {record.value for record in records if record.kind == "flag"}
    words |= kinds & {"offset"} | ({"excluded"} if "exclude" in kinds else set())
    offset = sum(Decimal(record.value) for record in records if record.kind == "offset")
    stage = Decimal(row.reading.values[0])
    is_corrected = row.received_at_ms is not None and "exclude" not in kinds
    corrections = []
    if words:
        corrected = stage + offset if is_corrected else None
        corrections.append(Correction(STAGE_VARIABLE, stage, frozenset(words), corrected))
    if rating:
        slope = Decimal(rating.value)
        number = slope * (stage + Decimal(shift.value if shift else 0) - ZERO_FLOW_STAGE)
        corrected = number + slope * offset if is_corrected else None
        qualifier = frozenset(words | {"shifted"} if shift else words)
        if 0 <= number <= slope * RATING_STAGE_SPAN:
            corrections.append(Correction(DERIVED_VARIABLE, number, qualifier, corrected))
        else:
            # Only a captured station invents such a stage.
            qualifier |= {"outside_rating"}
            corrections.append(Correction(DERIVED_VARIABLE, None, qualifier, None))
    return tuple(corrections)


def list_required_records(answer: Answer, records: list[SeriesRecord]) -> list[SeriesRecord]:
    return [r for r in records if answer.is_complete and r.lifetime.is_certain(answer)]


def find_series_violation(answer: Answer, records: list[SeriesRecord]) -> str | None:
    """Describes the first row that no permitted set of the sensor's `records` explains.

    A record whose command or withdrawal overlaps the answer is optional. So is every earlier record
    in a failed answer, whose reader may have an old registry.
    """
    required = list_required_records(answer, records)
    optional = [
        record
        for record in records
        if record not in required
        and record.lifetime.start_ms <= answer.end_ms
        and (record.lifetime.is_possible(answer) or not answer.is_complete)
    ]
    applied = required
    for row in answer.rows:
        if row.corrections == compute_corrections(row, applied):
            continue
        subsets = (s for count in range(len(optional) + 1) for s in combinations(optional, count))
        for subset in subsets:
            applied = [*required, *subset]
            if row.corrections == compute_corrections(row, applied):
                break
        else:
            return f"{row}; expected {compute_corrections(row, required)}, or with {optional}"
    return None
