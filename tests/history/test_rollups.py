"""The gateway's answers from daily rollups, and its parallel exports, equal those from rows."""

import csv
import io
import json
import os
import subprocess
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import duckdb
import pytest

from answers import DAY_MS, Answers, format_time
from cluster import TIMEOUT_S, Cluster, wait_until

# A plot uses rollups from 300 days and 200,000 readings on.
SHAPE = "--shape long --days 360 --cells 1 --sensors 3 --full-sensors 3 --sample-period-ms 120000"
TOTALS = [("site-0", "discharge", "rate"), ("site-1", "discharge", "rate")]
TOTALS += [("site-2", "volume", "counter")]


class YearCluster(Cluster):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        command = [os.environ["BUILD_HISTORY"], str(directory / "deployment"), *SHAPE.split()]
        subprocess.run(command, check=True)
        self.answers = Answers(directory / "deployment")
        self.run_command("up", "--timeout", f"{TIMEOUT_S}s")
        self.url = self.get_status()["gateway_url"].rstrip("/")

    def format_day(self, day: float) -> str:
        start_ms = self.answers.from_ms // DAY_MS * DAY_MS
        return format_time(start_ms + round(day * DAY_MS))[:23] + "Z"

    def fetch_bytes(self, path: str) -> bytes:
        with urllib.request.urlopen(self.url + path, timeout=TIMEOUT_S) as response:
            return bytes(response.read())

    def fetch_counted(self, path: str) -> tuple[str, int]:
        """Returns the answer, and the number of days that the gateway took from rollups for it."""

        def count_days() -> int:
            lines = self.fetch_bytes("/metrics").decode().splitlines()
            name = "pastnet_gateway_rollup_days_total"
            return sum(int(line.split()[-1]) for line in lines if line.startswith(name))

        count = count_days()
        return self.fetch_bytes(f"/api/v1/{path}").decode(), count_days() - count

    def wait_for_rollups(self) -> None:
        """Waits until the table has nearly all days. Each step of it may take the timeout."""
        path = f"summaries?interval=1d&variable=discharge&from={self.format_day(0)}"
        for day_count in range(100, 701, 100):
            wait_until("the table has more", lambda n=day_count: self.fetch_counted(path)[1] > n)  # type: ignore[misc]

    def check_totals(self, interval: str, zone: str, min_day_count: int = 0) -> None:
        start, end = self.format_day(2.3), self.format_day(359.6)
        for site, variable, kind in TOTALS:
            options = {"site": site, "variable": variable, "kind": kind, "from": start, "to": end}
            options |= {"interval": interval, "time_zone": zone}
            query = "&".join(f"{name}={value}" for name, value in options.items())
            actual, day_count = self.fetch_counted(f"totals?{query}")
            arguments = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
            assert actual == self.run_command("total", "--format=csv", *arguments)
            assert day_count >= min_day_count

    def check_summaries(self, interval: str, min_day_count: int = 0) -> None:
        path = f"summaries?interval={interval}&from={self.format_day(1.5)}"
        actual, day_count = self.fetch_counted(path)
        # No reading is pending, and no rollup serves a further verdict.
        expected, expected_count = self.fetch_counted(f"{path}&verdict=verified&verdict=pending")
        assert day_count >= min_day_count
        assert expected_count == 0
        tables = [list(csv.DictReader(io.StringIO(text))) for text in (actual, expected)]
        for actual_row, row in zip(*tables, strict=True):
            assert float(actual_row.pop("mean") or 0) == pytest.approx(float(row.pop("mean") or 0))
            assert actual_row == row


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[YearCluster]:
    cluster = YearCluster(tmp_path_factory.mktemp("year"))
    try:
        cluster.wait_for_rollups()
        yield cluster
    finally:
        cluster.try_command("down")


def test_totals_and_summaries_equal_those_from_rows(cluster: YearCluster) -> None:
    cluster.check_totals("day", "UTC", 330)
    cluster.check_totals("month", "America/Denver", 250)
    cluster.check_summaries("1d", 1000)
    cluster.check_summaries("month", 1000)
    query = f"variable=discharge&interval=month&to={cluster.format_day(300)}"
    assert cluster.fetch_bytes(f"/api/v1/totals?{query}") == cluster.fetch_bytes(
        f"/api/v1/totals?{query}&site=site-0&site=site-1"
    )


@pytest.mark.parametrize("sensor", ["sensor-0", "sensor-1"])
def test_plot_has_the_counts_and_extremes_of_the_rows(cluster: YearCluster, sensor: str) -> None:
    query = f"sensor={sensor}&variable=discharge"
    text, day_count = cluster.fetch_counted(f"plot?{query}")
    plot = json.loads(text)
    text = cluster.fetch_bytes(f"/api/v1/readings?{query}").decode()
    rows = {int(row["index"]): row for row in csv.DictReader(io.StringIO(text))}
    assert day_count >= 300
    assert plot["verdict_counts"]["verified"] == len(rows)
    qualifiers = [row["qualifier"] for row in rows.values() if row["qualifier"]]
    assert plot["qualifier_counts"] == {text: qualifiers.count(text) for text in set(qualifiers)}
    assert [point["index"] for point in plot["latest"]] == list(rows)[:-11:-1]
    for point in plot["points"]:
        for name in ("value", "corrected_value", "qualifier", "rating", "verdict"):
            assert (point[name] or "") == rows[point["index"]][name]

    def find_extremes(items: Any) -> tuple[float, float]:  # noqa: ANN401
        values = [float(item["corrected_value"]) for item in items if item["corrected_value"]]
        return min(values), max(values)

    assert find_extremes(plot["points"]) == find_extremes(rows.values())


def test_parquet_in_parts_has_the_rows_of_csv_in_order(
    cluster: YearCluster, tmp_path: Path
) -> None:
    tables = []
    for name, options in [("parquet", "exact_value"), ("csv", "value")]:
        path = tmp_path / f"rows.{name}"
        path.write_bytes(cluster.fetch_bytes(f"/api/v1/readings?cell=0&format={name}"))
        source = f"'{path}'" if name == "parquet" else f"read_csv('{path}', all_varchar = true)"
        columns = f"sensor, index::INT, variable, {options}, verdict, qualifier, rating"
        tables.append(duckdb.sql(f"SELECT {columns} FROM {source}").fetchall())
    assert len(tables[0]) > 900_000
    assert tables[0] == tables[1]


def test_new_records_show_at_once(cluster: YearCluster) -> None:
    start, end = cluster.format_day(100.5), cluster.format_day(130.5)
    annotate = f"annotate --from {start} --to {end} --reason test --yes"
    for command in [
        f"{annotate} --site site-0 --variable discharge --exclude",
        f"{annotate} --site site-1 --variable stage --offset 0.25",
        f"{annotate} --site site-2 --variable volume --max-flow=0.001gpm",
        f"declare --sensor sensor-0 --at {cluster.format_day(200.5)} --reason test --yes",
    ]:
        cluster.run_command(*[word.replace("gpm", " gpm") for word in command.split()])
    cluster.wait_for_new_proofs(0)
    cluster.check_totals("week", "UTC")
    cluster.check_summaries("week")
