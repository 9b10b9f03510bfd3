"""Times queries and declarations against a long sealed history, while sensors keep reporting.

Run `cargo build --release --bins --examples` first. A year of history needs 0.3 GB of disk.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path

HISTORICAL_SENSOR_COUNT = 1000
# Each takes 10 readings/s, so together they are four times a cell's share of 4,000 readings/s.
LIVE_SENSOR_COUNT = 40
REPEAT_COUNT = 3
SHORT_QUERY_COUNT = 100


class Deployment:
    """A deployment with a generated history in `directory`."""

    def __init__(self, build_directory: Path, directory: Path, day_count: int) -> None:
        self.directory = directory
        self.executable = build_directory / "pastnet"
        self.environment = os.environ | {"PASTNET_DEPLOYMENT": str(directory / "deployment")}
        options = [f"--days={day_count}", f"--live-sensors={LIVE_SENSOR_COUNT}"]
        builder = build_directory / "examples/build_history"
        subprocess.run([builder, directory / "deployment", *options], check=True)

    def spawn_command(self, *arguments: str) -> subprocess.Popen[bytes]:
        """Starts a command whose stdout is a pipe and whose stderr goes to a log file."""
        with (self.directory / "log").open("ab") as log:
            command = [str(self.executable), *arguments]
            return subprocess.Popen(
                command, env=self.environment, stdout=subprocess.PIPE, stderr=log, pipesize=1 << 20
            )

    def time_command(self, *arguments: str, pattern: bytes = b"\n") -> dict[str, float]:
        """Runs a command; returns its costs and the number of times that it printed `pattern`."""
        started_s, match_count, tail = time.monotonic(), 0, b""
        with self.spawn_command(*arguments) as process:
            assert process.stdout is not None
            while chunk := process.stdout.read(1 << 20):
                text = tail + chunk
                match_count += text.count(pattern)
                tail = text[len(text) - len(pattern) + 1 :]
            _, status, usage = os.wait4(process.pid, 0)
        if status != 0:
            raise RuntimeError(f"{arguments} failed: {(self.directory / 'log').read_text()[-999:]}")
        return {
            "wall_s": round(time.monotonic() - started_s, 3),
            "cpu_s": round(usage.ru_utime + usage.ru_stime, 2),
            "peak_mb": round(usage.ru_maxrss / 1024),
            "count": match_count,
        }


def format_past_time(age: timedelta) -> str:
    """Returns the time `age` ago in RFC 3339."""
    return (datetime.now(UTC) - age).isoformat(timespec="seconds")


def describe_latencies(latencies_ms: list[float]) -> str:
    """Returns the median, the 99th percentile and the maximum."""
    percentiles = statistics.quantiles(latencies_ms, n=100, method="inclusive")
    return (
        f"p50 {percentiles[49]:.0f} ms, p99 {percentiles[98]:.0f} ms, "
        f"max {max(latencies_ms):.0f} ms, of {len(latencies_ms)}"
    )


def time_short_queries(deployment: Deployment, day_count: int) -> None:
    """Queries single readings and single days throughout the history, and a live minute."""
    for name, sensor, length, depth in [
        ("one sealed reading", 0, timedelta(seconds=10), timedelta(days=day_count - 2)),
        ("one sealed day", 0, timedelta(days=1), timedelta(days=day_count - 2)),
        ("the last 10 s of a live sensor", HISTORICAL_SENSOR_COUNT, timedelta(seconds=10), None),
    ]:
        latencies_ms = []
        for index in range(SHORT_QUERY_COUNT):
            age = timedelta(days=2) + depth * index / SHORT_QUERY_COUNT if depth else length
            times = [f"--from={format_past_time(age)}", f"--to={format_past_time(age - length)}"]
            result = deployment.time_command("query", f"--sensor=sensor-{sensor}", *times)
            if result["count"] < 2:
                raise RuntimeError(f"the query of {name} at {times} returned no row")
            latencies_ms.append(result["wall_s"] * 1000)
        print(f"query {name}: {describe_latencies(latencies_ms)}")


def time_long_queries(deployment: Deployment, day_count: int) -> None:
    """Queries the last year in each format, and the whole history if it is longer."""
    last_year = f"--from={format_past_time(timedelta(days=365, hours=2))}"
    variants = [[last_year, f"--format={name}"] for name in ("csv", "jsonl", "parquet")]
    for _ in range(REPEAT_COUNT):
        for options in variants + ([[]] if day_count > 365 else []):
            result = deployment.time_command(
                "query", "--sensor=sensor-0", *options, pattern=b"verified"
            )
            print(f"query {options[-1] if options else 'the whole history'}: {result}")


def time_declarations(deployment: Deployment) -> None:
    """Declares one sensor and then all of them, each time until a query shows the taint."""
    list_path = deployment.directory / "sensors.txt"
    list_path.write_text("".join(f"sensor-{n}\n" for n in range(HISTORICAL_SENSOR_COUNT)))
    last_day = f"--from={format_past_time(timedelta(days=1))}"
    for subject, sensor in [("--sensor=sensor-0", 0), (f"--sensors-file={list_path}", 999)]:
        started_s = time.monotonic()
        deployment.time_command(
            "declare", subject, "--at=1970-01-01T00:00:00Z", "--reason=benchmark", "--yes"
        )
        query = ["query", f"--sensor=sensor-{sensor}", last_day]
        if deployment.time_command(*query, pattern=b",tainted,")["count"] == 0:
            raise RuntimeError(f"sensor-{sensor} is not tainted after its declaration")
        print(f"declare {subject.split('=')[0]} to tainted: {time.monotonic() - started_s:.2f} s")


def list_ack_latencies(directory: Path, start_s: float, end_s: float) -> list[float]:
    """Returns the ack latencies of the readings taken between two Unix times."""
    latencies_ms = []
    for path in directory.glob("history-*.jsonl"):
        events = [json.loads(line) for line in path.read_text().splitlines()]
        acked_at_ms = {e["index"]: e["at_ms"] for e in events if e["event"] == "acked"}
        latencies_ms += [
            acked_at_ms[event["index"]] - event["at_ms"]
            for event in events
            if event["event"] == "taken" and start_s <= event["at_ms"] / 1000 < end_s
        ]
    return latencies_ms


def run_phases(deployment: Deployment, day_count: int) -> None:
    """Runs each phase under ingest, and then prints the ack latency during each."""
    sensors = [
        deployment.spawn_command(
            "sensor", f"--id=sensor-{n}", f"--history={deployment.directory}/history-{n}.jsonl"
        )
        for n in range(HISTORICAL_SENSOR_COUNT, HISTORICAL_SENSOR_COUNT + LIVE_SENSOR_COUNT)
    ]
    phases: dict[str, Callable[[], None]] = {
        "no queries": lambda: time.sleep(10),
        "short queries": lambda: time_short_queries(deployment, day_count),
        "long queries": lambda: time_long_queries(deployment, day_count),
        "declarations": lambda: time_declarations(deployment),
    }
    intervals = {}
    try:
        time.sleep(5)
        for name, run_phase in phases.items():
            start_s = time.time()
            run_phase()
            intervals[name] = (start_s, time.time())
    finally:
        for sensor in sensors:
            sensor.terminate()
        for sensor in sensors:
            sensor.communicate()
    for name, interval in intervals.items():
        latencies_ms = list_ack_latencies(deployment.directory, *interval)
        print(f"acks during {name}: {describe_latencies(latencies_ms)}")


def main() -> None:
    """Prints the figures."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--days", type=int, default=365, help="the history's length (default: 365)")
    parser.add_argument("--build-directory", type=Path, default=Path("target/release"))
    arguments = parser.parse_args()
    if arguments.days < 3:
        parser.error(f"--days is {arguments.days}; expected at least 3")
    with tempfile.TemporaryDirectory(prefix="pastnet-queries-") as directory:
        deployment = Deployment(arguments.build_directory, Path(directory), arguments.days)
        try:
            deployment.time_command("up", "--no-gateway")
            run_phases(deployment, arguments.days)
        finally:
            deployment.time_command("down")


if __name__ == "__main__":
    main()
