"""Runs the workload of `record.py` on an aged deployment with field links, and records it.

It adds a second gateway, an S3 archive, cosigners, partitions, captured stations, the loss of a
region, totals, copies of both whole feeds, the second verifier and the audits. It needs root.
"""

import argparse
import json
import random
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from field_clients import FieldClients, format_range
from field_deployment import GATEWAYS, FieldDeployment
from field_faults import FieldInjector
from history import DERIVED_VARIABLE
from record import FAST_PERIOD_MS, Workload, get_sensor_class
from recorded_cluster import Cluster, check_clock_injection, format_time, get_time_ms

INTERFACES = ("stations", *GATEWAYS)
# From the last ack, and the return of the last station, until every reading must have its verdict.
VERDICT_DELAY_S = 60
FEED_TIMEOUT_S = 240
RECOVERY_TIMEOUT_S = 300


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("directory", type=Path, help="receives the deployment and the record")
    parser.add_argument("--binary", type=Path, required=True, help="pastnet")
    parser.add_argument("--builder", type=Path, required=True, help="the example build_history")
    parser.add_argument("--stations", type=int, default=300, help="at least 21")
    parser.add_argument("--sensors", type=int, default=40_000, help="ten take one reading a second")
    parser.add_argument("--days", type=int, default=4, help="of generated history")
    parser.add_argument("--duration", type=float, default=240, help="seconds of load")
    parser.add_argument("--seal-interval", type=int, default=90, help="seconds between seals")
    parser.add_argument("--fault-duration", type=float, default=15, help="seconds per round")
    parser.add_argument("--readers", type=int, default=6, help="concurrent readers")
    parser.add_argument("--seed", type=int, default=1, help="selects the faults")
    parser.set_defaults(external=None)
    return parser.parse_args()


class FieldWorkload(Workload):
    clients: FieldClients
    injector: FieldInjector
    radio_loss = 0.1

    def choose_replaced_cells(self) -> list[int]:
        return []

    def wait_for_end_of_load(self) -> None:
        """The sensors of the lost cell get their acks and keys only after its recovery."""
        if not self.injector.has_recovered.wait(RECOVERY_TIMEOUT_S):
            detail = f"the lost cell is not recovered after {RECOVERY_TIMEOUT_S} s"
            self.cluster.record_violation("liveness", detail)
        self.is_stopping.wait(VERDICT_DELAY_S)
        super().wait_for_end_of_load()

    def run_retirements(self) -> None:
        """Leaves the deployment's lock to the recovery at first."""
        self.injector.has_recovered.wait(RECOVERY_TIMEOUT_S)
        super().run_retirements()

    def list_activities(self) -> list[Callable[[], None]]:
        activities = [self.run_captures, self.run_region_loss, self.run_office_faults]
        activities += [self.run_total_reader, self.run_aged_reader, self.run_log_auditor]
        return super().list_activities() + activities

    def run_captures(self) -> None:
        self.wait_for_progress(0.1)
        compromise_ms = get_time_ms()
        self.injector.capture_members()
        self.wait_for_progress(0.35)
        # The other captured stations stay hostile until the end.
        for cell in list(self.injector.captured_members)[-2:]:
            self.injector.replace_captured_member(self.clients, cell, compromise_ms)

    def run_region_loss(self) -> None:
        if self.wait_for_progress(0.06):
            self.injector.lose_region(self.clients, self.arguments.fault_duration)

    def run_office_faults(self) -> None:
        if self.wait_for_progress(0.7):
            self.injector.disturb_office(self.arguments.fault_duration)

    def list_plain_fast_sensors(self) -> list[str]:
        """Returns the sensors with a discharge that nobody steals, declares or retires."""
        changed = {*self.stolen_sensors, *self.declared_sensors, *self.retired_sensors}
        return [
            name
            for name in self.sensors
            if get_sensor_class(int(name.removeprefix("sensor-")))[0] == FAST_PERIOD_MS
            and name not in changed
        ]

    def run_total_reader(self) -> None:
        sensors = self.list_plain_fast_sensors()
        while not self.is_stopping.wait(0.5):
            from_ms, to_ms = sorted(random.sample(range(self.start_ms, get_time_ms()), 2))
            sites, interface = [random.choice(sensors)], random.choice(INTERFACES)
            self.clients.read_totals(interface, sites, "discharge", (from_ms, to_ms), False)

    def run_aged_reader(self) -> None:
        while not self.is_stopping.wait(0.5):
            self.clients.read_aged_site(random.choice(INTERFACES))

    def run_log_auditor(self) -> None:
        while not self.is_stopping.wait(10):
            self.clients.audit_log()

    def record_run(self) -> None:
        self.feeds: dict[Path, subprocess.Popen[bytes]] = {}
        for name, url in zip(GATEWAYS, self.clients.deployment.gateway_urls, strict=True):
            path = self.cluster.create_response_path(f"feed-{name}")
            start = format_time(self.clients.deployment.answers.to_ms)
            command = [sys.executable, str(Path(__file__).with_name("feed_copy.py")), url, start]
            with path.with_suffix(".log").open("wb") as log:
                self.feeds[path] = subprocess.Popen([*command, str(path)], stdout=log, stderr=log)
            self.cluster.children.append(self.feeds[path])
        super().record_run()

    def read_final_state(self) -> None:
        deployment = self.clients.deployment
        deployment.report_step("the load and the faults have ended")
        honest_stations = list(deployment.hosts.keys() - deployment.captured_stations)
        self.injector.wait_until_serving(honest_stations)
        deadline_s = time.monotonic() + VERDICT_DELAY_S
        # The final answers then come from what the stations recover from their disks.
        self.injector.signal_stations(list(deployment.hosts), signal.SIGKILL)
        self.injector.start_stations()
        self.injector.wait_until_serving(honest_stations)
        self.injector.wait_for_old_seals(honest_stations)
        time.sleep(max(0, deadline_s - time.monotonic()))
        deployment.report_step("all stations serve after the last blackout")
        steps = [self.read_final_rows, self.read_final_totals, self.read_final_archive]
        with ThreadPoolExecutor(len(steps)) as executor:
            list(executor.map(lambda step: step(), steps))
        self.injector.check_processes()
        deployment.report_step("read the final state")

    def read_final_rows(self) -> None:
        """Reads everything from the stations, both feeds, and half the cells of each gateway."""
        answers, gateways = self.clients.deployment.answers, self.clients.gateways
        self.clients.read_rows("query", [], is_final=True)
        for feed in self.feeds.values():
            feed.terminate()
        options = format_range(answers.to_ms, get_time_ms())
        reference = self.clients.fetch_file("stations", "query", options)
        paths = list(filter(self.finish_feed, self.feeds))
        if reference:
            self.clients.record_agreement(reference, paths)
        bounds_ms = answers.from_ms, answers.to_ms
        if aged := self.clients.fetch_file("stations", "query", format_range(*bounds_ms)):
            self.clients.record_aged_response(aged, list(answers.sensors), bounds_ms, False)
        if not reference or not aged:
            self.cluster.record_violation("liveness", "a final `query --all` failed")
        for number, gateway in enumerate(gateways):
            cells = dict(list(self.sensors_by_cell.items())[number :: len(gateways)])
            gateway.read_final_state(cells, self.feed_sensors)
        self.clients.deployment.report_step("read the final rows")

    def finish_feed(self, path: Path) -> bool:
        """Returns whether the copy at `path` became current."""
        try:
            self.feeds[path].wait(FEED_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            self.feeds[path].kill()
        if self.feeds[path].wait():
            detail = f"{path.name} is not current after {FEED_TIMEOUT_S} s"
            self.cluster.record_violation("liveness", detail)
            return False
        summary = json.loads(path.with_suffix(".log").read_text().splitlines()[-1])
        self.clients.deployment.report_step(f"{path.stem} is current: {summary}")
        return True

    def get_final_range_ms(self) -> tuple[int, int]:
        return self.start_ms + 20_000, self.start_ms + round(900 * self.arguments.duration)

    def read_final_totals(self) -> None:
        rated = [item.sensor for item in self.series_operators if item.rating_starts_ms]
        selections = {"discharge": self.frequently_read_sensors, DERIVED_VARIABLE: rated}
        for interface in INTERFACES:
            for variable, sites in selections.items():
                if sites:
                    bounds_ms = self.get_final_range_ms()
                    self.clients.read_totals(interface, sites, variable, bounds_ms, True)
        self.clients.deployment.report_step("read the final totals")

    def read_final_archive(self) -> None:
        """The exhibits have a site of each cell but the recovered one, and some declared ones."""
        plain_sensors = set(self.list_plain_fast_sensors())
        cells = self.sensors_by_cell.values()
        sites = {name for names in cells for name in [n for n in names if n in plain_sensors][:1]}
        sites |= {*self.feed_sensors[2:], *(item.sensor for item in self.series_operators[:4])}
        sites -= self.clients.recovered_sensors
        self.clients.check_final_exhibits(sorted(sites), self.get_final_range_ms())
        self.clients.audit_archive()
        if (result := self.clients.audit_log("--full")).returncode:
            self.cluster.record_violation("audit", f"{result.stdout[-600:]}{result.stderr}")
        self.clients.deployment.report_step("audited the archive and the log")


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    check_clock_injection()
    arguments.directory.mkdir(parents=True)
    cluster = Cluster(arguments.binary.resolve(), arguments.directory.resolve())
    cluster.record_event("setup", seal_interval_ms=1000 * arguments.seal_interval)
    deployment = FieldDeployment(cluster, arguments)
    with ExitStack() as stack:
        deployment.start(stack)
        # SeaweedFS names sockets in /tmp after its random ports, so those must not be seeded.
        random.seed(arguments.seed)
        clients = FieldClients(deployment)
        sensors_by_cell = {
            cell: [name for name in names if name not in deployment.answers.sensors]
            for cell, names in clients.gateways[0].fetch_sensors_by_cell().items()
        }
        injector = FieldInjector(deployment, sensors_by_cell, arguments.seed)
        FieldWorkload(clients, injector, arguments).record_run()
        deployment.report_step("verified every exhibit again")


if __name__ == "__main__":
    main()
