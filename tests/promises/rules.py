"""The promises of the README, the threat model and the verdict table, as rules over a history."""

import math
from bisect import bisect_left, insort
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

from history import (
    PROOF_AGE_MS,
    Answer,
    Declaration,
    History,
    Reading,
    Row,
    SensorHistory,
)
from series_rule import find_series_violation, list_required_records
from total_rule import find_total_violation

CLOCK_TOLERANCE_MS = 2_000
KEY_PERIOD_MS = 10_000
STATION_KEY_PERIOD_MS = 3_600_000
MAX_LEASE_MS = 30_000
# The longest time from a measurement to the `at_ms` of its `taken` event.
TAKEN_EVENT_DELAY_MS = 2_000
# `received_at` is rounded down to a second.
RECEIPT_SLACK_MS = CLOCK_TOLERANCE_MS + 1_000
PROVISIONAL_REASONS = ("late", "retired", "expired", "received_after_compromise", "clock_unknown")
# An unknown clock is at most this long after the start of its receipt's second.
RECEIPT_MARGIN_MS = 11_000
MAX_PROVED_ERROR_MS = 35 * 60_000


def list_window_indices(index: int, sensor: SensorHistory) -> range:
    """Returns the indices that share a window with `index`. A deferred block joins two windows."""
    length = sensor.window_length
    deferred = sensor.deferred_indices.intersection(range(index - length, index + length))
    first_index = min([index, *deferred]) - length + 1
    return range(first_index, max([index - 1, *deferred]) + length + 1)


@dataclass
class Report:
    """`counts` says how often each rule had something to check."""

    counts: Counter[str] = field(default_factory=Counter)
    violations: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))


class Verification(NamedTuple):
    """A `verified` answer, with the least `received_at` so far. Later ones precede `safe_ms`."""

    end_ms: int
    received_at_ms: int
    safe_ms: float


def get_timestamp_ms(reading: Reading) -> int:
    return reading.timestamp_ms


def select_range(readings: list[Reading], answer: Answer) -> list[Reading]:
    """Returns those of the `readings`, ascending by timestamp, in the range of `answer`."""
    start = bisect_left(readings, answer.from_ms, key=get_timestamp_ms)
    return readings[start : bisect_left(readings, answer.to_ms, key=get_timestamp_ms)]


def is_contradiction(reading: Reading, other: Reading) -> bool:
    """Returns whether the readings share an index, or their timestamps decrease with it."""
    first, second = sorted((reading, other))
    return first.sensor_index == second.sensor_index or first.timestamp_ms > second.timestamp_ms


def is_forked(reading: Reading, sensor: SensorHistory) -> bool:
    """Returns whether the other holder of a stolen sensor's keys contradicts `reading`."""
    others = sensor.forged if reading in sensor.taken else sensor.taken
    closing_indices = sensor.forged_closing_indices
    is_before_closing = reading.timestamp_ms < sensor.thief_exit_ms
    return sensor.theft is not None and (
        reading.sensor_index in closing_indices
        or (reading.sensor_index >= closing_indices.stop > 0 and is_before_closing)
        or any(is_contradiction(reading, other) for other in others)
    )


def may_be_compromised(time_ms: int, answer: Answer, sensor: SensorHistory) -> bool:
    """Returns whether a declaration that `answer` may have seen covers `time_ms`."""
    return any(
        record.is_possible(answer) and record.compromise_ms <= time_ms
        for record in sensor.declarations
    )


def get_latest_ms(row: Row) -> int:
    """Returns the timestamp, or the bound that the receipt gives an unknown clock."""
    if row.clock_error_ms is None and row.received_at_ms is not None:
        return row.received_at_ms + RECEIPT_MARGIN_MS
    return row.reading.timestamp_ms


def is_retired(row: Row, end: Declaration) -> bool:
    """Returns whether `row` is dated after the end of service and arrived after that was stored."""
    is_after_end = get_latest_ms(row) >= end.compromise_ms
    return is_after_end and (row.received_at_ms or 0) >= end.stored_ms


class Checker:
    """Checks answers in the order in which they ended."""

    def __init__(self, history: History) -> None:
        self.history = history
        self.report = Report()
        # Per sensor and reading: the first `verified` answer, and each that lowered a time.
        self.verified: dict[str, dict[Reading, list[Verification]]] = defaultdict(dict)
        # When a complete answer first showed a reading as certified but pending.
        self.unsettled: dict[tuple[str, Reading], int] = {}
        # Per sensor, ascending by timestamp.
        self.acked_readings: dict[str, list[Reading]] = {}
        self.verified_readings: dict[str, list[Reading]] = defaultdict(list)
        self.finished_sensors: set[str] = set()
        # Per sensor, set of records and reading: the first final verdict, and its answer's end.
        self.verdicts: dict[tuple[str, tuple[int, ...]], dict[Reading, tuple[str, int]]] = (
            defaultdict(dict)
        )

    def add_violation(self, rule: str, answer: Answer, detail: str) -> None:
        context = f"{answer.sensor} in {answer.source} ({answer.start_ms}..{answer.end_ms})"
        self.report.violations[rule].append(f"{context}: {detail}")

    def is_cell_declared(
        self, answer: Answer, sensor: SensorHistory, before_ms: float = math.inf
    ) -> bool:
        """Returns whether `answer` may have seen more than `k` of the cell's stations declared,
        with compromise times before `before_ms`."""
        by_station = (self.history.station_declarations.get(name, []) for name in sensor.stations)
        return self.history.k < sum(
            any(record.is_possible(answer) and record.compromise_ms < before_ms for record in each)
            for each in by_station
        )

    def may_lose_proof(self, answer: Answer, sensor: SensorHistory, verified_ms: int) -> bool:
        """Returns whether more than `k` stations are declared from a key period in which the proof
        of a reading that was verified at `verified_ms` may have been signed or sealed."""
        signed_until_ms = verified_ms + self.history.seal_interval_ms + 2 * CLOCK_TOLERANCE_MS
        period_end_ms = (signed_until_ms // STATION_KEY_PERIOD_MS + 1) * STATION_KEY_PERIOD_MS
        return self.is_cell_declared(answer, sensor, period_end_ms)

    def check_answer(self, answer: Answer) -> None:
        sensor = self.history.sensors[answer.sensor]
        self.report.counts["complete answers" if answer.is_complete else "incomplete answers"] += 1
        self.report.counts["rows"] += len(answer.rows)
        self.check_shape(answer, sensor)
        self.check_quorum(answer, sensor)
        self.check_series(answer, sensor)
        compromise_ms = self.check_taint(answer, sensor)
        for row in answer.rows:
            self.check_invention(answer, sensor, row)
            self.check_deadlines(answer, sensor, row)
            if row.verdict == "verified":
                self.check_verified_row(answer, sensor, row)
            elif row.verdict == "unverifiable" and row.reading in sensor.taken:
                self.check_unverifiable_row(answer, sensor, row)
            elif row.verdict == "pending" and row.received_at_ms and answer.is_complete:
                self.unsettled.setdefault((answer.sensor, row.reading), answer.end_ms)
        if answer.is_complete:
            self.check_completeness(answer, sensor)
            self.check_one_verdict(answer, sensor)
            self.check_freshness(answer)
        if answer.is_final:
            self.check_cell_declarations(answer, sensor)
            self.check_summary(answer, sensor)
            self.check_totals(answer, sensor)
            self.check_liveness(answer, sensor)
        verified = self.verified[answer.sensor]
        for row in answer.rows:
            if row.verdict == "verified":
                safe_ms = min(answer.end_ms + 1, compromise_ms)
                if row.reading not in verified:
                    insort(self.verified_readings[answer.sensor], row.reading, key=get_timestamp_ms)
                reports = verified.setdefault(row.reading, [])
                received_at_ms = row.received_at_ms or 0
                if reports:
                    received_at_ms = min(received_at_ms, reports[-1].received_at_ms)
                    safe_ms = min(safe_ms, reports[-1].safe_ms)
                if not reports or (received_at_ms, safe_ms) != reports[-1][1:]:
                    reports.append(Verification(answer.end_ms, received_at_ms, safe_ms))

    def check_series(self, answer: Answer, sensor: SensorHistory) -> None:
        records, counts = sensor.series_records, self.report.counts
        counts["series records looked up"] += len(list_required_records(answer, records))
        counts["rated or annotated rows"] += sum(bool(row.corrections) for row in answer.rows)
        if detail := find_series_violation(answer, records):
            self.add_violation("series", answer, detail)

    def check_freshness(self, answer: Answer) -> None:
        """The replica answers only under a recent proof."""
        self.report.counts["answers as of an earlier time"] += answer.age_ms > 0
        self.report.counts["answers as of over 5 s earlier"] += answer.age_ms > PROOF_AGE_MS
        if answer.age_ms > PROOF_AGE_MS + MAX_LEASE_MS:
            self.add_violation("freshness", answer, f"the proof is {answer.age_ms} ms old")

    def check_summary(self, answer: Answer, sensor: SensorHistory) -> None:
        """A later summary counts the verified rows, and at most the pending ones as well."""
        if sensor.summarized_count is not None and answer.is_complete:
            self.report.counts["summaries"] += 1
            counts = Counter(row.verdict for row in answer.rows)
            if not 0 <= sensor.summarized_count - counts["verified"] <= counts["pending"]:
                detail = f"{sensor.summarized_count} verified readings, but the rows are {counts}"
                self.add_violation("summary", answer, detail)

    def check_totals(self, answer: Answer, sensor: SensorHistory) -> None:
        for total in sensor.totals if answer.is_complete else []:
            if detail := find_total_violation(total, answer, sensor, self.report.counts):
                self.add_violation("total", answer, detail)

    def check_cell_declarations(self, answer: Answer, sensor: SensorHistory) -> None:
        """A cell declares a sensor whose fork it holds, and none before a thief used its keys."""
        first_forgery_ms = min(sensor.forged.values(), default=math.inf)
        for declaration in sensor.declarations:
            self.report.counts["declarations by a cell"] += declaration.is_by_cell
            if declaration.is_by_cell and declaration.compromise_ms < first_forgery_ms:
                self.add_violation("false_alarm", answer, f"no forgery precedes {declaration}")
        if sensor.theft:
            undeclared_ms = max((record.withdrawn_ms for record in sensor.declarations), default=0)
            refuted_indices = {
                row.reading.sensor_index
                for row in answer.rows
                if row.reason == "conflict"
                and row.reading in sensor.acked
                and sensor.taken.get(row.reading, row.reading.timestamp_ms) >= undeclared_ms
            }
            for index in refuted_indices:
                if refuted_indices.issuperset(range(index, index + 2 * sensor.window_length)):
                    detail = f"two windows from index {index} are acked and refuted"
                    self.add_violation("missed_alarm", answer, detail)
                    break

    def check_one_verdict(self, answer: Answer, sensor: SensorHistory) -> None:
        """Under the same records, `verified` and `tainted` stay, and a conflict never verifies.

        The range of a query does not hide that a verified reading refutes an acked one.
        """
        records = [r for r in sensor.declarations + sensor.service_ends if r.is_possible(answer)]
        is_uncertain = not all(record.is_certain(answer) for record in records)
        if is_uncertain or self.is_cell_declared(answer, sensor):
            return
        verdicts = self.verdicts[answer.sensor, tuple(map(id, records))]
        # A certified row comes last, and so stands for the copies that differ in their clock error.
        ranked = sorted(answer.rows, key=lambda row: row.received_at_ms is not None)
        for reading, row in {row.reading: row for row in ranked}.items():
            verdict, end_ms = verdicts.get(reading, ("pending", 0))
            # Timely evidence can overturn these reasons.
            new_verdict = "pending" if row.reason in PROVISIONAL_REASONS else row.verdict
            is_opposite = "verified" in (verdict, new_verdict) and "pending" not in (
                verdict,
                new_verdict,
            )
            is_revoked = verdict in ("verified", "tainted") and end_ms < answer.start_ms
            if verdict != new_verdict and (is_opposite or is_revoked):
                self.add_violation("one_verdict", answer, f"{verdict} at {end_ms}; now {row}")
            elif verdict in ("pending", "unverifiable") and new_verdict not in ("pending", verdict):
                verdicts[reading] = (new_verdict, answer.end_ms)
            is_acked = sensor.acked.get(reading, math.inf) < answer.start_ms
            if row.verdict == "pending" and is_acked and sensor.theft:
                for other, reports in self.verified[answer.sensor].items():
                    is_earlier = reports[0].end_ms < answer.start_ms and other != reading
                    if is_earlier and is_contradiction(reading, other):
                        self.add_violation("one_verdict", answer, f"{other} refutes {row}")

    def check_deadlines(self, answer: Answer, sensor: SensorHistory, row: Row) -> None:
        """A reading is `late` or `retired` only for cause, and is not verified if there is one."""
        delay_ms = (row.received_at_ms or 0) - row.reading.timestamp_ms
        is_late = delay_ms > self.history.max_delivery_delay_ms
        ends = [end for end in sensor.service_ends if is_retired(row, end)]
        is_past_end = any(
            end.is_certain(answer) and (row.received_at_ms or 0) >= max(end.attested_ms, default=0)
            for end in ends
        )
        if row.verdict == "verified" and (is_late or is_past_end):
            self.add_violation("deadline", answer, f"late or retired, but {row}")
        if (row.reason == "late" and not is_late) or (
            row.reason == "retired" and not any(end.is_possible(answer) for end in ends)
        ):
            self.add_violation("soundness", answer, f"no cause for {row}")

    def check_invention(self, answer: Answer, sensor: SensorHistory, row: Row) -> None:
        """Only a certified row has a `value`, and default output omits only uncertified rows."""
        is_refuted = row.reason == "conflict" and not sensor.theft and not sensor.declarations
        if row.received_at_ms is not None:
            if row.is_in_default_output is False:
                self.add_violation("invention", answer, f"certified, but omitted: {row}")
        elif row.has_value or (is_refuted and row.is_in_default_output):
            self.add_violation("invention", answer, f"shown without a certificate: {row}")

    def check_unverifiable_row(self, answer: Answer, sensor: SensorHistory, row: Row) -> None:
        """A genuine reading is unverifiable only for a cause that the history shows."""
        # A copy differs from the certified reading in its clock error or its skipped samples.
        is_copy = row.received_at_ms is None and any(
            other.reading == row.reading and other.received_at_ms for other in answer.rows
        )
        is_conflict = row.reason == "conflict" and (is_copy or is_forked(row.reading, sensor))
        expiry_ms = row.reading.timestamp_ms + self.history.witness_retention_ms
        has_cause = {
            "conflict": is_conflict,
            "clock_unknown": row.clock_error_ms is None
            and get_latest_ms(row) > row.reading.timestamp_ms + MAX_PROVED_ERROR_MS,
            "expired": expiry_ms <= answer.end_ms + CLOCK_TOLERANCE_MS,
            "notaries_compromised": self.is_cell_declared(answer, sensor),
            "received_after_compromise": row.received_at_ms is not None
            and may_be_compromised(row.received_at_ms + 999, answer, sensor),
            # `check_deadlines` tests these.
            "late": True,
            "retired": True,
        }
        if not has_cause.get(row.reason):
            self.add_violation("soundness", answer, f"no cause for {row}")

    def check_shape(self, answer: Answer, sensor: SensorHistory) -> None:
        """Rows lie in the requested range, in index order, without duplicates.

        Only a captured station or a thief can add an uncertified copy.
        """
        readings = [row.reading for row in answer.rows]
        certified = [row.reading for row in answer.rows if row.received_at_ms]
        distinct = certified if sensor.copies_from_ms <= answer.end_ms or sensor.theft else readings
        if len(set(distinct)) != len(distinct):
            self.add_violation("shape", answer, "a reading appears twice")
        if any(not answer.from_ms <= r.timestamp_ms < answer.to_ms for r in readings):
            self.add_violation("shape", answer, "a row is outside the requested range")
        indices = [row.reading.sensor_index for row in answer.rows if row.verdict == "verified"]
        if indices != sorted(indices):
            self.add_violation("shape", answer, "verified rows are not in index order")

    def check_quorum(self, answer: Answer, sensor: SensorHistory) -> None:
        """A reader without a quorum reports failure, and no verdict but `pending`."""
        if answer.is_complete and any(row.reason == "no_quorum" for row in answer.rows):
            self.add_violation("quorum", answer, "success, but a row lacks a quorum")
        if answer.is_cut_off or any(
            start_ms < answer.start_ms and answer.end_ms < end_ms
            for start_ms, end_ms in sensor.read_outages
        ):
            self.report.counts["answers without a quorum"] += 1
            if answer.is_complete or any(row.verdict != "pending" for row in answer.rows):
                self.add_violation("quorum", answer, "success or a verdict without a quorum")

    def check_taint(self, answer: Answer, sensor: SensorHistory) -> float:
        """An acknowledged declaration applies to every later query, and nothing else taints.

        Returns the earliest compromise time that was in force throughout the query.
        """
        certain_ms = possible_ms = math.inf
        for declaration in sensor.declarations:
            if declaration.is_possible(answer):
                possible_ms = min(possible_ms, declaration.compromise_ms)
            if declaration.is_certain(answer):
                certain_ms = min(certain_ms, declaration.compromise_ms)
        for row in answer.rows:
            latest_ms = max(row.reading.timestamp_ms, (row.received_at_ms or 0) + 999)
            if row.verdict == "tainted":
                self.report.counts["tainted rows"] += 1
                if row.reading.timestamp_ms < possible_ms:
                    self.add_violation("soundness", answer, f"no declaration taints {row}")
            elif row.verdict == "verified":
                forged_ms = sensor.forged.get(row.reading, 0)
                if row.reading in sensor.taken:
                    forged_ms = 0
                if max(latest_ms, forged_ms - RECEIPT_SLACK_MS) >= certain_ms:
                    self.add_violation("taint", answer, f"T = {certain_ms}, but {row}")
            elif answer.is_complete and row.reading.timestamp_ms >= certain_ms:
                self.add_violation("taint", answer, f"T = {certain_ms}, but {row}")
        return certain_ms

    def check_verified_row(self, answer: Answer, sensor: SensorHistory, row: Row) -> None:
        """It was made with the sensor's keys, not backdated, and its time bounds are true."""
        reading = row.reading
        created_ms = sensor.taken.get(reading) or sensor.forged.get(reading)
        if created_ms is None or (reading not in sensor.taken and sensor.theft is None):
            self.add_violation("authenticity", answer, f"no holder of the keys made {row}")
            return
        if sensor.theft and reading not in sensor.taken:
            theft_ms, last_sample_ms = sensor.theft
            used_indices = (r.sensor_index for r, at_ms in sensor.taken.items() if at_ms < theft_ms)
            is_backdated = reading.timestamp_ms // KEY_PERIOD_MS < last_sample_ms // KEY_PERIOD_MS
            if is_backdated or reading.sensor_index <= max(used_indices, default=-1):
                self.add_violation("forward_security", answer, f"stolen at {theft_ms}, but {row}")
        if row.received_at_ms is None or row.clock_error_ms is None:
            self.add_violation("time_bounds", answer, f"a bound is missing in {row}")
        elif row.received_at_ms > answer.end_ms + CLOCK_TOLERANCE_MS:
            self.add_violation("time_bounds", answer, f"received in the future: {row}")
        elif row.received_at_ms < min(created_ms, reading.timestamp_ms) - RECEIPT_SLACK_MS:
            self.add_violation("time_bounds", answer, f"created at {created_ms}, but {row}")
        elif reading in sensor.taken and reading.timestamp_ms - row.clock_error_ms > created_ms:
            self.add_violation("time_bounds", answer, f"taken by {created_ms}, but {row}")
        elif (
            reading in sensor.taken
            and reading not in sensor.repeated
            and reading.timestamp_ms + row.clock_error_ms + TAKEN_EVENT_DELAY_MS < created_ms
        ):
            self.add_violation("time_bounds", answer, f"taken at {created_ms}, but {row}")

    def check_completeness(self, answer: Answer, sensor: SensorHistory) -> None:
        """A successful answer has all that was acked, and keeps all that was verified.

        Default output may omit the refuted side of a fork, until the sensor is declared.
        """
        may_omit_forks = answer.is_default_output and not any(
            declaration.is_certain(answer) for declaration in sensor.declarations
        )
        # A forgery can differ from a certified reading only in its clock error.
        rows = {row.reading: row for row in answer.rows}
        rows.update((row.reading, row) for row in answer.rows if row.received_at_ms)
        start_ms = answer.start_ms
        durability_count = conflict_count = stability_count = 0
        if answer.sensor not in self.acked_readings:
            self.acked_readings[answer.sensor] = sorted(sensor.acked, key=get_timestamp_ms)
        for reading in select_range(self.acked_readings[answer.sensor], answer):
            if (acked_ms := sensor.acked[reading]) < start_ms:
                durability_count += 1
                if reading in rows:
                    conflict_count += rows[reading].reason == "conflict"
                elif not (may_omit_forks and is_forked(reading, sensor)):
                    self.add_violation("durability", answer, f"no {reading}, acked at {acked_ms}")
        for reading in select_range(self.verified_readings[answer.sensor], answer):
            reports = self.verified[answer.sensor][reading]
            if reports[0].end_ms >= start_ms:
                continue
            verified_ms, received_at_ms, safe_ms = next(
                report for report in reversed(reports) if report.end_ms < start_ms
            )
            stability_count += 1
            row = rows.get(reading)
            if row and self.may_lose_proof(answer, sensor, reports[0].end_ms):
                # The receive time is then that of the first undeclared signer. The rule
                # `soundness` requires that it misses the deadline.
                has_risen = (row.received_at_ms or 0) > received_at_ms
                if row.reason == "notaries_compromised" or (
                    has_risen and row.reason in ("received_after_compromise", "late", "retired")
                ):
                    continue
            # A compromise time is not after the second that was shown as `received_at`.
            if (
                row
                and (row.verdict == "pending" or row.reason == "received_after_compromise")
                and may_be_compromised(received_at_ms + 999, answer, sensor)
                and (row.received_at_ms or 0) < safe_ms
            ):
                continue
            # `check_taint` tests that a taint has a cause.
            if (
                row is None
                or row.verdict not in ("verified", "tainted")
                or (
                    (row.received_at_ms or math.inf) >= safe_ms
                    and not self.may_lose_proof(answer, sensor, reports[0].end_ms)
                )
            ):
                detail = f"{reading} was verified at {verified_ms}, received at {received_at_ms}"
                self.add_violation("stability", answer, f"{detail}; now {row}")
            elif (row.received_at_ms or 0) > received_at_ms:
                self.report.counts["rows with a later received_at than at first"] += 1
        self.report.counts["acked readings looked up"] += durability_count
        self.report.counts["acked readings looked up and found as a conflict"] += conflict_count
        self.report.counts["verified readings looked up again"] += stability_count

    def check_liveness(self, answer: Answer, sensor: SensorHistory) -> None:
        """After the faults, every reading of an intact sensor is acked and has its verdict.

        After a fault of custody, a reading that the sensor evicted without an ack may be lost, with
        its window's verdicts.
        """
        self.finished_sensors.add(answer.sensor)
        self.report.counts.update(f"finally {row.verdict}" for row in answer.rows)
        self.report.counts.update(f"finally {row.reason}" for row in answer.rows if row.reason)
        for row in answer.rows:
            seen_ms = self.unsettled.get((answer.sensor, row.reading), math.inf)
            is_certified = row.received_at_ms or answer.end_ms < sensor.certificate_loss_from_ms
            if row.verdict == "pending" and is_certified and seen_ms < answer.start_ms:
                self.add_violation("liveness", answer, f"certified, but {row}")
        if not answer.is_complete:
            self.add_violation("liveness", answer, "the final query failed")
        elif sensor.can_finish and not sensor.theft:
            decided = {row.reading for row in answer.rows if row.verdict != "pending"}
            lost = sensor.taken.keys() - {row.reading for row in answer.rows}
            losable_indices = sensor.evicted_indices if sensor.may_lose_custody else set()
            lost_indices = {reading.sensor_index for reading in lost} & losable_indices
            lost_indices -= sensor.custodian_indices
            for reading in sensor.taken:
                if reading in decided and reading in sensor.acked:
                    continue
                index = reading.sensor_index
                is_delivered = reading in sensor.acked or index in sensor.evicted_indices
                is_near_loss = not lost_indices.isdisjoint(list_window_indices(index, sensor))
                is_near_loss = is_near_loss or self.has_unusable_window(reading, sensor, answer)
                if not is_delivered or not (reading in decided or is_near_loss):
                    self.add_violation("liveness", answer, f"{reading} is pending or unacked")
                elif reading in decided:
                    self.report.counts["evicted and delivered"] += 1
                else:
                    self.report.counts["lost" if reading in lost else "pending beside a loss"] += 1

    def has_unusable_window(self, reading: Reading, sensor: SensorHistory, answer: Answer) -> bool:
        """Returns whether a window of `reading` began before the first reading, lost its notaries
        in a recovery, or stayed open for the whole retention."""
        indices = list_window_indices(reading.sensor_index, sensor)
        times_ms = [ms for other, ms in sensor.taken.items() if other.sensor_index in indices]
        first_index = min(sensor.taken).sensor_index
        return (
            0 < first_index > reading.sensor_index - sensor.window_length + 1
            or self.has_lost_notaries(times_ms, sensor, answer.end_ms)
            or max(times_ms) - min(times_ms) >= self.history.witness_retention_ms
        )

    def has_lost_notaries(self, times_ms: list[int], sensor: SensorHistory, now_ms: int) -> bool:
        """Returns whether the successors of a recovery may be unable to check a window whose
        readings were taken at `times_ms`."""
        history = self.history
        if min(times_ms) > sensor.rekeyed_ms:
            return False
        inherited_ms = min(history.max_delivery_delay_ms, history.witness_retention_ms)
        # Origins pace fewer than `n - k` rekey messages.
        is_paced = len(sensor.rekey_times_ms) < len(sensor.stations) - history.k
        is_rekeying = any(
            sensor.recovered_ms <= ms <= max(times_ms) for ms in sensor.rekey_times_ms
        )
        declared = history.station_declarations.keys() & sensor.stations
        if history.predecessors is not None:
            declared &= set(history.predecessors)
        return (
            bool(declared)
            or now_ms - min(*times_ms, sensor.recovered_ms) >= inherited_ms
            or (is_rekeying and not is_paced)
        )

    def check_sensor(self, name: str, sensor: SensorHistory) -> None:
        """Applies the rules that span all answers."""
        violations, verified = self.report.violations, self.verified[name]
        for first, second in pairwise(sorted(verified)):
            if is_contradiction(first, second):
                violations["ordering"].append(f"{name}: {first} and {second} were both verified")
        for start_ms, end_ms in sensor.ack_outages:
            for reading, acked_ms in sensor.acked.items():
                # A `taken` event precedes the first transmission, so the timestamp is compared
                # only to exclude events that a restarted sensor repeats.
                taken_ms = min(sensor.taken.get(reading, 0), reading.timestamp_ms)
                self.report.counts["readings taken without a quorum"] += (
                    start_ms < taken_ms < end_ms
                )
                if start_ms < taken_ms and acked_ms < end_ms:
                    violations["quorum"].append(f"{name}: {reading} was acked without a quorum")
        if sensor.taken and name not in self.finished_sensors:
            violations["liveness"].append(f"{name} has no final answer")
        lifetimes = [record.lifetime for record in sensor.series_records]
        forged = sensor.forged.keys() - sensor.taken.keys()
        self.report.counts.update(
            {
                "taken": len(sensor.taken),
                "acked": len(sensor.acked.keys() & sensor.taken.keys()),
                "ever verified": len(verified),
                "forged": len(forged),
                "forged and ever verified": len(forged & verified.keys()),
                "sensor declarations": len(sensor.declarations),
                "series records acknowledged": sum(r.acknowledged_ms < math.inf for r in lifetimes),
                "series records withdrawn": sum(r.withdrawn_ms < math.inf for r in lifetimes),
            }
        )


def check_history(history: History) -> Report:
    """Returns every violation in `history`. A history without a verified reading is one."""
    checker = Checker(history)
    for answer in history.read_answers():
        checker.check_answer(answer)
    for name, sensor in history.sensors.items():
        checker.check_sensor(name, sensor)
    for rule, detail in history.failures:
        checker.report.violations[rule].append(detail)
    if not checker.report.counts["ever verified"]:
        checker.report.violations["liveness"].append("no reading was ever verified")
    return checker.report
