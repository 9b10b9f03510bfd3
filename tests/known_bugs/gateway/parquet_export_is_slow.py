"""The gateway's Parquet file of one sensor's decade must take at most MAX_RATIO times as long as DuckDB's.

It runs benchmarks/history_table.py on an aged deployment. $HISTORY_BUILDER is the example `build_history`.
"""

import os
import re
import subprocess
import sys
import tempfile

from harness import BINARY, check_condition, log_message, run_main

MAX_RATIO = 3
BUILDER_OPTIONS = ["--shape=long", "--cells=1", "--sensors=3", "--full-sensors=1"]


def main():
    benchmark = os.path.join(os.environ["PASTNET_SOURCE"], "benchmarks", "history_table.py")
    with tempfile.TemporaryDirectory(dir=os.environ.get("PROMISE_WORK_DIRECTORY")) as directory:
        deployment = os.path.join(directory, "deployment")
        subprocess.run([os.environ["HISTORY_BUILDER"], deployment, *BUILDER_OPTIONS], check=True)
        table = subprocess.check_output([sys.executable, benchmark, BINARY, deployment], text=True)
    log_message(table)
    row = re.search(r"One sensor's .* rows as Parquet .*", table)[0]
    gateway_s, duckdb_s, _ = map(float, re.findall(r"\| ([\d.]+) s", row))
    check_condition(
        gateway_s <= MAX_RATIO * duckdb_s,
        f"the gateway takes {gateway_s} s, and DuckDB {duckdb_s} s",
    )


run_main(main)
