"""Simulates scenarios, and checks each history with both checkers and the expected failures."""

import argparse
import gc
import json
import os
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from history import load_scenario_history
from rules import check_history

EXPECTED_FAILURES_PATH = Path(__file__).parent.parent / "expected-failures.toml"


def list_failures(binary: str, path: Path) -> tuple[list[str], float]:
    """Returns each failure of the scenario at `path` as `KEY: detail`, and the duration in s."""
    # The history holds millions of tuples and no garbage cycles.
    gc.disable()
    start_s = time.monotonic()
    with tempfile.NamedTemporaryFile(suffix=".jsonl") as history_file:
        result = subprocess.run(
            [binary, "scenario", path, "--simulate", "--json", "--history", history_file.name],
            capture_output=True,
            text=True,
            check=False,
        )
        if not result.stdout:
            return [f"error: {result.stderr[-2000:]}"], time.monotonic() - start_s
        second_report = check_history(load_scenario_history(Path(history_file.name)))
    report = json.loads(result.stdout)
    violations = {violation["rule"]: violation["detail"] for violation in report["violations"]}
    failures = [
        *(f"{rule}: {detail}" for rule, detail in violations.items()),
        *(f"python.{rule}: {details[0]}" for rule, details in second_report.violations.items()),
        *report["missed_expectations"],
    ]
    return failures, time.monotonic() - start_s


def count_sensors(path: Path) -> int:
    return sum(group.get("count", 1) for group in tomllib.loads(path.read_text())["sensors"])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", type=Path, nargs="+", help="scenario files")
    parser.add_argument("--binary", required=True, help="the pastnet executable")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    entries = tomllib.loads(EXPECTED_FAILURES_PATH.read_text())
    failed_names, passed_names = [], []
    with ProcessPoolExecutor(arguments.jobs, max_tasks_per_child=1) as pool:
        names = {
            pool.submit(list_failures, arguments.binary, path): path.stem
            for path in sorted(arguments.paths, key=count_sensors, reverse=True)
        }
        for future in as_completed(names):
            name, (failures, duration_s) = names[future], future.result()
            expected_keys = set(entries.get(name, {}).get("fails", []))
            keys = {failure.split(":")[0] for failure in failures}
            outcome = "FAILED" if keys - expected_keys else "expected failure" if keys else "passed"
            print(f"{name}: {outcome} in {duration_s:.0f} s", *failures, sep="\n  ", flush=True)
            failed_names += [name] if keys - expected_keys else []
            passed_names += [f"{name} ({key})" for key in sorted(expected_keys - keys)]
    for name in passed_names:
        print(f"UNEXPECTED PASS of {name}: find out why, then update {EXPECTED_FAILURES_PATH.name}")
    print(f"{len(names)} scenarios, {len(failed_names)} failed", *failed_names)
    return 1 if failed_names else 0


if __name__ == "__main__":
    sys.exit(main())
