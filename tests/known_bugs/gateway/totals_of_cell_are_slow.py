"""The gateway's totals of a cell up to its last closed day must take at most MAX_RATIO times as long as DuckDB's or ClickHouse's sums.

It runs benchmarks/history_table.py on an aged deployment. $HISTORY_BUILDER is the example `build_history`.
"""

import os
import re
import subprocess
import sys
import tempfile

from harness import BINARY, check_condition, log_message, run_main

MAX_RATIO = 0.5
BUILDER_OPTIONS = ["--shape=wide", "--days=12", "--sensors=120", "--full-sensors=120"]


def main():
    benchmark = os.path.join(os.environ["PASTNET_SOURCE"], "benchmarks", "history_table.py")
    with tempfile.TemporaryDirectory(dir=os.environ.get("PROMISE_WORK_DIRECTORY")) as directory:
        deployment = os.path.join(directory, "deployment")
        subprocess.run([os.environ["HISTORY_BUILDER"], deployment, *BUILDER_OPTIONS], check=True)
        table = subprocess.check_output([sys.executable, benchmark, BINARY, deployment], text=True)
    log_message(table)
    ratio = float(re.search(r"Monthly totals .* \| ([\d.]+) \|", table)[1])
    check_condition(
        ratio <= MAX_RATIO, f"the gateway takes {ratio} times as long as the faster peer"
    )


run_main(main)
