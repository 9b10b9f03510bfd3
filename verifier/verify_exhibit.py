#!/usr/bin/env python3
"""Verifies a pastnet exhibit offline.

Needs Python 3.11, the `cryptography` package, and the exhibit_*.py files in its own directory.

This is a second implementation of exhibit-format.md and the pages that it names, and shares no code
with `pastnet-verify`. It does not check the report.html of exhibits before version 6.

A copy that came with an exhibit proves nothing unless it matches one obtained elsewhere.

Exit code 0: accepted. 1: rejected. 3: the rows match the evidence, but see the warnings.
4: a file cannot be read.
"""

import argparse
import re
import stat
import struct
import sys
import time
import zipfile
import zlib
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from hashlib import sha256
from io import BufferedReader, BytesIO, FileIO, TextIOWrapper
from itertools import pairwise
from pathlib import Path
from typing import Any, cast

from exhibit_counter import DAY_MS
from exhibit_encoding import (
    HOUR_MS,
    NEVER,
    Json,
    Reading,
    UnreadableError,
    escape_text,
    format_time,
    get_integer,
    get_range,
    hash_parts,
    parse_json,
    parse_values,
    require,
)
from exhibit_frozen_verdicts import FrozenEvaluation
from exhibit_log import LogDirectory, Policy
from exhibit_log_proof import MAGIC, LogProof, ReadingChecker
from exhibit_log_records import RecordChecker, describe_new_subjects, list_late_corrections
from exhibit_pages import decode_pages
from exhibit_policy import WITHOUT_POLICY, check_policy
from exhibit_registry import (
    Record,
    Registry,
    Span,
    has_two_rounds,
    list_changes,
    parse_records,
)
from exhibit_renewal import CERTIFICATION_DELAY_MS, Renewals, Renewed
from exhibit_report import TEMPLATE_VERSIONS, Anchors, Report, Row
from exhibit_schema import CLAIM, PAGE, convert_value
from exhibit_series import Channel, SeriesEntry
from exhibit_sites import SeriesTarget, Succession, list_withdrawn_ids, select_in_force
from exhibit_tokens import TokenChecker
from exhibit_totals import (
    Recalculation,
    SiteTotals,
    format_totals_header,
)
from exhibit_verdicts import Evaluation, Page, Quorum, Verdict, compute_clock_error_ms
from exhibit_voided import VoidedDevices, create_whole_totals

VERSION = 7  # The latest exhibit version.
MAX_BYTES = 256 << 20  # Of a line of evidence, and of any other file but readings.csv.
MAX_POLICY_BYTES = 1 << 20
MAX_PAGE_LAG_MS = 2 * HOUR_MS
EVIDENCE_FILES = ["evidence.jsonl", "evidence.bin"]  # Before version 6, and from it on.
FILES = ["exhibit.json", "readings.csv", "registry.txt", "report.html"]
VERSION_2_FILES = ["report.template", "verify_exhibit.py", "exhibit-format.md"]
VERSION_2_FILES += ["evidence-format.md", "verdicts.md"]
VERSION_3_MODULES = "encoding", "registry", "verdicts", "frozen_verdicts", "totals"
VERSION_3_FILES = [f"exhibit_{name}.py" for name in VERSION_3_MODULES]
VERSION_4_FILES = ["exhibit_series.py", "series-format.md"]
VERSION_5_FILES = ["exhibit_counter.py", "exhibit_schema.py", "exhibit_renewal.py"]
VERSION_6_FILES = [
    "exhibit_frozen_counter.py",
    "counters.md",
    "counter-definitions.md",
    "counter-guide.md",
    "exhibit_sites.py",
    "exhibit_units.py",
]
VERSION_6_FILES += ["exhibit_report.py", "exhibit_tokens.py", "exhibit_voided.py"]
VERSION_6_FILES += ["report-format.md", "exhibit_pages.py"]
VERSION_6_FILES += ["exhibit_log.py", "exhibit_log_proof.py", "exhibit_log_records.py"]
VERSION_6_FILES += ["exhibit_policy.py", "log-format.md", "policy-format.md", "log-proof.bin"]
ALL_FILES = FILES + VERSION_2_FILES + VERSION_3_FILES + VERSION_4_FILES + VERSION_5_FILES
ALL_FILES += [*VERSION_6_FILES, *EVIDENCE_FILES, "totals.csv", "SHA256SUMS"]
COUNTER_EFFECT_NAMES = {"max_flow": "maximum flow", "reset_schedule": "reset schedule"}
COUNTER_EFFECT_NAMES |= {"accept": "acceptance", "drop": "drop", "estimate": "estimate"}
SHORT_NAME = r"[^~]{0,6}~[0-9].{0,4}"  # Windows gives each file such a second name.
COLUMNS = "site,sensor,index,timestamp,variable,value,unit,verdict,reason,received_at"
COLUMNS += ",clock_error_ms"
REVOKED = "its key was revoked"
ACCEPTED = "Accepted: the rows, the totals and report.html"
ACCEPTED_WITHOUT_REPORT = (
    "Accepted: only the rows and totals. Do not rely on report.html unless pastnet-verify accepts "
    "it, because it is of an exhibit version before 6"
)


def format_rows(span: Span, reading: Reading, verdict: Verdict, version: int) -> Iterator[str]:
    sensor, values = span.description, parse_values(reading.payload) or []
    is_certified = verdict.received_s < NEVER
    received_at = format_time(verdict.received_s * 1000) if is_certified else ""
    count = len(sensor.variables)
    unnamed = [Channel(f"channel_{item + 1}", "", item, []) for item in range(count, len(values))]
    for channel in span.channels[:count] + unnamed + span.channels[count:]:
        if channel.index >= len(values):
            continue
        row = channel.evaluate_value(values[channel.index])
        value = row.number or ""
        suffix = "" if version == 1 else "," if is_certified else f",{value}"
        if version > 3:
            corrected = row.corrected if row.corrected and is_certified else ""
            rating = channel.rating.record_id if channel.rating else ""
            suffix += f",{escape_text(row.qualifier)},{corrected},{rating}"
        yield (
            f"{escape_text(sensor.site)},{escape_text(sensor.name)},{reading.number},"
            f"{format_time(reading.timestamp_ms)},{escape_text(channel.name)},"
            f"{value if version == 1 or is_certified else ''},"
            f"{escape_text(channel.unit)},{verdict.verdict},{verdict.reason},{received_at},"
            f"{compute_clock_error_ms(reading, verdict) or ''}{suffix}\n"
        )


def check_text_form(name: str, start: bytes) -> None:
    if re.match(b"\xef\xbb\xbf|\xff\xfe|\xfe\xff|[^\n\r]*\r", start):
        raise UnreadableError(f"{name} has converted line endings or a byte order mark")


def list_entry_names(entry: zipfile.ZipInfo) -> Iterator[str]:
    """Yields the name in the header of entry, and that of each Info-ZIP Unicode Path field."""
    yield entry.orig_filename
    fields = BytesIO(entry.extra)
    while len(header := fields.read(4)) == 4:
        field_id, length = struct.unpack("<HH", header)
        content = fields.read(length)
        if field_id == 0x7075:
            yield content[5:].decode(errors="replace")


def is_exhibit_file_alias(name: str) -> bool:
    """Returns whether some file system could take the last component of name for an exhibit's."""
    components = re.split(r"[/\\]", name.upper().lower())
    last = next((item for item in reversed(components) if item not in ("", ".")), "")
    reserved = {item.lower() for item in ALL_FILES}
    parts = (re.sub(r"[^\w!-~]", "", part).rstrip(".") for part in re.split("[:\0]", last))
    return any(part in reserved or re.fullmatch(SHORT_NAME, part) for part in parts)


def check_zip_entries(entries: list[zipfile.ZipInfo], prefix: str) -> None:
    """Raises ValueError if an entry could be unpacked over, or instead of, an exhibit's file."""
    own_names = {prefix + name for name in ALL_FILES}
    for entry in entries:
        names = set(list_entry_names(entry))
        is_own = len(names) == 1 and names <= own_names
        is_alias = not is_own and any(map(is_exhibit_file_alias, names))
        is_link = stat.S_ISLNK(entry.external_attr >> 16)
        message = f"the ZIP entry {entry.filename!r} could replace a file of the exhibit"
        require(not is_alias and not is_link, message)


class ExhibitFiles:
    """The files of an exhibit: in a ZIP file, in a directory, or in a directory's subdirectory."""

    def __init__(self, path: Path) -> None:
        self.archive = None if path.is_dir() else zipfile.ZipFile(path)
        if self.archive:
            names = self.archive.namelist()
            require(len(set(names)) == len(names), "the ZIP file has two entries of one name")
            headers = [name for name in names if name.split("/")[-1] == "exhibit.json"]
        else:
            found = [*path.glob("exhibit.json")] or [*path.glob("*/exhibit.json")]
            headers = [str(item) for item in found]
        if len(headers) != 1:
            raise UnreadableError(f"{path} holds {len(headers)} files named exhibit.json")
        self.prefix = headers[0].removesuffix("exhibit.json")
        if self.archive:
            check_zip_entries(self.archive.infolist(), self.prefix)

    def has_file(self, name: str) -> bool:
        """Returns whether the exhibit's directory has an entry called name, in any ASCII case."""
        if self.archive:
            return self.prefix + name in self.archive.namelist()
        return any(item.name.lower() == name for item in Path(self.prefix).iterdir())

    def open_file(self, name: str) -> BufferedReader:
        path = self.prefix + name
        if self.archive and path in self.archive.namelist():
            try:
                file = BufferedReader(cast(Any, self.archive.open(path)), 1 << 18)
            except RuntimeError as error:  # The entry is encrypted, or has another compression.
                raise UnreadableError(f"{name}: {error}") from None
        elif not self.archive and Path(path).is_file():
            file = BufferedReader(FileIO(path), 1 << 18)
        else:
            raise UnreadableError(f"{name} is missing or is not a regular file")
        check_text_form(name, file.peek())
        return file

    def read_file(self, name: str) -> bytes:
        with self.open_file(name) as file:
            content = file.read(MAX_BYTES + 1)
        require(len(content) <= MAX_BYTES, f"{name} exceeds {MAX_BYTES} bytes")
        return content

    def compute_hash(self, name: str) -> bytes:
        if name not in (*EVIDENCE_FILES, "readings.csv"):
            return hash_parts(self.read_file(name))
        hasher = sha256()
        with self.open_file(name) as file:
            while chunk := file.read(1 << 20):
                hasher.update(chunk)
        return hasher.digest()


def parse_page_lines(file: BufferedReader) -> Iterator[Json]:
    """Yields the pages of evidence.jsonl, unverified."""
    while line := file.readline(MAX_BYTES + 1):
        require(len(line) <= MAX_BYTES, f"a line exceeds {MAX_BYTES} bytes")
        check_text_form("evidence.jsonl", line[-2:])
        yield convert_value(parse_json(line), PAGE)


def intersect_ranges(left: range, right: range) -> range:
    start = max(left.start, right.start)
    return range(start, max(start, min(left.stop, right.stop)))


class Exhibit:
    """An exhibit's claim and records. Raises ValueError if they are invalid."""

    def __init__(self, path: Path, fingerprint: bytes) -> None:
        self.files = ExhibitFiles(path)
        claim = parse_json(self.files.read_file("exhibit.json"))
        self.version = get_integer(claim["version"])
        if self.version not in range(1, VERSION + 1):
            raise UnreadableError(f"exhibit version {self.version} is not supported")
        claim = convert_value(claim, CLAIM)
        self.evidence_file = EVIDENCE_FILES[self.version > 5]
        self.ranges = {get_integer(item["sensor"]): get_range(item) for item in claim["ranges"]}
        require(0 < len(self.ranges) == len(claim["ranges"]), "ranges is empty or repeats a sensor")
        self.records = list(parse_records(self.files.read_file("registry.txt"), fingerprint))
        self.registry = Registry(self.records, fingerprint)
        omitted_ids = set(claim.get("omitted_corrections", []) if self.version > 6 else [])
        is_valid = omitted_ids <= {item.id for item in self.registry.list_corrections()}
        require(is_valid, "omitted_corrections has an id that is not of a correction of the past")
        self.registry.omitted_ids = omitted_ids
        self.registry.uses_series_issue_times = self.version < 7
        self.registry.check_disclosure(set(self.ranges))
        is_unattested = self.version > 2 and self.registry.has_unattested_activation()
        require(not is_unattested, "the time of an activation rests on an operator key alone")
        limits = self.registry.list_values("delivery_limit")
        has_later_rules = self.registry.is_migrated or any(
            limit.get("keeps_overdue") for limit in limits
        )
        changes = (item for it in self.records for item in list_changes(it.kind, it.value))
        has_later_rules |= any(change["inheritance"] for change in changes)
        require(self.version > 2 or not has_later_rules, "the exhibit version predates a record")
        has_series = any(record.kind == "series" for record in self.records)
        require(self.version > 3 or not has_series, "the exhibit version predates a series record")
        has_counter = any(
            item.entry.kind == "counter" for item in self.registry.series_targets.values()
        )
        require(self.version > 5 or not has_counter, "the exhibit version predates an annotation")
        has_sites = any(record.kind in ("site_series", "site_link") for record in self.records)
        require(self.version > 5 or not has_sites, "the exhibit version predates a site record")
        has_rounds = any(map(has_two_rounds, self.records))
        require(self.version > 5 or not has_rounds, "the exhibit version predates an attestation")
        self.claim: Json = claim if self.version > 1 else {}
        sites, request = self.claim.get("sites", []), self.claim.get("totals")
        self.sites: list[str] = sites
        record_pages = claim.get("record_pages", []) if self.version > 4 else []
        self.record_pages = [Quorum(page, self.registry) for page in record_pages]
        if self.version < 6:
            self.claim.pop("voided_pages", None)
            self.claim.pop("absences", None)
        self.absences = [(it["sensor"], get_range(it)) for it in self.claim.get("absences", [])]
        for sensor, times_ms in self.absences:
            parts = range(times_ms.start), times_ms, range(times_ms.stop, NEVER)
            is_at_sites = [
                not self.registry.list_sites(sensor, part).isdisjoint(sites) for part in parts
            ]
            is_valid = all(parts) and is_at_sites == [True, False, True]
            require(is_valid, f"an absence of sensor {sensor} is not between two stays")
        has_digests = any(it.kind == "site_series" and it.entries[1:] for it in self.records)
        require(self.version > 6 or not has_digests, "the exhibit version predates a site digest")
        parts_ms = [
            (key, part) for key, it in self.ranges.items() for part in self.remove_absences(key, it)
        ]
        self.site_ids = self.registry.list_covered_site_ids(parts_ms, sites)
        self.registry.check_site_disclosure(self.site_ids)
        self.warnings: set[str] = set()
        self.limits, self.checked_until_ms = WITHOUT_POLICY, 0
        self.complete_times = {sensor: times_ms.stop for sensor, times_ms in self.ranges.items()}
        # By sensor: the last certified index, and the earliest as-of time from its page on.
        self.last_certified: dict[int, tuple[int, int]] = {}
        if request is not None:
            kind = request.get("kind", "rate")
            require(kind in ("rate", "counter"), f"the kind of total {kind!r} is unknown")
            request = request | {"kind": kind if self.version > 3 else "rate"}
        require(len(set(sites)) == len(sites), "a site is named twice")
        require(sites or request is None, "totals need a site")
        start_ms = min(item.start for item in self.ranges.values())
        self.period = range(start_ms, max(item.stop for item in self.ranges.values()))
        # The devices of sites whose evidence may lack the time that they were at other sites.
        self.moved_devices = [
            (site, sensor)
            for site in (sites if self.version > 5 else [])
            for sensor in self.registry.list_devices(site)
            if self.registry.find_site_extent(sensor, site) != range(NEVER)
            and self.registry.find_sensor(sensor).installed_at_ms < self.period.stop
        ]
        for site in sites:
            self.check_site(self.registry, site, self.period.stop)
        self.totals = [
            SiteTotals(self.registry, site, request, self.version) for site in sites if request
        ]
        # The report has each site's total for all periods together.
        self.whole_totals = [
            create_whole_totals(self.registry, totals.site, totals.request, self.version)
            if len(totals.boundaries) > 2 and self.version > 5
            else totals
            for totals in self.totals
        ]
        self.report = Report(self.registry, self.claim, self.ranges)
        for totals in self.totals:
            if difference := totals.describe_unequal_adjustments():
                self.warnings.add(f"{difference}; use a new exhibit")
            for device in totals.devices:
                sensor, needed = device.sensor, device.needed
                extent = self.registry.find_site_extent(sensor, totals.site)
                extent = extent if self.version > 5 else range(NEVER)
                margin_end_ms = min(needed.stop + device.hold_ms + DAY_MS, extent.stop)
                needed, covered = (
                    intersect_ranges(needed, extent),
                    self.ranges.get(sensor, range(0)),
                )
                from_ms = max(needed.start, self.registry.find_sensor(sensor).installed_at_ms)
                is_covered = covered.start <= from_ms and needed.stop <= covered.stop
                require(is_covered or from_ms >= needed.stop, "the totals lack their evidence")
                is_cut = covered.stop < margin_end_ms
                if totals.is_counter and from_ms < needed.stop and is_cut:
                    self.warnings.add(f"the evidence of counter {device.name!r} lacks its margin")
        if 1 < self.version < 5:
            self.check_range_starts()

    def remove_absences(self, sensor: int, times_ms: range) -> Iterator[range]:
        """Yields the parts of times_ms that are outside the absences of sensor."""
        absences = (item for key, item in self.absences if key == sensor)
        from_ms = times_ms.start
        for absence in [*sorted(absences, key=lambda item: item.start), range(NEVER, NEVER)]:
            if part := range(from_ms, min(absence.start, times_ms.stop)):
                yield part
            from_ms = max(from_ms, absence.stop)

    def check_range_starts(self) -> None:
        """Warns of each range that starts later than the report claims."""
        sensors = [
            (self.registry.find_sensor(key), item.start) for key, item in self.ranges.items()
        ]
        start_ms = min(max(from_ms, sensor.installed_at_ms) for sensor, from_ms in sensors)
        start_ms = self.totals[0].boundaries[0] if self.totals else start_ms
        for sensor, from_ms in sensors:
            if from_ms > max(start_ms, sensor.installed_at_ms):
                self.warnings.add(f"the evidence of sensor {sensor.name!r} starts after the period")

    def check_site(self, registry: Registry, site: str, until_ms: int) -> None:
        for sensor, times_ms in self.absences:
            sites = registry.list_sites(sensor, times_ms) if registry.list_versions(sensor) else ()
            require(site not in sites, f"a stay of sensor {sensor} at site {site!r} is left out")
        for sensor in registry.list_devices(site):
            is_later = registry.find_sensor(sensor).installed_at_ms >= until_ms
            stay = intersect_ranges(
                registry.find_site_extent(sensor, site), range(self.period.start, until_ms)
            )
            is_elsewhere = not stay and any(sensor == item for _, item in self.moved_devices)
            require(
                is_later or is_elsewhere or sensor in self.ranges,
                f"a device of site {site!r} is left out",
            )

    def read_pages(self) -> Iterator[Page]:
        """Yields the verified pages, which must tile the ranges apart from the absences."""
        absences = self.absences[::-1]
        with self.files.open_file(self.evidence_file) as file:
            pages = decode_pages(file) if self.version > 5 else parse_page_lines(file)
            for sensor, times_ms in self.ranges.items():
                from_ms, to_ms = times_ms.start, times_ms.stop
                require(from_ms < to_ms, f"the range of sensor {sensor} is empty")
                name = self.registry.find_sensor(sensor).name
                print(f"sensor {name!r} from {format_time(from_ms)} to {format_time(to_ms)}")
                while from_ms < to_ms:
                    fields = next(pages, {})
                    require(fields, f"{self.evidence_file} lacks a page")
                    page = Page(fields, self.registry)
                    is_next = (page.sensor, page.range.start) == (sensor, from_ms)
                    require(is_next and from_ms < page.range.stop <= to_ms, "pages do not tile")
                    if page.as_of_ms < page.range.stop:
                        print(f"  not complete from {format_time(max(page.as_of_ms, from_ms))} on")
                    yield page
                    from_ms = page.range.stop
                    absent_sensor, absence = absences[-1] if absences else (None, range(0))
                    if (absent_sensor, absence.start) == (sensor, from_ms) and absence.stop < to_ms:
                        from_ms = absences.pop()[1].stop
                        self.last_certified.pop(sensor, None)
                        print(f"  not from {format_time(absence.start)} to {format_time(from_ms)}")
            require(not absences, "an absence is not between two pages")
            require(not any(pages), f"{self.evidence_file} has a page outside the ranges")

    def update_completeness(self, page: Page, verdicts: dict[Reading, Verdict]) -> None:
        """Warns if an earlier page may lack a reading only because it was signed too early."""
        sensor = page.sensor
        if page.as_of_ms < page.range.stop:
            until_ms = max(page.as_of_ms, page.range.start)
            self.complete_times[sensor] = min(self.complete_times[sensor], until_ms)
        certified = [
            reading
            for reading, verdict in verdicts.items()
            if verdict.received_s < NEVER
            and verdict.reason not in ("conflict", "notaries_compromised")
        ]
        index, as_of_ms = self.last_certified.get(sensor, (NEVER, NEVER))
        if not certified:
            self.last_certified[sensor] = index, min(as_of_ms, page.as_of_ms)
            return
        first, self.last_certified[sensor] = certified[0], (certified[-1].number, page.as_of_ms)
        is_early = as_of_ms < verdicts[first].received_s * 1000 + CERTIFICATION_DELAY_MS
        is_claimed = first.timestamp_ms < self.complete_times[sensor]
        if first.number > index + 1 and is_early and is_claimed:
            name = self.registry.find_sensor(sensor).name
            self.warnings.add(f"sensor {name!r} may lack the reading before index {first.number}")

    def list_rows(self, sensor: int, reading: Reading, verdict: Verdict) -> list[str]:
        """Returns the rows of reading, and warns if the present rules give others."""
        span = self.registry.find_span(sensor, reading.timestamp_ms, self.version == 4)
        rows = list(format_rows(span, reading, verdict, self.version))
        if self.version == 4:
            span = self.registry.find_span(sensor, reading.timestamp_ms, False)
            if rows != list(format_rows(span, reading, verdict, self.version)):
                name = span.description.name
                self.warnings.add(f"under a corrected rule, the rows of sensor {name!r} change")
        return rows

    def verify_rows(
        self, cosigned: ReadingChecker | None
    ) -> Iterator[tuple[Page, dict[Reading, Verdict]]]:
        """Compares readings.csv with the evidence. Yields each page with its verdicts."""
        header = COLUMNS + ",claimed_value" * (self.version > 1)
        header += ",qualifier,corrected_value,rating" * (self.version > 3) + "\n"
        row_counts: Counter[str] = Counter()
        last_indices: dict[int, int] = defaultdict(lambda: -1)
        with self.files.open_file("readings.csv") as rows:
            require(rows.read(len(header)) == header.encode(), "readings.csv has the wrong header")
            for page in self.read_pages():
                evaluation = (
                    Evaluation(page, self.registry, self.version)
                    if self.version > 2
                    else FrozenEvaluation(page, self.registry, self.version, self.version > 1)
                )
                evaluation.check_delivery()
                verdicts = evaluation.compute_verdicts()
                self.update_completeness(page, verdicts)
                if cosigned:
                    cosigned.add_page(evaluation, verdicts)
                for reading, verdict in verdicts.items():
                    if verdict.verdict == "verified":
                        require(last_indices[page.sensor] < reading.number, "two pages conflict")
                        last_indices[page.sensor] = reading.number
                    if evaluation.is_omitted(reading, verdict):
                        continue
                    self.report.add_reading(page.sensor, reading, verdict)
                    for row in map(str.encode, self.list_rows(page.sensor, reading, verdict)):
                        require(rows.read(len(row)) == row, f"readings.csv lacks the row {row!r}")
                        row_counts[verdict.verdict] += 1
                yield page, verdicts
            require(not rows.read(1), "readings.csv has rows without evidence")
        print(f"rows: {dict(row_counts)}")

    def verify_totals(self) -> None:
        offsets = self.claim.get("time_zone", {"offsets": []})["offsets"]
        is_ascending = all(first[0] < second[0] for first, second in pairwise(offsets))
        require(is_ascending and all(abs(item) < 86_400 for _, item in offsets), "invalid offsets")
        if self.totals:
            rows = "".join(row for totals in self.totals for row in totals.format_rows(offsets))
            expected = (format_totals_header(self.version) + rows).encode()
            require(self.files.read_file("totals.csv") == expected, "totals.csv is wrong")
            print(f"totals: all {len(self.totals)} sites match the evidence")
        else:
            require(not self.files.has_file("totals.csv"), "totals.csv is not part of the exhibit")

    def verify_report(
        self,
        exhibit_id: str,
        as_of_times: tuple[int, int],
        anchors: Anchors,
        voided: VoidedDevices,
    ) -> None:
        template = self.files.read_file("report.template")
        template_version = TEMPLATE_VERSIONS.get(hash_parts(template).hex())
        if template_version is None:
            self.warnings.add("report.html was not checked: its template is altered or is newer")
            return
        require(template_version == self.version, "report.template is of another exhibit version")
        records = list_report_records(self)
        lists = self.report.collect_lists(self.complete_times, self.whole_totals, voided, records)
        expected = self.report.render_report(
            template.decode(), exhibit_id, as_of_times, anchors, lists
        )
        is_equal = self.files.read_file("report.html") == expected
        require(is_equal, "report.html does not match the evidence")

    def verify_manifest(self) -> str:
        """Returns the exhibit id."""
        names = FILES + VERSION_2_FILES * (self.version > 1) + ["totals.csv"] * bool(self.totals)
        names.append(self.evidence_file)
        names += VERSION_3_FILES * (self.version > 2) + VERSION_4_FILES * (self.version > 3)
        names += VERSION_5_FILES * (self.version > 4) + VERSION_6_FILES * (self.version > 5)
        hashes = {name: self.files.compute_hash(name) for name in names}
        expected = [f"{digest.hex()}  {name}\n".encode() for name, digest in hashes.items()]
        lines = BytesIO(self.files.read_file("SHA256SUMS")).readlines()
        require(sorted(lines) == sorted(expected), "SHA256SUMS does not match the files")
        parts = (hashes[name] for name in ("exhibit.json", "registry.txt", self.evidence_file))
        return hash_parts(b"pastnet/exhibit-id/v1", *parts)[:16].hex("-", 4)


def read_records_file(path: Path) -> tuple[bytes, list[Json], list[Json]]:
    """Returns the record lines, the pages and the evidence of a file of newer records."""
    with path.open("rb") as file:
        text, pages, evidence = file.read(MAX_BYTES), [], []
    try:
        if text.startswith(b"{"):
            document = parse_json(text)
            require(document["version"] in (1, 2), "its version is not supported")
            text, pages = document["records"].encode(), convert_value(document["pages"], [PAGE])
            evidence = convert_value(document.get("evidence", []), [PAGE])
        check_text_form(str(path), text)
        require(text, "it holds no record")
        is_complete = re.fullmatch(b"(?:[0-9a-fA-F]{64} [0-9a-fA-F]{128} [^\n]*+\n)*+", text)
        require(is_complete, "it is not a record file")
    except (ValueError, LookupError, AttributeError) as error:
        raise UnreadableError(f"{path}: {error}") from None
    return text, pages, evidence


def check_deployment(text: bytes, fingerprint: bytes) -> None:
    """Raises UnreadableError if another root key has signed the parameters in text."""
    for signer in re.findall(rb'(?m)^(\w{64}) \w{128} [^"]*"[^{]*\{"parameters":', text):
        if hash_parts(bytes.fromhex(signer.decode())) != fingerprint:
            raise UnreadableError("the newer records are of another deployment")


def read_roots_file(path: Path) -> TokenChecker:
    try:
        with path.open("rb") as file:
            return TokenChecker(file.read(MAX_BYTES))
    except ValueError as error:
        raise UnreadableError(f"{path}: {error}") from None


def read_policy_file(path: Path) -> Policy:
    try:
        with path.open("rb") as file:
            content = file.read(MAX_POLICY_BYTES + 1)
        require(len(content) <= MAX_POLICY_BYTES, f"it exceeds {MAX_POLICY_BYTES} bytes")
        return Policy(content.decode())
    except ValueError as error:
        raise UnreadableError(f"the policy {path}: {error}") from None


def reevaluate_page(exhibit: Exhibit, page: Page, registry: Registry) -> dict[Reading, Verdict]:
    """Returns the verdicts of page under records that its summaries may not have known."""
    if exhibit.version > 2:
        return Evaluation(page, registry, exhibit.version).compute_verdicts()
    return FrozenEvaluation(page, registry, 2, needs_agreement=False).compute_verdicts()


def list_verified(
    exhibit: Exhibit, page: Page, registry: Registry, verified: list[Reading], renewed: Renewed
) -> list[Reading]:
    """Returns the readings that are verified under registry. verified are the exhibit's own."""
    if registry is exhibit.registry:
        return verified
    verdicts = reevaluate_page(exhibit, page, registry)
    current = {reading for reading, item in verdicts.items() if item.verdict == "verified"}
    return sorted(current.union(renewed or ()))


def list_warnings(
    exhibit: Exhibit, page: Page, verified: list[Reading], newer: Registry, renewed: Renewed
) -> Iterator[str]:
    name = exhibit.registry.find_sensor(page.sensor).name
    if renewed is None and not page.is_trusted(newer):
        yield "completeness is unproven: at most k summaries have a trusted signature"
    exhibit.report.has_untrusted_page |= not page.is_trusted(exhibit.registry)
    records = exhibit.registry.list_records("recovery")
    for recovery in (item.value for item in records):
        if (
            recovery["cell"] == page.sensor >> 20
            and recovery["at_ms"] > page.range.start
            and not (exhibit.version > 4 and page.precedes_recovery(recovery, exhibit.registry))
        ):
            cell, at_ms = key = recovery["cell"], recovery["at_ms"]
            equal = (it for it in records if (it.value["cell"], it.value["at_ms"]) == key)
            exhibit.report.recoveries.add((cell, min(at_ms, *(it.issued_at_ms for it in equal))))
            yield "completeness is unproven: the cell was recovered"
    causes = {"a corrected rule": exhibit.registry} if exhibit.version == 1 else {}
    if newer.records.keys() != exhibit.registry.records.keys():
        causes["the newer records"] = newer
    for cause, registry in causes.items():
        verdicts = reevaluate_page(exhibit, page, registry)
        for reading in verified:
            is_verified = reading in verdicts and verdicts[reading].verdict == "verified"
            is_verified = is_verified or (registry is newer and reading in (renewed or ()))
            if parse_values(reading.payload) and not is_verified:
                yield f"under {cause}, a row of sensor {name!r} is no longer verified"
                time_ms = registry.compromise_times[page.sensor]
                if time_ms not in (NEVER, exhibit.registry.compromise_times[page.sensor]):
                    start = format_time(time_ms)
                    yield f"sensor {name!r} has been declared stolen or tampered with from {start}"
    if not newer.list_versions(page.sensor):
        yield f"the newer records void the definition of sensor {name!r}"
        return
    registries = exhibit.registry, newer
    for from_ms, _ in (item for source in registries for item in source.list_versions(page.sensor)):
        time_ms = max(from_ms, page.range.start)
        old, new = (source.find_sensor(page.sensor, time_ms) for source in registries)
        labels = [(item.site, item.get_site_id(), item.name, item.variables) for item in (old, new)]
        is_changed = labels[0] != labels[1]
        if is_changed and time_ms < min(page.range.stop, page.as_of_ms):
            yield f"the newer records amend the labels of sensor {name!r}"


def list_compared_entries(registry: Registry, sensor: int, times_ms: range) -> list[SeriesEntry]:
    """Returns, in stored order, the records in force that concern sensor in times_ms."""
    succession, entries = registry.get_succession(sensor), []
    for item in registry.list_series(sensor):
        concerned = succession.get_concerned_range(registry.series_targets[item.record_id])
        concerned = intersect_ranges(concerned, times_ms)
        if (
            concerned
            and registry.list_versions(sensor)
            and item.site in registry.list_sites(sensor, concerned)
        ):
            entries.append(item)
    return entries


def has_same_rows(
    registries: list[Registry], sensor: int, times_ms: range, is_annotated: bool
) -> bool:
    """Returns whether both registries give sensor the same channels in times_ms."""
    lists = [
        item.list_spans(sensor, is_annotated, False) if item.list_versions(sensor) else []
        for item in registries
    ]
    for time_ms in {times_ms.start, *(span.from_ms for spans in lists for span in spans)}:
        if time_ms in times_ms:
            found = (
                spans[: bisect_right(spans, time_ms, key=lambda it: it.from_ms)] for spans in lists
            )
            old, new = (spans[-1].channels if spans else [] for spans in found)
            labels = [
                [(item.name, item.unit, set(item.flags), item.is_shift_unusable) for item in it]
                for it in (old, new)
            ]
            if labels[0] != labels[1] or not all(map(Channel.has_same_effect, old, new)):
                return False
    return True


def has_same_series(registry: Registry, newer: Registry, sensor: int, times_ms: range) -> bool:
    """Returns whether both registries have the same compared records for times_ms."""
    registries = [registry, newer]
    lists = [list_compared_entries(item, sensor, times_ms) for item in registries]
    # A migration exchanges copies for their originals. That is no change if the rows stay.
    if migrated_ids := newer.adoptions.keys() - registry.adoptions.keys():
        ends = [
            it for it in newer.list_records("end_of_service") if it.id not in newer.withdrawn_ids
        ]
        ends_ms = [it.value["at_ms"] for it in ends if it.value["device"] == {"sensor": sensor}]
        from_ms = max(times_ms.start, registry.find_sensor(sensor).installed_at_ms)
        if has_same_rows(registries, sensor, range(from_ms, min([times_ms.stop, *ends_ms])), True):
            lists = [[it for it in items if it.record_id not in migrated_ids] for items in lists]
    if has_same_rows(registries, sensor, times_ms, False):
        lists = [[it for it in items if it.kind not in ("rating", "shift")] for items in lists]
    return [item.record_id for item in lists[0]] == [item.record_id for item in lists[1]]


def compare_series_order(exhibit: Exhibit) -> Iterator[str]:
    """Describes each sensor whose series records have another effect in the present order."""
    if exhibit.version not in (4, 5, 6):
        return
    registry = exhibit.registry
    present = Registry(exhibit.records, registry.fingerprint)
    for sensor, until_ms in exhibit.complete_times.items():
        parts = exhibit.remove_absences(sensor, range(exhibit.ranges[sensor].start, until_ms))
        if not all(has_same_series(registry, present, sensor, item) for item in parts):
            record = f"a record of sensor {registry.find_sensor(sensor).name!r}"
            yield f"under a corrected rule, {record} no longer outranks later ones"


def list_concerned_records(
    registry: Registry, sensor: int, times_ms: range, version: int = VERSION
) -> Iterator[tuple[SeriesEntry, SeriesTarget]]:
    """Yields the series records that concern sensor in times_ms, each with its subject."""
    # The reports of earlier versions take only the range that a record states.
    succession = registry.get_succession(sensor) if version > 6 else Succession([], [])
    for item in registry.list_history(sensor):
        is_withdrawal = item.entry.kind == "withdrawal"
        subject = registry.series_targets.get(item.entry.effect) if is_withdrawal else item
        if subject is None or subject.entry.kind == "withdrawal":
            continue
        if intersect_ranges(succession.get_concerned_range(subject), times_ms):
            yield item.entry, subject


def list_ended_records(exhibit: Exhibit) -> list[tuple[str, int, str, str, bool]]:
    """Returns each ended record's id, end, successor and kind, and if old reports misstate it."""
    registry, ended = exhibit.registry, set()
    for sensor, times_ms in exhibit.ranges.items():
        ends = registry.get_succession(sensor).ends
        for entry, _ in list_concerned_records(registry, sensor, times_ms):
            end_ms, successor = ends.get(entry.record_id, (NEVER, entry))
            if end_ms < times_ms.stop:
                is_stated = [
                    bool(intersect_ranges(range(it.from_ms, it.to_ms), times_ms))
                    for it in (entry, successor)
                ]
                ended.add(
                    (
                        entry.record_id,
                        end_ms,
                        successor.record_id,
                        entry.kind,
                        is_stated == [True, False],
                    )
                )
    return sorted(ended)


def list_unconfirmed_ids(
    registry: Registry, sensor: int, times_ms: range, listed_ids: dict[int, set[str]]
) -> Iterator[str]:
    """Yields the series records of sensor whose effect the exhibit's maker was free to choose."""
    attestation_ids: dict[tuple[int, str], set[str]] = defaultdict(set)
    for item in registry.list_records("attestation"):
        for record_id in item.value["records"]:
            attestation_ids[item.value["cell"], record_id].add(item.id)
    revocations = sorted(registry.list_records("revocation"))
    revocation_ids = {item.value["key"]: {item.id} for item in revocations}
    for entry, subject in list_concerned_records(registry, sensor, times_ms):
        home = sensor if subject.home is None else subject.home
        attesting_ids = attestation_ids[registry.get_series_cell(entry.record_id), entry.record_id]
        signer = registry.records[entry.record_id].signer
        groups = {entry.record_id}, attesting_ids, revocation_ids.get(signer)
        if attesting_ids and any(
            ids and ids.isdisjoint(listed_ids[sensor]) and ids.isdisjoint(listed_ids[home])
            for ids in groups
        ):
            yield entry.record_id


def list_dependency_times(exhibit: Exhibit, as_of_times: dict[int, list[int]]) -> Iterator[int]:
    """Yields the as-of time of each remote home and moved device. Warns of missing or old pages."""
    trusted = [item for item in exhibit.record_pages if item.is_trusted(exhibit.registry)]
    dependencies = [
        (home, until_ms)
        for sensor, until_ms in exhibit.complete_times.items()
        for home in exhibit.registry.list_remote_homes(sensor)
    ]
    end_ms = max(exhibit.complete_times.values())
    for sensor, until_ms in dependencies + [(item, end_ms) for _, item in exhibit.moved_devices]:
        times_ms = [item.as_of_ms for item in trusted if item.sensor == sensor]
        as_of_ms = max(times_ms + as_of_times.get(sensor, []), default=None)
        if as_of_ms is not None and as_of_ms + MAX_PAGE_LAG_MS >= until_ms:
            yield as_of_ms
        else:
            exhibit.warnings.add(
                f"a site depends on the records of device {sensor}, whose summaries are missing or "
                "old; use a new exhibit"
            )


def check_moved_devices(
    exhibit: Exhibit, newer: Registry, listed_ids: dict[int, set[str]]
) -> Iterator[str]:
    """Describes each moved device whose time at its site is unconfirmed, or longer under newer."""
    for sensor, times_ms in exhibit.absences:
        registries = [item for item in (exhibit.registry, newer) if item.list_versions(sensor)]
        starts = (from_ms for item in registries for from_ms, _ in item.list_versions(sensor))
        for time_ms in {max(from_ms, times_ms.start) for from_ms in starts}:
            described = [item.find_sensor(sensor, time_ms) for item in registries]
            labels = [(it.site, it.get_site_id(), it.name, it.variables) for it in described]
            is_claimed = time_ms < min(times_ms.stop, exhibit.complete_times[sensor])
            if is_claimed and labels[0] != labels[-1]:
                yield f"the newer records describe device {sensor} differently during its absence"
    for site, sensor in exhibit.moved_devices:
        if sensor in exhibit.ranges:
            extents = (item.find_site_extent(sensor, site) for item in (exhibit.registry, newer))
            old, new = (intersect_ranges(item, exhibit.period) for item in extents)
            if new and intersect_ranges(old, new) != new:
                yield f"under the newer records, device {sensor} was at site {site!r} for longer"
            continue
        for _, record in exhibit.registry.list_stored("amendment", sensor >> 20):
            if sensor in record.value["sensors"] and record.id not in listed_ids[sensor]:
                yield f"no summaries confirm that device {sensor} was not at site {site!r}"


def find_effect_start(registry: Registry, record: Record, sensor: int) -> int:
    """Returns when a record that is no series record starts to affect sensor, or else NEVER."""
    value, cell = record.value, sensor >> 20
    match record.kind:
        case "sensor_range" if 0 <= sensor - value["first_sensor"] < len(record.entries):
            return 0
        case "withdrawal":
            target = registry.records[value["declaration"]]
            cleared = [item for item in registry.records.values() if item.proof and target.proof]
            cleared = [
                item for item in cleared if item.value.get("subject") == target.value["subject"]
            ]
            return min(find_effect_start(registry, item, sensor) for item in (target, *cleared))
        case "declaration" if station := value["subject"].get("station"):
            periods = value["at_ms"] // HOUR_MS, station["last_proven_period"]
            start_ms: int = min(item for item in periods if item is not None) * HOUR_MS
            return start_ms if station["station"] in registry.compute_tenures(cell) else NEVER
        case "declaration" if sensor in value["subject"]["sensors"]:
            return get_integer(value["at_ms"])
        case "end_of_service" if value["device"] == {"sensor": sensor}:
            return get_integer(value["at_ms"])
        case "amendment" | "delivery_limit" if sensor in value.get("sensors", [sensor]):
            if record not in registry.effective:
                return record.issued_at_ms
            for stored_ms, other in registry.list_stored(record.kind, cell):
                if other.id == record.id:
                    from_ms = value.get("corrected_from_ms")
                    return stored_ms if from_ms is None else get_integer(from_ms)
    return NEVER


def list_unlisted_records(
    registry: Registry, sensor: int, as_of_ms: int | None, listed_ids: set[str]
) -> Iterator[Record]:
    """Yields the unlisted records that affect sensor by as_of_ms; without it, its definitions."""
    effective_ids = {record.id for record in registry.effective}
    superseded_ids = {record.supersedes for record in registry.effective}
    revocations = {item.value["key"]: item for item in registry.list_records("revocation")}
    for record in registry.records.values():
        if record.id in superseded_ids or (as_of_ms is None and record.kind != "sensor_range"):
            continue
        if find_effect_start(registry, record, sensor) <= (as_of_ms or 0):
            decisive = record if record.id in effective_ids else revocations.get(record.signer)
            if decisive and listed_ids.isdisjoint([decisive.id, decisive.supersedes]):
                yield decisive


def list_omitted_devices(
    exhibit: Exhibit, newer: Registry, site: str, until_ms: int
) -> Iterator[str]:
    """Describes the omitted devices that newer has at site in the ranges before until_ms."""
    try:
        devices = newer.list_devices(site)
    except ValueError as error:
        yield f"under the newer records, {error}"
        return
    from_ms = min(times_ms.start for times_ms in exhibit.ranges.values())
    for sensor in set(devices).difference(exhibit.ranges):
        for start_ms, end_ms, item, _ in newer.list_spans(sensor, False, False):
            start_ms = max(start_ms, from_ms, item.installed_at_ms)
            if item.site == site and start_ms < min(end_ms, until_ms):
                yield f"under the newer records, device {item.name!r} of site {site!r} is left out"


def list_record_states(
    registry: Registry, sensor: int, times_ms: range, version: int
) -> Iterator[Json]:
    """Yields the series records that concern times_ms, each with the cause if it has no effect."""
    effective_ids = {record.id for record in registry.effective}
    stored = registry.list_stored_series(sensor)
    stored_ids = {item.entry.record_id for item in stored}
    in_force_ids = {item.entry.record_id for item in select_in_force(stored)}
    withdrawn_ids = list_withdrawn_ids(stored)
    for entry, target in list_concerned_records(registry, sensor, times_ms, version):
        record_id, subject = entry.record_id, target.entry
        if record_id not in effective_ids:
            cause = REVOKED
        elif record_id not in stored_ids:
            cause = "the cell has not attested its stored time"
        elif entry.kind != "withdrawal" and record_id in withdrawn_ids:
            cause = "it was withdrawn"
        elif entry.kind != "withdrawal" and record_id not in in_force_ids:
            cause = "the earlier record applies instead"
        else:
            cause = ""
        kind = {"exclude": "exclusion", "meter_change": "meter change"}.get(entry.kind, entry.kind)
        kind = COUNTER_EFFECT_NAMES[entry.effect[0]] if kind == "counter" else kind
        names = {"site": subject.site, "variable": subject.variable, "reason": entry.reason}
        times = {"from_ms": subject.from_ms, "to_ms": subject.to_ms}
        yield {**names, **times} | {
            "full_id": record_id,
            "id": record_id[:12],
            "kind": kind,
            "value": subject.describe_value(),
            "cause": cause,
        }


def describe_inactive_records(exhibit: Exhibit, sensor: int) -> Iterator[str]:
    times_ms = exhibit.ranges[sensor]
    for item in list_record_states(exhibit.registry, sensor, times_ms, exhibit.version):
        if item["cause"]:
            yield "{kind} {id} of {variable!r} at site {site!r}: {cause}".format_map(item)


def list_report_records(exhibit: Exhibit) -> list[Row]:
    """Returns the rows of the report's list `records`."""
    registry, version, format_local = exhibit.registry, exhibit.version, exhibit.report.format_time
    items = [
        it
        for scope in exhibit.ranges.items()
        for it in list_record_states(registry, *scope, version)
    ]
    items.sort(key=lambda item: (item["full_id"], item["cause"]))
    ends = {
        record_id: f"ended at {format_local(end_ms)} by record {successor_id[:12]}"
        for record_id, end_ms, successor_id, _, _ in reversed(list_ended_records(exhibit))
        if version > 6
    }
    rows: list[Row] = []
    for record_id, item in {item["full_id"]: item for item in items}.items():
        states = {"": ends.get(record_id, "in force"), REVOKED: "void"}
        item["state"] = states.get(item["cause"], "withdrawn or without effect")
        item["from"] = format_local(item["from_ms"])
        item["until"] = format_local(item["to_ms"]) if item["to_ms"] < NEVER else "no end"
        if item["kind"] != "withdrawal" or item["cause"] == REVOKED:
            rows.append(item)
    return rows


def verify_exhibit(arguments: argparse.Namespace) -> Exhibit:
    """Prints the findings, and returns the exhibit with its warnings. An exception rejects it."""
    files = [read_records_file(path) for path in arguments.records]
    anchors = Anchors(arguments.timestamp_roots and read_roots_file(arguments.timestamp_roots))
    policy, cosigned = arguments.policy and read_policy_file(arguments.policy), None
    exhibit = Exhibit(arguments.path, arguments.root)
    if policy:
        content = exhibit.files.read_file("log-proof.bin") if exhibit.version > 5 else MAGIC
        proof = LogProof(content, policy, arguments.root)
        cosigned = ReadingChecker(proof, policy, exhibit.ranges, exhibit.absences)
    for lines, _, _ in files:
        check_deployment(lines, arguments.root)
    records = [record for text, _, _ in files for record in parse_records(text, arguments.root)]
    newer = Registry(exhibit.records + records, arguments.root)
    late_ids = set(list_late_corrections(policy, newer) if arguments.log else ())
    newer.omitted_ids = exhibit.registry.omitted_ids | (late_ids - exhibit.registry.records.keys())
    try:
        newer.check_disclosure(set(exhibit.ranges))
        newer.check_site_disclosure(exhibit.site_ids)
    except ValueError as error:
        raise UnreadableError(f"the newer records are of other sensors: {error}") from None
    warnings = exhibit.warnings
    as_of_times: dict[int, list[int]] = defaultdict(list)
    complete_times = exhibit.complete_times
    causes = {"a corrected rule": exhibit.registry} if exhibit.version in (2, 4, 5, 6) else {}
    if newer.records.keys() != exhibit.registry.records.keys():
        causes["the newer records"] = newer
    recalculations = [Recalculation(totals, causes) for totals in exhibit.totals]
    listed_ids: dict[int, set[str]] = defaultdict(set)
    renewals = Renewals([page for _, _, pages in files for page in pages], newer)
    has_newer_records = "the newer records" in causes
    is_superseded = not all(quorum.is_trusted(newer) for quorum in exhibit.record_pages)
    if is_superseded and not has_newer_records:
        warnings.add("completeness is unproven: a record page is not trusted")
    for quorum in exhibit.record_pages:
        listed_ids[quorum.sensor] |= quorum.list_common_record_ids(newer.k + 1)
    for page, verdicts in exhibit.verify_rows(cosigned):
        verified = [reading for reading, item in verdicts.items() if item.verdict == "verified"]
        renewed = renewals.renew_page(page, verdicts) if has_newer_records else None
        is_superseded = is_superseded or renewed is not None
        listed_ids[page.sensor] |= page.list_common_record_ids(exhibit.registry.k + 1)
        warnings.update(list_warnings(exhibit, page, verified, newer, renewed))
        as_of_times[page.sensor].append(page.as_of_ms)
        anchors.add_page(page, verified)
        for totals in dict.fromkeys(exhibit.totals + exhibit.whole_totals):
            totals.add_page(page.sensor, page.range, page.as_of_ms, verified)
        if recalculations:
            readings = {
                cause: list_verified(exhibit, page, registry, verified, renewed)
                for cause, registry in causes.items()
            }
            for recalculation in recalculations:
                recalculation.add_page(page.sensor, page.range, page.as_of_ms, readings)
    exhibit.verify_totals()
    warnings.update(filter(None, (item.describe_lacking_readings() for item in exhibit.totals)))
    warnings.update(check_moved_devices(exhibit, newer, listed_ids))
    has_every_cell = any(
        record.value["is_complete"] and any(record.id in ids for ids in listed_ids.values())
        for record in exhibit.registry.list_records("confirmation")
    )
    quorums = [Quorum(page, newer) for _, pages, _ in files for page in pages]
    quorums = [quorum for quorum in quorums if quorum.is_trusted(newer)]
    if is_superseded:
        listed_ids.clear()
    for quorum in quorums:
        listed_ids[quorum.sensor] |= quorum.list_common_record_ids(newer.k + 1)
    for site in exhibit.sites:
        warnings.update(list_omitted_devices(exhibit, newer, site, max(complete_times.values())))
    sensors = set(exhibit.ranges)
    for site in exhibit.sites + arguments.site:
        with suppress(ValueError):  # An undefined device is reported on its own.
            sensors.update(newer.list_devices(site))
    for sensor in sensors:
        latest_ms = max(as_of_times[sensor]) if sensor in exhibit.ranges else None
        for record in list_unlisted_records(newer, sensor, latest_ms, listed_ids[sensor]):
            warnings.add(
                f"the stations' summaries do not confirm the {record.kind} {record.id[:12]}, "
                "so it may be unpublished; check with --records"
            )
    inactive_lines: set[str] = set()
    for sensor, until_ms in complete_times.items():
        times_ms = exhibit.ranges[sensor]
        inactive_lines.update(describe_inactive_records(exhibit, sensor))
        for record_id in list_unconfirmed_ids(newer, sensor, times_ms, listed_ids):
            warnings.add(
                f"the stations' summaries do not confirm series record {record_id[:12]}, "
                "so others that change a total may be left out; check with --records"
            )
        parts = exhibit.remove_absences(sensor, range(times_ms.start, until_ms))
        if has_newer_records and not all(
            has_same_series(exhibit.registry, newer, sensor, it) for it in parts
        ):
            name = exhibit.registry.find_sensor(sensor).name
            warnings.add(f"the newer records change the ratings or annotations of sensor {name!r}")
    warnings.update(compare_series_order(exhibit))
    for record_id in sorted(newer.omitted_ids):
        print(f"Omitted correction, which no row or total applies: amendment {record_id[:12]}")
    if newer.omitted_ids and not policy:
        warnings.add("it omits a correction of the past, which only --policy can show to be late")
    for line in sorted(inactive_lines):
        print(f"Without effect: {line}")
    for record_id, end_ms, successor_id, kind, is_misstated in list_ended_records(exhibit):
        text = f"{kind} {record_id[:12]} at {format_time(end_ms)}, by record {successor_id[:12]}"
        print(f"Ended: {text}")
        if is_misstated and exhibit.version in (5, 6):
            claim = "the report lists a record as in force, and omits the one that has ended it"
            warnings.add(f"{claim}: {text}")
    for recalculation in recalculations:
        warnings.update(recalculation.list_changes())
    if newer.has_unattested_activation():
        print("Notice: the time of an activation rests on an operator key alone")
    exhibit_id = exhibit.verify_manifest()
    print("exhibit id", exhibit_id)
    for site in arguments.site:
        exhibit.check_site(newer, site, max(complete_times.values()))
        require(exhibit.ranges.keys() & newer.list_devices(site), f"site {site!r} is not included")
        if exhibit.version == 1:
            warnings.add("a version 1 exhibit cannot prove that it has every device of a site")
    dependency_times_ms = list(list_dependency_times(exhibit, as_of_times))
    proven_ms = min([*map(min, as_of_times.values()), *dependency_times_ms])
    declarations_ms = min([*map(max, as_of_times.values()), *dependency_times_ms])
    voided = VoidedDevices(exhibit.registry, exhibit.records, exhibit.claim, proven_ms)
    for device in voided.devices:
        print(f"Voided, and in no row or total: {device}")
    for amendment in voided.amendments:
        print(f"Voided, and without effect: {amendment}")
    warnings.update(voided.list_omissions(has_every_cell))
    if exhibit.version > 5:
        exhibit.verify_report(exhibit_id, (proven_ms, declarations_ms), anchors, voided)
    elif not arguments.skip_old_report:
        warnings.add(
            "report.html was not checked, because the exhibit's version is below 6; use "
            "pastnet-verify, or pass --skip-old-report to accept only the rows and totals"
        )
    print(anchors)
    if anchors.checker and anchors.covered_count < max(anchors.verified_count, 1):
        counts = f"{anchors.covered_count} of {anchors.verified_count}"
        warnings.add(f"only {counts} verified rows have a valid token from a trusted authority")
    if cosigned:
        log = arguments.log and LogDirectory(arguments.log)
        registry = newer if log else exhibit.registry  # Only the log can prove the newer records.
        sites = exhibit.sites + arguments.site
        checker = RecordChecker(registry, exhibit.ranges, sites)
        start_ms = min([exhibit.period.start, *(item.boundaries[0] for item in exhibit.totals)])
        ends_ms = [item.last_ms + 1 for item in cosigned.verified.values()]
        end_ms = min(max([*map(max, as_of_times.values()), *ends_ms]), exhibit.period.stop)
        period_ms, now_ms = range(start_ms, end_ms), time.time_ns() // 10**6
        objections, exhibit.limits = check_policy(cosigned, checker, log, period_ms, now_ms)
        end_ms = min([end_ms, *(item.boundaries[-1] for item in exhibit.totals)])
        objections += describe_new_subjects(exhibit.registry, set(exhibit.ranges), sites, end_ms)
        warnings.update(objections)
    proven_ms -= CERTIFICATION_DELAY_MS * is_superseded
    print(f"complete as of {format_time(max(proven_ms, 0))}")
    exhibit.checked_until_ms = declarations_ms
    if files:
        trusted = [(item.sensor, item.as_of_ms) for item in quorums]
        needed = set(exhibit.ranges).union(*map(newer.list_remote_homes, exhibit.ranges))
        as_of_ms = min(dict(sorted(trusted)).get(sensor, -1) for sensor in needed | sensors)
        try:
            newer.check_disclosure(sensors)
        except ValueError:
            as_of_ms = -1
        exhibit.checked_until_ms = max(declarations_ms, as_of_ms)
        if as_of_ms >= 0:
            print(f"newer records as of {format_time(as_of_ms)}")
        if as_of_ms < declarations_ms:
            warnings.add("the newer records have no signed as-of time later than the exhibit's")
    return exhibit


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path, help="the exhibit's ZIP file or directory")
    parser.add_argument("--root", required=True, type=bytes.fromhex, help="the root fingerprint")
    parser.add_argument("--records", action="append", default=[], type=Path, help="newer records")
    parser.add_argument("--site", action="append", default=[], help="require all of its devices")
    parser.add_argument("--timestamp-roots", type=Path, help="require RFC 3161 tokens under these")
    parser.add_argument("--policy", type=Path, help="require timely cosignatures under this file")
    parser.add_argument("--log", type=Path, help="a copy of the log, of which nothing is omitted")
    parser.add_argument(
        "--skip-old-report", action="store_true", help="below version 6, accept the rest alone"
    )
    arguments = parser.parse_args()
    if arguments.log and not arguments.policy:
        parser.error("--log needs --policy")
    cast(TextIOWrapper, sys.stdout).reconfigure(errors="backslashreplace")
    try:
        exhibit = verify_exhibit(arguments)
    except (UnreadableError, OSError, zipfile.BadZipFile, zlib.error, EOFError) as error:
        print(f"Cannot be read: {error}", file=sys.stderr)
        return 4
    except (ValueError, LookupError, TypeError, AttributeError, OverflowError) as error:
        print(f"Rejected: {type(error).__name__}: {error}", file=sys.stderr)
        return 1
    accepted = ACCEPTED if exhibit.version > 5 else ACCEPTED_WITHOUT_REPORT
    checked = f"Thefts and corrections were checked until {format_time(exhibit.checked_until_ms)}"
    observatory = (
        "Your policy holds, within the limits that are stated above."
        if arguments.policy
        else "Apart from valid external timestamps, nothing is proved against the observatory."
    )
    accepted = f"{exhibit.limits}\n{accepted}. {checked}, and no later ones. {observatory}"
    print("\n".join(f"Not accepted: {item}" for item in sorted(exhibit.warnings)) or accepted)
    return 3 if exhibit.warnings else 0


if __name__ == "__main__":
    sys.exit(main())
