#!/usr/bin/env python3
"""Upgrades a deployment of release 0.5.0 cell by cell, under load, by the changelog's steps.

It writes what its clients got to DIRECTORY/record, for `check_rolling_upgrade.py`. A command that
fails ends the run. Needs root, iproute2 and faketime.
"""

import argparse
import hashlib
import json
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Sequence
from pathlib import Path

from mixed_deployment import (
    Machine,
    MixedDeployment,
    Row,
    format_time,
    parse_rows,
    print_step,
    wait_until,
)

CELLS = range(3)
# Seven members for each cell, and two stations that only relay.
HOST_COUNT = 23
# The age of the first readings. Their month of 30 days has been closed for 7 days since.
HISTORY_AGE_S = 40 * 86_400
SAMPLE_PERIODS = ["200ms", *["1s", "2s", "10s", "10s", "10s"] * 3]
# A month with fewer seals gets no pack.
MIN_PACKED_SEALS = 8
# A sensor at 200 ms then evicts readings from its buffer, so that only the spools have them.
OUTAGE_S = 120
METER = ["--site=meter", "--variable=volume", "--kind=counter"]
SPOOLED_FRAMES = "pastnet_relay_spooled_frames"


class RollingUpgrade:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.directory: Path = options.directory
        self.record = self.directory / "record"
        self.record.mkdir(parents=True)
        self.deployment = MixedDeployment(self.directory, HOST_COUNT)
        self.run = self.deployment.run_command
        self.generator = random.Random(0)
        # The operator's directory is upgraded before the first cell, and its copy stays on 0.5.0.
        self.main = Machine(options.previous_binary, self.directory / "main", 8000)
        self.copy = Machine(options.previous_binary, self.directory / "copy", 8001)
        self.field = Machine(options.previous_binary, self.directory / "field")
        self.upgraded_cells: list[int] = []
        self.members: list[list[int]] = []
        self.relays: list[int] = []
        self.sensor_cells: dict[str, int] = {}
        self.audible_hosts: dict[str, list[int]] = {}
        self.compromise_times: dict[str, str] = {}
        # The sensor and the index of each reading that a query has shown with a certificate.
        self.certified: set[tuple[str, str]] = set()
        self.total_arguments: dict[str, list[str]] = {}
        self.root = self.start_time = ""

    def write_table(self, name: str, *lines: str) -> Path:
        path = self.directory / f"{name}.csv"
        path.write_text("\n".join(lines) + "\n")
        return path

    def list_previous_cells(self) -> list[int]:
        return [cell for cell in CELLS if cell not in self.upgraded_cells]

    def list_sensors(self, cells: Iterable[int]) -> list[str]:
        selected = set(cells)
        return [sensor for sensor, cell in self.sensor_cells.items() if cell in selected]

    def query_sensors(self, machine: Machine, sensors: Iterable[str], *options: str) -> str:
        return self.run(machine, "query", *(f"--sensor={name}" for name in sensors), *options)

    def wait_for_members(self, machine: Machine) -> None:
        def is_serving() -> bool:
            cells = self.deployment.get_status(machine)["cells"]
            return all(cell["serving_count"] == len(cell["stations"]) for cell in cells)

        wait_until("all members serve", is_serving)

    def wait_for_certificates(self, machine: Machine, sensors: list[str]) -> str:
        """Returns the present time, once each reading of `sensors` so far has a certificate."""
        end_time = self.deployment.get_time()
        selected, missing = set(sensors), {}
        for path in self.record.glob("history-*.jsonl"):
            for event in map(json.loads, path.read_text().split("\n")[:-1]):
                key = event["sensor"], str(event["index"])
                if event["event"] == "taken" and key[0] in selected and key not in self.certified:
                    missing[key] = event["timestamp_ms"]

        def is_complete() -> bool:
            if not missing:
                return True
            selection = [f"--sensor={name}" for name in sorted({name for name, _ in missing})]
            selection.append(f"--from={format_time(min(missing.values()) // 1000)}")
            rows = parse_rows(self.deployment.try_command(machine, "query", *selection).stdout)
            decided = (row for row in rows if row["value"] and row["verdict"] != "pending")
            self.certified |= {(row["sensor"], row["index"]) for row in decided}
            for key in missing.keys() & self.certified:
                del missing[key]
            (self.directory / "logs/uncertified.txt").write_text(f"{sorted(missing)}\n")
            return not missing

        wait_until("the readings in logs/uncertified.txt have certificates", is_complete)
        return end_time

    def provision(self) -> None:
        """Each cell gets sensors that only the members of one cell hear, or only the relays."""
        deployment, main = self.deployment, self.main
        stations = self.write_table("stations", deployment.format_station_table())
        periods = [self.generator.choice(SAMPLE_PERIODS) for _ in range(self.options.sensors)]
        rows = [f"sensor-{number},stage,m,{period}" for number, period in enumerate(periods)]
        sensors = self.write_table("sensors", "id,variable,unit,sample period", *rows)
        tables = ["--stations-file", stations, "--sensors-file", sensors]
        self.run(main, "init", *tables, "--seal-interval=15s")
        (self.directory / "hosts").mkdir()
        for host, name in deployment.station_names.items():
            output = deployment.get_station_directory(host)
            self.run(main, "export-station", "--id", name, "--output", output)
        deployment.start_stations(range(HOST_COUNT), main.binary)
        self.wait_for_members(main)
        status = deployment.get_status(main)
        self.root = status["root_fingerprint"]
        hosts = {name: host for host, name in deployment.station_names.items()}
        self.members = [[hosts[name] for name in cell["stations"]] for cell in status["cells"]]
        self.relays = sorted(set(range(HOST_COUNT)).difference(*self.members))
        groups, rows = [*self.members, self.relays], []
        for number, row in enumerate(parse_rows(self.run(main, "list", "sensors"))):
            group = groups[number % len(groups)]
            audible = self.generator.sample(group, min(3, len(group)))
            self.sensor_cells[row["id"]], self.audible_hosts[row["id"]] = int(row["cell"]), audible
            rows.append(f"{row['id']},{self.format_stations(audible)}")
        table = self.write_table("audible", "id,audible stations", *rows)
        self.run(main, "add", "--sensors-file", table, "--update", "--yes")

    def format_stations(self, hosts: Iterable[int]) -> str:
        return ";".join(self.deployment.station_names[host] for host in hosts)

    def start_fleet(self) -> None:
        history = self.record / "history-fleet.jsonl"
        options = ["--json", "--radio-loss=0.02", "--drain-timeout=5m", f"--history={history}"]
        self.deployment.start_process("fleet", self.field, "fleet", *options)

    def stop_fleet(self) -> None:
        # It exits with 1 if it has evicted a reading, so its report is checked instead.
        fleet = self.deployment.processes.pop("fleet")
        fleet.terminate()
        if fleet.wait() not in (0, 1):
            raise RuntimeError(f"fleet exited with {fleet.returncode}; expected 0 or 1")
        lines = (self.directory / "logs/fleet.log").read_text().splitlines()
        reports = [line for line in lines if line.startswith("{")]
        (self.record / "fleet-reports.jsonl").write_text("\n".join(reports))

    def replay_meter(self, machine: Machine, value: int) -> None:
        """One `replay` would take all its values within milliseconds, above any maximum flow."""
        table = self.write_table("values", "value", str(value))
        self.run(machine, "replay", table, "--column=value", "--sensor=meter", "--yes")

    def declare_sensor(self, machine: Machine, cell: int) -> None:
        """Declares a sensor of `cell` that has no rating."""
        sensor = next(it for it in self.list_sensors([cell])[1:] if it not in self.compromise_times)
        at = self.compromise_times[sensor] = self.deployment.get_time()
        self.run(machine, "declare", "--sensor", sensor, "--at", at, "--reason=opened", "--yes")

    def create_history(self) -> None:
        """Gives the archive a month that is closed by the time of the upgrade."""
        deployment, main = self.deployment, self.main
        deployment.clock_offset_s = -HISTORY_AGE_S
        self.provision()
        deployment.copy_directory(main, self.field)
        deployment.restart_gateway(main, None)
        self.start_time = deployment.get_time()
        table = self.write_table("meter", "id,variable,unit,sample period", "meter,volume,m3,1s")
        self.run(main, "add", "--sensors-file", table)
        curve = ["--coefficient=2", "--exponent=1.5", "--max-stage=100000", "--unit=m3/s"]
        for site in self.list_rated_sites():
            series = ["--site", site, "--variable=stage", "--from", self.start_time]
            self.run(main, "rating", "add", *series, *curve, "--reason=survey", "--yes")
        self.start_fleet()
        for value in 5000, 5010, 5020, 5030:
            self.replay_meter(main, value)
        period = ["--from", self.start_time, "--to", deployment.get_time()]
        self.total_arguments["counter"] = [*METER, *period]
        self.replay_meter(main, 5030)
        self.declare_sensor(main, 0)
        deployment.replace_station(main, self.members[0][0], main.binary)
        for cell in CELLS:
            self.wait_for_files(f"cell-{cell}/segments/*/*.seal", MIN_PACKED_SEALS)
        self.stop_fleet()
        self.wait_for_certificates(main, list(self.sensor_cells))
        self.wait_for_archive(main, deployment.get_time())
        deployment.stop_processes(list(deployment.processes))
        deployment.clock_offset_s = 0

    def wait_for_files(self, pattern: str, count: int = 1) -> None:
        archive = self.directory / "archive/v1" / self.root
        description = f"the archive has {count} of {pattern}"
        wait_until(description, lambda: len(list(archive.glob(pattern))) >= count)

    def list_rated_sites(self) -> list[str]:
        return [self.list_sensors([cell])[0] for cell in CELLS]

    def wait_for_archive(self, machine: Machine, end_time: str) -> str:
        """Waits until the archive proves all certified rows before `end_time`, and returns them."""
        sensors = [f"--sensor={sensor}" for sensor in self.sensor_cells]
        rows = parse_rows(self.run(machine, "query", *sensors, "--to", end_time))
        source = ["--archive", self.directory / "archive", "--root", self.root]
        output = self.directory / "archive-exhibit"

        def is_archived() -> bool:
            shutil.rmtree(output, ignore_errors=True)
            arguments = [*sensors, *source, "--to", end_time, "--output", output]
            result = self.deployment.try_command(machine, "exhibit", *arguments)
            return f"Wrote {len(rows)} rows" in result.stdout + result.stderr

        wait_until(f"the archive has {len(rows)} rows", is_archived)
        return (output / "readings.csv").read_text()

    def update_feed_copy(self, name: str, machine: Machine) -> str:
        script = Path(__file__).with_name("update_feed_copy.py")
        command = [sys.executable, script, machine.gateway_url, self.directory / f"{name}.json"]
        return subprocess.check_output(list(map(str, command)), text=True)

    def record_totals(self, machine: Machine, phase: str) -> None:
        for name, arguments in self.total_arguments.items():
            text = self.run(machine, "total", *arguments)
            (self.record / f"total-{name}-{phase}.csv").write_text(text)

    def record_archive(self, phase: str) -> None:
        archive = self.directory / "archive"
        patterns = ["*.record", "*.seal", "*.checkpoint", "*.month", "*.pack", "*.parquet"]
        digests = {
            str(path.relative_to(archive)): hashlib.sha256(path.read_bytes()).hexdigest()
            for pattern in patterns
            for path in archive.rglob(pattern)
        }
        (self.record / f"archive-{phase}.json").write_text(json.dumps(digests))

    def record_previous_release(self) -> None:
        """Starts the load, and records the answers that the upgrade must keep."""
        deployment, main = self.deployment, self.main
        deployment.start_stations(range(HOST_COUNT))
        wait_until(
            "the time is confirmed",
            lambda: deployment.try_command(main, "confirm-time").returncode == 0,
        )
        self.wait_for_members(main)
        deployment.restart_gateway(main, None)
        self.start_fleet()
        time.sleep(self.options.phase_s)
        end_time = self.wait_for_certificates(main, list(self.sensor_cells))
        # A total also depends on the first reading after its range.
        self.wait_for_certificates(main, list(self.sensor_cells))
        rows = self.run(main, "query", "--all", "--to", end_time)
        (self.record / "rows-before.csv").write_text(rows)
        period = ["--from", self.start_time, "--to", end_time]
        sites = [f"--site={site}" for site in self.list_rated_sites()]
        self.total_arguments["rating"] = [*sites, "--variable=discharge", *period]
        self.record_totals(main, "before")
        self.run(main, "exhibit", *sites, "--total=discharge", *period, "--output=exhibit-rating")
        counter = [it.replace("--variable", "--total") for it in self.total_arguments["counter"]]
        self.run(main, "exhibit", *counter, "--output=exhibit-counter")
        declared = [f"--sensor={sensor}" for sensor in self.compromise_times]
        self.run(main, "exhibit", *declared, *period, "--output=exhibit-declared")
        self.wait_for_archive(main, end_time)
        (self.directory / "archive-exhibit").rename(self.directory / "exhibit-archive")
        self.record_archive("before")
        for name in "feed-idle", "feed-polled":
            self.update_feed_copy(name, main)

    def fill_spools(self, hosts: Sequence[int]) -> None:
        """Cuts the backhaul of `hosts`, and leaves it off."""
        self.deployment.set_backhaul(hosts, is_offline=True)
        time.sleep(OUTAGE_S)
        for host in hosts:
            if not self.deployment.read_metric(host, SPOOLED_FRAMES):
                raise RuntimeError(f"station {host} has spooled nothing in {OUTAGE_S} s")

    def upgrade_stations(self, hosts: list[int]) -> None:
        self.deployment.stop_stations(hosts)
        self.deployment.start_stations(hosts, self.options.binary)

    def upgrade_cell(self, cell: int) -> None:
        """The first cell has full spools, and the second is upgraded one station at a time."""
        deployment, hosts = self.deployment, self.members[cell]
        print_step(f"upgrading cell {cell}")
        deployment.set_link_limits(is_limited=True)
        if cell == 0:
            self.fill_spools(hosts)
            self.upgrade_stations(hosts)
            deployment.set_backhaul(hosts, is_offline=False)
        elif cell == 1:
            for host in hosts:
                self.upgrade_stations([host])
                time.sleep(self.options.phase_s / 4)
            self.upgrade_stations(self.relays[:1])
        else:
            self.upgrade_stations(hosts)
        self.upgraded_cells.append(cell)
        deployment.restart_gateway(self.copy, self.list_previous_cells())
        deployment.restart_gateway(self.main, self.upgraded_cells)
        self.wait_for_members(self.main)

    def run_outage(self, replaced_host: int) -> str:
        """Every relay spools for every cell, and drains while two origins of each cell are dead.

        Returns a time before which all readings have certificates.
        """
        deployment, hosts = self.deployment, range(HOST_COUNT)
        print_step("backhaul outage")
        self.fill_spools(hosts)
        dead = []
        for members in self.members:
            pair = self.generator.sample(members, 2)
            # The successor cannot check its predecessor's witnesses, so it counts as one fault.
            if replaced_host in members and replaced_host not in pair:
                pair[1] = replaced_host
            dead += pair
        deployment.kill_stations(dead)
        deployment.set_backhaul(hosts, is_offline=False)
        print_step(f"draining without the stations {dead}")
        # A dead relay can hold the only copy of a frame.
        sensors = [name for name, it in self.audible_hosts.items() if set(it).isdisjoint(dead)]
        self.wait_for_certificates(self.main, sensors)
        deployment.start_stations(dead)
        self.wait_for_members(self.main)
        return self.wait_for_certificates(self.main, list(self.sensor_cells))

    def require_refusal(self, *arguments: object) -> None:
        """Tries a change that a cell of 0.5.0 could not store. It must leave no record."""
        result = self.deployment.try_command(self.main, *arguments)
        if result.returncode == 0 or "release 0.5.0 cannot store" not in result.stderr:
            raise RuntimeError(f"{arguments} was not refused for the release: {result.stderr}")
        if any((self.main.directory / "outbox").glob("*")):
            raise RuntimeError(f"{arguments} has left a change in the outbox")

    def list_flag_arguments(self, cell: int) -> list[str]:
        """Returns the arguments that flag a site of `cell` which has no record yet."""
        site = self.list_sensors([cell])[-len(self.upgraded_cells)]
        period = ["--from", self.deployment.get_time(), "--to=2100-01-01T00:00:00Z"]
        flag = ["--variable=stage", "--flag=estimated", "--reason=debris", "--yes"]
        return ["annotate", "--site", site, *flag, *period]

    def add_sensors(self) -> None:
        """Adds sensors to cells of both releases, and runs one of each with its cell's release."""
        cell = self.upgraded_cells[-1]
        names = [f"added-{cell}-{number}" for number in range(self.options.sensors // 10)]
        # Stations of 0.5.0 drop some frames of the new firmware, so only upgraded ones hear these.
        rows = [f"{name},stage,m,1s,{self.format_stations(self.members[cell])}" for name in names]
        table = self.write_table("added", "id,variable,unit,sample period,audible stations", *rows)
        self.run(self.main, "add", "--sensors-file", table)
        listed = parse_rows(self.run(self.main, "list", "sensors"))
        cells = {row["id"]: int(row["cell"]) for row in listed}
        shutil.copy(self.main.directory / "coverage", self.copy.directory)
        for machine, is_upgraded in (self.main, True), (self.copy, False):
            name = next(it for it in names if (cells[it] in self.upgraded_cells) == is_upgraded)
            # This fetches the sensor's definition.
            self.query_sensors(machine, [name])
            history = self.record / f"history-{name}.jsonl"
            self.run(machine, "sensor", "--id", name, "--duration=10s", "--history", history)

    def check_gateway(self, machine: Machine, cells: list[int], name: str) -> None:
        """Waits until the gateway has the rows of `cells` that `query` of its release prints."""
        sensors = self.list_sensors(cells)
        end_time = self.wait_for_certificates(machine, sensors)
        rows = self.query_sensors(machine, sensors, "--to", end_time)
        (self.record / f"rows-{name}.csv").write_text(rows)
        self.wait_for_feed(name, machine, parse_rows(rows))

    def wait_for_feed(self, name: str, machine: Machine, rows: list[Row]) -> None:
        """Updates the copy of the feed called `name` until it has the certified ones of `rows`."""
        columns = ["sensor", "index", "timestamp", "variable", "verdict"]
        expected = {",".join(row[column] for column in columns) for row in rows if row["value"]}

        def is_current() -> bool:
            copy = self.update_feed_copy(name, machine)
            (self.record / f"{name}.txt").write_text(copy)
            return expected <= set(copy.splitlines())

        wait_until(f"{name} has {len(expected)} rows", is_current)

    def run_mixed_phase(self) -> None:
        deployment, copy, main = self.deployment, self.copy, self.main
        upgraded, previous = self.upgraded_cells[-1], self.list_previous_cells()[0]
        print_step("changes with both releases")
        self.add_sensors()
        self.run(main, *self.list_flag_arguments(upgraded))
        self.require_refusal(*self.list_flag_arguments(previous))
        self.run(copy, *self.list_flag_arguments(previous))
        self.require_refusal("migrate")
        name = deployment.station_names[self.members[previous][1]]
        self.require_refusal("replace-station", "--id", name, "--reason=lightning", "--yes")
        for machine, cell in (copy, previous), (main, previous), (main, upgraded):
            self.declare_sensor(machine, cell)
        print_step("replacements")
        machine, cell = (main, upgraded) if len(self.upgraded_cells) == 1 else (copy, previous)
        replaced_host = self.members[cell][1]
        deployment.replace_station(machine, replaced_host, machine.binary)
        self.wait_for_members(main)
        self.run(main, "publish")
        end_time = self.run_outage(replaced_host)
        phase = len(self.upgraded_cells)
        deployment.set_link_limits(is_limited=False)
        self.check_gateway(copy, self.list_previous_cells(), f"copy-{phase}")
        self.check_gateway(main, self.upgraded_cells, f"main-{phase}")
        self.update_feed_copy("feed-polled", main)
        (self.record / f"rows-all-{phase}.csv").write_text(self.run(main, "query", "--all"))
        self.record_totals(main, f"mixed-{phase}")
        rows = self.wait_for_archive(main, end_time)
        (self.record / f"rows-archived-{phase}.csv").write_text(rows)

    def finish_upgrade(self) -> None:
        deployment, main = self.deployment, self.main
        print_step("after the last cell")
        self.upgrade_stations(self.relays[1:])
        deployment.restart_gateway(main, None)
        self.run(main, "migrate")
        self.replay_meter(main, 5100)
        maximum = ["--max-flow", "100 m3/s", "--from", self.start_time, "--reason=pump", "--yes"]
        self.run(main, "annotate", "--site=meter", "--variable=volume", *maximum)
        time.sleep(self.options.phase_s)
        self.stop_fleet()

    def record_final_state(self) -> None:
        deployment, main = self.deployment, self.main
        print_step("final reads")
        deployment.set_link_limits(is_limited=False)
        sensors = [row["id"] for row in parse_rows(self.run(main, "list", "sensors"))]
        end_time = self.wait_for_certificates(main, sensors)
        rows = self.run(main, "query", "--all")
        (self.record / "rows-final.csv").write_text(rows)
        (self.record / "compromise-times.json").write_text(json.dumps(self.compromise_times))
        self.record_totals(main, "final")
        total = self.run(main, "total", *METER, "--from", self.start_time, "--to", end_time)
        (self.record / "meter-total.csv").write_text(total)
        for name in "feed-idle", "feed-polled":
            self.wait_for_feed(name, main, parse_rows(rows))
        for name in "rating", "counter", "declared", "archive":
            self.run(main, "verify", f"exhibit-{name}", "--root", self.root)
        wait_until(
            "all spools are empty",
            lambda: not any(deployment.read_metric(it, SPOOLED_FRAMES) for it in range(HOST_COUNT)),
        )
        (self.record / "rows-archived.csv").write_text(self.wait_for_archive(main, end_time))
        self.run(main, "verify", "archive-exhibit", "--root", self.root)
        archive = self.directory / "archive/v1" / self.root
        patterns = [f"cell-{cell}/{kind}/*/*" for cell in CELLS for kind in ["months", "packs"]]
        for pattern in [*patterns, "history/snapshots/*", "log/checkpoint"]:
            self.wait_for_files(pattern)
        print(self.run(main, "audit", "--archive", self.directory / "archive"), end="")
        print(self.run(main, "audit", "--log", archive / "log", "--root", self.root), end="")
        self.record_archive("final")
        deployment.stop_processes(list(deployment.processes))

    def run_steps(self) -> None:
        print_step("provisioning with the previous release")
        self.deployment.set_link_limits(is_limited=False)
        self.create_history()
        self.record_previous_release()
        self.run(self.main, "publish")
        self.deployment.restart_gateway(self.main, [])
        self.deployment.copy_directory(self.main, self.copy)
        self.deployment.restart_gateway(self.copy, None)
        self.main.binary = self.options.binary
        for cell in CELLS:
            self.upgrade_cell(cell)
            if self.list_previous_cells():
                self.run_mixed_phase()
        self.finish_upgrade()
        self.record_final_state()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=lambda text: Path(text).resolve())
    parser.add_argument("--binary", type=Path, required=True)
    parser.add_argument("--previous-binary", type=Path, required=True, help="of release 0.5.0")
    parser.add_argument("--sensors", type=int, default=300)
    parser.add_argument(
        "--phase-s", type=int, default=30, help="the time without a fault or a change"
    )
    upgrade = RollingUpgrade(parser.parse_args())
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    try:
        upgrade.deployment.start_network()
        upgrade.run_steps()
    finally:
        upgrade.deployment.close()


if __name__ == "__main__":
    main()
