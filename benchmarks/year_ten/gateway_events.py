"""What makes a gateway read again: its restart, and declarations of a sensor and of stations."""

import shutil
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from math import inf
from urllib.error import HTTPError

from answers import DAY_MS, TOTAL_OPTIONS, WrongAnswerError, format_time, parse_time_ms
from laboratory import GATEWAY, Laboratory, require_condition, wait_until
from limits_table import Figure
from live_readings import LiveReadings

# Those of a site with the shortest sample period. The first is replaced only in the last round.
DECLARED_DEVICES = "sensor-0", "successor-0"
# The parameter with which a feed client opts in to changed ranges, and the member that lists them.
RANGES_PARAMETER, RANGES_MEMBER = "changed_ranges", "updated"


def check_gateway_history(laboratory: Laboratory) -> None:
    """Compares three days of rows, and all daily totals of three sites, with the answers."""
    answers = laboratory.answers
    sensors = list(answers.sensors)[:24]
    for from_ms, to_ms in map(laboratory.get_day_range_ms, [0, 50, 100]):
        times = {"from": format_time(from_ms), "to": format_time(to_ms)}
        rows = laboratory.fetch_rows("/api/v1/readings", sensor=sensors, format="csv", **times)
        answers.check_rows(rows, sensors, from_ms, to_ms)
    from_ms, to_ms = laboratory.get_day_range_ms(0)[0], laboratory.get_day_range_ms(100)[0]
    for site in "site-11", "site-21", "site-22":
        kind = answers.sensors[site.replace("site", "sensor")].kind or ""
        options = iter(TOTAL_OPTIONS[kind])
        parameters = {name.removeprefix("--"): next(options) for name in options}
        parameters |= {"from": format_time(from_ms), "to": format_time(to_ms)}
        rows = laboratory.fetch_rows(
            "/api/v1/totals", site=site, interval="day", format="csv", **parameters
        )
        answers.check_totals(rows, [site], from_ms, to_ms)


def measure_catch_up(
    laboratory: Laboratory, live: LiveReadings, start_s: float, start_bytes: int
) -> tuple[float, float]:
    """Returns the seconds and the MB for each cell until the feed is current and complete."""
    duration_s = wait_until(
        lambda: live.has_seen_since(start_s) and laboratory.is_replica_complete(),
        laboratory.timeout_s,
    )
    byte_count = (laboratory.count_office_bytes() - start_bytes) / len(laboratory.cells)
    return (time.time() - start_s, byte_count / 1e6) if duration_s < inf else (inf, inf)


def measure_restart(laboratory: Laboratory, live: LiveReadings) -> Iterator[Figure]:
    laboratory.stop_process(GATEWAY)
    start_s, start_bytes = time.time(), laboratory.count_office_bytes()
    laboratory.start_gateway()
    duration_s, size_mb = measure_catch_up(laboratory, live, start_s, start_bytes)
    yield Figure("A gateway restarts, until its feed is current", "s", duration_s, 30)
    yield Figure("A gateway restarts, until its feed is current", "MB a cell", size_mb, 1)
    laboratory.require_settled_gateway()
    check_gateway_history(laboratory)


def measure_first_gateway(laboratory: Laboratory) -> Iterator[Figure]:
    """The generated archive is that of release 0.5, so the first gateway builds its packs, its
    month checkpoints and its history table. The links have no limits meanwhile.
    """
    start_s = time.time()
    laboratory.require_settled_gateway()
    yield Figure("The first gateway upgrades the archive", "s", time.time() - start_s)


def measure_new_gateway(laboratory: Laboratory, live: LiveReadings) -> Iterator[Figure]:
    """The new gateway has the archive, the registry and the replica's key, and nothing else."""
    event = "A new gateway serves all history"
    laboratory.stop_process(GATEWAY)
    shutil.rmtree(laboratory.deployment / "gateway/replica")
    (laboratory.deployment / "gateway/history-is-current").unlink(missing_ok=True)
    start_s, start_bytes = time.time(), laboratory.count_office_bytes()
    laboratory.start_gateway()
    duration_s, size_mb = measure_catch_up(laboratory, live, start_s, start_bytes)
    yield Figure(event, "s", duration_s, 300)
    yield Figure(event, "MB a cell", size_mb)
    laboratory.require_settled_gateway()
    check_gateway_history(laboratory)


def measure_third_member(laboratory: Laboratory, live: LiveReadings) -> Iterator[Figure]:
    """Declares three members of cell 0 from now, which changes no verdict of the history."""
    event = "A third member is declared, until the replica is complete"
    arguments = ["--at", "now", "--reason", "stolen", "--yes"]
    first, second, third = (f"--station={name}" for name in laboratory.cells[0][-3:])
    with laboratory.lift_link_limits():
        laboratory.run_command("declare", first, second, *arguments)
    live.require_current_feed()
    laboratory.require_settled_gateway()
    with laboratory.lift_link_limits():
        laboratory.run_command("declare", third, *arguments)
    duration_s, size_mb = measure_catch_up(
        laboratory, live, time.time(), laboratory.count_office_bytes()
    )
    yield Figure(event, "s", duration_s)
    # As much as a restart may cost, which reads no history either.
    yield Figure(event, "MB a cell", size_mb, 1)
    laboratory.require_settled_gateway()
    check_gateway_history(laboratory)


class FeedClient:
    """Follows `sensor` from `from_ms`, and opts in to changed ranges."""

    def __init__(self, laboratory: Laboratory, sensor: str, from_ms: int) -> None:
        self.laboratory, self.from_ms = laboratory, from_ms
        self.parameters = {
            "sensor": sensor,
            "from": format_time(from_ms),
            RANGES_PARAMETER: "true",
        }
        self.is_tainted = False
        try:
            self.fetch_page()
        except HTTPError as error:
            if error.code != HTTPStatus.BAD_REQUEST:
                raise
            # Release 0.5 has no such parameter, and sends each row again.
            del self.parameters[RANGES_PARAMETER]
        while self.fetch_page():
            pass

    def fetch_page(self) -> bool:
        """Returns whether the feed has more."""
        page = self.laboratory.fetch_json("/api/v1/changes", **self.parameters)
        self.parameters["cursor"] = page["cursor"]
        self.is_tainted |= any(row["verdict"] == "tainted" for row in page["rows"]) or any(
            item["verdict"] == "tainted" and parse_time_ms(item["from"]) <= self.from_ms
            for item in page.get(RANGES_MEMBER, [])
        )
        return bool(page["has_more"])

    def shows_declaration(self) -> bool:
        while self.fetch_page():
            pass
        return self.is_tainted


def measure_declaration(laboratory: Laboratory, live: LiveReadings) -> Iterator[Figure]:
    """Declares a sensor from the middle of the history, and times each output from the command's
    end.
    """
    from_ms, answers = laboratory.get_day_range_ms(50)[0], laboratory.answers
    sensor = next(name for name in DECLARED_DEVICES if from_ms in answers.days[name])
    days = answers.days[sensor]
    counts = {day_ms: int(days[day_ms]["reading_count"]) for day_ms in days if day_ms >= from_ms}
    day = {"from": format_time(from_ms), "to": format_time(from_ms + DAY_MS)}
    # Three hours have a reading whatever the outage, and cross the narrow links in seconds.
    hours = ["--from", format_time(from_ms), "--to", format_time(from_ms + DAY_MS // 8)]

    def has_only_tainted(rows: list[dict[str, str]]) -> bool:
        return {row["verdict"] for row in rows} == {"tainted"}

    def check_summaries() -> bool:
        parameters = {"sensor": sensor, "from": day["from"], "interval": "day"}
        rows = laboratory.fetch_rows("/api/v1/summaries", format="csv", **parameters)
        return sum(int(row["tainted_count"]) for row in rows) == sum(counts.values())

    def check_total() -> bool:
        parameters = {"site": "site-0", "variable": "discharge", "format": "csv"} | day
        return laboratory.fetch_rows("/api/v1/totals", **parameters)[0]["covered_ms"] == "0"

    def check_readings() -> bool:
        rows = laboratory.fetch_rows("/api/v1/readings", sensor=sensor, format="csv", **day)
        return len(rows) == counts[from_ms] and has_only_tainted(rows)

    def time_output(check_output: Callable[[], bool]) -> float:
        def is_shown() -> bool:
            try:
                return check_output()
            except HTTPError as error:
                if error.code < 500:
                    raise
                return False

        return wait_until(is_shown, laboratory.timeout_s)

    feed_client = FeedClient(laboratory, sensor, from_ms)
    if check_readings() or check_total() or feed_client.is_tainted:
        raise WrongAnswerError(f"{sensor} is tainted before its declaration")
    arguments = ["--sensor", sensor, "--at", day["from"], "--reason", "stolen", "--yes"]
    start_s = time.time()
    declaration_id = laboratory.run_command("declare", *arguments).split()[-1]
    yield Figure("`declare` runs, from half the history back", "s", time.time() - start_s)
    checks: list[Callable[[], bool]] = [
        check_readings,
        check_summaries,
        check_total,
        lambda: has_only_tainted(laboratory.read_rows("query", "--sensor", sensor, *hours)),
        feed_client.shows_declaration,
    ]
    with ThreadPoolExecutor(len(checks)) as pool:
        *output_times_s, feed_s = pool.map(time_output, checks)
    yield Figure("Then `query` and the gateway's outputs show it", "s", max(output_times_s), 10)
    yield Figure("Then a feed client's copy shows it", "s", feed_s, 10)
    with laboratory.lift_link_limits():
        laboratory.run_command("withdraw", declaration_id, "--reason", "found", "--yes")
    require_condition("the withdrawal shows", lambda: not check_readings(), laboratory.timeout_s)
