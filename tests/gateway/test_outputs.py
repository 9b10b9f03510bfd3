"""Compares every output with `pastnet query` after a random history of records and gateway crashes.

HISTORY_SEEDS, such as `1,2,3`, selects the histories, and HISTORY_ROUNDS their length. A round does
each kind of step once, in random order, while the sensors run. Each history runs twice: without and
with ratings, shifts and annotations between its steps.
"""

import csv
import io
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pytest

from cluster import TIMEOUT_S, Cluster, create_cluster, wait_until

Row = dict[str, Any]
VERIFIER = Path(__file__).resolve().parents[2] / "verifier" / "verify_exhibit.py"
SITES = ["north", "south", "east"]
VARIABLES = ["flow", "spill"]
UNITS = ["cfs", "l/s", "gpm", "m3 s-1"]
# The gateway may answer under a proof of 5 s, and a stored time can be attested again within 5 s.
SETTLING_TIME_S = 11
# The replica may keep a later `received_at` than `query`, so that column is left out.
COLUMNS = ["site", "sensor", "index", "timestamp", "variable", "value", "unit", "verdict", "reason"]
SERIES_COLUMNS = ["qualifier", "corrected_value", "rating"]
COLUMNS += SERIES_COLUMNS
FLAG = 'ice, "thin"'
MIXED_UNITS_PATTERN = re.compile(r"the (?:shift|offset) (\w+) .* has one number for values in the")
CONTINUATION_PATTERN = re.compile(
    r"the (?:rating|shift) (\w+) of .* continues (?:this|an earlier) "
)
ORPHANED_RECORD_PATTERN = re.compile(r"the \w+ (\w+) of .* would be on no sensor of that site")


def format_time(time_s: float) -> str:
    return datetime.fromtimestamp(time_s, UTC).isoformat(timespec="milliseconds")[:-6] + "Z"


def parse_time_ms(text: str) -> int:
    return round(datetime.fromisoformat(text).timestamp() * 1000)


def normalize_rows(rows: Iterable[Row], columns: list[str] = COLUMNS) -> list[tuple[Any, ...]]:
    """Returns the sorted `columns` of rows from CSV or JSON."""

    def normalize_field(name: str, value: Any) -> str:  # noqa: ANN401
        if value is None or value == "":
            return ""
        return str(float(value)) if name in ("value", "corrected_value") else str(value)

    return sorted(tuple(normalize_field(name, row[name]) for name in columns) for row in rows)


def select_rows(rows: Iterable[Row], selection: Row) -> list[Row]:
    return [row for row in rows if all(row[name] == value for name, value in selection.items())]


def get_summary_key(row: Row, time_column: str) -> tuple[str, ...]:
    return row["site"], row["variable"], row["unit"], row[time_column][:16]


def list_qualifier_words(row: Row) -> list[str]:
    return row["qualifier"].split(";") if row["qualifier"] else []


def parse_csv(text: str) -> list[Row]:
    return list(csv.DictReader(io.StringIO(text)))


class Gateway:
    def __init__(self, url: str) -> None:
        self.url = url
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def fetch_url(self, url: str) -> tuple[int, str, str | None]:
        """Returns the status, the body and the `Link` header."""
        try:
            with self.opener.open(url, timeout=TIMEOUT_S) as response:
                return response.status, response.read().decode(), response.headers["Link"]
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode(), None

    def fetch_path(self, path: str, parameters: Row) -> tuple[int, str, str | None]:
        query = urllib.parse.urlencode(parameters, quote_via=urllib.parse.quote)
        return self.fetch_url(f"{self.url}{urllib.parse.quote(path)}?{query}")

    def fetch_json(self, path: str, parameters: Row) -> Any:  # noqa: ANN401
        status, body, _ = self.fetch_path(path, parameters)
        assert status == 200, (path, parameters, body)
        return json.loads(body)

    def fetch_rows(self, endpoint: str, parameters: Row) -> list[Row]:
        """Returns the rows of all pages. A selection that nothing has gives none."""
        status, body, link = self.fetch_path(f"/api/v1/{endpoint}", parameters)
        if status == 404:
            return []
        rows = []
        while True:
            assert status == 200, (endpoint, parameters, body)
            rows += parse_csv(body)
            if not link:
                return rows
            status, body, link = self.fetch_url(self.url + link[1 : link.index(">")])


class FeedCopy:
    """A table that follows the change feed as docs/spec/api.md describes."""

    def __init__(self, selection: Row) -> None:
        self.selection, self.cursor = selection, ""
        self.rows: dict[tuple[Any, ...], Row] = {}

    def apply_changes(self, gateway: Gateway) -> int:
        """Applies one response. Returns the time as of which the copy is complete, or 0."""
        changes = gateway.fetch_json("/api/v1/changes", self.selection | {"cursor": self.cursor})
        for removed in changes.get("removed", []):
            for key, row in list(self.rows.items()):
                is_in_range = removed["from"] <= row["timestamp"] < (removed["to"] or "Z")
                if row["sensor"] == removed["sensor"] and is_in_range:
                    del self.rows[key]
        for row in changes["rows"]:
            value = row["claimed_value"] if row["value"] is None else row["value"]
            key = row["sensor"], row["index"], row["timestamp"], row["variable"], value
            self.rows[key] = row
            if row["verdict"] != self.selection.get("verdict", row["verdict"]):
                del self.rows[key]
        self.cursor = changes["cursor"]
        is_complete = changes["as_of"] and not changes["has_more"]
        return parse_time_ms(changes["as_of"]) if is_complete else 0


class History:
    """Changes a running deployment at random."""

    variables: Sequence[str] = VARIABLES

    def __init__(self, cluster: Cluster, table: dict[str, Row], seed: int) -> None:
        self.cluster, self.table, self.random = cluster, table, random.Random(seed)
        self.gateway = Gateway(cluster.get_status()["gateway_url"].rstrip("/"))
        self.start_s, self.in_service = time.time(), list(table)
        self.declaration_ids: list[str] = []
        selections = [{}, {"site": "north"}, {"variable": "flow", "verdict": "verified"}]
        self.copies = [FeedCopy(selection) for selection in selections]
        self.fleet: subprocess.Popen[bytes] | None = None

    def start_fleet(self) -> None:
        command = [os.environ["PASTNET"], "fleet"]
        self.fleet = subprocess.Popen(command, env=self.cluster.environment)

    def stop_fleet(self) -> None:
        if self.fleet:
            self.fleet.terminate()
            self.fleet.wait(TIMEOUT_S)

    def run_signed(self, *arguments: str) -> str:
        print(format_time(time.time()), *arguments)
        return self.cluster.run_command(*arguments, "--reason", "test", "--yes")

    def draw_past_time(self) -> str:
        return format_time(self.random.uniform(self.start_s, time.time()))

    def amend_sensors(self, *options: str) -> None:
        # `keeper` stays as it is, so that the feeds' selections always name something.
        retired_rows = {
            name: row.copy() for name, row in self.table.items() if name not in self.in_service
        }
        for row in self.random.sample(list(self.table.values())[1:], 3):
            column, values = self.random.choice(
                [("site", SITES), ("variables", VARIABLES), ("units", UNITS)]
            )
            parts = row[column].split(";")
            parts[-1] = self.random.choice([value for value in values if value != parts[-1]])
            row[column] = ";".join(parts)
            print(row)
        write_table(self.cluster.directory, self.table)
        arguments = ("add", "--sensors-file", "sensors.csv", "--update", *options)
        # Only a correction may give a retired sensor a value that its site's later devices lack.
        if "is retired, so its" in self.cluster.try_command(*arguments, "--dry-run").stderr:
            assert "--correct-past" not in options
            self.table.update(retired_rows)
            write_table(self.cluster.directory, self.table)
        self.run_signed(*arguments)

    def correct_sensors(self) -> None:
        self.amend_sensors(
            "--correct-past", "--overwrite-amendments", "--from", self.draw_past_time()
        )

    def take_sensor_out_of_service(self) -> str:
        return self.in_service.pop(self.random.randrange(1, len(self.in_service)))

    def replace_sensor(self) -> None:
        old, new = self.take_sensor_out_of_service(), f"device-{len(self.table)}"
        print(format_time(time.time()), "replace", old, new)
        self.cluster.run_command("replace-sensor", "--id", old, "--new-id", new)
        self.table[new] = self.table[old] | {"id": new}
        self.in_service.append(new)
        self.stop_fleet()
        self.start_fleet()

    def retire_sensor(self) -> None:
        if len(self.in_service) > 3:
            self.run_signed("retire", "--sensor", self.take_sensor_out_of_service())

    def declare_sensor(self) -> None:
        sensor = self.random.choice(list(self.table))
        output = self.run_signed("declare", "--sensor", sensor, "--at", self.draw_past_time())
        self.declaration_ids.append(output.split()[-1])

    def withdraw_declaration(self) -> None:
        self.declare_sensor()
        self.update_copies()
        self.random.shuffle(self.declaration_ids)
        self.run_signed("withdraw", self.declaration_ids.pop())

    def crash_gateway(self) -> None:
        """Kills the gateway, which then misses a record and may lose its replica."""
        print(format_time(time.time()), "crash")
        os.kill(self.cluster.get_status()["gateway_pid"], signal.SIGKILL)
        wait_until("the gateway has ended", lambda: not self.cluster.get_status()["gateway_pid"])
        self.random.choice([self.declare_sensor, self.withdraw_declaration, self.correct_sensors])()
        if self.random.random() < 0.3:
            shutil.rmtree(self.cluster.gateway_directory / "replica")
        self.cluster.run_command("up")

    def update_copies(self) -> None:
        if self.cluster.get_status()["gateway_pid"]:
            for copy in self.copies:
                copy.apply_changes(self.gateway)

    def draw_steps(self) -> list[Callable[[], None]]:
        steps: list[Callable[[], None]] = [
            self.amend_sensors,
            self.correct_sensors,
            self.replace_sensor,
        ]
        steps += [
            self.retire_sensor,
            self.declare_sensor,
            self.withdraw_declaration,
            self.crash_gateway,
        ]
        self.random.shuffle(steps)
        return steps

    def run_round(self) -> None:
        self.start_fleet()
        try:
            for step in self.draw_steps():
                time.sleep(self.random.uniform(1, 3))
                self.update_copies()
                step()
        finally:
            self.stop_fleet()


class SeriesHistory(History):
    """Also adds and withdraws ratings, shifts and annotations."""

    variables = (*VARIABLES, "discharge")

    def __init__(self, cluster: Cluster, table: dict[str, Row], seed: int) -> None:
        super().__init__(cluster, table, seed)
        self.record_ids: list[str] = []

    def is_record_in_force(self, id_prefix: str) -> bool:
        records = map(json.loads, self.cluster.run_command("log", "--json").splitlines())
        return any(
            record["id"].startswith(id_prefix) and record["state"] == "effective"
            for record in records
        )

    def run_signed(self, *arguments: str) -> str:
        """First withdraws each record in force that the command would apply to two units, or
        leave on no sensor of its site, and each continuation that it conflicts with.

        Returns nothing if the command's own record is refused for two units.
        """
        while True:
            print(format_time(time.time()), *arguments)
            result = self.cluster.try_command(*arguments, "--reason", "test", "--yes")
            if result.returncode == 0:
                return result.stdout
            print(result.stderr)
            refusal = MIXED_UNITS_PATTERN.search(result.stderr)
            refusal = refusal or CONTINUATION_PATTERN.search(result.stderr)
            if not refusal and "--correct-past" in arguments:
                refusal = ORPHANED_RECORD_PATTERN.search(result.stderr)
            assert refusal, result.stderr
            if not self.is_record_in_force(refusal[1]):
                assert arguments[0] == "annotate" or arguments[:2] == ("rating", "shift")
                return ""
            self.run_signed("withdraw", refusal[1])

    def amend_sensors(self, *options: str) -> None:
        super().amend_sensors("--keep-records", *options)

    def draw_row(self, *variables: str) -> Row | None:
        rows = [row for row in self.cluster.query_rows("--all") if row["variable"] in variables]
        # The number of rows depends on timing, and must not change the later random numbers.
        fraction = self.random.random()
        return rows[int(fraction * len(rows))] if rows else None

    def sign_record(self, row: Row, *arguments: str, has_end: bool = True) -> None:
        """Signs a record that applies from `row` on, or from another row if that has two units."""
        duration_s = self.random.uniform(1, 8)
        is_shift = arguments[:2] == ("rating", "shift")
        others = self.cluster.query_rows("--all", *["--variable=discharge"] * is_shift)
        others.sort(key=lambda other: other["timestamp"])
        for start in [row, *others[::10]]:
            options = [f"--site={start['site']}", f"--from={start['timestamp']}"]
            options += [f"--variable={'stage' if is_shift else start['variable']}"]
            end_s = parse_time_ms(start["timestamp"]) / 1000 + duration_s
            options += [f"--to={format_time(end_s)}"] * has_end
            if output := self.run_signed(*arguments, *options):
                self.record_ids += output.split()[-1:]
                return

    def add_rating(self) -> None:
        row = self.draw_row("stage")
        assert row
        # The noise of later readings exceeds the first of these limits.
        max_stage = self.random.choice([row["value"] or row["claimed_value"], 2000])
        options = [f"--coefficient={self.random.uniform(0.1, 4):.3f}", "--exponent=1.522"]
        options += [f"--max-stage={max_stage}", f"--stage-unit={row['unit']}"]
        options += [f"--unit={self.random.choice(UNITS[:2])}"]
        self.sign_record(row, "rating", "add", *options, has_end=self.random.random() < 0.3)

    def add_shift(self) -> None:
        shift = f"--shift={self.random.uniform(-1, 0.2):.2f}"
        if row := self.draw_row("discharge"):
            self.sign_record(row, "rating", "shift", shift)

    def add_annotations(self) -> None:
        for effect in ["--exclude", f"--offset={self.random.uniform(-1, 1):.3f}", f"--flag={FLAG}"]:
            row = self.draw_row("stage", "discharge", self.random.choice(VARIABLES))
            assert row
            self.sign_record(row, "annotate", effect)

    def withdraw_record(self) -> None:
        if self.record_ids:
            self.random.shuffle(self.record_ids)
            if self.is_record_in_force(record_id := self.record_ids.pop()):
                self.run_signed("withdraw", record_id)

    def start_derived_copy(self) -> None:
        selection = {"variable": "discharge"}
        wait_until(
            "a stage has a row", lambda: bool(self.cluster.query_rows("--all", "--variable=stage"))
        )
        self.add_rating()
        wait_until(
            "the gateway has the rating",
            lambda: self.gateway.fetch_path("/api/v1/changes", selection)[0] == 200,
        )
        self.copies.append(FeedCopy(selection))

    def draw_steps(self) -> list[Callable[[], None]]:
        additions = [self.add_rating, self.add_shift, self.add_annotations]
        steps = [*super().draw_steps(), *additions, *additions, *[self.withdraw_record] * 4]
        self.random.shuffle(steps)
        # The last additions leave a record of each kind in force.
        return [self.start_derived_copy, *steps, *additions]


def create_table() -> dict[str, Row]:
    columns = ["id", "site", "variables", "units", "parallel meter"]
    devices = [
        ["keeper", "north", "flow", "cfs", "yes"],
        ["device-1", "north", "stage;flow", "m;l/s", "yes"],
        ["device-2", "south", "flow", "gpm", "yes"],
        ["device-3", "south", "stage;spill", "ft;cfs", "yes"],
        ["device-4", "east", "flow", "m3 s-1", "no"],
    ]
    return {device[0]: dict(zip(columns, device, strict=True)) for device in devices}


def write_table(directory: Path, table: dict[str, Row]) -> None:
    with (directory / "sensors.csv").open("w") as file:
        writer = csv.DictWriter(file, list(table["keeper"]))
        writer.writeheader()
        writer.writerows(table.values())


def compare_selected_rows(
    cluster: Cluster, gateway: Gateway, rows: list[Row], selection: Row
) -> None:
    """Compares `query`, `readings`, `latest` and `summaries` of a site, and possibly a variable."""
    selected = select_rows(rows, selection)
    expected = normalize_rows(selected)
    options = [f"--{name}={value}" for name, value in selection.items()]
    assert normalize_rows(parse_csv(cluster.try_command("query", *options).stdout)) == expected
    assert normalize_rows(gateway.fetch_rows("readings", selection)) == expected
    assert normalize_rows(gateway.fetch_rows("readings", selection | {"limit": 97})) == expected

    verified = select_rows(selected, {"verdict": "verified"})
    latest = list({(row["sensor"], row["variable"]): row for row in verified}.values())
    assert normalize_rows(gateway.fetch_rows("latest", selection)) == normalize_rows(latest)

    values = defaultdict(list)
    for row in verified:
        if row["corrected_value"] is not None:
            values[get_summary_key(row, "timestamp")].append(row["corrected_value"])
    summaries = gateway.fetch_rows("summaries", selection | {"group": "site", "interval": "minute"})
    assert sorted(
        (*get_summary_key(row, "start"), int(row["count"]), float(row["max"]))
        for row in summaries
        if row["max"]
    ) == sorted((*key, len(items), max(items)) for key, items in values.items())
    for summary in summaries:
        key = get_summary_key(summary, "start")
        members = [row for row in selected if get_summary_key(row, "timestamp") == key]
        kept = [row for row in members if "excluded" not in list_qualifier_words(row)]
        assert int(summary["excluded_count"]) == len(members) - len(kept)
        offset_count = sum(row["value"] != row["corrected_value"] for row in kept)
        assert int(summary["offset_count"]) == offset_count
        assert {row["rating"] or "" for row in members} <= set(summary["rating"].split(";"))


def compare_plots(gateway: Gateway, rows: list[Row]) -> None:
    """Each point is a row, and the plots of the sites' spans count every row."""
    columns = ["site", "variable", "unit", "index", "value", "verdict", *SERIES_COLUMNS]
    sites = gateway.fetch_json("/api/v1/sites", {})["items"]
    spans = [span for site in sites for span in site["spans"]]
    row_count = 0
    for sensor, site, variable in {
        (span["sensor"], span["site"], span["variable"]) for span in spans
    }:
        selection = {"sensor": sensor, "site": site, "variable": variable}
        selected, plot = select_rows(rows, selection), gateway.fetch_json("/api/v1/plot", selection)
        assert +Counter(plot["verdict_counts"]) == Counter(row["verdict"] for row in selected)
        points = normalize_rows(plot["points"] + plot["latest"], columns)
        assert set(points) <= set(normalize_rows(selected, columns))
        assert {point["unit"] for point in plot["points"]} == {
            row["unit"] for row in selected if row["received_at"]
        }
        qualifiers = Counter(row["qualifier"] for row in selected if row["qualifier"])
        assert plot["qualifier_counts"] == qualifiers
        ratings = {rating for span in select_rows(spans, selection) for rating in span["ratings"]}
        assert set(plot["ratings"]) == ratings
        assert {row["rating"] for row in selected} <= (ratings or {None})
        row_count += len(selected)
    assert row_count == len(rows)


def compare_observations(gateway: Gateway, rows: list[Row], site: str) -> None:
    expand = "Sensor,ObservedProperty,Observations($top=10000;$filter=parameters/verdict ne null)"
    datastreams = gateway.fetch_json(f"/sta/v1.1/Things('{site}')/Datastreams", {"$expand": expand})
    observations = [
        observation["parameters"]
        | {"site": site, "sensor": datastream["Sensor"]["name"], "value": observation["result"]}
        | {
            "variable": datastream["ObservedProperty"]["name"],
            "timestamp": observation["phenomenonTime"],
        }
        | {"unit": datastream["unitOfMeasurement"]["symbol"]}
        | {"qualifier": None, "corrected_value": observation["result"], "rating": None}
        | (observation.get("resultQuality") or {})
        for datastream in datastreams["value"]
        for observation in datastream["Observations"]
    ]
    assert normalize_rows(observations) == normalize_rows(select_rows(rows, {"site": site}))
    count = gateway.fetch_json(
        f"/sta/v1.1/FeaturesOfInterest('{site}')/Observations", {"$count": "true"}
    )
    assert count["@iot.count"] == len(select_rows(rows, {"site": site, "verdict": "verified"}))


def compare_totals(
    cluster: Cluster, gateway: Gateway, rows: list[Row], selection: Row, to: str
) -> bool:
    """Returns whether the site has totals. Without them, every output must refuse."""
    site, variable = selection["site"], selection["variable"]
    options = ["--site", site, "--to", to, "--unit", "l", "--interval", "10s"]
    total = cluster.try_command("total", "--variable", variable, *options)
    status, body, _ = gateway.fetch_path(
        "/api/v1/totals", selection | {"to": to, "unit": "l", "interval": "10s"}
    )
    directory = cluster.directory / "exhibit"
    shutil.rmtree(directory, ignore_errors=True)
    exhibit = cluster.try_command("exhibit", "--total", variable, "--output", "exhibit", *options)
    archive_options = "--archive", "deployment/gateway/archive", "--as-of", to
    archived = cluster.try_command("total", "--variable", variable, *options, *archive_options)
    if total.returncode:
        is_unmeasured = not select_rows((row for row in rows if row["timestamp"] < to), selection)
        assert is_unmeasured or "neither replaced the other" in total.stderr, total.stderr
        assert status in (400, 404) and exhibit.returncode and archived.returncode
        return False
    assert (status, body) == (200, total.stdout)
    assert archived.stdout == total.stdout, archived.stderr
    assert (directory / "totals.csv").read_text() == total.stdout, exhibit.stderr
    exhibited = select_rows(parse_csv((directory / "readings.csv").read_text()), {"site": site})
    expected = [row for row in select_rows(rows, {"site": site}) if row["timestamp"] < to]
    assert normalize_rows(exhibited) == normalize_rows(expected)
    # The second verifier computes the totals again from the evidence of those rows.
    cluster.run_command("records", "exhibit", "--output", "records.json")
    arguments = [str(directory), "--root", cluster.get_status()["root_fingerprint"], "--site", site]
    arguments += ["--records", str(cluster.directory / "records.json")]
    cluster.run_command("verify", *arguments)
    subprocess.run([sys.executable, VERIFIER, *arguments], check=True, stdout=subprocess.DEVNULL)
    return any(row["total"] for row in parse_csv(total.stdout))


def compare_outputs(history: History) -> list[Row]:
    """Returns the rows of `query`."""
    cluster, gateway = history.cluster, history.gateway
    wait_until("no row is pending", lambda: not cluster.query_rows("--all", "--verdict", "pending"))
    cluster.wait_for_new_proofs(SETTLING_TIME_S)
    rows, now_ms = cluster.query_rows("--all"), time.time() * 1000
    to = max(row["timestamp"] for row in rows if row["sensor"] == "keeper")
    archived = [
        "total",
        "--site",
        "north",
        "--variable",
        "flow",
        "--to",
        to,
        "--archive",
        "deployment/gateway/archive",
    ]
    wait_until(
        "the archive is complete", lambda: "only until" not in cluster.try_command(*archived).stderr
    )
    sites = sorted({row["site"] for row in rows})
    total_count = 0
    for site in sites:
        compare_selected_rows(cluster, gateway, rows, {"site": site})
        compare_observations(gateway, rows, site)
        for selection in ({"site": site, "variable": variable} for variable in history.variables):
            compare_selected_rows(cluster, gateway, rows, selection)
            total_count += compare_totals(cluster, gateway, rows, selection, to)
    compare_plots(gateway, rows)
    for copy in history.copies:
        wait_until("a copy is complete", lambda copy=copy: copy.apply_changes(gateway) > now_ms)
        expected = normalize_rows(select_rows(rows, copy.selection))
        assert normalize_rows(copy.rows.values()) == expected, copy.selection
    print(
        len(rows), "rows and", total_count, "totals agree:", Counter(row["verdict"] for row in rows)
    )
    assert total_count > 0
    return rows


@pytest.mark.parametrize("seed", os.environ.get("HISTORY_SEEDS", "1").split(","))
@pytest.mark.parametrize("history_class", [History, SeriesHistory])
def test_every_output_agrees_with_query(
    tmp_path: Path, history_class: type[History], seed: str
) -> None:
    table = create_table()
    write_table(tmp_path, table)
    options = ["--sensors-file", "sensors.csv", "--sample-period", "500ms", "--seal-interval", "4s"]
    with create_cluster(tmp_path, "--stations", "7", *options) as cluster:
        cluster.run_command("up", "--timeout", "120s")
        history = history_class(cluster, table, int(seed))
        for _ in range(int(os.environ.get("HISTORY_ROUNDS", "1"))):
            history.run_round()
            rows = compare_outputs(history)
            words = {word for row in rows for word in list_qualifier_words(row)}
            if history_class is SeriesHistory:
                assert words >= {"excluded", "offset", "shifted", FLAG}
            else:
                assert not words and all(row["corrected_value"] == row["value"] for row in rows)
