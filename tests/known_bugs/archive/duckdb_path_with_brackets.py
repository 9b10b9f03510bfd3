"""`views/duckdb.sql` must open a history table whose path has square brackets. control: it has none."""

import duckdb

from archive_writers import (
    get_archive_root,
    kill_process,
    start_cell_without_gateway,
    start_gateway,
    wait_for_setup,
)
from harness import IS_CONTROL, check_condition, require_condition, run_main
from history_table import open_history_table


def main():
    name = "basin 2027" if IS_CONTROL else "basin [2027]"
    cluster = start_cell_without_gateway()
    gateway = start_gateway(cluster, f'archive = "{name}"\n')
    first_entry = get_archive_root(cluster, name) / f"history/snapshot/_delta_log/{0:020}.json"
    wait_for_setup(first_entry.exists, "snapshot 0")
    kill_process(gateway)
    try:
        connection = require_condition(open_history_table(cluster, name), "no snapshot")
        result = connection.execute("SELECT count(*) FROM sites").fetchone()
    except duckdb.Error as error:
        result = error
    check_condition(result == (2,), f"counting `sites` gives {result}; expected 2")


run_main(main)
