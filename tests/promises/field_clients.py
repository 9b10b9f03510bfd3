"""The further clients of a `FieldDeployment`: totals, aged time, the archive and the public log."""

import csv
import random
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

from clients import Clients
from field_deployment import ARCHIVE, GATEWAYS, FieldDeployment
from history import DERIVED_VARIABLE
from record import FAST_PERIOD_MS
from recorded_cluster import COMMAND_TIMEOUT_S, format_time

# isort: split
from answers import DAY_MS, TOTAL_OPTIONS

SECOND_VERIFIER = Path(__file__).parents[2] / "verifier/verify_exhibit.py"
# For each variable with a total: its channel, and the unit of one second of a rate of 1.
TOTAL_VARIABLES = {"discharge": (1, "m3"), DERIVED_VARIABLE: (None, "ft3")}
# A pass, the cosignatures and one further pass, by docs/guide/opposing-party.md.
ARCHIVE_TIMEOUT_S = 420
Options = list[tuple[str, str]]


def format_range(from_ms: int, to_ms: int) -> Options:
    return [("from", format_time(from_ms)), ("to", format_time(to_ms))]


def format_flags(options: Options) -> list[str]:
    return [f"--{key}={value}" for key, value in options]


class FieldClients(Clients):
    def __init__(self, deployment: FieldDeployment) -> None:
        fingerprint = deployment.answers.root_fingerprint
        super().__init__(deployment.cluster, deployment.gateway_urls, fingerprint)
        self.deployment = deployment
        self.archive_flags = f"--archive={ARCHIVE}", f"--root={fingerprint}"
        self.log_mirror = self.cluster.directory / "log-mirror"

    def get_file_name(self, path: Path) -> str:
        return str(path.relative_to(self.cluster.record_directory))

    def verify_exhibit(self, directory: Path, expected_exit_codes: set[int], *flags: str) -> int:
        """Also requires that the second verifier has the same exit code as the first."""
        exit_code = super().verify_exhibit(directory, expected_exit_codes, *flags)
        command = [sys.executable, str(SECOND_VERIFIER), str(directory), *flags]
        command.append(f"--root={self.root_fingerprint}")
        result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S)
        self.cluster.record_event("verified_twice", exit_codes=[exit_code, result.returncode])
        if result.returncode != exit_code:
            detail = f"{command} exited with {result.returncode}; expected {exit_code}"
            self.cluster.record_violation("exhibit", f"{detail}: {result.stdout}{result.stderr}")
        return exit_code

    def fetch_file(self, interface: str, command: str, options: Options) -> Path | None:
        """Returns the CSV output of `query` or `total`, from the stations or one of `GATEWAYS`."""
        path = self.cluster.create_response_path(f"{command}-{interface}")
        if interface in GATEWAYS:
            endpoint = {"query": "readings", "total": "totals"}[command]
            gateway = self.gateways[GATEWAYS.index(interface)]
            response = gateway.fetch_response(endpoint, [*options, ("format", "csv")])
            path.write_bytes(response.body)
            return path if response.is_complete else None
        with path.open("wb") as output:
            flags = format_flags(options) + ([] if "site" in dict(options) else ["--all"])
            result = self.cluster.run_command(command, *flags, output=output)
        return None if result.returncode else path

    def record_totals(
        self, path: Path, variable: str, bounds_ms: tuple[int, int], is_settled: bool
    ) -> None:
        for row in csv.DictReader(path.read_text().splitlines()):
            self.cluster.record_event(
                "total",
                sensor=row["site"],
                source=self.get_file_name(path),
                channel=TOTAL_VARIABLES[variable][0],
                sample_period_ms=FAST_PERIOD_MS,
                from_ms=bounds_ms[0],
                to_ms=bounds_ms[1],
                volume=row["total"] or "0",
                covered_ms=int(row["covered_ms"]),
                is_settled=is_settled,
            )

    def read_totals(
        self,
        interface: str,
        sites: list[str],
        variable: str,
        bounds_ms: tuple[int, int],
        is_settled: bool,
    ) -> None:
        options = [("site", site) for site in sites] + format_range(*bounds_ms)
        options += [("variable", variable), ("unit", TOTAL_VARIABLES[variable][1])]
        path = self.fetch_file(interface, "total", options)
        if path:
            self.record_totals(path, variable, bounds_ms, is_settled)
        if is_settled and (not path or len(path.read_text().splitlines()) != 1 + len(sites)):
            detail = f"{interface} lacks a final total of {variable} at {sites}"
            self.cluster.record_violation("liveness", detail)

    def record_aged_response(
        self, path: Path, names: list[str], bounds_ms: tuple[int, int], is_total: bool
    ) -> None:
        fields = {"names": names, "from_ms": bounds_ms[0], "to_ms": bounds_ms[1]}
        file_name = self.get_file_name(path)
        self.cluster.record_event("aged_response", file=file_name, is_total=is_total, **fields)

    def read_aged_site(self, interface: str) -> None:
        """Reads the rows or the daily totals of some whole days of a random aged site."""
        answers = self.deployment.answers
        sensor = random.choice(list(answers.sensors.values()))
        days = range(answers.from_ms // DAY_MS + 1, answers.to_ms // DAY_MS + 1)
        from_ms, to_ms = sorted(DAY_MS * day for day in random.sample(days, 2))
        options = [("site", sensor.site), *format_range(from_ms, to_ms)]
        names = [name for name, other in answers.sensors.items() if other.site == sensor.site]
        is_total = random.random() < 0.5
        if is_total:
            words, names = TOTAL_OPTIONS[sensor.kind or ""], [sensor.site]
            options += [
                (key[2:], value) for key, value in zip(words[::2], words[1::2], strict=True)
            ]
            options.append(("interval", "day"))
        if path := self.fetch_file(interface, "total" if is_total else "query", options):
            self.record_aged_response(path, names, (from_ms, to_ms), is_total)

    def audit_log(self, *flags: str) -> subprocess.CompletedProcess[str]:
        """Audits the log of a random gateway. It may be unreachable or stale, but never wrong."""
        result = self.cluster.run_command(
            "audit",
            f"--log={random.choice(self.deployment.gateway_urls)}/log",
            f"--policy={self.deployment.policy_path}",
            f"--state={self.cluster.directory / 'audit.json'}",
            f"--mirror={self.log_mirror}",
            *flags,
        )
        if re.search("FORK|ROLLBACK|do not match", result.stdout + result.stderr):
            self.cluster.record_violation("audit", f"{result.stdout[-600:]}{result.stderr}")
        return result

    def audit_archive(self) -> None:
        result = self.cluster.run_command("audit", *self.archive_flags)
        if result.returncode:
            self.cluster.record_violation("audit", f"{result.stdout[-2000:]}{result.stderr}")

    def make_exhibit(self, name: str, *flags: str) -> Path | None:
        directory = self.cluster.record_directory / "responses" / name
        shutil.rmtree(directory, ignore_errors=True)
        result = self.cluster.run_command("exhibit", *flags, f"--output={directory}")
        return None if result.returncode else directory

    def check_final_exhibits(self, sites: list[str], bounds_ms: tuple[int, int]) -> None:
        """Makes an exhibit with totals from the archive, once it passes the policy, and one from
        the stations. Both must have the rows of `query`."""
        options = [("site", site) for site in sites] + format_range(*bounds_ms)
        flags = [*format_flags(options), "--total=discharge"]
        policy_flags = f"--policy={self.deployment.policy_path}", f"--log={self.log_mirror}"
        root_flag, deadline_s = f"--root={self.root_fingerprint}", time.time() + ARCHIVE_TIMEOUT_S
        while True:
            archived = self.make_exhibit("from-archive", *flags, *self.archive_flags)
            if archived and self.audit_log().returncode == 0:
                end_flag = f"--to={format_time(bounds_ms[1])}"
                arguments = "verify", archived, root_flag, end_flag, *policy_flags
                if self.cluster.run_command(*arguments).returncode == 0:
                    break
            if time.time() > deadline_s:
                detail = f"no exhibit from the archive passes the policy in {ARCHIVE_TIMEOUT_S} s"
                self.cluster.record_violation("archive", detail)
                break
            time.sleep(10)
        self.deployment.report_step("ended the wait for the archive and the log")
        exhibits = [archived, self.make_exhibit("from-stations", *flags)]
        # The rows of an exhibit with totals start one hold before its first period.
        options[-2:] = format_range(bounds_ms[0] - FAST_PERIOD_MS * 3 // 2, bounds_ms[1])
        reference = self.fetch_file("stations", "query", options)
        for directory in exhibits:
            if not directory or not reference:
                self.cluster.record_violation("liveness", f"one failed: {exhibits}, {reference}")
                continue
            self.verify_exhibit(directory, {0})
            self.verify_exhibit(directory, {0}, *policy_flags)
            self.record_totals(directory / "totals.csv", "discharge", bounds_ms, is_settled=True)
            self.record_agreement(reference, [directory / "readings.csv"])

    def record_agreement(self, reference: Path, paths: list[Path]) -> None:
        names = [self.get_file_name(path) for path in paths]
        self.cluster.record_event("agreement", reference=self.get_file_name(reference), files=names)
