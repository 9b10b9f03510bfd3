"""After the audit has rebuilt a damaged snapshot, replaying a Delta log's entries must give the files of its checkpoint.

control: no snapshot is damaged.
"""

import json

from archive_writers import (
    get_archive_root,
    kill_process,
    start_cell_without_gateway,
    start_gateway,
    wait_for_setup,
)
from archives import get_archive_path
from harness import IS_CONTROL, check_condition, run_main


def count_replayed_rows(log_directory):
    row_counts = {}
    for path in sorted(log_directory.glob("*.json")):
        for action in map(json.loads, path.read_text().splitlines()):
            if "add" in action:
                row_counts[action["add"]["path"]] = json.loads(action["add"]["stats"])["numRecords"]
            elif "remove" in action:
                row_counts.pop(action["remove"]["path"], None)
    return sum(row_counts.values())


def main():
    cluster = start_cell_without_gateway()
    cluster.start_fleet()
    gateway, history = start_gateway(cluster), get_archive_root(cluster) / "history"
    log_directory = history / "snapshot/_delta_log"
    wait_for_setup((log_directory / f"{2:020}.json").exists, "snapshot 2")
    kill_process(gateway)
    audit = ("audit", "--archive", get_archive_path(cluster))
    cluster.run_command(*audit, check=False)
    if not IS_CONTROL:
        max(history.glob("snapshots/*.parquet")).write_bytes(b"PAR1")
    cluster.run_command(*audit, check=False)
    cluster.run_command(*audit)
    row_count = count_replayed_rows(log_directory)
    check_condition(row_count == 1, f"replaying `snapshot` gives {row_count} rows; expected 1")


run_main(main)
