"""A scenario must meet its expectations in the simulator.

Usage: simulated_scenario.py PATH [--seed N...], with a path relative to the repository

A change of timing draws each seed anew, so a bug that only some seeds show needs several.
"""

import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import BINARY, check_condition, run_main


def list_failures(flags: list[str]) -> list:
    path = Path(os.environ["PASTNET_SOURCE"], sys.argv[1])
    command = [BINARY, "scenario", str(path), "--simulate", "--json", *flags]
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    return [(flags, it) for it in report["violations"][:5] + report["missed_expectations"]]


def main() -> None:
    runs = [["--seed", seed] for seed in sys.argv[3:]] or [[]]
    with ThreadPoolExecutor(os.cpu_count()) as executor:
        failures = [failure for run in executor.map(list_failures, runs) for failure in run]
    check_condition(not failures, f"violations and missed expectations: {failures}")


run_main(main)
