#!/usr/bin/env python3
"""Prints where a scenario's time went, from the outputs of `extract.py` and `sample.py`."""

import argparse
import json
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from statistics import mean
from typing import Any

# A frame to its origin, and for each of six other members a value and its own witnesses.
LEAST_BYTES_PER_READING = 60
TAIL_CELL_COUNT = 4
NEVER_S = 1e9
PROFILE_NAMES = {256: "narrow", 512: "satellite", 1000: "cellular"}


@dataclass
class Station:
    uplink_kbit: int = 0
    faults: list[str] = field(default_factory=list)
    samples: list[dict[str, float]] = field(default_factory=list)

    def measure_shares(self, start_s: float, end_s: float) -> dict[str, float] | None:
        """Returns each resource's busy share of the range, or None if the station was off."""
        samples = [sample for sample in self.samples if start_s <= sample["time_s"] <= end_s]
        if len(samples) < 2:
            return None
        rates = {
            key: (samples[-1][key] - value) / (samples[-1]["time_s"] - samples[0]["time_s"])
            for key, value in samples[0].items()
        }
        return {
            "computing": rates["cpu_s"],
            "in fsync": rates["fsync_s"],
            "sending to peers": rates["peer_bytes"] / (125 * self.uplink_kbit),
            "sending to readers": rates["reader_bytes"] / (125 * self.uplink_kbit),
        }

    def measure_spool_delay(self, start_s: float) -> float:
        """Returns the time until under 1% of the spool's peak was left."""
        samples = [sample for sample in self.samples if sample["time_s"] >= start_s]
        peak = max(sample["spooled_frames"] for sample in samples)
        return next(
            (
                sample["time_s"] - start_s
                for sample in samples
                if sample["spooled_frames"] <= peak / 100
            ),
            math.inf,
        )


def read_stations(paths: list[Path]) -> dict[str, Station]:
    stations: dict[str, Station] = defaultdict(Station)
    for entry in (json.loads(line) for path in paths for line in path.read_text().splitlines()):
        station = stations[entry.pop("station")]
        if "link" in entry:
            station.uplink_kbit, station.faults = entry["link"]["uplink_kbit"], entry["faults"]
        else:
            station.samples.append(entry)
    return stations


def format_seconds(time_s: float) -> str:
    return f"{time_s:.1f}" if time_s < NEVER_S else "never"


def get_percentile(values: list[float], rank: int) -> float:
    return sorted(values)[(len(values) * rank - 1) // 100]


def print_table(header: list[str], rows: list[list[str]]) -> None:
    for cells in [header, ["---"] * len(header), *rows]:
        print("| " + " | ".join(cells) + " |")
    print()


def format_progress(name: str, times_s: list[float]) -> list[str]:
    return [name, *(format_seconds(get_percentile(times_s, rank)) for rank in (50, 90, 100))]


def print_shares(stations: list[Station], start_s: float, end_s: float) -> None:
    shares = [share for station in stations if (share := station.measure_shares(start_s, end_s))]
    for share in shares:
        share["waiting"] = max(0, 1 - sum(share.values()))
    columns = {name: [share[name] for share in shares] for name in shares[0]}
    rows = [
        [name, f"{mean(values):.1%}", f"{get_percentile(values, 90):.1%}", f"{max(values):.1%}"]
        for name, values in columns.items()
    ]
    print_table(
        [f"Share of {end_s - start_s:.0f} s", "Mean station", "90th percentile", "Largest"], rows
    )


def describe_members(members: list[Station], start_s: float, end_s: float) -> list[str]:
    links = Counter(PROFILE_NAMES[member.uplink_kbit] for member in members)
    shares = [share for member in members if (share := member.measure_shares(start_s, end_s))]
    return [
        ", ".join(f"{count} {name}" for name, count in sorted(links.items())),
        ", ".join(fault for member in members for fault in member.faults) or "none",
        f"{max(share['sending to peers'] + share['sending to readers'] for share in shares):.0%}",
    ]


def print_requests(
    requests: dict[str, Any], cells: list[list[Station]], stations: list[Station]
) -> None:
    print(
        f"{requests['count']} scored readings, "
        f"{requests['phases']['seen']['timely']:.3%} seen within 60 s.\n"
    )
    rows = [
        [name, *(format_seconds(delay[key]) for key in ("p50", "p99"))]
        for name, delay in requests["phases"].items()
    ]
    print_table(["Phase of a reading, s", "Median", "p99"], rows)
    tails = {int(cell): delay["p99"] for cell, delay in requests["cells"].items()}
    print_table(
        ["Cells, s", "Half", "90%", "Last"],
        [format_progress("p99 until seen", list(tails.values()))],
    )
    print_shares(stations, *requests["range_s"])
    last_cells = sorted(tails, key=tails.__getitem__)[-TAIL_CELL_COUNT:]
    rows = [
        [format_seconds(tails[cell]), *describe_members(cells[cell], *requests["range_s"])]
        for cell in last_cells
    ]
    print_table(["Last cells: p99, s", "Links", "Faults", "Busiest uplink"], rows)


def compute_drain_limit(reading_count: float, outage_s: float, members: list[Station]) -> float:
    """Returns the drain time if each backlog or fresh reading costs the uplinks the least bytes."""
    bytes_per_s = sum(
        125 * member.uplink_kbit for member in members if "crash" not in member.faults
    )
    return reading_count / (bytes_per_s / LEAST_BYTES_PER_READING - reading_count / outage_s)


def print_drain(
    drain: dict[str, Any], stride: int, cells: list[list[Station]], stations: list[Station]
) -> None:
    start_s, end_s = drain["range_s"]
    results = {int(cell): result for cell, result in drain["cells"].items()}
    count, unseen_count = (
        sum(result[key] for result in results.values()) for key in ("count", "unseen")
    )
    print(
        f"{count} scored readings of an outage of {end_s - start_s:.0f} s, "
        f"of which {unseen_count} were not seen.\n"
    )
    limits = {
        cell: compute_drain_limit(stride * result["count"], end_s - start_s, cells[cell])
        for cell, result in results.items()
    }
    seen_s = [result["seen"] for result in results.values()]
    rows = [
        format_progress(
            "Stations: spool 99% empty",
            [it.measure_spool_delay(end_s) for it in stations if "crash" not in it.faults],
        ),
        format_progress("Cells: all saved", [result["saved"] for result in results.values()]),
        format_progress("Cells: all seen", seen_s),
        format_progress("Cells: limit", list(limits.values())),
    ]
    print_table(["Drain, s", "Half", "90%", "Last"], rows)
    print_shares(stations, end_s, end_s + get_percentile(seen_s, 90))
    rows = [
        [
            f"{result['seen']:.0f}",
            f"{limits[cell]:.0f}",
            *describe_members(cells[cell], end_s, end_s + result["seen"]),
        ]
        for cell, result in sorted(results.items(), key=lambda item: item[1]["seen"])[
            -TAIL_CELL_COUNT:
        ]
    ]
    print_table(["Last cells: all seen, s", "Limit", "Links", "Faults", "Busiest uplink"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phases", type=Path, help="the output of extract.py")
    parser.add_argument("samples", type=Path, nargs="+", help="the outputs of sample.py")
    options = parser.parse_args()
    phases, stations = json.loads(options.phases.read_text()), read_stations(options.samples)
    cells = [[stations[name] for name in members] for members in phases["members"]]
    print_requests(phases["requests"], cells, list(stations.values()))
    if phases["drain"]:
        print_drain(phases["drain"], phases["stride"], cells, list(stations.values()))
    peak_bytes = max(
        sample["resident_bytes"] for station in stations.values() for sample in station.samples
    )
    print(f"The largest station had {peak_bytes / 1e6:.0f} MB.")


if __name__ == "__main__":
    main()
