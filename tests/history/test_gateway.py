"""The table that real gateways write, in a directory and on S3."""

import json
import os
import signal
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import pytest
from engine_rows import ENGINES, SELECTED_ENGINES, Row, normalize_rows, query_polars

from cluster import Cluster, create_cluster, wait_until
from test_archive import LOCATION, s3_environment  # noqa: F401

OPTIONS = ("--stations", "7", "--sample-period", "200ms", "--seal-interval", "2s")
SENSORS = "id,site,variable,unit,right_m3\ngauge,weir,stage,ft,1\nmeter,ditch,discharge,cfs,2\n"
ALL_READINGS = "SELECT * FROM readings"


def remove_receive_times(rows: list[Row]) -> list[Row]:
    """A seal can state a later time than the certificate that a checkpoint has."""
    return normalize_rows({**row, "received_at": None} for row in rows)


def wait_for_rows(cluster: Cluster, read_rows: Callable[[], list[Row]]) -> list[Row]:
    """Waits until the table has the rows of `query`, and returns them."""
    expected = remove_receive_times(cluster.query_rows("--all"))

    def has_rows() -> bool:
        with suppress(Exception):
            return remove_receive_times(read_rows()) == expected
        return False

    wait_until("the table has the rows of the query", has_rows)
    return expected


def run_readings(cluster: Cluster) -> None:
    cluster.run_command("fleet", "--duration", "4s")
    wait_until(
        "no reading is pending",
        lambda: all(row["verdict"] != "pending" for row in cluster.query_rows("--all")),
    )


def test_the_table_follows_records_a_killed_gateway_and_damage(tmp_path: Path) -> None:
    (tmp_path / "sensors.csv").write_text(SENSORS)
    (tmp_path / "rating.csv").write_text("stage,discharge\n-1000,0\n1000,5000\n")
    with create_cluster(tmp_path, *OPTIONS, "--sensors-file", "sensors.csv") as cluster:
        cluster.run_command("up")
        archive, status = cluster.gateway_directory / "archive", cluster.get_status()
        location = str(archive / "v1" / status["root_fingerprint"] / "history")
        snapshots: dict[int, list[Row]] = {}

        def read_table(sql: str, version: int | None = None) -> list[Row]:
            return ENGINES["duckdb"](location, version, sql)

        def keep_snapshot() -> list[Row]:
            rows = wait_for_rows(cluster, lambda: read_table(ALL_READINGS))
            snapshots[read_table("FROM snapshot")[0]["version"]] = rows
            return rows

        run_readings(cluster)
        times = [row["timestamp"] for row in cluster.query_rows("--sensor", "meter")]
        keep_snapshot()
        common = ("--reason", "test", "--yes")
        stage = ("--site", "weir", "--variable", "stage", "--from", times[3], *common)
        cluster.run_command("rating", "add", *stage, "--file", "rating.csv", "--unit", "cfs")
        cluster.run_command("annotate", *stage, "--to", times[9], "--offset", "0.25")
        output = cluster.run_command("declare", "--sensor", "meter", "--at", times[8], *common)
        assert {"tainted", "verified"} <= {row["verdict"] for row in keep_snapshot()}

        os.kill(status["gateway_pid"], signal.SIGKILL)
        cluster.run_command("withdraw", output.split()[-1], *common)
        run_readings(cluster)
        cluster.run_command("up")
        assert {row["verdict"] for row in keep_snapshot()} == {"verified"}
        for engine in SELECTED_ENGINES:
            for version, rows in snapshots.items():
                actual = ENGINES[engine](location, version, ALL_READINGS)
                assert remove_receive_times(actual) == rows

        volumes = read_table("SELECT site, total_m3, start_time, end_time FROM daily_volumes")
        assert {volume["site"] for volume in volumes} == {"weir", "ditch"}
        for volume in volumes:
            start, end = (volume[name].isoformat() for name in ("start_time", "end_time"))
            arguments = ("--site", volume["site"], "--variable", "discharge", "--unit", "m3")
            total = cluster.run_command(
                "total", *arguments, "--from", start, "--to", end, "--format", "jsonl"
            )
            assert volume["total_m3"] == json.loads(total)["total"]

        cluster.run_command("audit", "--archive", str(archive))
        cluster.run_command("down")
        for path in Path(location).glob("facts/cell-*/*/*.parquet"):
            path.write_bytes(path.read_bytes()[:-1])
        result = cluster.try_command("audit", "--archive", str(archive))
        assert result.returncode == 1 and "is missing or damaged" in result.stdout
        cluster.run_command("audit", "--archive", str(archive))
        assert remove_receive_times(read_table(ALL_READINGS)) == snapshots[max(snapshots)]


@pytest.mark.skipif("polars" not in SELECTED_ENGINES, reason="it reads with polars")
def test_the_table_is_read_in_place_on_s3(
    tmp_path: Path,
    s3_environment: dict[str, str],  # noqa: F811
) -> None:
    with create_cluster(tmp_path, *OPTIONS, "--sensors", "3") as cluster:
        cluster.environment |= s3_environment
        cluster.write_gateway_file("gateway.toml", f"archive = '{LOCATION}'\n")
        cluster.run_command("up")
        root = cluster.get_status()["root_fingerprint"]
        run_readings(cluster)
        at = cluster.query_rows("--sensor", "sensor-1")[5]["timestamp"]
        cluster.run_command("declare", "--sensor", "sensor-1", "--at", at, "--reason", "a", "--yes")
        location = f"{LOCATION}/v1/{root}/history"
        options = s3_environment | {"AWS_REGION": "us-east-1"}
        rows = wait_for_rows(
            cluster, lambda: query_polars(location, None, ALL_READINGS, storage_options=options)
        )
        assert {"tainted", "verified"} <= {row["verdict"] for row in rows}
        cluster.run_command("audit", "--archive", LOCATION, "--root", root)
