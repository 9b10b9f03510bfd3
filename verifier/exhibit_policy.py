"""The checks of --policy and --log, as policy-format.md specifies them."""

from collections import defaultdict
from collections.abc import Iterator
from functools import cache

from exhibit_encoding import NEVER, UnreadableError, format_time, require
from exhibit_log import (
    BUNDLE_WIDTH,
    CosignedHead,
    LogDirectory,
    Policy,
    RecordEntry,
    SealEntry,
    SignedHead,
    SubtreeStack,
    parse_entry,
)
from exhibit_log_proof import ReadingChecker
from exhibit_log_records import SERIES_KINDS, RecordChecker, describe_entry

WITHOUT_POLICY = (
    "Against the observatory, which holds the keys, nothing but valid external timestamps is "
    "proved: it could have made or changed this history afterwards; --policy checks that."
)


class LogChecker:
    """Finds the entries about an exhibit that it lacks. as_of_ms ends the ranges of readings."""

    def __init__(
        self, log: LogDirectory, readings: ReadingChecker, records: RecordChecker, as_of_ms: int
    ) -> None:
        self.log, self.readings, self.records, self.as_of_ms = log, readings, records, as_of_ms
        self.policy, self.end_ms = readings.policy, max(it.stop for it in readings.ranges.values())
        self.list_heads = cache(self.read_heads)
        self.objections: list[str] = []
        self.ignored_count = 0
        # By size: the roots that the log itself states.
        self.expected_roots: dict[int, set[bytes]] = defaultdict(set)
        try:
            self.latest = SignedHead(log.read_file("checkpoint"))
            require(self.policy.has_log_signature(self.latest), "it is not the policy's log")
            latest = self.policy.verify_head(self.latest)
            self.head = latest or self.find_last_head(self.latest.size)
            forked_sizes = self.scan_entries(self.head) if self.head else []
        except ValueError as error:
            raise UnreadableError(f"cannot read the log: {error}") from None
        require(not forked_sizes, f"the log has forked at the exhibit's tree heads {forked_sizes}")

    def read_heads(self, bundle_index: int) -> list[CosignedHead]:
        heads = (
            item for item in self.log.list_heads(bundle_index) if item.size <= self.latest.size
        )
        return sorted(filter(None, map(self.policy.verify_head, heads)))

    def find_last_head(self, size: int) -> CosignedHead | None:
        """Returns the last past tree head that counts and has at most size entries."""
        indices = reversed(range(-(-size // BUNDLE_WIDTH)))
        heads = (item for index in indices for item in reversed(self.list_heads(index)))
        return next((item for item in heads if item.size <= size), None)

    def scan_entries(self, head: CosignedHead) -> list[int]:
        """Checks each entry of head. Returns the sizes of the exhibit's heads with other roots."""
        self.expected_roots[head.size].add(head.root)
        self.expected_roots[self.latest.size].add(self.latest.root)
        shown = {it.size: it.root for it in self.readings.proof.heads if it.size <= head.size}
        stack, forked_sizes = SubtreeStack(), []
        for index, data in enumerate(self.log.list_entries(self.latest.size)):
            entry = parse_entry(data)
            if index < head.size and isinstance(entry, SealEntry):
                self.check_seal(index, entry)
            elif index < head.size and isinstance(entry, RecordEntry):
                self.check_record(index, entry, head)
            stack.push_entry(data)
            if stack.size in shown or stack.size in self.expected_roots:
                root = stack.compute_root()
                require(self.expected_roots[stack.size] <= {root}, "its entries contradict it")
                forked_sizes += [stack.size] * (shown.get(stack.size, root) != root)
        return forked_sizes

    def check_seal(self, index: int, entry: SealEntry) -> None:
        for sensor, parts in self.readings.parts.items():
            ends_ms = [
                end_ms
                for item in entry.list_ranges(sensor)
                for times_ms in parts
                if (end_ms := min(item.stop, times_ms.stop, self.as_of_ms))
                > max(item.start, times_ms.start)
            ]
            if not ends_ms or (sensor, index) in self.readings.expected_counts:
                continue
            earlier = self.find_last_head(index)
            if earlier and earlier.current_at_ms > self.policy.get_deadline_ms(max(ends_ms) - 1):
                self.ignored_count += 1
            else:
                self.objections.append(f"it omits the logged seal {index} of sensor {sensor}")

    def check_record(self, index: int, entry: RecordEntry, head: CosignedHead) -> None:
        records = self.records
        if entry.id in records.entries and records.cosigned_times[entry.id] == NEVER:
            indices = range(index // BUNDLE_WIDTH, -(-head.size // BUNDLE_WIDTH))
            heads = (item for bundle in indices for item in self.list_heads(bundle))
            first = next((item for item in heads if item.size > index), head)
            self.expected_roots[first.size].add(first.root)
            records.add_entry(entry, first.existed_by_ms)
        is_later = entry.kind in SERIES_KINDS and entry.from_ms >= self.end_ms
        if records.is_relevant(entry) and not is_later and not records.holds_record(entry):
            self.objections.append(
                f"it omits the logged {describe_entry(entry)}; check with --records"
            )

    def list_objections(self, now_ms: int) -> Iterator[str]:
        if not self.head:
            yield "the log has no tree head with the policy's quorum"
            return
        if now_ms - self.head.current_at_ms > self.policy.max_age_ms:
            yield f"the log is stale: its tree head is of {format_time(self.head.current_at_ms)}"
        if any(item.size > self.head.size for item in self.readings.proof.heads):
            yield "this copy of the log has fewer entries than the exhibit's; use a current copy"
        yield from self.objections


def describe_limits(policy: Policy, log_head: CosignedHead | None) -> str:
    """Returns what an accepted exhibit does and does not prove against the observatory."""
    start = f", or of the log's start at {format_time(policy.start_ms)} if that is later"
    proved = (
        "the values and timestamps of the verified rows were fixed within "
        f"{policy.delay_ms // 1000} s of each timestamp{start * (policy.start_ms > 0)}, and each "
        "later record above existed by its time"
    )
    unproved = (
        "the rows that are not verified, that the readings were genuine when they were logged, "
        "or that a declaration, rating or annotation is true"
    )
    if log_head:
        final_ms = log_head.current_at_ms - policy.delay_ms
        dates = (
            f"dated from {format_time(final_ms)} on"
            if final_ms > policy.start_ms
            else "of any time"
        )
        proved += (
            "; no reading of these ranges that was logged in time, and no logged record about "
            f"their devices, is omitted as of {format_time(log_head.current_at_ms)}"
        )
        unproved += f"; further readings {dates} can still be logged"
    else:
        unproved += ", or that no logged reading, device or record is omitted, which --log checks"
    return (
        f"Proved against the observatory, if the policy's cosigners are honest: {proved}.\n"
        f"Not proved: {unproved}."
    )


def check_policy(
    readings: ReadingChecker,
    records: RecordChecker,
    log: LogDirectory | None,
    period_ms: range,
    now_ms: int,
) -> tuple[list[str], str]:
    """Prints the proved times. Returns the objections, and the text for an accepted exhibit."""
    proof, policy = readings.proof, readings.policy
    for index, entry in proof.records.items():
        records.add_entry(entry, proof.cosigned_times[index])
    objections, log_head = list(readings.list_objections()), None
    if log:
        checker = LogChecker(log, readings, records, period_ms.stop)
        objections += checker.list_objections(now_ms)
        log_head = checker.head
        if count := checker.ignored_count:
            print(f"{count} seals that the exhibit lacks were logged after the policy's delay")
    verified_times = {sensor: item.first_ms for sensor, item in readings.verified.items()}
    objections += records.list_objections(policy, period_ms, verified_times)
    for line in readings.describe_times():
        print(f"Cosigned: {line}")
    for line in records.describe_later_records(period_ms.start):
        print(f"Later record: {line}")
    if not proof.heads:
        objections = ["it has no tree head of the log that the policy's quorum cosigned"]
    return objections, describe_limits(policy, log_head)
