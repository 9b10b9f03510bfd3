"""Figures with their limits, and the Markdown table that compares them across ages."""

from dataclasses import dataclass
from math import inf


@dataclass(frozen=True)
class Figure:
    """One measurement at one age. `value` is infinite after a timeout."""

    event: str
    unit: str
    value: float
    limit: float = inf
    # The most that `value` may be, as a multiple of its value at the first age.
    max_growth: float = inf


def format_value(value: float) -> str:
    if value == inf:
        return "timeout"
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def is_within_limits(figures: list[Figure]) -> bool:
    return all(
        figure.value < inf
        and figure.value <= figure.limit
        and (figure.max_growth == inf or figure.value <= figure.max_growth * figures[0].value)
        for figure in figures
    )


def format_table(columns: dict[str, list[Figure]]) -> str:
    """Returns a row for each event and unit, with a column for each key of `columns`."""
    rows: dict[tuple[str, str], dict[str, Figure]] = {}
    for column, figures in columns.items():
        for figure in figures:
            rows.setdefault((figure.event, figure.unit), {})[column] = figure
    lines = [["Event", "Unit", *columns, "Limit", "Result"], ["---"] * (len(columns) + 4)]
    for (event, unit), cells in rows.items():
        last = list(cells.values())[-1]
        limits = [format_value(last.limit)] * (last.limit < inf)
        limits += [f"{last.max_growth} times the first"] * (last.max_growth < inf)
        result = "met" if is_within_limits(list(cells.values())) else "**missed**"
        values = [format_value(cells[name].value) if name in cells else "" for name in columns]
        lines.append([event, unit, *values, "; ".join(limits), result if limits else ""])
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)
