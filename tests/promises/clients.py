"""The readers, operators and thieves whose requests and responses are recorded."""

import hashlib
import json
import random
import re
import shutil
import subprocess
import threading
import time
from pathlib import Path

from gateway_client import GatewayClient
from history import parse_time_ms
from recorded_cluster import Cluster, format_time, get_time_ms

ATTEMPT_COUNT = 20
NEVER_MS = 2**62
READER_FILES = ("deployment.toml", "registry", "reader.key")


def update_checksum(exhibit: Path, name: str) -> None:
    digest = hashlib.sha256((exhibit / name).read_bytes()).hexdigest()
    path = exhibit / "SHA256SUMS"
    path.write_text(re.sub(rf"\w+(?=  {re.escape(name)}\n)", digest, path.read_text()))


def has_only_completeness_objections(output: str) -> bool:
    """`verify` names changed rows, totals and records before completeness, and labels the rest."""
    has_later_objection = re.search(r"^\s*(Missing evidence|Not checked)\b", output, re.MULTILINE)
    return "evidence, but completeness is unproven" in output and not has_later_objection


class Clients:
    def __init__(self, cluster: Cluster, gateway_urls: list[str], root_fingerprint: str) -> None:
        self.cluster = cluster
        self.gateways = [GatewayClient(cluster, url) for url in gateway_urls]
        self.root_fingerprint = root_fingerprint
        self.sensors_by_exhibit: dict[Path, list[str]] = {}
        # The subjects of the declarations, retirements and series records that were attempted.
        self.declared_names: set[str] = set()
        # The sensors of recovered cells, whose exhibits cannot prove that they are complete.
        self.recovered_sensors: set[str] = set()
        self.retirement_ids: dict[str, str] = {}
        # `retire` and `replace-station` refuse to run at the same time.
        self.change_lock = threading.Lock()
        self.old_reader = cluster.directory / "old-reader"
        self.old_reader.mkdir(mode=0o700)
        for name in READER_FILES:
            shutil.copy(cluster.deployment / name, self.old_reader)

    def read_rows(
        self,
        interface: str,
        sensors: list[str],
        from_ms: int | None = None,
        to_ms: int | None = None,
        is_final: bool = False,
    ) -> bool:
        """Reads through `interface`, and returns whether it reported success.

        `query` and `gateway` ask for all rows, which come from the stations. `replica`, `exhibit`
        and `old_registry` give the default output. With no `sensors`, `query` reads all of them.
        """
        parameters = [("sensor", sensor) for sensor in sensors]
        bounds = (("from", from_ms), ("to", to_ms))
        parameters += [(key, format_time(time_ms)) for key, time_ms in bounds if time_ms]
        fields = {"sensors": sensors, "from_ms": from_ms, "to_ms": to_ms, "is_final": is_final}
        fields["is_default_output"] = interface not in ("query", "gateway")
        if interface in ("gateway", "replica"):
            parameters += [("all_rows", "true")] * (interface == "gateway")
            return random.choice(self.gateways).read_rows("readings", parameters, **fields)
        flags = [f"--{key}={value}" for key, value in parameters] + ([] if sensors else ["--all"])
        path = self.cluster.create_response_path(interface)
        directory = path.with_suffix("")
        if interface == "old_registry":
            shutil.copytree(self.old_reader, directory)
            flags.append(f"--deployment={directory}")
        start_ms = get_time_ms()
        if interface == "exhibit":
            result = self.cluster.run_command("exhibit", *flags, "--output", directory)
        else:
            flags += ["--all-rows"] * (interface == "query")
            with path.open("wb") as output:
                result = self.cluster.run_command("query", *flags, output=output)
        is_complete = result.returncode == 0
        self.cluster.record_response(path, start_ms, is_complete=is_complete, **fields)
        if interface == "old_registry":
            shutil.rmtree(directory)
        elif interface == "exhibit" and is_complete:
            shutil.copyfile(directory / "readings.csv", path)
            self.sensors_by_exhibit[directory] = sensors
            self.verify_exhibit(directory, {0})
            self.check_disclosure(directory, sensors)
        return is_complete

    def check_disclosure(self, directory: Path, sensors: list[str]) -> None:
        """An exhibit names no station and no other sensor, except in the enclosed documents."""
        for path in directory.rglob("*"):
            if path.is_file() and path.suffix not in (".md", ".py"):
                names = re.findall(r"(?:sensor|station)-\d+", path.read_text("latin-1"))
                if others := set(names).difference(sensors):
                    self.cluster.record_violation(
                        "disclosure", f"{path} names {sorted(others)[:5]}"
                    )

    def verify_exhibit_again(self, directory: Path) -> None:
        """Verifies an exhibit under the last records, and then without one of its rows.

        Only a record about one of its sensors may fail it. If it passes, its verified rows are
        recorded as a new answer.
        """
        sensors = self.sensors_by_exhibit[directory]
        start_ms, records_path = get_time_ms(), directory.with_suffix(".records")
        self.cluster.run_command("records", directory, "--output", records_path)
        is_unchanged = self.declared_names.isdisjoint(sensors)
        exit_codes = {0} if is_unchanged else {0, 3}
        header, *lines = (directory / "readings.csv").read_text().splitlines(keepends=True)
        verified_lines = [line for line in lines if ",verified," in line]
        if self.verify_exhibit(directory, exit_codes, f"--records={records_path}") == 0:
            path = self.cluster.create_response_path("verify")
            path.write_text("".join([header, *verified_lines]))
            self.cluster.record_response(path, start_ms, sensors=sensors)
        if verified_lines:
            altered = shutil.copytree(directory, directory.with_suffix(".altered"))
            lines.remove(random.choice(verified_lines))
            (altered / "readings.csv").write_text("".join([header, *lines]))
            update_checksum(altered, "readings.csv")
            self.verify_exhibit(altered, {1})
            shutil.rmtree(altered)

    def verify_exhibit(self, directory: Path, expected_exit_codes: set[int], *flags: str) -> int:
        root_flag = f"--root={self.root_fingerprint}"
        result = self.cluster.run_command("verify", *flags, directory, root_flag)
        is_recovered = not self.recovered_sensors.isdisjoint(
            self.sensors_by_exhibit.get(directory, [])
        )
        is_excused = (
            is_recovered
            and result.returncode == 3
            and has_only_completeness_objections(result.stdout)
        )
        if result.returncode not in expected_exit_codes and not is_excused:
            detail = f"{directory}: exit code {result.returncode}: {result.stdout}{result.stderr}"
            self.cluster.record_violation("exhibit", detail)
        return result.returncode

    def read_log(self) -> None:
        """Records the cells' own declarations, and the times of the retirements."""
        result = self.cluster.run_command("log", "--json")
        if result.returncode:
            self.cluster.record_violation("liveness", f"`log` failed: {result.stderr}")
        records = [json.loads(line) for line in result.stdout.splitlines()]
        attestations = [record for record in records if record["kind"] == "attestation"]
        for record in records:
            if record["signer"] == "cell" and record["kind"] != "attestation":
                (sensor,), at_ms = record["subjects"], parse_time_ms(record["at"])
                self.declared_names.add(sensor)
                self.cluster.record_event("declared_by_cell", sensor=sensor, compromise_ms=at_ms)
            elif record["kind"] == "end_of_service":
                name = record["description"].split('"')[1]
                # An aged deployment has further ones.
                if name not in self.retirement_ids:
                    continue
                times = (item["at"] for item in attestations if record["id"] in item["records"])
                self.cluster.record_event(
                    "activated",
                    id=self.retirement_ids[name],
                    end_ms=parse_time_ms(record["at"]),
                    stored_ms=max(map(parse_time_ms, times), default=NEVER_MS),
                )

    def change_deployment(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        with self.change_lock:
            return self.cluster.run_command(*arguments, "--reason=test", "--yes")

    def retire_sensor(self, sensor: str) -> None:
        """Ends the service of the running `sensor`, and withdraws a third of these records."""
        event_id = self.retirement_ids[sensor] = str(next(self.cluster.numbers))
        self.declared_names.add(sensor)
        times = {"compromise_ms": NEVER_MS, "stored_ms": NEVER_MS}
        self.cluster.record_event("declaring", id=event_id, subject={"sensor": sensor}, **times)
        result = self.change_deployment("retire", f"--sensor={sensor}")
        if result.returncode == 0:
            self.cluster.record_event("declared", id=event_id)
            if random.random() < 1 / 3:
                time.sleep(10)
                self.read_rows("replica", [sensor])
                self.withdraw_declaration(event_id, result.stdout.split()[-1])

    def declare_compromise(
        self, kind: str, name: str, compromise_ms: int
    ) -> tuple[str, str] | None:
        """Returns the event id and the record id, or None if the write is not acknowledged."""
        event_id = str(next(self.cluster.numbers))
        self.declared_names.add(name)
        self.cluster.record_event(
            "declaring", id=event_id, subject={kind: name}, compromise_ms=compromise_ms
        )
        flags = f"--{kind}={name}", f"--at={format_time(compromise_ms)}", "--reason=test", "--yes"
        result = self.cluster.run_command("declare", *flags)
        if result.returncode:
            return None
        self.cluster.record_event("declared", id=event_id)
        return event_id, result.stdout.split()[-1]

    def replace_station(self, retired: str, sensors: list[str], *flags: str) -> bool:
        """Replaces `retired` by `{retired}b`, between reads of some `sensors` of its cell."""
        sample = random.sample(sensors, min(len(sensors), 50))
        self.read_rows("exhibit", sample)
        flags += f"--id={retired}", f"--new-id={retired}b"
        for _ in range(ATTEMPT_COUNT):
            if self.change_deployment("replace-station", *flags).returncode == 0:
                self.read_rows("query", sample)
                self.read_rows("old_registry", sample)
                return True
            time.sleep(1)
        self.cluster.record_violation("liveness", f"cannot replace {retired}")
        return False

    def withdraw_declaration(self, event_id: str, record_id: str, *flags: str) -> None:
        self.cluster.record_event("withdrawing", id=event_id)
        result = self.cluster.run_command("withdraw", record_id, "--reason=test", "--yes", *flags)
        if result.returncode == 0:
            self.cluster.record_event("withdrawn", id=event_id)

    def declare_sensor(self, sensor: str) -> None:
        """Declares `sensor` at a recent time, and withdraws half of the declarations again."""
        self.read_rows("query", [sensor])
        ids = self.declare_compromise("sensor", sensor, get_time_ms() - random.randrange(30_000))
        self.read_rows(random.choice(["query", "gateway", "replica"]), [sensor])
        if ids and random.random() < 0.5:
            self.withdraw_declaration(*ids)
            self.read_rows(random.choice(["query", "gateway", "replica"]), [sensor])

    def steal_sensors(self, sensors: list[str], sample_period_ms: int, duration_s: float) -> None:
        """Runs a copy of each sensor's state beside the original, then declares half of them."""
        theft_ms = get_time_ms()
        copy = self.cluster.directory / f"stolen-{next(self.cluster.numbers)}"
        self.copy_sensor_states(copy)
        for sensor in sensors:
            # One period, and as much again for a fleet that samples late.
            last_sample_ms = theft_ms - 2 * sample_period_ms
            self.cluster.record_event(
                "stolen", sensor=sensor, last_sample_ms=last_sample_ms, at_ms=theft_ms
            )
        flags = f"--duration={duration_s:.0f}s", "--drain-timeout=20s"
        thieves = []
        for number, sensor in enumerate(sensors):
            # Synthetic values depend only on the index, so a copy that kept the original's pace
            # would repeat its readings. Half of the copies run ahead, and the others start late.
            is_ahead = number < len(sensors) / 2
            time.sleep(0 if is_ahead else 4 / len(sensors))
            arguments = ["sensor", f"--id={sensor}", *flags] + ["--saturate=1"] * is_ahead
            thieves.append(self.cluster.start_sensors(f"thief-{sensor}", copy, *arguments))
        time.sleep(duration_s * 0.7)
        for sensor in sensors[::2]:
            self.declare_compromise("sensor", sensor, theft_ms)
        running_thieves = dict(zip(sensors, thieves, strict=True))
        while running_thieves:
            time.sleep(0.1)
            for sensor in [s for s, thief in running_thieves.items() if thief.poll() is not None]:
                self.cluster.record_event("thief_exited", sensor=sensor)
                del running_thieves[sensor]
        shutil.rmtree(copy)

    def copy_sensor_states(self, copy: Path) -> None:
        """Copies the sensors' states and the public files, but no authority or operator key."""
        copy.mkdir(mode=0o700)
        for name in ("deployment.toml", "registry", "coverage"):
            shutil.copy(self.cluster.deployment / name, copy)
        for _ in range(ATTEMPT_COUNT):
            try:
                shutil.copytree(self.cluster.deployment / "sensors", copy / "sensors")
                return
            except shutil.Error:
                # The fleet deleted a superseded log during the copy.
                shutil.rmtree(copy / "sensors")
        raise RuntimeError(f"cannot copy the sensor states in {ATTEMPT_COUNT} attempts")
