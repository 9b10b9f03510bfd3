"""Provisions a deployment, runs it under load and faults, and records what its clients see.

It uses only the public commands and the HTTP API. `check.py DIRECTORY` checks the record.
"""

import argparse
import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from clients import Clients
from faults import FaultInjector
from recorded_cluster import YEAR_S, Cluster, check_clock_injection, get_time_ms
from series_operator import SeriesOperator

FIRST_PORT = 10_000
FAST_PERIOD_MS = 1_000
SETTLE_TIMEOUT_S = 90
FINAL_RANGE_COUNT = 8
SERIES_OPERATOR_COUNT = 12
MAX_DELIVERY_DELAY_MS = 60_000
INTERFACE_WEIGHTS = {"query": 3, "gateway": 16, "replica": 16, "exhibit": 1, "old_registry": 1}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("directory", type=Path, help="receives the deployment and the record")
    parser.add_argument("--binary", type=Path, default="target/release/pastnet", help="pastnet")
    parser.add_argument("--stations", type=int, default=300, help="number of stations")
    parser.add_argument("--sensors", type=int, default=40_000, help="ten take one reading a second")
    parser.add_argument("--duration", type=float, default=240, help="seconds of load")
    parser.add_argument("--seal-interval", default="30s", help="time between seals")
    parser.add_argument("--fault-duration", type=float, default=12, help="seconds per round")
    parser.add_argument("--readers", type=int, default=6, help="concurrent readers")
    parser.add_argument("--seed", type=int, default=time.time_ns(), help="selects the faults")
    parser.add_argument(
        "--provision",
        metavar="IP,IP,...",
        help="only provision, with the stations spread over these hosts and listed in hosts/IP",
    )
    parser.add_argument(
        "--external",
        metavar="IP",
        help="record against the running stations of --provision, and inject no station fault; "
        "the successors of replaced stations listen on this address of this machine",
    )
    parser.add_argument(
        "--final-delay",
        type=float,
        default=0,
        help="seconds between the load and the final query, for a last fault from outside",
    )
    return parser.parse_args()


def get_sensor_class(number: int) -> tuple[int, str]:
    """Returns the sample period in milliseconds and the variables. 3% take 30% of the readings."""
    class_index = number % 200
    if class_index < 6:
        return FAST_PERIOD_MS, "stage;discharge;temperature"
    return (10_000, "moisture") if class_index < 135 else (60_000, "level;temperature")


def provision_deployment(arguments: argparse.Namespace) -> None:
    directory: Path = arguments.directory
    directory.mkdir(parents=True)
    sensor_rows = ["id,sample period,variables"]
    for number in range(arguments.sensors):
        period_ms, variables = get_sensor_class(number)
        sensor_rows.append(f"sensor-{number},{period_ms}ms,{variables}")
    (directory / "sensors.csv").write_text("\n".join(sensor_rows) + "\n")
    stations_flag = f"--stations={arguments.stations}"
    if arguments.provision:
        hosts = arguments.provision.split(",")
        station_rows = ["id,host"]
        (directory / "hosts").mkdir()
        for number in range(arguments.stations):
            host = hosts[number % len(hosts)]
            station_rows.append(f"station-{number},{host}:{FIRST_PORT + 2 * number}")
            with (directory / "hosts" / host).open("a") as names:
                print(f"station-{number}", file=names)
        (directory / "stations.csv").write_text("\n".join(station_rows) + "\n")
        stations_flag = "--stations-file=stations.csv"
    flags = (
        stations_flag,
        "--sensors-file=sensors.csv",
        f"--seal-interval={arguments.seal_interval}",
    )
    command = [arguments.binary, "init", "--deployment=deployment", *flags]
    subprocess.run(command, cwd=directory, check=True, stdout=subprocess.DEVNULL)


class Workload:
    """Each `run_*` method is one concurrent activity."""

    radio_loss = 0.02

    def __init__(
        self, clients: Clients, injector: FaultInjector, arguments: argparse.Namespace
    ) -> None:
        self.cluster = clients.cluster
        self.clients = clients
        self.injector = injector
        self.arguments = arguments
        self.sensors_by_cell = injector.sensors_by_cell
        self.sensors = [name for names in self.sensors_by_cell.values() for name in names]
        fast_sensors = [
            name
            for name in self.sensors
            if get_sensor_class(int(name.removeprefix("sensor-")))[0] == FAST_PERIOD_MS
        ]
        random.shuffle(fast_sensors)
        share = min(len(fast_sensors) // 3, 48)
        self.stolen_sensors = fast_sensors[:share]
        self.declared_sensors = fast_sensors[share : 2 * share]
        self.retired_sensors = fast_sensors[2 * share : 2 * share + share // 2]
        self.frequently_read_sensors = fast_sensors[: 3 * share]
        # The feed's copy is current only while all its cells have a quorum, so it has few.
        self.feed_sensors = (
            self.stolen_sensors[:2] + self.declared_sensors[:2] + self.retired_sensors[:1]
        )
        # Some are in the feed, and some are declared or retired.
        rated_sensors = self.feed_sensors[2:] + fast_sensors[2 * share + share // 2 : 3 * share]
        self.series_operators = [
            SeriesOperator(self.clients, sensor) for sensor in rated_sensors[:SERIES_OPERATOR_COUNT]
        ]
        self.cluster.record_event(
            "cells", stations=self.injector.cells, sensors=self.sensors_by_cell
        )
        self.start_s = time.monotonic()
        self.start_ms = get_time_ms()
        self.is_stopping = threading.Event()

    def get_progress(self) -> float:
        return float((time.monotonic() - self.start_s) / self.arguments.duration)

    def wait_for_progress(self, progress: float) -> bool:
        """Returns False if the run ends first."""
        return not self.is_stopping.wait((progress - self.get_progress()) * self.arguments.duration)

    def start_fleet(self, name: str, clock_offset_s: int, *flags: str) -> subprocess.Popen[bytes]:
        self.cluster.record_event(
            "fleet", file=f"{name}.jsonl", clock_offset_ms=1000 * clock_offset_s
        )
        flags += f"--radio-loss={self.radio_loss}", "--drain-timeout=180s", "--json"
        return self.cluster.start_sensors(
            name, self.cluster.deployment, "fleet", *flags, clock_offset_s=clock_offset_s
        )

    def run_fleet(self) -> None:
        """Runs all sensors, kills them once, and restarts them with a wrong clock."""
        fleet = self.start_fleet("fleet", 0)
        self.wait_for_progress(0.65)
        fleet.kill()
        fleet.wait()
        self.cluster.record_event("fault", kind="kill_fleet")
        # SIGKILL can interrupt the write of the last history line.
        history_path = self.cluster.record_directory / "fleet.jsonl"
        os.truncate(history_path, history_path.read_bytes().rfind(b"\n") + 1)
        clock_offset_s = YEAR_S if self.arguments.seed % 2 else -3600
        fleet = self.start_fleet("restarted-fleet", clock_offset_s, "--blocks-per-ack=4")
        self.wait_for_end_of_load()
        fleet.terminate()
        if fleet.wait():
            self.cluster.record_violation("liveness", f"`fleet` exited with {fleet.returncode}")
        self.is_stopping.set()

    def wait_for_end_of_load(self) -> None:
        self.wait_for_progress(1)

    def run_reader(self) -> None:
        while not self.is_stopping.wait(0.05):
            interface = random.choices(list(INTERFACE_WEIGHTS), list(INTERFACE_WEIGHTS.values()))[0]
            population = random.choice([self.frequently_read_sensors, self.sensors])
            from_ms = to_ms = None
            if random.random() < 0.3:
                from_ms = get_time_ms() // 1000 * 1000 - random.randrange(120) * 1000
                to_ms = from_ms + random.randrange(1, 90) * 1000
            sensors = random.sample(population, random.choice([1, 1, 3]))
            self.clients.read_rows(interface, sensors, from_ms, to_ms)

    def run_cell_reader(self) -> None:
        """Reads up to 1,000 sensors of one cell at a time."""
        while not self.is_stopping.wait(1):
            sensors = random.choice(list(self.sensors_by_cell.values()))
            self.clients.read_rows("query", sensors[:1000])

    def run_feed_reader(self) -> None:
        sensors = self.frequently_read_sensors
        while not self.is_stopping.wait(3):
            for gateway in self.clients.gateways:
                gateway.update_copy(self.feed_sensors)
                gateway.read_rows("latest", [("sensor", s) for s in sensors], sensors=sensors)

    def run_retirements(self) -> None:
        for sensor in self.retired_sensors:
            if self.is_stopping.wait(5):
                return
            self.clients.retire_sensor(sensor)

    def run_operator(self) -> None:
        while not self.is_stopping.wait(2):
            self.clients.declare_sensor(random.choice(self.declared_sensors))

    def run_series_operator(self, operator: SeriesOperator) -> None:
        while not self.is_stopping.wait(2):
            operator.change_series()

    def run_thief(self) -> None:
        for number, progress in enumerate((0.1, 0.4, 0.75)):
            if self.wait_for_progress(progress):
                sensors = self.stolen_sensors[number::3]
                self.clients.steal_sensors(sensors, FAST_PERIOD_MS, self.arguments.duration / 8)

    def choose_replaced_cells(self) -> list[int]:
        cells = list(self.injector.cells)
        return self.injector.create_generator("replaced cells").sample(
            cells, min(2, len(cells) - 1) or 1
        )

    def run_remote_replacements(self) -> None:
        for number, cell in enumerate(self.choose_replaced_cells()):
            if self.wait_for_progress(0.15 + 0.45 * number):
                host = f"{self.arguments.external}:{FIRST_PORT + 2 * number}"
                self.injector.replace_remote_station(self.clients, cell, host)

    def run_replica_faults(self) -> None:
        for progress in (0.2, 0.4, 0.6, 0.8):
            if self.wait_for_progress(progress):
                self.injector.damage_replica()

    def is_blackout_due(self) -> bool:
        return self.get_progress() > 0.4

    def run_faults(self) -> None:
        replaced_cells = self.choose_replaced_cells()
        had_blackout = False
        while self.get_progress() < 0.95 and not self.is_stopping.is_set():
            is_blackout = not had_blackout and self.is_blackout_due()
            had_blackout |= is_blackout
            self.injector.run_round(self.arguments.fault_duration, is_blackout)
            if replaced_cells and self.injector.round_count % 2 == 0:
                self.injector.replace_station(self.clients, replaced_cells.pop())
            if self.injector.round_count % 2 == 1:
                self.injector.damage_replica()

    def run_activity(self, activity: Callable[[], None]) -> None:
        try:
            activity()
        except BaseException:
            self.is_stopping.set()
            raise

    def list_activities(self) -> list[Callable[[], None]]:
        activities = [self.run_fleet, self.run_cell_reader, self.run_operator, self.run_thief]
        activities += [self.run_feed_reader, self.run_retirements]
        activities += [self.run_reader] * self.arguments.readers
        activities += [partial(self.run_series_operator, item) for item in self.series_operators]
        if self.arguments.external:
            return [*activities, self.run_remote_replacements, self.run_replica_faults]
        return [*activities, self.run_faults]

    def record_run(self) -> None:
        activities = self.list_activities()
        with ThreadPoolExecutor(len(activities)) as executor:
            try:
                list(executor.map(self.run_activity, activities))
            finally:
                self.is_stopping.set()
        if not any(operator.acknowledged_count for operator in self.series_operators):
            self.cluster.record_violation("liveness", "no rating was acknowledged")
        self.injector.check_processes()
        self.read_final_state()
        self.clients.read_log()
        with ThreadPoolExecutor(self.arguments.readers) as executor:
            list(executor.map(self.clients.verify_exhibit_again, self.clients.sensors_by_exhibit))
        for path in (self.cluster.deployment / "run").rglob("*.log"):
            if "panicked" in path.read_text():
                self.cluster.record_violation("crash", f"{path} has a panic")

    def read_final_state(self) -> None:
        time.sleep(self.arguments.final_delay)
        self.wait_for_verdicts()
        if not self.arguments.external:
            # The final answer then comes from what the stations recover from their disks.
            self.injector.run_round(1, is_blackout=True)
        self.clients.read_rows("query", [], is_final=True)
        self.read_final_ranges()
        self.clients.gateways[0].read_final_state(self.sensors_by_cell, self.feed_sensors)

    def read_final_ranges(self) -> None:
        """After the faults, every short range can be read, wherever it cuts the seals."""
        step_ms = round(1000 * self.arguments.duration / FINAL_RANGE_COUNT)
        for from_ms in (self.start_ms + number * step_ms for number in range(FINAL_RANGE_COUNT)):
            if not self.clients.read_rows("query", [], from_ms, from_ms + step_ms):
                detail = f"the final query of {step_ms} ms from {from_ms} failed"
                self.cluster.record_violation("liveness", detail)

    def wait_for_verdicts(self) -> None:
        """Reads everything until no intact sensor has a pending row, or until the timeout."""
        deadline_s = time.monotonic() + SETTLE_TIMEOUT_S
        stolen_sensors = set(self.stolen_sensors)
        while time.monotonic() < deadline_s:
            time.sleep(6)
            if self.clients.read_rows("query", []):
                responses = (self.cluster.record_directory / "responses").glob("*.csv")
                with max(responses, key=lambda path: int(path.name.split("-")[0])).open() as lines:
                    pending_sensors = {line.split(",")[1] for line in lines if ",pending," in line}
                if pending_sensors <= stolen_sensors:
                    return


def main() -> None:
    arguments = parse_arguments()
    arguments.binary = arguments.binary.resolve()
    arguments.directory = arguments.directory.resolve()
    print(f"seed: {arguments.seed}", flush=True)
    random.seed(arguments.seed)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if not arguments.external:
        provision_deployment(arguments)
    if arguments.provision:
        return
    check_clock_injection()
    cluster = Cluster(arguments.binary, arguments.directory)
    try:
        limit_flag = f"--max-delivery-delay={MAX_DELIVERY_DELAY_MS}ms"
        for command in (("up", "--timeout=120s"), ("configure", limit_flag)):
            result = cluster.run_command(*command)
            if result.returncode:
                raise RuntimeError(f"`{command[0]}` failed: {result.stderr}")
        cluster.record_event("setup", max_delivery_delay_ms=MAX_DELIVERY_DELAY_MS)
        status = cluster.get_status()
        clients = Clients(cluster, [status["gateway_url"]], status["root_fingerprint"])
        sensors_by_cell = clients.gateways[0].fetch_sensors_by_cell()
        injector = FaultInjector(cluster, sensors_by_cell, arguments.seed)
        Workload(clients, injector, arguments).record_run()
    finally:
        for child in cluster.children:
            child.kill()
        cluster.run_command("down")


if __name__ == "__main__":
    main()
