"""Reads a snapshot in the documented way of each engine, as comparable rows."""

import importlib
import json
import os
import sys
from collections.abc import Callable, Iterable
from datetime import UTC, datetime
from functools import cache
from pathlib import Path
from typing import Any

# The engines are imported on first use, and have no types here.
# ruff: noqa: ANN401

VIEWS_DIRECTORY = Path(__file__).resolve().parents[2] / "crates" / "history" / "views"
sys.path.insert(0, str(VIEWS_DIRECTORY))
pastnet_history = importlib.import_module("pastnet_history")

Row = dict[str, Any]
TIME_COLUMNS = ("timestamp", "received_at")
NUMBER_COLUMNS = ("value", "claimed_value", "corrected_value")


def normalize_rows(rows: Iterable[Row]) -> list[Row]:
    """Returns `rows` in one order, with Unix milliseconds and floats."""

    def normalize_field(name: str, field: Any) -> Any:
        if field is not None and name in TIME_COLUMNS:
            time = datetime.fromisoformat(field) if isinstance(field, str) else field
            return round(time.replace(tzinfo=time.tzinfo or UTC).timestamp() * 1000)
        return float(field) if field is not None and name in NUMBER_COLUMNS else field

    normalized = [{name: normalize_field(name, row[name]) for name in sorted(row)} for row in rows]
    return sorted(normalized, key=json.dumps)


def query_duckdb(location: str, version: int | None, sql: str) -> list[Row]:
    configuration = {"autoinstall_known_extensions": False, "threads": 2}
    connection = importlib.import_module("duckdb").connect(config=configuration)
    connection.execute("SET VARIABLE history = ?", [location])
    if version is not None:
        connection.execute("SET VARIABLE snapshot = ?", [version])
    connection.execute(Path(location, "views", "duckdb.sql").read_text())
    return list(connection.sql(sql).to_arrow_table().to_pylist())


def query_clickhouse(location: str, version: int | None, sql: str) -> list[Row]:
    with importlib.import_module("chdb.session").Session() as session:
        session.query("SET max_threads = 2")
        pastnet_history.create_clickhouse_views(session, location, version)
        return list(session.query(sql, "ArrowTable").to_pylist())


def query_polars(location: str, version: int | None, sql: str, **options: Any) -> list[Row]:
    tables = pastnet_history.scan_polars(location, version, **options)
    context = importlib.import_module("polars").SQLContext(tables)
    return list(context.execute(sql).collect().to_dicts())


def query_deltalake(location: str, version: int | None, sql: str) -> list[Row]:
    """Reads each table with the package `deltalake`, and joins them with `readings.sql`."""
    open_table = importlib.import_module("deltalake").DeltaTable
    version = open_table(f"{location}/snapshot").version() if version is None else version
    connection = importlib.import_module("duckdb").connect(config={"threads": 2})
    for name in pastnet_history.TABLES:
        table = open_table(f"{location}/{name}", version=version)
        connection.register(name, table.to_pyarrow_table(engine="datafusion"))
    connection.execute(pastnet_history.READINGS_SQL)
    return list(connection.sql(sql).to_arrow_table().to_pylist())


@cache
def start_spark() -> Any:
    os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
    builder = importlib.import_module("pyspark.sql").SparkSession.builder.master("local[2]")
    builder = builder.config("spark.ui.enabled", False).config("spark.sql.shuffle.partitions", 2)
    return builder.config("spark.sql.session.timeZone", "America/Denver").getOrCreate()


def query_spark(location: str, version: int | None, sql: str) -> list[Row]:
    pastnet_history.create_spark_views(start_spark(), location, version)
    return list(start_spark().sql(sql).toArrow().to_pylist())


ENGINES: dict[str, Callable[[str, int | None, str], list[Row]]] = {
    "duckdb": query_duckdb,
    "clickhouse": query_clickhouse,
    "polars": query_polars,
    "deltalake": query_deltalake,
    "spark": query_spark,
}
SELECTED_ENGINES = os.environ.get("HISTORY_ENGINES", "duckdb clickhouse polars deltalake").split()
