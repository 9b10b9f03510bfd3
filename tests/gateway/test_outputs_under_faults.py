"""Compares two gateways with `pastnet query`, while each request goes to either at random.

The history is that of test_outputs.py, with paused processes, a revocation, and changes that take
several responses of the feed. FAULT_HISTORY_SEEDS, such as `1,2,3`, selects the histories.
"""

import json
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import pytest

from cluster import TIMEOUT_S, Cluster, create_cluster, find_free_ports, wait_until
from test_outputs import (
    SETTLING_TIME_S,
    FeedCopy,
    Gateway,
    History,
    Row,
    compare_selected_rows,
    create_table,
    format_time,
    normalize_rows,
    parse_time_ms,
    select_rows,
    write_table,
)

# Two of these fill a response of the feed.
BULK_READING_COUNT = 51_000
BULK_SENSORS = ["bulk-1", "bulk-2"]
# By this much `received_at` can differ between two quorums.
MAX_RECEIVED_AT_DIFFERENCE_MS = 2000
PAUSE_S = 7


class LoadBalancer(Gateway):
    """Sends each request to one of `urls` at random, again after no answer or status 503."""

    def __init__(self, urls: list[str], seed: int) -> None:
        super().__init__("")
        self.urls, self.random = urls, random.Random(seed)
        self.batch_response_count = 0

    def fetch_url(self, url: str) -> tuple[int, str, str | None]:
        deadline_s = time.monotonic() + TIMEOUT_S
        while True:
            assert time.monotonic() < deadline_s, f"no gateway answers {url}"
            with suppress(OSError):
                status, body, link = super().fetch_url(self.random.choice(self.urls) + url)
                if status != 503:
                    is_full = body.count('"index":') >= 2 * BULK_READING_COUNT
                    self.batch_response_count += is_full and '"has_more":true' in body
                    return status, body, link
            time.sleep(0.3)


@contextmanager
def pause_processes(pids: list[int]) -> Iterator[None]:
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def get_row_key(row: Row) -> tuple[str, int, str, str]:
    return row["sensor"], row["index"], row["timestamp"], row["variable"]


class FaultHistory(History):
    """After each step, the copies must have the tainted rows of `query`."""

    def __init__(self, cluster: Cluster, table: dict[str, Row], seed: int, address: str) -> None:
        super().__init__(cluster, table, seed)
        self.gateway = self.balancer = LoadBalancer([self.gateway.url, f"http://{address}"], seed)
        self.copies.append(FeedCopy({"verdict": "verified"}))
        command = [os.environ["PASTNET"], "gateway", "--listen", address]
        self.second_gateway = subprocess.Popen(command, env=cluster.environment)

    def draw_station_pids(self, count: int) -> list[int]:
        stations = self.cluster.get_status()["stations"]
        return [station["pid"] for station in self.random.sample(stations, count)]

    def declare_bulk_sensors(self) -> None:
        """Taints and then restores more rows than one response has."""
        options = [f"--sensor={sensor}" for sensor in BULK_SENSORS]
        output = self.run_signed("declare", *options, "--at", format_time(self.start_s - 86400))
        self.update_copies()
        self.declare_sensor()
        self.compare_taints()
        self.run_signed("withdraw", output.split()[-1])

    def pause_minority(self) -> None:
        with pause_processes(self.draw_station_pids(2)):
            self.declare_sensor()
            self.compare_taints()

    def pause_quorum(self) -> None:
        self.declare_sensor()
        with pause_processes(self.draw_station_pids(3)):
            time.sleep(PAUSE_S)

    def pause_gateway(self) -> None:
        with pause_processes([self.second_gateway.pid]):
            self.declare_sensor()
            time.sleep(PAUSE_S)

    def revoke_key(self) -> None:
        """A stolen key adds a sensor and declares another, and the revocation voids both."""
        theft_time = format_time(time.time())
        self.cluster.run_command(
            "key", "issue", "--role=operator", "--name=stolen", "--output=stolen"
        )
        table = "id,site,variables,units,sample period\nplanted,west,flow,cfs,500ms\n"
        (self.cluster.directory / "planted.csv").write_text(table)
        thief = Cluster(self.cluster.directory)
        thief.environment["PASTNET_OPERATOR_KEY"] = "stolen"
        thief.run_command("add", "--sensors-file", "planted.csv", "--yes")
        self.stop_fleet()
        thief.run_command("sensor", "--id", "planted", "--duration", "2s")
        thief.run_command("declare", "--sensor=keeper", "--at", theft_time, "--reason=x", "--yes")
        self.compare_taints()
        assert select_rows(self.copies[0].rows.values(), {"sensor": "planted"})
        self.run_signed("key", "revoke", "--name=stolen", "--void-from", theft_time)
        self.start_fleet()

    def complete_copies(self) -> None:
        now_ms = time.time() * 1000
        for copy in self.copies:
            wait_until(
                "a copy is complete", lambda copy=copy: copy.apply_changes(self.gateway) > now_ms
            )

    def query_all_rows(self) -> list[Row]:
        results: list[subprocess.CompletedProcess[str]] = []

        def has_quorum() -> bool:
            results[:] = [self.cluster.try_command("query", "--all", "--format", "jsonl")]
            return results[0].returncode == 0

        wait_until("the cell has a quorum", has_quorum)
        return [json.loads(line) for line in results[0].stdout.splitlines()]

    def compare_taints(self) -> None:
        self.complete_copies()
        verdicts = {get_row_key(row): row["verdict"] for row in self.query_all_rows()}
        for copy in self.copies:
            for row in copy.rows.values():
                expected = verdicts.get(get_row_key(row), row["verdict"])
                assert (row["verdict"] == "tainted") == (expected == "tainted"), (row, expected)

    def draw_steps(self) -> list[Callable[[], None]]:
        steps = [*super().draw_steps(), self.declare_bulk_sensors, self.revoke_key]
        steps += [self.pause_minority, self.pause_quorum, self.pause_gateway]
        self.random.shuffle(steps)
        return [lambda step=step: (step(), self.compare_taints())[1] for step in steps]


def compare_copy(copy: FeedCopy, rows: list[Row]) -> None:
    expected = select_rows(rows, copy.selection)
    assert normalize_rows(copy.rows.values()) == normalize_rows(expected), copy.selection
    times = {get_row_key(row): row["received_at"] for row in expected if row["received_at"]}
    for row in copy.rows.values():
        if row["received_at"]:
            difference_ms = parse_time_ms(row["received_at"]) - parse_time_ms(
                times[get_row_key(row)]
            )
            assert abs(difference_ms) <= MAX_RECEIVED_AT_DIFFERENCE_MS, row


@pytest.mark.parametrize("seed", os.environ.get("FAULT_HISTORY_SEEDS", "1,2").split(","))
def test_two_gateways_agree_with_query(tmp_path: Path, seed: str) -> None:
    table = create_table()
    bulk_row = table["keeper"] | {"site": "bulk", "variables": "level", "units": "m"}
    write_table(tmp_path, {sensor: bulk_row | {"id": sensor} for sensor in BULK_SENSORS} | table)
    (tmp_path / "values.csv").write_text("value\n" + "1.5\n" * BULK_READING_COUNT)
    options = ["--sensors-file", "sensors.csv", "--sample-period", "500ms", "--seal-interval", "4s"]
    with create_cluster(tmp_path, "--stations", "7", *options) as cluster:
        cluster.run_command("up", "--timeout", "120s")
        replay = partial(cluster.run_command, "replay", "values.csv", "--column=value", "--sensor")
        with ThreadPoolExecutor() as executor:
            list(executor.map(replay, BULK_SENSORS))
        history = FaultHistory(cluster, table, int(seed), f"127.0.0.1:{find_free_ports(1)[0]}")
        try:
            history.run_round()
            wait_until(
                "no row is pending",
                lambda: all(row["verdict"] != "pending" for row in history.query_all_rows()),
            )
            time.sleep(SETTLING_TIME_S)
            history.complete_copies()
            rows = history.query_all_rows()
            for copy in history.copies:
                compare_copy(copy, rows)
            assert history.balancer.batch_response_count >= 3
            for site in {row["site"] for row in rows} - {"bulk"}:
                compare_selected_rows(cluster, history.gateway, rows, {"site": site})
        finally:
            history.second_gateway.kill()
            history.second_gateway.wait()
