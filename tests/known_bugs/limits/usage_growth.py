"""Beside one injecting member, ordinary faults must not make the honest members' resource use grow.

It runs usage-growth.toml on real processes, for about 16 minutes.
"""

import json
import subprocess
from pathlib import Path

from harness import BINARY, check_condition, run_main


def main():
    command = [BINARY, "scenario", Path(__file__).with_name("usage-growth.toml"), "--json"]
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
    check_condition(
        not report["missed_expectations"],
        f"missed: {report['missed_expectations']}; peaks by third: {report['peak_usage']}",
    )


run_main(main)
