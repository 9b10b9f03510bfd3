"""log-proof.bin, and the rules of policy-format.md for readings."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from exhibit_encoding import (
    HOUR_MS,
    NEVER,
    Json,
    Reading,
    compute_proof_root,
    format_time,
    hash_parts,
    parse_leaf,
    parse_values,
    require,
    select_least,
)
from exhibit_log import (
    CosignedHead,
    Policy,
    RecordEntry,
    SealEntry,
    SignedHead,
    SubtreeStack,
    create_runs,
    parse_entry,
)
from exhibit_pages import Fields
from exhibit_registry import Registry, Timeliness
from exhibit_verdicts import Evaluation, Excerpt, Page, Verdict

MAGIC = b"pastnet/log-proof/v1\n"
FAULTS = {
    "unlogged": "are verified by evidence that is not cosigned",
    "late": "are verified only by evidence that was not cosigned within the policy's delay",
    "suppressed": "were cosigned in time, and the exhibit omits them or contradicts their seal",
}


def read_further_leaf(fields: Fields, fingerprint: bytes) -> tuple[int, Excerpt]:
    """Returns the sensor, and its leaf as an excerpt without signatures."""
    leaf = fields.read_bytes(fields.read_number())
    sensor, index, count = int.from_bytes(leaf[:4]), fields.read_number(32), fields.read_number(32)
    root = compute_proof_root(leaf, index, count, fields.read_bytes(32 * fields.read_number()))
    statement = b"\1", (sensor >> 20).to_bytes(2), count.to_bytes(4), root
    digest = hash_parts(b"pastnet/statement/v1", fingerprint, *statement)
    entries, leaf_hash = parse_leaf(leaf, sensor), hash_parts(b"\0", leaf)
    return sensor, Excerpt(True, root, leaf_hash, entries, [], False, digest, [], (index, count))


class LogProof:
    """The items of log-proof.bin. Raises ValueError if they are invalid."""

    def __init__(self, content: bytes, policy: Policy, fingerprint: bytes) -> None:
        require(content.startswith(MAGIC), "log-proof.bin does not start with its format's name")
        fields, stack = Fields(content[len(MAGIC) :]), SubtreeStack()
        self.heads: list[CosignedHead] = []
        self.seals: dict[bytes, list[tuple[int, SealEntry]]] = defaultdict(list)
        self.further_leaves: dict[int, list[Excerpt]] = defaultdict(list)
        self.records: dict[int, RecordEntry] = {}
        indices = []
        while fields.count_remaining():
            (item_type,) = fields.read_bytes(1)
            if item_type == 0:
                stack.push_subtree(fields.read_number(), fields.read_bytes(32))
                continue
            data = fields.read_bytes(fields.read_number())
            if item_type == 3:
                head = SignedHead(data)
                is_equal = (head.size, head.root) == (stack.size, stack.compute_root())
                require(is_equal and head.size, "a tree head does not match the entries before it")
                self.heads += filter(None, [policy.verify_head(head)])
                continue
            entry = parse_entry(data)
            require(item_type == 1 + isinstance(entry, SealEntry), "an item has the wrong type")
            if isinstance(entry, SealEntry):
                self.read_opening(fields, stack.size, entry, fingerprint)
            else:
                self.records[stack.size] = entry
            indices.append(stack.size)
            stack.push_entry(data)
        self.cosigned_times: dict[int, int] = {}
        heads, least_ms = list(self.heads), NEVER
        for index in reversed(indices):
            while heads and heads[-1].size > index:
                least_ms = min(least_ms, heads.pop().existed_by_ms)
            self.cosigned_times[index] = least_ms

    def read_opening(self, fields: Fields, index: int, entry: SealEntry, root: bytes) -> None:
        salt, digest = fields.read_bytes(16), fields.read_bytes(32)
        commitment = hash_parts(b"pastnet/log-seal/v1", salt, digest)
        require(commitment == entry.commitment, "a salt and a digest do not give their commitment")
        self.seals[digest].append((index, entry))
        for _ in range(fields.read_number()):
            sensor, excerpt = read_further_leaf(fields, root)
            require(excerpt.digest == digest, "a further leaf is not of its seal")
            self.further_leaves[sensor].append(excerpt)

    def list_entry_indices(self, sensor: int, excerpt: Excerpt) -> Iterator[int]:
        """Yields the index of each cosigned entry that describes the leaf of excerpt."""
        for index, entry in self.seals.get(excerpt.digest, []) if excerpt.is_seal else []:
            runs = create_runs(run for group in entry.groups for run in group.sensors)
            below_count = sum(len(range(run.start, min(run.stop, sensor))) for run in runs)
            has_position = excerpt.position == (below_count, sum(map(len, runs)))
            is_inside = any(
                all(reading.timestamp_ms in times_ms for reading in excerpt.entries)
                for times_ms in entry.list_ranges(sensor)
            )
            if has_position and is_inside and self.cosigned_times[index] < NEVER:
                yield index


class TimelyLeaf(NamedTuple):
    """What a leaf that holds a reading in time states about it."""

    cosigned_ms: int
    received_s: int
    has_early_quorum: bool
    is_trusted: bool


class Tally:
    """A number of rows, with their timestamps and the time by which they were cosigned."""

    def __init__(self) -> None:
        self.row_count = self.last_ms = self.cosigned_ms = 0
        self.first_ms = NEVER

    def add_reading(self, reading: Reading, cosigned_ms: int = 0) -> None:
        self.row_count += len(parse_values(reading.payload) or [])
        self.first_ms = min(self.first_ms, reading.timestamp_ms)
        self.last_ms = max(self.last_ms, reading.timestamp_ms)
        self.cosigned_ms = max(self.cosigned_ms, cosigned_ms)

    def __str__(self) -> str:
        return f"dated {format_time(self.first_ms)} to {format_time(self.last_ms)}"


class ReadingChecker:
    """Compares the verdicts of the pages with the seals that were cosigned in time."""

    def __init__(
        self,
        proof: LogProof,
        policy: Policy,
        ranges: dict[int, range],
        absences: list[tuple[int, range]],
    ) -> None:
        self.proof, self.policy, self.ranges = proof, policy, ranges
        # By sensor: the parts of its range that are outside its absences.
        self.parts = {sensor: [times_ms] for sensor, times_ms in ranges.items()}
        for sensor, absence in absences:
            parts = self.parts[sensor]
            parts[-1:] = range(parts[-1].start, absence.start), range(absence.stop, parts[-1].stop)
        self.names: dict[int, str] = {}
        self.proved, self.before_start = Tally(), Tally()
        self.faults: dict[tuple[int, str], Tally] = defaultdict(Tally)
        self.verified: dict[int, Tally] = defaultdict(Tally)
        # By sensor and entry index: the readings in the range, and in the pages with the leaf.
        self.expected_counts: dict[tuple[int, int], int] = {}
        self.checked_counts: Counter[tuple[int, int]] = Counter()

    def collect_leaves(self, page: Page, registry: Registry) -> dict[Reading, list[TimelyLeaf]]:
        """Returns each reading of a logged leaf in the range of page, with its timely leaves."""
        leaves: dict[Reading, list[TimelyLeaf]] = {}
        sensor, checked_counts = page.sensor, dict[tuple[int, int], int]()
        for excerpt in page.excerpts + self.proof.further_leaves[sensor]:
            indices = list(self.proof.list_entry_indices(sensor, excerpt))
            if not indices:
                continue
            cosigned_ms = min(self.proof.cosigned_times[index] for index in indices)
            undeclared = [item for item in excerpt.signatures if not registry.is_declared(item)]
            quorum_ms, trusted_ms = (
                find_signing_time_ms(registry, sensor, excerpt, signatures, count)
                for signatures, count in [
                    (excerpt.signatures, registry.q),
                    (undeclared, registry.k + 1),
                ]
            )
            readings = [
                item
                for item in excerpt.entries
                if any(item.timestamp_ms in part for part in self.parts[sensor])
            ]
            self.expected_counts |= {(sensor, index): len(readings) for index in indices}
            readings = [item for item in readings if item.timestamp_ms in page.range]
            checked_counts |= {(sensor, index): len(readings) for index in indices}
            for reading in readings:
                deadline_ms = self.policy.get_deadline_ms(reading.timestamp_ms)
                is_early = quorum_ms <= deadline_ms, trusted_ms <= deadline_ms
                leaf = TimelyLeaf(cosigned_ms, excerpt.entries[reading], *is_early)
                leaves.setdefault(reading, []).extend([leaf] * (cosigned_ms <= deadline_ms))
        self.checked_counts.update(checked_counts)
        return leaves

    def add_page(self, evaluation: Evaluation, verdicts: dict[Reading, Verdict]) -> None:
        sensor = evaluation.page.sensor
        self.names[sensor] = evaluation.registry.find_sensor(sensor).name
        logged = self.collect_leaves(evaluation.page, evaluation.registry)
        for reading in logged.keys() | verdicts.keys():
            verdict = verdicts.get(reading, Verdict("", "", NEVER))
            leaves = logged.get(reading, [])
            if not parse_values(reading.payload):
                continue
            if verdict.verdict != "verified":
                if leaves and is_suppressed(verdict, leaves):
                    self.faults[sensor, "suppressed"].add_reading(reading)
                continue
            self.verified[sensor].add_reading(reading)
            cosigned_ms = select_least(
                leaf.cosigned_ms
                for leaf in leaves
                if leaf.is_trusted
                and (
                    leaf.received_s <= verdict.received_s
                    or evaluation.classify(reading, leaf.received_s) == Timeliness.TIMELY
                )
            )
            if cosigned_ms == NEVER:
                tally = self.faults[sensor, "late" if reading in logged else "unlogged"]
            else:
                is_earlier = reading.timestamp_ms < self.policy.start_ms
                tally = self.before_start if is_earlier else self.proved
            tally.add_reading(reading, cosigned_ms)

    def list_objections(self) -> Iterator[str]:
        for (sensor, fault), tally in self.faults.items():
            name = self.names[sensor]
            yield f"{tally.row_count} rows of sensor {name!r}, {tally}, {FAULTS[fault]}"
        for (sensor, index), count in self.expected_counts.items():
            if self.checked_counts[sensor, index] < count:
                name = self.names[sensor]
                yield f"a page of sensor {name!r} omits its readings in the logged seal {index}"

    def describe_times(self) -> Iterator[str]:
        for tally, verb in [
            (self.proved, "existed by"),
            (self.before_start, "precede the log's start, and are proved to exist only by"),
        ]:
            if tally.row_count:
                time = format_time(tally.cosigned_ms)
                yield f"{tally.row_count} verified rows, {tally}, {verb} {time}"


def find_signing_time_ms(
    registry: Registry, sensor: int, excerpt: Excerpt, signatures: list[Json], count: int
) -> int:
    """Returns the start of the first key period by which count slots had made signatures."""
    tenures, periods = registry.list_tenures(sensor >> 20), dict[int, int]()
    for signature in signatures:
        tenure, period = tenures.get(signature["station"]), signature["period"]
        if tenure and tenure.counts_for_root(period, excerpt.root):
            periods[tenure.slot] = min(period, periods.get(tenure.slot, NEVER))
    return select_least(periods.values(), count) * HOUR_MS


def is_suppressed(verdict: Verdict, leaves: list[TimelyLeaf]) -> bool:
    """Returns whether leaves alone could give a reading that is not verified a better verdict."""
    lacks_signatures = not any(leaf.has_early_quorum for leaf in leaves)
    return (
        verdict.received_s > min(leaf.received_s for leaf in leaves)
        or verdict.verdict == "pending"
        or verdict.reason == "conflict"
        or (verdict.reason == "notaries_compromised" and lacks_signatures)
    )
