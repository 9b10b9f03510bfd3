"""The scenario NAME.toml of this directory must meet its expectations in the simulator.

Usage: simulated_scenario.py NAME
"""

import json
import subprocess
import sys
from pathlib import Path

from harness import BINARY, check_condition, run_main


def main() -> None:
    path = Path(__file__).with_name(f"{sys.argv[1]}.toml")
    command = [BINARY, "scenario", str(path), "--simulate", "--json"]
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    failures = report["violations"][:5] + report["missed_expectations"]
    check_condition(not failures, f"violations and missed expectations: {failures}")


run_main(main)
