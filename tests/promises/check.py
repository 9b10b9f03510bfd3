"""Checks a recorded history against the promises. Exits with 0 only if none is violated."""

import argparse
import gc
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from file_rules import check_files
from history import Shard, load_events, load_record, load_scenario_history, read_events
from mutations import MUTATIONS, find_undetected_mutations
from rules import Report, check_history


def check_shard(arguments: argparse.Namespace, shard: Shard) -> Report:
    """The first shard also reports the recorder's own findings, and tests the checker."""
    # The history holds millions of tuples and no garbage cycles.
    gc.disable()
    path = arguments.path
    history = load_record(path / "record", shard) if path.is_dir() else load_scenario_history(path)
    if arguments.outages:
        load_events(read_events(arguments.outages), history)
    if shard.number:
        history.failures.clear()
    report = check_history(history)
    if arguments.mutations and not shard.number:
        try:
            undetected = find_undetected_mutations(history)
            report.counts["mutations detected"] = len(MUTATIONS) - len(undetected)
        except (StopIteration, ValueError) as error:
            undetected = [f"any mutation, for lack of an intact sensor: {error!r}"]
        for description in undetected:
            report.violations["checker"].append(f"it does not detect: {description}")
    if path.is_dir():
        check_files(path / "record", shard, report)
    return report


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "path", type=Path, help="the directory of record.py, or a scenario's history file"
    )
    parser.add_argument(
        "--outages",
        type=Path,
        help="JSON Lines of `outage` events, for partitions and power losses caused from outside",
    )
    parser.add_argument("--mutations", action="store_true", help="also test the checker itself")
    parser.add_argument("--examples", type=int, default=5, help="violations to print per rule")
    parser.add_argument("--jobs", type=int, default=1, help="processes that check a directory")
    arguments = parser.parse_args()
    job_count = arguments.jobs if arguments.path.is_dir() else 1
    shards = [Shard(number, job_count) for number in range(job_count)]
    report = Report()
    with ProcessPoolExecutor(job_count) as executor:
        for part in executor.map(partial(check_shard, arguments), shards):
            report.counts.update(part.counts)
            for rule, details in part.violations.items():
                report.violations[rule] += details
    for name, count in sorted(report.counts.items()):
        print(f"{count:>12,} {name}")
    for rule, details in report.violations.items():
        print(f"VIOLATED {rule}: {len(details)}", *details[: arguments.examples], sep="\n  ")
    if report.violations:
        return 1
    print("No promise is violated.")
    if arguments.mutations:
        print(f"The checker detects all {len(MUTATIONS)} mutations.")
    return 0


if __name__ == "__main__":
    sys.exit(main())
