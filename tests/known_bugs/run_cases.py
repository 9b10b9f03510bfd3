#!/usr/bin/env python3
"""Runs the expected failures of known-issues/ on real processes.

Each script asserts the right behaviour. It exits with 1 if it observes its bug, with 0 if it does
not, and with 2 if its setup fails. This program fails if a `steady` or `slow` case does not show
its bug, so that the list of known issues cannot go out of date.

The kind `fixed` is the cases of fixed bugs in cases.txt, which must pass. The id of such a case is
its script's name and its arguments, joined by hyphens.
"""

import argparse
import fnmatch
import os
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parents[1]
TIMEOUT_S = 1800
STEADY_ATTEMPT_COUNT = 3
KINDS = ["steady", "intermittent", "slow", "fixed"]
FAULT_RESULT = "shows its bug"
PASS_RESULT = "passes"


@dataclass
class Case:
    id: str
    kind: str
    command: list[str]


def read_cases() -> list[Case]:
    lines = (DIRECTORY / "cases.txt").read_text().splitlines()
    rows = [line.split() for line in lines if line and not line.startswith("#")]
    cases = [
        Case("-".join([Path(row[0]).stem, *row[1:]]).replace("_", "-"), "fixed", row)
        for row in rows
    ]
    for path in sorted((REPOSITORY / "known-issues").glob("*.toml")):
        for case in tomllib.loads(path.read_text()).get("cases", []):
            cases.append(Case(case["id"], case["kind"], case["command"].split()))
    for case in cases:
        if case.kind == "intermittent" and case.command[0].endswith("simulated_scenario.py"):
            sys.exit(f"{case.id} is a deterministic simulation, expected the kind `slow`")
    return cases


def run_script(command: list[str], log_path: Path) -> str:
    environment = {
        **os.environ,
        "PASTNET_BINARY": os.environ.get("PASTNET", str(REPOSITORY / "target/release/pastnet")),
        "PASTNET_SOURCE": str(REPOSITORY),
        "PYTHONPATH": str(DIRECTORY / "helpers"),
        "PYTHONDONTWRITEBYTECODE": "1",
    }
    command = [str(DIRECTORY / command[0]), *command[1:]]
    with log_path.open("w") as log:
        exit_code = subprocess.run(
            ["timeout", "--kill-after=60", str(TIMEOUT_S), sys.executable, *command],
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            check=False,
        ).returncode
    # Python also exits with 1 for an uncaught exception.
    if exit_code == 1 and b"Traceback (most recent call last)" not in log_path.read_bytes():
        return FAULT_RESULT
    return "SETUP FAILED" if exit_code else PASS_RESULT


def run_case(case: Case, log_directory: Path) -> bool:
    """Returns False if the result must fail the run."""
    is_steady = case.kind == "steady"
    for _ in range(STEADY_ATTEMPT_COUNT if is_steady else 1):
        start_time = time.monotonic()
        result = run_script(case.command, log_directory / f"{case.id}.log")
        print(f"{result:13} {time.monotonic() - start_time:4.0f} s  {case.id}", flush=True)
        if result == (PASS_RESULT if case.kind == "fixed" else FAULT_RESULT):
            return True
    return case.kind == "intermittent" and result == PASS_RESULT


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", help="ids, such as 'recovery-*'")
    parser.add_argument("--jobs", type=int, default=1, help="cases that run at once")
    parser.add_argument(
        "--kind",
        action="append",
        choices=KINDS,
        help="repeatable; the default is `steady`, or every kind if an id is given",
    )
    parser.add_argument("--log-directory", type=Path, default=REPOSITORY / "target/known-bugs")
    options = parser.parse_args()
    kinds = options.kind or (KINDS if options.patterns else ["steady"])
    cases = [
        case
        for case in read_cases()
        if case.kind in kinds
        and any(fnmatch.fnmatch(case.id, pattern) for pattern in options.patterns or ["*"])
    ]
    if not cases:
        sys.exit(f"no case matches {options.patterns}")
    cases.sort(key=lambda case: case.kind != "slow")
    options.log_directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(options.jobs) as executor:
        results = list(executor.map(lambda case: run_case(case, options.log_directory), cases))
    failed_ids = [case.id for case, is_ok in zip(cases, results, strict=True) if not is_ok]
    if failed_ids:
        sys.exit(f"{failed_ids} had an unexpected result; see {options.log_directory}")


if __name__ == "__main__":
    main()
