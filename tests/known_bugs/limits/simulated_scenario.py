"""A scenario must meet its expectations in the simulator.

Usage: simulated_scenario.py PATH [--seed N], with a path relative to the repository
"""

import json
import os
import subprocess
import sys
from pathlib import Path

from harness import BINARY, check_condition, run_main


def main() -> None:
    path = Path(os.environ["PASTNET_SOURCE"], sys.argv[1])
    command = [BINARY, "scenario", str(path), "--simulate", "--json", *sys.argv[2:]]
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    failures = report["violations"][:5] + report["missed_expectations"]
    check_condition(not failures, f"violations and missed expectations: {failures}")


run_main(main)
