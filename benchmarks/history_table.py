#!/usr/bin/env python3
"""Times the gateway's answers about old time against DuckDB and ClickHouse, and compares them.

DEPLOYMENT is a result of `build_history --shape`: `wide` for many sites, `long` for a decade. The
first run waits for the history table, and copies its readings to DEPLOYMENT/peers: sorted Parquet
for DuckDB, and a MergeTree table for ClickHouse. The peers verify nothing, and a total is for them
a plain sum of raw values. It needs tests/gateway/requirements.txt and tests/history/engines.txt.
"""

import argparse
import csv
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from decimal import Decimal
from functools import partial
from pathlib import Path
from statistics import median
from typing import Any, cast
from urllib.parse import urlencode

import duckdb
from chdb.session import Session

sys.path.insert(0, str(Path(__file__).parent / "year_ten"))
from answers import DAY_MS, Answers, WrongAnswerError, format_time

REPEAT_COUNT = 3
THREAD_COUNT = 8
SEASON_DAYS = 183
# One sort of the peers' rows has about this many.
BATCH_READING_COUNT = 16_000_000
NEW_GATEWAY_TIMEOUT_S = 300
TOTAL_QUERIES = {
    "discharge": {"variable": "discharge", "unit": "ft3"},
    "volume": {"variable": "volume", "unit": "gal", "kind": "counter"},
}
CLICKHOUSE_TABLE = """CREATE TABLE peer.readings (
    sensor UInt32, `index` UInt32 CODEC(Delta, ZSTD), timestamp_ms Int64 CODEC(DoubleDelta, ZSTD),
    mantissa Int64 CODEC(Delta, ZSTD), scale UInt8, delay_s Int32 CODEC(ZSTD),
    clock_error_ms Int32 CODEC(ZSTD), verdict LowCardinality(String)
) ENGINE = MergeTree ORDER BY (sensor, timestamp_ms)"""


def count_bytes(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def require_equal(label: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise WrongAnswerError(f"{label} has {actual!s:.300}; expected {expected!s:.300}")


def format_range(from_ms: int, to_ms: int) -> dict[str, str]:
    return {"from": format_time(from_ms), "to": format_time(to_ms)}


class Gateway:
    def __init__(self, binary: str, deployment: Path) -> None:
        self.binary, self.deployment = binary, deployment
        self.url, self.pid = "", 0

    def run_command(self, *arguments: str) -> str:
        command = [self.binary, *arguments, "--deployment", str(self.deployment)]
        return subprocess.run(command, capture_output=True, text=True, check=False).stdout

    def start(self, timeout_s: float) -> bool:
        """Returns whether the replica became complete within `timeout_s`."""
        deadline_s = time.monotonic() + timeout_s
        self.run_command("up", "--timeout", "10m")
        status = json.loads(self.run_command("status", "--json"))
        self.url, self.pid = status["gateway_url"].rstrip("/"), status["gateway_pid"]
        name = "pastnet_gateway_replica_incomplete_sensors"
        while time.monotonic() < deadline_s:
            with suppress(OSError), urllib.request.urlopen(f"{self.url}/metrics") as response:
                lines = response.read().decode().splitlines()
                if {line.split()[-1] for line in lines if line.startswith(name)} == {"0"}:
                    return True
            time.sleep(0.5)
        return False

    def stop(self) -> None:
        os.kill(self.pid, signal.SIGTERM)
        while json.loads(self.run_command("status", "--json"))["gateway_pid"]:
            time.sleep(0.2)

    def get_cpu_s(self) -> float:
        fields = Path(f"/proc/{self.pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def download(self, path: str, query: dict[str, str], output: Path) -> None:
        url = f"{self.url}/api/v1/{path}?{urlencode(query)}"
        with urllib.request.urlopen(url) as response, output.open("wb") as file:
            shutil.copyfileobj(response, file, 1 << 20)


class Benchmark:
    def __init__(self, gateway: Gateway, directory: Path) -> None:
        self.gateway, self.directory = gateway, directory
        self.answers = Answers(gateway.deployment)
        self.table = (
            gateway.deployment / "gateway/archive/v1" / self.answers.root_fingerprint / "history"
        )
        self.duckdb = duckdb.connect(
            config={"threads": THREAD_COUNT, "temp_directory": str(directory)}
        )
        self.start_ms = -(-self.answers.from_ms // DAY_MS) * DAY_MS
        self.end_ms = self.answers.to_ms // DAY_MS * DAY_MS - DAY_MS
        self.wait_for_table()
        self.duckdb.execute("SET VARIABLE history = ?", [str(self.table)])
        self.duckdb.execute((self.table / "views" / "duckdb.sql").read_text())
        sql = "SELECT DISTINCT sensor, sensor_id FROM daily_statistics"
        self.sensor_ids: dict[str, int] = dict(self.duckdb.sql(sql).fetchall())
        self.peers = gateway.deployment / "peers"
        self.peers.mkdir(exist_ok=True)
        self.parquet = f"{self.peers}/parquet/*.parquet"
        self.clickhouse = cast("Any", Session)(str(self.peers / "clickhouse"))
        self.clickhouse.query(f"SET max_threads = {THREAD_COUNT}")
        self.clickhouse.query("SET engine_file_truncate_on_insert = 1")
        if not (self.peers / "complete").exists():
            self.load_peers()

    def wait_for_table(self) -> None:
        """Waits until the latest committed snapshot has the benchmark's range."""
        sql = f"""SELECT epoch_ms(min(closed_until)) FROM '{self.table}/snapshot/*.parquet'
            WHERE version = ?"""
        while True:
            versions = [int(path.stem) for path in self.table.glob("snapshots/*.parquet")]
            with suppress(duckdb.Error, ValueError):
                [(closed_until_ms,)] = self.duckdb.execute(sql, [max(versions)]).fetchall()
                if (closed_until_ms or 0) >= self.end_ms:
                    return
                remaining_days = (self.end_ms - (closed_until_ms or self.start_ms)) // DAY_MS
                print(f"the table lacks {remaining_days} days", file=sys.stderr)
            time.sleep(10)

    def load_peers(self) -> None:
        """Sorts a few sensors at a time, because one sort of all rows spills to disk."""
        shutil.rmtree(self.peers / "parquet", ignore_errors=True)
        (self.peers / "parquet").mkdir()
        self.clickhouse.query("DROP DATABASE IF EXISTS peer")
        self.clickhouse.query("CREATE DATABASE peer")
        self.clickhouse.query(CLICKHOUSE_TABLE)
        batches: list[list[int]] = []
        count = BATCH_READING_COUNT
        for name, sensor_id in sorted(self.sensor_ids.items(), key=lambda item: item[1]):
            if count >= BATCH_READING_COUNT:
                batches.append([])
                count = 0
            batches[-1].append(sensor_id)
            count += self.answers.sensors[name].reading_count
        for index, ids in enumerate(batches):
            print(f"loading the peers: batch {index + 1} of {len(batches)}", file=sys.stderr)
            path = self.peers / "parquet" / f"{index:05}.parquet"
            self.duckdb.execute(f"""COPY (
                SELECT sensor_id::INT AS sensor, index, epoch_ms(timestamp) AS timestamp_ms,
                    mantissa, scale::TINYINT AS scale, received_delay_s::INT AS delay_s,
                    clock_error_ms::INT AS clock_error_ms, 'verified' AS verdict
                FROM facts WHERE sensor_id BETWEEN {ids[0]} AND {ids[-1]} AND channel_count > 0
                ORDER BY 1, 3) TO '{path}'
                (COMPRESSION zstd, PARQUET_VERSION v2, DICTIONARY_SIZE_LIMIT 64)""")
            self.clickhouse.query(f"INSERT INTO peer.readings SELECT * FROM file('{path}')")
        (self.peers / "complete").touch()

    def compare_runs(self, label: str, runs: dict[str, Callable[[], object]]) -> None:
        """Times `runs` alternately, and prints a row with the ratio to the faster peer."""
        walls_s: dict[str, list[float]] = {name: [] for name in runs}
        cpus_s: dict[str, list[float]] = {name: [] for name in runs}
        for _ in range(REPEAT_COUNT):
            for name, run in runs.items():
                get_cpu_s = self.gateway.get_cpu_s if name == "gateway" else time.process_time
                start_s, start_cpu_s = time.monotonic(), get_cpu_s()
                run()
                walls_s[name].append(time.monotonic() - start_s)
                cpus_s[name].append(get_cpu_s() - start_cpu_s)
        cells = [
            f"{median(walls_s[name]):.2f} s ({min(walls_s[name]):.2f} to {max(walls_s[name]):.2f})"
            f", {median(cpus_s[name]):.2f} CPU s"
            if name in runs
            else ""
            for name in ("gateway", "DuckDB", "ClickHouse")
        ]
        peer_s = [median(times) for name, times in walls_s.items() if name != "gateway"]
        ratio = f"{median(walls_s['gateway']) / min(peer_s):.2f}" if peer_s else ""
        print(f"| {label} | {' | '.join(cells)} | {ratio} |", flush=True)

    def compare_totals(self, label: str, site: str | None, from_ms: int, interval: str) -> None:
        """Checks the gateway's totals and the peers' sums against the generator's answers."""
        sensors = [it for it in self.answers.sensors.values() if site in (None, it.site)]
        variable_sites: dict[str, set[str]] = {}
        for sensor in sensors:
            variable = "volume" if sensor.kind == "counter" else "discharge"
            variable_sites.setdefault(variable, set()).add(sensor.site)
        query = format_range(from_ms, self.end_ms) | {"interval": interval}
        query |= {"site": site} if site else {}
        ids = {self.sensor_ids[it.sensor]: it for it in sensors if it.sensor in self.sensor_ids}
        condition = f"timestamp_ms >= {from_ms} AND timestamp_ms < {self.end_ms}"
        condition += f" AND sensor IN ({','.join(map(str, ids))})" if site else ""
        sums = "sum(mantissa), max(scale)"

        def run_gateway() -> None:
            for variable in variable_sites:
                output = self.directory / variable
                self.gateway.download("totals", query | TOTAL_QUERIES[variable], output)

        # Grouping by the day first is faster than finding the month of each row.
        def run_duckdb() -> None:
            self.duckdb.execute(f"""COPY (
                SELECT sensor, date_trunc('{interval}', DATE '1970-01-01' + day::INT)::DATE, {sums}
                FROM (SELECT sensor, timestamp_ms // {DAY_MS} AS day, sum(mantissa) AS mantissa,
                    max(scale) AS scale FROM '{self.parquet}' WHERE {condition} GROUP BY ALL)
                GROUP BY ALL) TO '{self.directory}/DuckDB' (FORMAT csv, HEADER false)""")

        def run_clickhouse() -> None:
            self.clickhouse.query(f"""INSERT INTO FUNCTION file('{self.directory}/ClickHouse', CSV)
                SELECT sensor, toDate(date_trunc('{interval}', toDateTime(day * 86400, 'UTC')))
                    AS start, sum(day_sum), max(day_scale)
                FROM (SELECT sensor, intDiv(timestamp_ms, {DAY_MS}) AS day,
                    sum(mantissa) AS day_sum, max(scale) AS day_scale FROM peer.readings
                    WHERE {condition} GROUP BY sensor, day)
                GROUP BY sensor, start""")

        self.compare_runs(
            label, {"gateway": run_gateway, "DuckDB": run_duckdb, "ClickHouse": run_clickhouse}
        )
        for variable, sites in variable_sites.items():
            with (self.directory / variable).open() as file:
                self.answers.check_totals(csv.DictReader(file), sites, from_ms, self.end_ms)
        # The peers also count tainted readings.
        expected: Counter[tuple[int, str]] = Counter()
        for sensor_id, sensor in ids.items():
            for day_ms, row in self.answers.days[sensor.sensor].items():
                if from_ms <= day_ms < self.end_ms and sensor.compromise_ms is None:
                    start = row["day"][:10] if interval == "day" else f"{row['day'][:7]}-01"
                    expected[sensor_id, start] += Decimal(row["value_sum"])  # type: ignore[assignment]
        for name in ("DuckDB", "ClickHouse"):
            with (self.directory / name).open() as file:
                actual = {
                    (int(sensor_id), start): Decimal(total).scaleb(-int(scale))
                    for sensor_id, start, total, scale in csv.reader(file)
                    if ids[int(sensor_id)].compromise_ms is None and int(total or 0)
                }
            require_equal(name, actual, {key: total for key, total in expected.items() if total})

    def compare_export(self, label: str, request: tuple[str, dict[str, str]], where: str) -> None:
        paths = {name: self.directory / f"{name}.parquet" for name in ("own", "duck", "click")}
        copy = f"COPY (FROM '{self.parquet}' WHERE {where}) TO '{paths['duck']}'"
        insert = f"INSERT INTO FUNCTION file('{paths['click']}', Parquet) SELECT *"
        runs: dict[str, Callable[[], object]] = {
            "gateway": partial(self.gateway.download, *request, paths["own"]),
            "DuckDB": partial(self.duckdb.execute, copy),
            "ClickHouse": partial(
                self.clickhouse.query, f"{insert} FROM peer.readings WHERE {where}"
            ),
        }
        self.compare_runs(label, runs)
        actual = self.duckdb.sql(f"""
            SELECT count(*), sum(epoch_ms(timestamp)), sum(replace(exact_value, '.', '')::BIGINT)
            FROM '{paths["own"]}' WHERE rating IS NULL""").fetchall()
        for path in (paths["duck"], paths["click"]):
            sql = f"SELECT count(*), sum(timestamp_ms), sum(mantissa) FROM '{path}'"
            require_equal(label, actual, self.duckdb.sql(sql).fetchall())

    def measure_plot(self, label: str, sensor: str) -> None:
        output, query = self.directory / "plot.json", format_range(self.start_ms, self.end_ms)
        run = partial(self.gateway.download, "plot", query | {"sensor": sensor}, output)
        self.compare_runs(label, {"gateway": run})
        plot = json.loads(output.read_text())
        values = [Decimal(it["value"]) for it in plot["points"] if it["value"]]
        [(count, least, greatest, scale)] = self.duckdb.sql(f"""
            SELECT count(*), min(mantissa), max(mantissa), max(scale) FROM '{self.parquet}'
            WHERE sensor = {self.sensor_ids[sensor]}
                AND timestamp_ms >= {self.start_ms} AND timestamp_ms < {self.end_ms}""").fetchall()
        require_equal(
            label,
            (sum(plot["verdict_counts"].values()), min(values), max(values)),
            (count, Decimal(least).scaleb(-scale), Decimal(greatest).scaleb(-scale)),
        )

    def print_times(self) -> None:
        print("| Median of 3 (range) | Gateway | DuckDB | ClickHouse | Gateway / faster peer |")
        print("|---|---|---|---|---|")
        day_count = (self.end_ms - self.start_ms) // DAY_MS
        season_days = min(SEASON_DAYS, day_count)
        site_count = len({sensor.site for sensor in self.answers.sensors.values()})
        label = f"Monthly totals of {site_count} sites for the last {season_days} days"
        self.compare_totals(label, None, self.end_ms - season_days * DAY_MS, "month")
        for index, kind in enumerate(["rate", "rated stage", "counter"]):
            label = f"Daily totals of one {kind} for {day_count} days"
            self.compare_totals(label, f"site-{index}", self.start_ms, "day")
        query = {"sensor": "sensor-0", "format": "parquet", "to": format_time(self.end_ms)}
        self.compare_export(
            f"One sensor's {self.answers.sensors['sensor-0'].reading_count:,} rows as Parquet",
            ("readings", query),
            f"sensor = {self.sensor_ids['sensor-0']} AND timestamp_ms < {self.end_ms}",
        )
        for label, from_ms in [("last", self.end_ms - DAY_MS), ("first", self.start_ms)]:
            self.compare_export(
                f"The {label} day of all sensors as Parquet",
                ("export", {"day": format_time(from_ms)[:10]}),
                f"timestamp_ms >= {from_ms} AND timestamp_ms < {from_ms + DAY_MS}",
            )
        self.measure_plot(f"The plot of one sensor for {day_count} days", "sensor-0")

    def print_sizes(self) -> None:
        sizes = "SELECT table_name, sum(size_bytes) FROM read_parquet(getvariable('history_list'))"
        table_bytes = dict(self.duckdb.sql(f"{sizes} GROUP BY ALL").fetchall())
        [(row_count,)] = self.duckdb.sql(f"SELECT count(*) FROM '{self.parquet}'").fetchall()
        print(f"\nBytes for each of {row_count:,} readings:")
        for name, size_bytes in [
            ("the table `facts`", table_bytes["facts"]),
            ("all tables", sum(table_bytes.values())),
            ("DuckDB's sorted Parquet", count_bytes(self.peers / "parquet")),
        ]:
            print(f"  {name}: {size_bytes / row_count:.3f}")


def measure_new_gateway(gateway: Gateway) -> None:
    replica = gateway.deployment / "gateway" / "replica"
    gateway.stop()
    shutil.rmtree(replica)
    start_s = time.monotonic()
    state = "complete" if gateway.start(NEW_GATEWAY_TIMEOUT_S) else "still incomplete"
    print(
        f"A new gateway with the replica's key is {state} after {time.monotonic() - start_s:.0f} s"
        f" and {gateway.get_cpu_s():.0f} CPU s, with {count_bytes(replica) / 1e6:.0f} MB"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pastnet")
    parser.add_argument("deployment", type=Path)
    parser.add_argument(
        "--keep", action="store_true", help="keep the deployment running, and time no new gateway"
    )
    arguments = parser.parse_args()
    gateway = Gateway(arguments.pastnet, arguments.deployment.resolve())
    try:
        gateway.start(float("inf"))
        with tempfile.TemporaryDirectory() as directory:
            benchmark = Benchmark(gateway, Path(directory))
            print(f"The load average is {os.getloadavg()[0]:.0f}, and the page cache is warm.\n")
            benchmark.print_times()
            benchmark.print_sizes()
        print("All answers agree.")
        if not arguments.keep:
            measure_new_gateway(gateway)
    finally:
        if not arguments.keep:
            gateway.run_command("down")


if __name__ == "__main__":
    main()
