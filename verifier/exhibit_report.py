"""The report of report-format.md: its facts, and the rendering of its template."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from itertools import groupby, pairwise

from exhibit_encoding import HOUR_MS, NEVER, Json, Reading, format_time, parse_values
from exhibit_registry import Registry, list_spare_attributes
from exhibit_tokens import Token, TokenChecker
from exhibit_totals import SiteTotals
from exhibit_verdicts import Page, Verdict
from exhibit_voided import VoidedDevices, parse_only_row

TEMPLATE_VERSIONS = {  # The exhibit version of each template, by its hash.
    "ebf2b93bccc469660871f175e760d0d515094b6f3a7c7de6a94c9560b5a1b468": 6,
    "b1002c5c2e9f0d3143e9db41d4ee6f8fb18c9a34d019118fd6e11b0d7926facf": 7,
}
LABELS = "case_reference", "preparer", "fingerprint_source", "verifier_source"
ENTITIES = str.maketrans({"&": "&amp;", "<": "&lt;", ">": "&gt;", '"': "&quot;"})
Row = Mapping[str, object]


def render_template(template: str, values: Row, lists: Mapping[str, list[Row]]) -> Iterator[str]:
    for line in template.split("\n")[:-1]:
        selector, text = line.split("|", 1)
        if selector[:1] in ("?", "!"):
            is_present = bool(lists.get(selector[1:]) or values.get(selector[1:]))
            rows: list[Row] = [{}] * (is_present == (selector[0] == "?"))
        else:
            rows = lists[selector] if selector else [{}]
        for row in rows:
            parts, facts = re.split(r"\{\{(\w+)\}\}", text), {**values, **row}
            parts[1::2] = (str(facts[name]).translate(ENTITIES) for name in parts[1::2])
            yield "".join(parts) + "\n"


class Anchors:
    """Counts the verified rows that tokens cover. Without a checker, no token is valid."""

    def __init__(self, checker: TokenChecker | None) -> None:
        self.checker = checker
        self.verified_count = self.claimed_count = self.covered_count = 0
        self.latest_ms = 0
        self.authorities: set[str] = set()

    def __str__(self) -> str:
        if not self.covered_count:
            return f"external timestamps: on {self.claimed_count} verified rows, none confirmed"
        return (
            f"external timestamps: {self.covered_count} verified rows existed by "
            f"{format_time(self.latest_ms)}, according to {sorted(self.authorities)}"
        )

    def add_page(self, page: Page, verified: list[Reading]) -> None:
        claimed: set[Reading] = set()
        times_ms: dict[Reading, int] = {}
        for excerpt in page.excerpts:
            claimed.update(excerpt.entries if excerpt.tokens else ())
            for token in self.list_valid_tokens(excerpt.tokens, excerpt.digest):
                self.authorities.add(token.authority)
                for reading in excerpt.entries:
                    times_ms[reading] = min(times_ms.get(reading, NEVER), token.time_ms)
        for reading in verified:
            row_count = len(parse_values(reading.payload) or [])
            self.verified_count += row_count
            self.claimed_count += row_count * (reading in claimed)
            if row_count and reading in times_ms:
                self.covered_count += row_count
                self.latest_ms = max(self.latest_ms, times_ms[reading])

    def list_valid_tokens(self, tokens: list[bytes], digest: bytes) -> list[Token]:
        checker = self.checker
        return [found for item in tokens if checker and (found := checker.find_token(item, digest))]


@dataclass
class RowCounts:
    """Of one sensor."""

    by_reason: Counter[str] = field(default_factory=Counter)  # The period's; "" if verified.
    off_schedule: int = 0
    last_verified_ms: int = -NEVER


def describe_totals(totals: SiteTotals) -> dict[str, str]:
    row = parse_only_row(totals)
    is_provisional = totals.periods[0].provisional is not None
    is_least = bool(row["total"]) and (row["gap_ms"] != "0" or totals.periods[0].can_hide_restart)
    return {name: text or "none" for name, text in row.items()} | {
        "site": totals.site,
        "variable": totals.variable,
        "qualifier": "provisionally " * is_provisional + "at least " * is_least,
        "stated_total": row["total"] or "an unknown volume",
        "stated_max": row.get("total_max") or "unlimited",
    }


def list_estimates(totals: SiteTotals) -> Iterator[dict[str, str]]:
    registry = totals.registry
    certificates = sorted(registry.list_records("operator"))
    names = {item.value["key"]: item.value["name"] for item in certificates}
    for record_id in sorted(totals.list_estimates()):
        author = names.get(registry.records[record_id].signer, "root")
        yield {"site": totals.site, "id": record_id[:12], "author": author}


def describe_spare_attributes(registry: Registry) -> Iterator[Row]:
    attributes: dict[int, set[tuple[str, str]]] = defaultdict(set)
    for record in registry.records.values():
        for index, name, text in list_spare_attributes(record.kind, record.entries):
            header, is_amendment = record.value, record.kind == "amendment"
            sensor = header["sensors"][index] if is_amendment else header["first_sensor"] + index
            if text:
                attributes[sensor].add((name, text))
    for sensor, pairs in sorted(attributes.items()):
        is_defined = registry.list_versions(sensor)
        yield {
            "sensor": registry.find_sensor(sensor).name if is_defined else f"#{sensor}",
            "text": "; ".join(f"{name}: {text}" for name, text in sorted(pairs)),
        }


class Report:
    """Collects the facts that come from the rows, and renders report.html."""

    def __init__(self, registry: Registry, claim: Json, ranges: dict[int, range]) -> None:
        self.registry, self.claim, self.ranges = registry, claim, ranges
        self.request: Json = claim.get("totals") or {}
        self.boundaries = self.request.get("boundaries_ms", [0, NEVER])
        self.counts: dict[int, RowCounts] = defaultdict(RowCounts)
        self.recoveries: set[tuple[int, int]] = set()  # The cell and the date of each.
        self.has_untrusted_page = False

    def add_reading(self, sensor: int, reading: Reading, verdict: Verdict) -> None:
        """Adds a reading that is not omitted."""
        counts, time_ms = self.counts[sensor], reading.timestamp_ms
        row_count = len(parse_values(reading.payload) or [])
        if row_count and self.boundaries[0] <= time_ms < self.boundaries[-1]:
            counts.by_reason[verdict.reason] += row_count
        if row_count and verdict.verdict == "verified":
            min_interval_ms = self.registry.find_sensor(sensor).sample_period_ms // 4
            is_early = max(time_ms - counts.last_verified_ms, 0) < min_interval_ms
            counts.off_schedule += row_count * is_early
            counts.last_verified_ms = time_ms

    def format_time(self, time_ms: int) -> str:
        offsets = self.claim.get("time_zone", {"offsets": []})["offsets"]
        applied = [0, *(offset_s for from_ms, offset_s in offsets if from_ms <= time_ms)]
        return format_time(time_ms, applied[-1]) if time_ms else "the beginning"

    def describe_device(self, sensor: int, until_ms: int) -> Json:
        registry, times_ms, counts = self.registry, self.ranges[sensor], self.counts[sensor]
        versions = registry.list_versions(sensor)
        spans = pairwise([*versions, (NEVER, versions[-1][1])])
        sites = [
            description.site
            for (from_ms, description), (to_ms, _) in spans
            if from_ms < times_ms.stop and times_ms.start < to_ms
        ]
        amendments = registry.list_stored("amendment", sensor >> 20)
        return {
            "sensor": registry.find_sensor(sensor).name,
            "sites": ", ".join(site for site, _ in groupby(sites)),
            "from": self.format_time(times_ms.start),
            "until": self.format_time(until_ms) if until_ms > times_ms.start else "no time",
            "verified": counts.by_reason[""],
            "unverified": counts.by_reason.total() - counts.by_reason[""],
            "off_schedule": counts.off_schedule,
            "amended": sum(sensor in record.value["sensors"] for _, record in amendments),
            "compromise_ms": registry.compromise_times[sensor],
        }

    def collect_lists(
        self,
        complete_times: dict[int, int],
        totals: list[SiteTotals],
        voided: VoidedDevices,
        records: list[Row],
    ) -> dict[str, list[Row]]:
        """totals have one period each, and records are the rows of the list of that name."""
        registry = self.registry
        devices = [self.describe_device(*item) for item in complete_times.items()]
        cells = {sensor >> 20 for sensor in self.ranges}
        members = sorted((cell, item) for cell in cells for item in registry.list_tenures(cell))
        voided_rows = [
            item._asdict() | {"id": item.sensor, "record_id": (item.record_id or "")[:12]}
            for item in voided.devices
        ]
        total_rows = [describe_totals(item) for item in totals]
        return {
            "sites": [{"site": site} for site in self.claim.get("sites", [])],
            "totals": [*total_rows],
            "provisional_totals": [
                row for row in total_rows if "provisionally" in row["qualifier"]
            ],
            "exclusions": [
                item
                for item in records
                if (item["kind"], item["state"]) == ("exclusion", "in force")
            ],
            "recoveries": [
                {"cell": cell, "date": self.format_time(date_ms)}
                for cell, date_ms in sorted(self.recoveries)
            ],
            "omitted_corrections": [{"id": item[:12]} for item in sorted(registry.omitted_ids)],
            "estimates": [row for item in totals for row in list_estimates(item)],
            "devices": [*devices],
            "attributes": [*describe_spare_attributes(registry)],
            "absences": [
                {
                    "sensor": registry.find_sensor(item["sensor"]).name,
                    "from": self.format_time(item["from_ms"]),
                    "until": self.format_time(item["to_ms"]),
                }
                for item in self.claim.get("absences", [])
            ],
            "compromises": [
                item | {"from": self.format_time(item["compromise_ms"])}
                for item in devices
                if item["compromise_ms"] < NEVER
            ],
            **{
                name: [item | {"count": item[name]} for item in devices if item[name]]
                for name in ("off_schedule", "amended")
            },
            "stations": [
                {"cell": cell, "station": station, "from": self.format_time(period * HOUR_MS)}
                for cell, station in members
                if (period := registry.exposed_periods[station]) < NEVER
            ],
            "reasons": [
                {"reason": reason, "count": count}
                for reason, count in sorted(self.count_reasons().items())
                if reason
            ],
            "voided_devices": [item for item in voided_rows if item["name"] is not None],
            "unknown_devices": [item for item in voided_rows if item["name"] is None],
            "voided_amendments": [item._asdict() for item in voided.amendments],
            "voided_records": [item for item in records if item["state"] == "void"],
            "records": records,
        }

    def count_reasons(self) -> Counter[str]:
        return sum((item.by_reason for item in self.counts.values()), Counter())

    def render_report(
        self,
        template: str,
        exhibit_id: str,
        as_of_times: tuple[int, int],
        anchors: Anchors,
        lists: dict[str, list[Row]],
    ) -> bytes:
        """as_of_times are those of the readings and of the declarations."""
        registry, counts = self.registry, self.count_reasons()
        kind = self.request and self.request.get("kind", "rate")
        values = {name: self.claim.get(name, "") for name in LABELS} | {
            "exhibit_id": exhibit_id,
            "fingerprint": registry.fingerprint.hex(),
            "n": registry.n,
            "q": registry.q,
            "k": registry.k,
            "retention_h": -(-registry.retention_ms // HOUR_MS),
            "as_of": self.format_time(as_of_times[0]),
            "declarations_as_of": self.format_time(as_of_times[1]),
            "period_from": self.format_time(self.boundaries[0]),
            "period_to": self.format_time(self.boundaries[-1]),
            "verified": counts[""],
            "row_count": counts.total(),
            "all_verified": anchors.verified_count,
            "timestamped": anchors.claimed_count,
            "is_rate": kind == "rate",
            "is_counter": kind == "counter",
            "unproven": self.has_untrusted_page or bool(self.recoveries),
            "voided": bool(lists["voided_devices"] or lists["unknown_devices"]),
        }
        return "".join(render_template(template, values, lists)).encode()
