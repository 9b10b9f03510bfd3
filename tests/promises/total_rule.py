"""The rule `total`: a site's volume is the integral of its verified rows in the final answer."""

from collections import Counter
from decimal import Decimal
from itertools import pairwise

from history import DERIVED_VARIABLE, Answer, Row, SensorHistory, Total

# A total is rounded to six decimal places.
TOLERANCE = Decimal("0.0000005")


def get_rate(row: Row, channel: int | None) -> Decimal | None:
    if channel is not None:
        return Decimal(row.reading.values[channel])
    derived = (item for item in row.corrections if item.variable == DERIVED_VARIABLE)
    return next((item.corrected_value for item in derived), None)


def integrate_rows(total: Total, rows: list[Row], cuts_ms: list[int]) -> tuple[Decimal, int]:
    """Returns the volume and the covered time by docs/spec/exhibit-format.md, section Totals."""
    volume, covered_ms = Decimal(0), 0
    times_ms = [*(row.reading.timestamp_ms for row in rows), total.to_ms]
    for row, (time_ms, next_ms) in zip(rows, pairwise(times_ms), strict=True):
        later_cuts_ms = (cut_ms for cut_ms in cuts_ms if cut_ms > time_ms)
        end_ms = min(next_ms, time_ms + total.sample_period_ms * 3 // 2, *later_cuts_ms)
        duration_ms, rate = end_ms - max(time_ms, total.from_ms), get_rate(row, total.channel)
        if rate is not None and duration_ms > 0:
            volume += rate * duration_ms / 1000
            covered_ms += duration_ms
    return volume, covered_ms


def find_total_violation(
    total: Total, answer: Answer, sensor: SensorHistory, counts: Counter[str]
) -> str | None:
    """Describes how `total` contradicts the final `answer`. An unsettled one may lack readings."""
    rows = [
        row
        for row in answer.rows
        if row.verdict == "verified" and row.reading.timestamp_ms < total.to_ms
    ]
    exclusions = [record.lifetime for record in sensor.series_records if record.kind == "exclude"]
    cuts = sensor.declarations + sensor.service_ends + exclusions * (total.channel is None)
    cuts = [record for record in cuts if record.is_possible(answer)]
    if not all(record.is_certain(answer) for record in cuts):
        counts["totals not checked, because a record is unacknowledged"] += 1
        return None
    cuts_ms = [time_ms for record in cuts for time_ms in (record.compromise_ms, record.stored_ms)]
    volume, covered_ms = integrate_rows(total, rows, cuts_ms)
    detail = f"{total}; expected {volume} over {covered_ms} ms"
    if not total.is_settled and total.covered_ms < covered_ms:
        counts["totals compared with bounds"] += 1
        rates = [rate for row in rows if (rate := get_rate(row, total.channel)) is not None]
        low, high = (rate * total.covered_ms / 1000 for rate in (min(rates), max(rates)))
        return None if low - TOLERANCE <= total.volume <= high + TOLERANCE else detail
    counts["totals compared exactly"] += 1
    expected = [(volume, covered_ms)]
    if not total.is_settled:
        # While the last reading is pending, the one before it can hold until the range's end.
        expected.append(integrate_rows(total, rows[:-1], cuts_ms))
    is_equal = any(
        abs(total.volume - volume) <= TOLERANCE and total.covered_ms == covered_ms
        for volume, covered_ms in expected
    )
    return None if is_equal else detail
