"""Runs one `pastnet sensor` process per sensor against a small cluster, on Linux.

Checks every reading against the history and prints latencies and the memory of each process.
Usage: python3 run.py PASTNET SENSOR_COUNT DURATION_S
"""

import csv
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

STARTS_PER_SECOND = 200
QUERY_INTERVAL_S = 5


def read_memory_kib(pid: int) -> dict[str, int]:
    lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()[1:]
    memory = {line.split(":")[0]: int(line.split()[1]) for line in lines}
    memory["Threads"] = len(os.listdir(f"/proc/{pid}/task"))
    return {key: memory[key] for key in ("Rss", "Pss", "Private_Dirty", "Threads")}


def get_percentiles(samples: list[float]) -> dict[str, float]:
    samples = sorted(samples)
    return {
        "p50": samples[len(samples) // 2],
        "p99": samples[len(samples) * 99 // 100],
        "max": samples[-1],
    }


def check_history(pastnet: str, history: Path) -> dict[str, Any]:
    events = [json.loads(line) for line in history.read_text().splitlines()]
    taken = {
        (event["sensor"], event["index"]): event for event in events if event["event"] == "taken"
    }
    acked = {
        (event["sensor"], event["index"]): event for event in events if event["event"] == "acked"
    }
    output = subprocess.check_output([pastnet, "query", "--all"], text=True)
    verified_count = 0
    for row in csv.DictReader(output.splitlines()):
        event = taken[row["sensor"], int(row["index"])]
        timestamp_ms = round(datetime.fromisoformat(row["timestamp"]).timestamp() * 1000)
        is_equal = (timestamp_ms, [row["value"]]) == (event["timestamp_ms"], event["values"])
        verified_count += is_equal and row["verdict"] == "verified"
    ack_delays = [event["at_ms"] - taken[key]["at_ms"] for key, event in acked.items()]
    return {
        "taken": len(taken),
        "acked": len(acked),
        "verified": verified_count,
        "ack_ms": get_percentiles(ack_delays),
    }


def record_verified(pastnet: str, delays: dict[tuple[str, str], float]) -> None:
    """For each newly verified reading, record its age at the end of a query: an upper bound."""
    start = datetime.fromtimestamp(time.time() - 120, UTC).isoformat()
    output = subprocess.check_output([pastnet, "query", "--all", "--from", start], text=True)
    now = time.time()
    for row in csv.DictReader(output.splitlines()):
        if row["verdict"] == "verified":
            age_s = round(now - datetime.fromisoformat(row["timestamp"]).timestamp(), 1)
            delays.setdefault((row["sensor"], row["index"]), age_s)


def run_sensors(
    pastnet: str, sensor_count: int, duration_s: float, history: Path
) -> dict[str, Any]:
    delays: dict[tuple[str, str], float] = {}
    processes: list[subprocess.Popen[bytes]] = []
    try:
        for number in range(sensor_count):
            command = [pastnet, "sensor", "--id", f"sensor-{number}", "--history", str(history)]
            processes.append(subprocess.Popen(command, stdout=subprocess.DEVNULL))
            time.sleep(1 / STARTS_PER_SECOND)
            if number % (STARTS_PER_SECOND * QUERY_INTERVAL_S) == 0:
                record_verified(pastnet, delays)
        end_time = time.monotonic() + duration_s
        while time.monotonic() < end_time:
            time.sleep(QUERY_INTERVAL_S)
            record_verified(pastnet, delays)
        memory = [read_memory_kib(process.pid) for process in processes]
        for process in processes:
            process.terminate()
        failure_count = sum(process.wait() != 0 for process in processes)
    finally:
        for process in processes:
            process.kill()
    for _ in range(3):
        record_verified(pastnet, delays)
        time.sleep(QUERY_INTERVAL_S)
    return {
        "verified_within_60_s": sum(delay <= 60 for delay in delays.values()),
        "verification_s": get_percentiles(list(delays.values())),
        "failed_processes": failure_count,
        "median_memory_kib": {
            key: statistics.median(each[key] for each in memory) for key in memory[0]
        },
        "max_memory_kib": {key: max(each[key] for each in memory) for key in memory[0]},
    }


def main() -> None:
    pastnet, sensor_count, duration_s = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])
    with tempfile.TemporaryDirectory() as directory:
        os.environ.update(PASTNET_DEPLOYMENT=f"{directory}/deployment", PASTNET_LOG="warn")
        history = Path(directory) / "history.jsonl"
        subprocess.run(
            [pastnet, "init", "--stations", "14", "--sensors", str(sensor_count)],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        try:
            subprocess.run([pastnet, "up", "--no-gateway"], check=True)
            report = run_sensors(pastnet, sensor_count, duration_s, history)
            print(json.dumps(report | check_history(pastnet, history), indent=2))
        finally:
            subprocess.run([pastnet, "down"], check=True)


if __name__ == "__main__":
    main()
