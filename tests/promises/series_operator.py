"""An operator with its own deployment directory, who signs ratings, shifts and annotations."""

import itertools
import random
import shutil

from clients import READER_FILES, Clients
from history import DERIVED_VARIABLE, RATING_STAGE_SPAN, STAGE_VARIABLE, ZERO_FLOW_STAGE
from recorded_cluster import format_time, get_time_ms

KINDS = ("rating", "shift", "offset", "exclude", "flag")
INTERFACES = ("query", "gateway", "replica", "exhibit", "old_registry")


class SeriesOperator:
    """The only signer of series records for `sensor`, whose site has the same name."""

    def __init__(self, clients: Clients, sensor: str) -> None:
        self.clients = clients
        self.cluster = clients.cluster
        self.sensor = sensor
        self.acknowledged_count = 0
        # The `from_ms` of each rating in force, by event id.
        self.rating_starts_ms: dict[str, int] = {}
        self.record_numbers = itertools.count()
        # The event id and record id of each acknowledged record without a withdrawal.
        self.records: list[tuple[str, str]] = []
        self.directory = self.cluster.directory / f"operator-{next(self.cluster.numbers)}"
        self.directory.mkdir(mode=0o700)
        self.deployment_flag = f"--deployment={self.directory}"
        shutil.copytree(self.cluster.deployment / "operator", self.directory / "operator")
        for name in (*READER_FILES, "coverage"):
            shutil.copy(self.cluster.deployment / name, self.directory)

    def change_series(self) -> None:
        """Adds or withdraws one record, and then reads its sensor through two interfaces."""
        if self.records and random.random() < 0.2:
            event_id, record_id = self.records.pop(random.randrange(len(self.records)))
            self.rating_starts_ms.pop(event_id, None)
            self.clients.withdraw_declaration(event_id, record_id, self.deployment_flag)
        else:
            self.add_record(random.choice(KINDS) if self.rating_starts_ms else "rating")
        for interface in random.sample(INTERFACES, 2):
            self.clients.read_rows(interface, [self.sensor])

    def create_command(self, kind: str, event_id: str) -> tuple[str, list[str]]:
        """Returns a random `SeriesRecord.value` for `kind`, and the command that signs it."""
        if kind == "rating":
            slope, path = random.randrange(2, 100), self.directory / "rating.csv"
            last_point = f"{ZERO_FLOW_STAGE + RATING_STAGE_SPAN},{slope * RATING_STAGE_SPAN}"
            path.write_text(f"stage,discharge\n{ZERO_FLOW_STAGE},0\n{last_point}\n")
            flags = [f"--file={path}", "--unit=cfs", f"--derived-variable={DERIVED_VARIABLE}"]
            return str(slope), ["rating", "add", *flags]
        if kind == "exclude":
            return "", ["annotate", "--exclude"]
        value = f"flag{event_id}" if kind == "flag" else f"{random.uniform(-5, 5):.2f}"
        command = ["rating", "shift"] if kind == "shift" else ["annotate"]
        return value, [*command, f"--{kind}={value}"]

    def add_record(self, kind: str) -> None:
        """Signs a record for past and future readings. A rating or a shift has no end."""
        event_id = str(next(self.cluster.numbers))
        from_s = get_time_ms() // 1000 - random.randrange(90)
        if kind == "shift":
            from_s = max(from_s, min(self.rating_starts_ms.values()) // 1000)
        # An operator's records get distinct milliseconds, so that `from_ms` alone orders them.
        from_ms = from_s * 1000 + next(self.record_numbers)
        to_ms = None if kind in ("rating", "shift") else from_ms + random.randrange(30_000, 120_000)
        value, command = self.create_command(kind, event_id)
        command += [f"--site={self.sensor}", f"--variable={STAGE_VARIABLE}", self.deployment_flag]
        bounds = (("from", from_ms), ("to", to_ms))
        command += [f"--{key}={format_time(time_ms)}" for key, time_ms in bounds if time_ms]
        self.clients.declared_names.add(self.sensor)
        fields = {"kind": kind, "value": value, "from_ms": from_ms, "to_ms": to_ms}
        self.cluster.record_event("annotating", id=event_id, sensor=self.sensor, **fields)
        result = self.cluster.run_command(*command, "--reason=test", "--yes")
        if result.returncode == 0:
            self.cluster.record_event("declared", id=event_id)
            self.records.append((event_id, result.stdout.split()[-1]))
            self.acknowledged_count += 1
            if kind == "rating":
                self.rating_starts_ms[event_id] = from_ms
