"""The gateway serves an aged deployment's old time from the table, with the recorded answers."""

import csv
import io
import os
import shutil
import signal
import sqlite3
import subprocess
import urllib.request
from collections.abc import Iterator
from contextlib import closing, suppress
from decimal import Decimal
from pathlib import Path

import pytest
from engine_rows import query_duckdb

from answers import DAY_MS, Answers, format_time, parse_time_ms
from cluster import TIMEOUT_S, Cluster, wait_until

DAY_COUNT = 45
HOUR_KIND = 1


class AgedCluster(Cluster):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        shape = f"--shape long --days {DAY_COUNT} --cells 1 --sensors 24 --full-sensors 0"
        command = [os.environ["BUILD_HISTORY"], str(directory / "deployment"), *shape.split()]
        subprocess.run(command, check=True)
        self.answers = Answers(directory / "deployment")
        self.table = (
            self.gateway_directory / "archive/v1" / self.answers.root_fingerprint / "history"
        )
        self.end_ms = self.answers.to_ms // DAY_MS * DAY_MS

    def fetch_text(self, path: str) -> str:
        url = self.get_status()["gateway_url"].rstrip("/") + path
        with urllib.request.urlopen(url, timeout=TIMEOUT_S) as response:
            return str(response.read().decode())

    def start_gateway(self) -> None:
        def is_complete() -> bool:
            with suppress(OSError):
                lines = self.fetch_text("/metrics").splitlines()
                name = "pastnet_gateway_replica_incomplete_sensors"
                return {line.split()[-1] for line in lines if line.startswith(name)} == {"0"}
            return False

        self.run_command("up")
        wait_until("the replica is complete", is_complete)

    def count_received_readings(self) -> int:
        lines = self.fetch_text("/metrics").splitlines()
        name = "pastnet_gateway_replica_received_readings"
        return sum(int(line.split()[-1]) for line in lines if line.startswith(name))

    def stop_gateway(self) -> None:
        os.kill(self.get_status()["gateway_pid"], signal.SIGTERM)
        wait_until("the gateway has ended", lambda: not self.get_status()["gateway_pid"])

    def count_old_hours(self) -> int:
        """Returns the number of the replica's hours that are over eight days old."""
        path = self.gateway_directory / "replica" / "cell-0.sqlite"
        with closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as connection:
            sql = "SELECT count(*) FROM entries WHERE kind = ? AND time < ?"
            parameters = (HOUR_KIND, (self.end_ms - 8 * DAY_MS) // 3_600_000)
            return int(connection.execute(sql, parameters).fetchone()[0])

    def check_answers(self) -> None:
        query = f"cell=0&to={format_time(self.end_ms)[:23]}Z&format=csv"
        rows = csv.DictReader(io.StringIO(self.fetch_text(f"/api/v1/readings?{query}")))
        assert self.answers.check_rows(rows, self.answers.sensors, 0, self.end_ms) > 50_000
        start = format_time(self.answers.from_ms // DAY_MS * DAY_MS)[:23]
        text = self.fetch_text(
            f"/api/v1/summaries?{query}&from={start}Z&variable=discharge&interval=1d"
        )
        compared_count = 0
        for row in csv.DictReader(io.StringIO(text)):
            sensor = self.answers.sensors[row["sensor"]]
            if sensor.kind == "rate" and row["excluded_count"] == "0":
                day = self.answers.days[sensor.sensor][parse_time_ms(row["start"])]
                assert row["count"] == day["verified_count"]
                compared_count += 1
        assert compared_count > 6 * DAY_COUNT


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[AgedCluster]:
    cluster = AgedCluster(tmp_path)
    yield cluster
    cluster.try_command("down")


def test_old_time_moves_to_the_table_and_no_answer_changes(cluster: AgedCluster) -> None:
    # The replica first has everything, as one of release 0.5 does.
    settings = cluster.write_gateway_file("gateway.toml", "archive = 'none'\n")
    cluster.start_gateway()
    cluster.check_answers()
    cluster.stop_gateway()
    full_count = cluster.count_old_hours()
    settings.unlink()
    cluster.start_gateway()
    wait_until("old hours are deleted", lambda: cluster.count_old_hours() < full_count / 8)
    cluster.check_answers()

    sql = "SELECT site, epoch_ms(start_time) AS day_ms, total_m3 FROM daily_volumes"
    volumes = query_duckdb(str(cluster.table), None, f"{sql} WHERE kind = 'rate' AND is_complete")
    for row in volumes:
        sensors = [it for it in cluster.answers.sensors.values() if it.site == row["site"]]
        days = [cluster.answers.days[it.sensor].get(row["day_ms"], {}) for it in sensors]
        cubic_feet = sum(Decimal(day.get("volume") or 0) for day in days)
        expected = float(cubic_feet * Decimal("0.028316846592"))
        assert (row["total_m3"] or 0) == pytest.approx(expected, abs=1e-6)
    assert len(volumes) > 12 * DAY_COUNT

    for path in cluster.table.glob("facts/cell-0/*/*.parquet"):
        content = bytearray(path.read_bytes())
        content[100] ^= 1
        path.write_bytes(content)
    cluster.check_answers()
    cluster.stop_gateway()
    shutil.rmtree(cluster.table)
    cluster.start_gateway()
    cluster.check_answers()


def test_a_new_gateway_with_the_replica_key_copies_no_old_time(cluster: AgedCluster) -> None:
    cluster.start_gateway()
    wait_until("the table has facts", lambda: any(cluster.table.glob("snapshots/*1.parquet")))
    cluster.stop_gateway()
    shutil.rmtree(cluster.gateway_directory / "replica")
    cluster.start_gateway()
    # The stations send the ends of each sensor's history, and none of its other readings.
    assert cluster.count_received_readings() < 24 * 24 * DAY_COUNT / 20
    cluster.check_answers()
    cluster.stop_gateway()
    assert cluster.count_old_hours() < 24 * 24 * (DAY_COUNT - 8) / 8
