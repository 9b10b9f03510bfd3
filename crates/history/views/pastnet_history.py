"""Opens one snapshot of pastnet's history table in Spark, ClickHouse or polars.

`location` is ARCHIVE/v1/ROOT_FINGERPRINT/history, and `version` defaults to the latest snapshot.
Keep `readings.sql` beside this file.
"""

# The engines are optional, so their types are not imported.
# ruff: noqa: ANN401

from importlib import import_module
from pathlib import Path
from typing import Any

TABLES = (
    "facts",
    "verdicts",
    "conversions",
    "gaps",
    "daily_statistics",
    "daily_volumes",
    "series",
    "sites",
    "site_attributes",
    "records",
    "snapshot",
)
READINGS_SQL = Path(__file__).with_name("readings.sql").read_text().strip().removesuffix(";")


def create_spark_views(spark: Any, location: str, version: int | None = None) -> None:
    """Defines a temporary view of each table, and `readings`. Spark needs no Delta package."""
    if version is None:
        names = spark.read.format("binaryFile").load(f"{location}/snapshots/0*.parquet")
        version = int(names.agg({"path": "max"}).first()[0].rsplit("/", 1)[1][:20])
    files = spark.read.parquet(f"{location}/snapshots/{version:020}.parquet").collect()
    for table in TABLES:
        paths = [f"{location}/{file.path}" for file in files if file.table_name == table]
        spark.read.parquet(*paths).createOrReplaceTempView(table)
    spark.sql(READINGS_SQL)


def create_clickhouse_views(session: Any, location: str, version: int | None = None) -> None:
    """Defines a view of each table, and `readings`, in a session of `chdb`."""
    function = "deltaLake" if "://" in location else "deltaLakeLocal"
    escaped = location.replace("\\", "\\\\").replace("'", "\\'")
    if version is None:
        session.query("SET delta_lake_snapshot_version = -1")
        latest = f"SELECT max(version) FROM {function}('{escaped}/snapshot')"
        version = int(session.query(latest, "CSV").data())
    session.query(f"SET delta_lake_snapshot_version = {version}, join_use_nulls = 1")
    for table in TABLES:
        source = f"{function}('{escaped}/{table}')"
        session.query(f"CREATE OR REPLACE VIEW {table} AS SELECT * FROM {source}")
    interval = "f.received_delay_s * INTERVAL '1' SECOND"
    sql = READINGS_SQL.replace(interval, "toIntervalSecond(f.received_delay_s)")
    session.query(sql.replace("TEMPORARY VIEW", "VIEW"))


def scan_polars(location: str, version: int | None = None, **options: Any) -> dict[str, Any]:
    """Returns a lazy frame of each table, and of `readings`. `options` are for `scan_delta`."""
    pl = import_module("polars")

    if version is None:
        latest = pl.scan_delta(f"{location}/snapshot", **options).select(pl.max("version"))
        version = latest.collect().item()
    tables = {it: pl.scan_delta(f"{location}/{it}", version=version, **options) for it in TABLES}
    verdicts = tables["verdicts"].rename({"start_time": "first_time", "end_time": "verdict_end"})
    conversions = tables["conversions"].with_columns(is_converted=True)
    keys = ["sensor_id", "partition_id"]
    rows = (
        tables["facts"]
        .filter(pl.col("channel_count") > 0)
        .join(tables["series"], on=["sensor_id", "channel"])
        .filter(pl.col("timestamp").is_between("start_time", "end_time", closed="left"))
        .join(conversions, on=[*keys, "conversion_id", "mantissa", "scale"], how="left")
        .sort("timestamp")
        .join_asof(
            verdicts.sort("first_time"),
            left_on="timestamp",
            right_on="first_time",
            by=[*keys, "variant"],
            check_sortedness=False,
        )
    )
    has_verdict = (pl.col("timestamp") < pl.col("verdict_end")).fill_null(False)
    is_certified = pl.col("received_delay_s").is_not_null()
    raw = pl.col("mantissa") / pl.lit(10.0).pow("scale")
    value, corrected_value = (
        pl.when("is_converted").then(name).otherwise(raw) for name in ("value", "corrected_value")
    )
    tables["readings"] = rows.filter(~(has_verdict & pl.col("is_omitted"))).select(
        "site",
        "sensor",
        "index",
        "timestamp",
        "variable",
        pl.when(is_certified).then(value).alias("value"),
        "unit",
        verdict=pl.when(has_verdict).then("verdict").otherwise(pl.lit("verified")),
        reason=pl.when(has_verdict).then("reason"),
        received_at=pl.col("timestamp").dt.truncate("1s") + pl.duration(seconds="received_delay_s"),
        clock_error_ms=pl.coalesce(
            "clock_error_ms", pl.when(~has_verdict).then("proved_clock_error_ms")
        ),
        claimed_value=pl.when(~is_certified).then(value),
        qualifier=pl.coalesce("qualifier_right", "qualifier"),
        corrected_value=pl.when(is_certified & ~pl.col("is_excluded")).then(corrected_value),
        rating="rating",
    )
    return tables
