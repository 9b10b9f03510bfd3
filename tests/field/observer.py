#!/usr/bin/env python3
"""Runs `fleet` against a running deployment, and measures what a client sees.

Prints the share of polled readings that a query showed as verified within 60 s, the ack latency,
and the time of `query --all`. It checks every verified value against the sensors' history. With
`--gateway`, it also scores every reading on the change feed of a gateway.
"""

import argparse
import csv
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

DEADLINE_S = 60
POLL_INTERVAL_S = 4
ReadingKey = tuple[str, int]
Figures = dict[str, float]


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--binary", default="target/release/pastnet", type=Path)
    parser.add_argument("--sensors", type=int, default=1866, help="the number in the deployment")
    parser.add_argument("--polled-sensors", type=int, default=60)
    parser.add_argument("--duration-s", type=int, default=240)
    parser.add_argument("--warm-up-s", type=int, default=50)
    parser.add_argument("--fleet-options", default="")
    parser.add_argument("--gateway", metavar="IP:PORT", help="runs one on this loopback address")


class Observer:
    def __init__(self, options: argparse.Namespace, prefix: list[str], deployment: Path) -> None:
        self.options, self.prefix, self.deployment = options, prefix, deployment
        self.events: dict[str, dict[ReadingKey, dict[str, Any]]] = {"taken": {}, "acked": {}}

    def build_command(self, subcommand: str, *arguments: object) -> list[str]:
        words = [self.options.binary, subcommand, "--deployment", self.deployment, *arguments]
        return self.prefix + [str(word) for word in words]

    def query_verified_values(self, *arguments: object) -> dict[ReadingKey, str]:
        result = subprocess.run(self.build_command("query", *arguments), capture_output=True)
        return {
            (row["sensor"], int(row["index"])): row["value"]
            for row in csv.DictReader(result.stdout.decode().splitlines())
            if row["verdict"] == "verified"
        }

    @contextmanager
    def score_feed(self, history_path: str) -> Iterator[Figures]:
        """Follows a gateway during the load. The yielded figures are complete on exit."""
        options, figures = self.options, dict[str, float]()
        if not options.gateway:
            yield figures
            return
        command = [*self.prefix, sys.executable, str(Path(__file__).with_name("feed_observer.py"))]
        command += [f"http://{options.gateway}", history_path, f"--warm-up-s={options.warm_up_s}"]
        command.append(f"--duration-s={options.duration_s + DEADLINE_S}")
        gateway_command = self.build_command("gateway", "--listen", options.gateway)
        with (
            subprocess.Popen(gateway_command, stderr=subprocess.DEVNULL) as gateway,
            subprocess.Popen(command, stdout=subprocess.PIPE) as follower,
        ):
            try:
                yield figures
                feed_figures = json.loads(follower.communicate()[0])
                figures.update({f"feed_{name}": value for name, value in feed_figures.items()})
            finally:
                follower.kill()
                gateway.kill()

    def run_load(self, handle_start: Callable[[], None] = lambda: None) -> Figures:
        options = self.options
        numbers = random.Random(0).sample(range(options.sensors), options.polled_sensors)
        polled_sensors = {f"sensor-{number}" for number in numbers}
        selection = [f"--sensor={sensor}" for sensor in polled_sensors]
        verified_times_s: dict[ReadingKey, float] = {}
        poll_durations_s: list[float] = []

        def poll_sensors() -> None:
            poll_start_s = time.time()
            from_option = format_from_option(poll_start_s - DEADLINE_S)
            for key in self.query_verified_values(*selection, from_option):
                verified_times_s.setdefault(key, time.time())
            poll_durations_s.append(time.time() - poll_start_s)

        with (
            tempfile.NamedTemporaryFile("r") as history,
            ThreadPoolExecutor(2) as pool,
            self.score_feed(history.name) as feed_figures,
        ):
            arguments = [f"--duration={options.duration_s}s", f"--history={history.name}"]
            command = self.build_command("fleet", *arguments, *options.fleet_options.split())
            with subprocess.Popen(command, stdout=subprocess.DEVNULL):
                start_s = time.time()
                handle_start()
                polls: list[Any] = []
                while time.time() < start_s + options.duration_s + DEADLINE_S:
                    polls = [poll for poll in polls if not poll.done()]
                    if len(polls) < 2:
                        polls.append(pool.submit(poll_sensors))
                    time.sleep(POLL_INTERVAL_S)
            for event in map(json.loads, Path(history.name).read_text().splitlines()):
                self.events[event["event"]][event["sensor"], event["index"]] = event

        scored = {
            key: event
            for key, event in self.events["taken"].items()
            if event["at_ms"] / 1000 >= start_s + options.warm_up_s
        }
        latencies_s = [
            verified_times_s.get(key, float("inf")) - event["timestamp_ms"] / 1000
            for key, event in scored.items()
            if key[0] in polled_sensors
        ]
        # A cumulative ack runs from the frame that asked for it.
        ack_latencies_s = [
            (ack["at_ms"] - ack.get("requested_at_ms", scored[key]["at_ms"])) / 1000
            for key, ack in self.events["acked"].items()
            if key in scored
        ]
        timely_count = sum(latency_s <= DEADLINE_S for latency_s in latencies_s)
        return {
            "taken": len(self.events["taken"]),
            "unacked": len(self.events["taken"].keys() - self.events["acked"].keys()),
            "polled": len(latencies_s),
            "timely_percent": 100 * timely_count / len(latencies_s),
            "poll_median_s": statistics.median(poll_durations_s),
            "poll_max_s": max(poll_durations_s),
            "verification_p99_s": min(get_p99(latencies_s), 999),
            "ack_median_s": statistics.median(ack_latencies_s),
            "ack_p99_s": get_p99(ack_latencies_s),
            **feed_figures,
        }

    def query_all(self, *arguments: str) -> Figures:
        start_s = time.time()
        values, taken = self.query_verified_values("--all", *arguments), self.events["taken"]
        duration_s = time.time() - start_s
        expected = {key: event["values"][0] or "" for key, event in taken.items()}
        return {
            "query_all_s": duration_s,
            "query_all_missing": len(taken.keys() - values.keys()),
            "altered": sum(expected.get(key) != value for key, value in values.items()),
        }


def format_from_option(time_s: float) -> str:
    return f"--from={datetime.fromtimestamp(time_s, UTC).isoformat(timespec='seconds')}"


def get_p99(values: list[float]) -> float:
    return sorted(values)[len(values) * 99 // 100] if values else float("nan")


def print_figures(figures: Figures) -> None:
    print(json.dumps({name: round(value, 3) for name, value in figures.items()}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--deployment", required=True, type=Path)
    add_options(parser)
    options = parser.parse_args()
    observer = Observer(options, [], options.deployment)
    print_figures(observer.run_load() | observer.query_all())


if __name__ == "__main__":
    main()
