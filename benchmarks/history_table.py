#!/usr/bin/env python3
"""Usage: history_table.py PASTNET DEPLOYMENT, a stopped result of `build_history --shape`.

Measures the history table, and a new gateway that serves from it. The peer is DuckDB on one sorted
Parquet file of the same readings, in the same run. It needs tests/gateway/requirements.txt.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

import duckdb
import pyarrow.parquet

PASTNET, DEPLOYMENT = sys.argv[1], Path(sys.argv[2]).resolve()
DAY_MS = 86_400_000
REPEAT_COUNT = 3


def run_pastnet(*arguments: str) -> str:
    command = [PASTNET, *arguments, "--deployment", str(DEPLOYMENT)]
    return subprocess.run(command, capture_output=True, text=True, check=False).stdout


def read_status(name: str) -> str:
    return str(json.loads(run_pastnet("status", "--json"))[name])


def describe_process(pid: str) -> tuple[float, int]:
    """Returns the CPU seconds and the peak megabytes of a process."""
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    peak_kb = int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), peak_kb // 1000


def count_bytes(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def start_gateway(label: str) -> tuple[str, str]:
    """Returns its URL and its process id, once its replica is complete."""
    start_s = time.monotonic()
    run_pastnet("up")
    url, pid = read_status("gateway_url").rstrip("/"), read_status("gateway_pid")
    counts: set[str] = set()
    while counts != {"0"}:
        time.sleep(0.2)
        with suppress(OSError), urllib.request.urlopen(f"{url}/metrics") as response:
            lines = response.read().decode().splitlines()
            name = "pastnet_gateway_replica_incomplete_sensors"
            counts = {line.split()[-1] for line in lines if line.startswith(name)}
    cpu_s, peak_mb = describe_process(pid)
    size_mb = count_bytes(DEPLOYMENT / "gateway" / "replica") / 1e6
    print(
        f"{label}: {time.monotonic() - start_s:.1f} s, {cpu_s:.1f} CPU s, {peak_mb} MB of memory,"
    )
    print(f"  a replica of {size_mb:.1f} MB", flush=True)
    return url, pid


def wait_for_table(pid: str) -> None:
    """Waits until the latest snapshot has every whole day of the generated history."""
    to_ms = json.loads((DEPLOYMENT / "answers" / "history.json").read_text())["to_ms"]
    files = DEPLOYMENT / "gateway/archive/v1/*/history/snapshot/*.parquet"
    sql = f"SELECT epoch_ms(min(closed_until)) FROM '{files}' GROUP BY version ORDER BY -version"
    start_s, closed_until_ms = time.monotonic(), 0
    while closed_until_ms < to_ms - 2 * DAY_MS:
        time.sleep(1)
        with suppress(duckdb.Error, IndexError):
            closed_until_ms = duckdb.execute(sql).fetchall()[0][0]
    # That file precedes the commit by less than this.
    time.sleep(2)
    cpu_s, peak_mb = describe_process(pid)
    print(f"its table: {time.monotonic() - start_s:.0f} s later, {cpu_s:.0f} CPU s, {peak_mb} MB")


def write_sorted_parquet(connection: duckdb.DuckDBPyConnection, path: str) -> None:
    """Writes the columns that differ between rows, each in the encoding that suits it."""
    reader = connection.sql("""
        SELECT sensor_id::INT AS sensor, index, epoch_ms(timestamp) AS timestamp_ms, mantissa,
            received_delay_s::INT AS delay_s, clock_error_ms::INT AS clock_error_ms,
            'verified' AS verdict
        FROM facts ORDER BY 1, 3""").to_arrow_reader(1 << 20)
    with pyarrow.parquet.ParquetWriter(
        path,
        reader.schema,
        compression="zstd",
        use_dictionary=["sensor", "delay_s", "clock_error_ms", "verdict"],
        column_encoding=dict.fromkeys(["index", "timestamp_ms", "mantissa"], "DELTA_BINARY_PACKED"),
    ) as writer:
        for batch in reader:
            writer.write_batch(batch)


def compare_runs(label: str, runs: dict[str, Callable[[], object]], gateway_pid: str) -> None:
    """Times `runs` alternately. The CPU time is that of this process and the gateway."""
    results: dict[str, list[str]] = {name: [] for name in runs}
    for _ in range(REPEAT_COUNT):
        for name, run in runs.items():
            start_s = time.monotonic()
            start_cpu_s = time.process_time() + describe_process(gateway_pid)[0]
            run()
            wall_s = time.monotonic() - start_s
            cpu_s = time.process_time() + describe_process(gateway_pid)[0] - start_cpu_s
            results[name].append(f"{wall_s:.2f} s ({cpu_s:.2f} CPU s)")
    for name, times in results.items():
        print(f"{label}, {name}: {', '.join(times)}", flush=True)


def run_benchmark(directory: str) -> None:
    _, pid = start_gateway("first gateway")
    wait_for_table(pid)
    os.kill(int(pid), signal.SIGTERM)
    while read_status("gateway_pid") != "None":
        time.sleep(0.2)
    shutil.rmtree(DEPLOYMENT / "gateway" / "replica")
    url, pid = start_gateway("new gateway with the replica's key")

    table = next(DEPLOYMENT.glob("gateway/archive/v1/*/history"))
    connection = duckdb.connect(config={"threads": 8, "temp_directory": directory})
    connection.execute("SET VARIABLE history = ?", [str(table)])
    connection.execute((table / "views" / "duckdb.sql").read_text())
    sizes = "SELECT table_name, sum(size_bytes) FROM read_parquet(getvariable('history_list'))"
    table_bytes = dict(connection.sql(f"{sizes} GROUP BY ALL").fetchall())
    [(row_count,)] = connection.sql("SELECT count(*) FROM facts").fetchall()
    peer = f"{directory}/sorted.parquet"
    write_sorted_parquet(connection, peer)
    for name, size_bytes in [
        ("facts", table_bytes["facts"]),
        ("all tables", sum(table_bytes.values())),
        ("the whole directory", count_bytes(table)),
        ("sorted Parquet", os.path.getsize(peer)),
    ]:
        print(f"bytes for each of {row_count} readings, {name}: {size_bytes / row_count:.3f}")

    [(end_ms,)] = connection.sql("SELECT epoch_ms(min(closed_until)) FROM snapshot").fetchall()
    end, day = (datetime.fromtimestamp(it / 1000, UTC) for it in (end_ms, end_ms - 2 * DAY_MS))
    [(sensor_id, sensor)] = connection.sql("""
        SELECT sensor_id, sensor FROM daily_statistics WHERE sensor_id NOT IN
            (SELECT sensor_id FROM series WHERE rating IS NOT NULL)
        GROUP BY ALL ORDER BY sum(count) DESC, sensor LIMIT 1""").fetchall()
    exports = {
        f"all of {sensor}": (
            f"readings?sensor={sensor}&format=parquet&to={end:%Y-%m-%d}T00:00:00Z",
            f"sensor = {sensor_id} AND timestamp_ms < {end_ms}",
        ),
        "one day": (
            f"export?day={day:%Y-%m-%d}",
            f"timestamp_ms >= {end_ms - 2 * DAY_MS} AND timestamp_ms < {end_ms - DAY_MS}",
        ),
    }
    own_output, peer_output = f"{directory}/gateway.parquet", f"{directory}/duckdb.parquet"
    for label, (path, condition) in exports.items():
        sql = f"COPY (FROM '{peer}' WHERE {condition}) TO '{peer_output}'"
        runs: dict[str, Callable[[], object]] = {
            "gateway": partial(urllib.request.urlretrieve, f"{url}/api/v1/{path}", own_output),
            "DuckDB": partial(connection.execute, sql),
        }
        compare_runs(label, runs, pid)
        own = connection.sql(f"""
            SELECT count(*), sum(epoch_ms(timestamp)), sum(replace(exact_value, '.', '')::BIGINT)
            FROM '{own_output}' WHERE rating IS NULL""").fetchall()
        totals = f"SELECT count(*), sum(timestamp_ms), sum(mantissa) FROM '{peer_output}'"
        assert own == connection.sql(totals).fetchall(), own
        print(f"{label}: {own[0][0]} readings agree")
    monthly = "SELECT site, date_trunc('month', day), sum(total_m3) FROM daily_volumes GROUP BY ALL"
    scan = f"SELECT sensor, timestamp_ms // {30 * DAY_MS}, sum(mantissa) FROM '{peer}' GROUP BY ALL"
    runs = {
        "DuckDB on daily_volumes": lambda: connection.sql(monthly).fetchall(),
        "DuckDB on sorted Parquet": lambda: connection.sql(scan).fetchall(),
    }
    compare_runs("monthly totals of all sites", runs, pid)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as temporary_directory:
            run_benchmark(temporary_directory)
    finally:
        run_pastnet("down")
