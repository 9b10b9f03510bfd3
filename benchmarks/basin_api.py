"""Measures the gateway's basin-wide API on a running deployment. `basin-api.sh` sets one up."""

import argparse
import http.client
import json
import os
import random
import re
import subprocess
import threading
import time
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

CLIENT_COUNT = 50
WATCHED_SENSOR_COUNT = 8


class Client:
    """One persistent HTTP connection."""

    def __init__(self, url: str) -> None:
        self.connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=300)

    def fetch_body(self, path: str) -> bytes:
        self.connection.request("GET", path)
        response = self.connection.getresponse()
        body = response.read()
        if response.status != http.client.OK:
            raise RuntimeError(f"{path}: HTTP {response.status}: {body[:200]!r}")
        return body

    def fetch_json(self, path: str) -> Any:  # noqa: ANN401
        return json.loads(self.fetch_body(path))

    def time_request(self, path: str) -> tuple[float, bytes]:
        start_s = time.monotonic()
        body = self.fetch_body(path)
        return time.monotonic() - start_s, body


def run_pastnet(*arguments: str) -> str:
    command = [os.environ["PASTNET"], *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=False).stdout


def format_time(time_s: float) -> str:
    return datetime.fromtimestamp(time_s, UTC).strftime("%FT%TZ")


def format_percentiles(durations_s: list[float]) -> str:
    ordered = sorted(durations_s)
    median_s, p99_s = (ordered[int(len(ordered) * fraction)] for fraction in (0.5, 0.99))
    return f"n={len(ordered)}, median {median_s * 1000:.1f} ms, p99 {p99_s * 1000:.1f} ms"


def sum_station_metrics(name: str) -> float:
    registry = Path(os.environ["PASTNET_DEPLOYMENT"], "registry").read_text()
    total = 0.0
    for address in set(re.findall(r'"metrics_address":"([^"]+)"', registry)):
        text = Client(f"http://{address}").fetch_body("/metrics").decode()
        total += sum(map(float, re.findall(rf"^{name}\S* (\S+)$", text, re.MULTILINE)))
    return total


def read_gateway_usage() -> str:
    pid = json.loads(run_pastnet("status", "--json"))["gateway_pid"]
    peak = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    cpu_s = (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")
    return f"gateway: peak {int(peak) // 1024} MiB, {cpu_s:.0f} CPU-s since its start"


def run_threads(duration_s: float, steps: list[Callable[[], None]], pause_s: float) -> None:
    """Repeats each of `steps` in a thread of its own."""
    deadline_s = time.monotonic() + duration_s

    def repeat_step(step: Callable[[], None]) -> None:
        while time.monotonic() < deadline_s:
            step()
            time.sleep(random.uniform(0, 2 * pause_s))

    threads = [threading.Thread(target=repeat_step, args=(step,)) for step in steps]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def measure_clients(url: str, duration_s: int) -> None:
    """Each client asks for the last minute of a random sensor four times a second."""
    sensors = [
        item["id"] for item in Client(url).fetch_json("/api/v1/sensors?limit=100000")["items"]
    ]
    latencies_s: list[float] = []

    def create_step(client: Client) -> Callable[[], None]:
        def send_query() -> None:
            query = f"sensor={random.choice(sensors)}&from={format_time(time.time() - 60)}"
            latencies_s.append(client.time_request(f"/api/v1/readings?{query}")[0])

        return send_query

    steps = [create_step(Client(url)) for _ in range(CLIENT_COUNT)]
    # The first requests wait for polls of their own.
    run_threads(10, steps, 0.25)
    latencies_s.clear()
    names = "pastnet_reader_sent_bytes_total", "pastnet_slot_certified_readings_total"
    before = [sum_station_metrics(name) for name in names]
    run_threads(duration_s, steps, 0.25)
    sent_bytes, certified_count = (
        sum_station_metrics(name) - start for name, start in zip(names, before, strict=True)
    )
    print(f"point queries: {format_percentiles(latencies_s)}")
    print(f"bytes from the stations per reading: {7 * sent_bytes / certified_count:.1f}")


def measure_latest(url: str) -> None:
    for _ in range(3):
        duration_s, body = Client(url).time_request("/api/v1/latest")
        print(f"latest: {body.count(b'verified')} rows in {duration_s:.2f} s")


def measure_feed(url: str, duration_s: int) -> None:
    """Compares when `query` and the basin feed first show a reading as verified."""
    watched = [f"sensor-{index}" for index in range(WATCHED_SENSOR_COUNT)]
    selection = [f"--sensor={sensor}" for sensor in watched]
    query_times_s: dict[tuple[str, int], float] = {}
    feed_times_s: dict[tuple[str, int], float] = {}
    client, start = Client(url), format_time(time.time() - 30)
    parameters = f"from={start}"

    def poll_query() -> None:
        started_s = time.monotonic()
        for line in run_pastnet("query", *selection, "--from", start).splitlines():
            if (fields := line.split(","))[7] == "verified":
                query_times_s.setdefault((fields[1], int(fields[2])), started_s)

    def poll_feed() -> None:
        nonlocal parameters
        changes = client.fetch_json(f"/api/v1/changes?{parameters}")
        parameters = f"cursor={changes['cursor']}"
        for row in changes["rows"]:
            if row["verdict"] == "verified" and row["sensor"] in watched:
                feed_times_s.setdefault((row["sensor"], row["index"]), time.monotonic())

    run_threads(duration_s, [poll_query, poll_feed], 0.2)
    run_threads(10, [poll_feed], 0.2)
    delays_s = [
        feed_times_s.get(key, float("inf")) - time_s for key, time_s in query_times_s.items()
    ]
    print(f"from verified until in the feed: {format_percentiles(delays_s)}")


def measure_declaration(url: str) -> None:
    """Counts from the end of `declare` until no endpoint shows a verified reading."""
    sensor, client = "sensor-9", Client(url)
    paths = [
        f"/api/v1/{name}?sensor={sensor}&format=jsonl"
        for name in ("readings", "latest", "summaries")
    ]
    # This uses up the polls that single requests may have of their own.
    for path in paths * 20:
        client.fetch_body(path)
    run_pastnet(
        "declare", f"--sensor={sensor}", "--at=2020-01-01T00:00:00Z", "--reason=test", "--yes"
    )
    start_s = time.monotonic()
    while any(
        re.search(rb'"verified"|"verified_count":[1-9]', client.fetch_body(path)) for path in paths
    ):
        time.sleep(0.02)
    print(f"a declaration shows after {time.monotonic() - start_s:.2f} s")


def measure_export(url: str, age_days: int) -> None:
    day = format_time(time.time() - age_days * 86_400)[:10]
    client, size_bytes, start_s = Client(url), 0, time.monotonic()
    client.connection.request("GET", f"/api/v1/export?day={day}")
    response = client.connection.getresponse()
    while chunk := response.read(1 << 20):
        size_bytes += len(chunk)
    duration_s = time.monotonic() - start_s
    print(f"export: HTTP {response.status}, {size_bytes >> 20} MiB in {duration_s:.1f} s")


def wait_for_replica(url: str) -> None:
    start_s = time.monotonic()
    time.sleep(3)
    while re.search(rb"replica_incomplete_sensors{.*} [1-9]", Client(url).fetch_body("/metrics")):
        time.sleep(1)
    print(f"the replica is complete after {time.monotonic() - start_s:.0f} s")


def measure_summaries(url: str) -> None:
    for query in ["interval=1d", "interval=1d&time_zone=America/Boise", "interval=1d&group=site"]:
        duration_s, body = Client(url).time_request(f"/api/v1/summaries?{query}")
        print(f"summaries?{query}: {body.count(b',value,')} rows in {duration_s:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["live", "history", "export"])
    parser.add_argument("--duration", type=int, default=60, help="seconds of each live measurement")
    arguments = parser.parse_args()
    url = json.loads(run_pastnet("status", "--json"))["gateway_url"]
    wait_for_replica(url)
    if arguments.measurement == "live":
        measure_clients(url, arguments.duration)
        measure_latest(url)
        measure_feed(url, arguments.duration)
        measure_declaration(url)
        measure_export(url, 0)
    else:
        print(read_gateway_usage())
        if arguments.measurement == "history":
            measure_latest(url)
            measure_summaries(url)
        measure_export(url, 1)
    print(read_gateway_usage())


if __name__ == "__main__":
    main()
