"""Simulates scenarios, and checks each history with both checkers and the expected failures."""

import argparse
import gc
import json
import math
import os
import re
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import FIRST_COMPLETED, Future, ProcessPoolExecutor, wait
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from history import load_scenario_history
from rules import check_history

EXPECTED_FAILURES_PATH = Path(__file__).parent.parent / "expected-failures.toml"
# A scenario with more samples runs only on its own seed.
MAX_REPEATED_SAMPLE_COUNT = 50_000
UNIT_SECONDS = {"ms": 0.001, "s": 1, "m": 60, "h": 3600, "d": 86400}


class Failure(NamedTuple):
    """A rule with its number of violations, or an `[expect]` key with its measured value."""

    key: str
    value: float
    detail: str


def parse_miss(miss: str) -> Failure:
    key, detail = miss.split(": ", 1)
    number = re.match(r"[\d.]+", detail)
    return Failure(key, float(number[0]) if number else math.inf, detail)


def list_failures(binary: str, path: Path, seed: int) -> tuple[list[Failure], float]:
    """Returns the failures of the scenario at `path` under `seed`, and the duration in s."""
    # The history holds millions of tuples and no garbage cycles.
    gc.disable()
    start_s = time.monotonic()
    with tempfile.NamedTemporaryFile(suffix=".jsonl") as history_file:
        flags = ["--simulate", "--json", f"--seed={seed}", "--history", history_file.name]
        result = subprocess.run(
            [binary, "scenario", path, *flags], capture_output=True, text=True, check=False
        )
        if not result.stdout:
            return [Failure("error", 1, result.stderr[-2000:])], time.monotonic() - start_s
        second_report = check_history(load_scenario_history(Path(history_file.name)))
    report = json.loads(result.stdout)
    examples = {violation["rule"]: violation["detail"] for violation in report["violations"]}
    failures = [
        *(Failure(rule, report["violation_counts"][rule], text) for rule, text in examples.items()),
        *(
            Failure(f"python.{rule}", len(details), details[0])
            for rule, details in second_report.violations.items()
        ),
        *map(parse_miss, report["missed_expectations"]),
    ]
    return failures, time.monotonic() - start_s


def parse_seconds(text: str) -> float:
    parts = re.findall(r"([\d.]+) *(ms|[smhd])", text)
    return sum(float(number) * UNIT_SECONDS[unit] for number, unit in parts)


def count_samples(scenario: dict[str, Any]) -> float:
    rates = (
        group.get("count", 1) / parse_seconds(group.get("sample_period", "10s"))
        for group in scenario["sensors"]
    )
    return float(sum(rates) * parse_seconds(scenario["duration"]))


@dataclass
class ScenarioRuns:
    """The runs of one scenario, on consecutive seeds from its own."""

    path: Path
    scenario: dict[str, Any]
    # The scenario's table in the expected failures, or an empty one.
    entry: dict[str, Any]
    started_count: int = 0
    finished_count: int = 0
    failed_keys: set[str] = field(default_factory=set)

    def count_required_seeds(self, seed_count: int) -> int:
        """A file that states its seed reproduces one schedule, which no other seed has."""
        is_small = count_samples(self.scenario) <= MAX_REPEATED_SAMPLE_COUNT
        is_repeated = is_small and self.scenario.get("faults") and "seed" not in self.scenario
        return seed_count if is_repeated else 1

    def add_result(self, failures: list[Failure]) -> bool:
        """Returns whether the entry allows all of a run's `failures`."""
        self.finished_count += 1
        self.failed_keys.update(failure.key for failure in failures)
        bounds = self.entry.get("fails", {})
        return all(
            key in bounds and (value >= bounds[key] if key[:4] == "min_" else value <= bounds[key])
            for key, value, _ in failures
        )

    def list_passed_keys(self) -> list[str]:
        """Returns the keys of the entry that no run has failed."""
        return sorted(self.entry.get("fails", {}).keys() - self.failed_keys)

    def needs_further_seed(self) -> bool:
        has_seeds = self.finished_count == self.started_count < self.entry.get("seed_count", 1)
        return has_seeds and bool(self.list_passed_keys())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", type=Path, nargs="+", help="scenario files")
    parser.add_argument("--binary", required=True, help="the pastnet executable")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--seed-count", type=int, default=1, help="seeds of each fault scenario")
    arguments = parser.parse_args()
    entries = tomllib.loads(EXPECTED_FAILURES_PATH.read_text())
    all_runs = [
        ScenarioRuns(path, tomllib.loads(path.read_text()), entries.get(path.stem, {}))
        for path in arguments.paths
    ]
    problems = []
    pending: dict[Future[tuple[list[Failure], float]], tuple[ScenarioRuns, int]] = {}
    with ProcessPoolExecutor(arguments.jobs, max_tasks_per_child=1) as pool:

        def start_run(runs: ScenarioRuns) -> None:
            seed = runs.scenario.get("seed", 0) + runs.started_count
            runs.started_count += 1
            pending[pool.submit(list_failures, arguments.binary, runs.path, seed)] = runs, seed

        for runs in sorted(all_runs, key=lambda runs: count_samples(runs.scenario), reverse=True):
            for _ in range(runs.count_required_seeds(arguments.seed_count)):
                start_run(runs)
        while pending:
            for future in wait(pending, return_when=FIRST_COMPLETED).done:
                (runs, seed), (failures, duration_s) = pending.pop(future), future.result()
                name, outcome = f"{runs.path.stem} with seed {seed}", "passed"
                if not runs.add_result(failures):
                    outcome = "FAILED"
                    problems.append(f"FAILED: {name}")
                elif failures:
                    outcome = "expected failure"
                lines = (f"{key} = {value:g}: {detail}" for key, value, detail in failures)
                print(f"{name}: {outcome} in {duration_s:.0f} s", *lines, sep="\n  ", flush=True)
                if runs.needs_further_seed():
                    start_run(runs)
    problems += [
        f"UNEXPECTED PASS of {key} in {runs.path.stem}: find out why, then update its entry"
        for runs in all_runs
        for key in runs.list_passed_keys()
    ]
    run_count = sum(runs.finished_count for runs in all_runs)
    summary = f"{len(all_runs)} scenarios, {run_count} runs, {len(problems)} failed"
    print(*problems, summary, sep="\n")
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
