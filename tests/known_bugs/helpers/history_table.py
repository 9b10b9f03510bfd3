"""Opens the history table of a gateway's archive in DuckDB."""

import duckdb

from archive_writers import get_archive_root


def open_history_table(cluster, archive_name="archive"):
    """Returns a connection with the views of the latest snapshot, or None without a snapshot."""
    history = get_archive_root(cluster, archive_name) / "history"
    if not any((history / "snapshots").glob("0*.parquet")):
        return None
    connection = duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1})
    connection.execute("SET VARIABLE history = ?", [str(history)])
    connection.execute((history / "views/duckdb.sql").read_text())
    return connection
