"""The formats of log-format.md: entries, signed tree heads, policies and the files of a log."""

import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import NamedTuple

from exhibit_encoding import NEVER, decode_base64, hash_parts, require, verify_ed25519
from exhibit_pages import Fields

BUNDLE_WIDTH = 256
MAX_FILE_BYTES = BUNDLE_WIDTH * 65_537
MAX_RUN_COUNT = 4096
MAX_GROUP_COUNT = 32
NO_NUMBER = (1 << 32) - 1
DURATION_UNITS_MS = {"s": 1000, "m": 60_000, "h": 3_600_000, "d": 86_400_000}
TIME = r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d{1,9})?(Z|[+-]\d\d:\d\d)"
KEY_NAME = r"[^\s+\x00-\x1f]+"

Runs = tuple[range, ...]  # A set of numbers. The runs ascend, and no two are adjacent.


def create_runs(ranges: Iterable[range]) -> Runs:
    runs: list[range] = []
    for item in sorted(filter(None, ranges), key=lambda item: item.start):
        if runs and item.start <= runs[-1].stop:
            runs[-1] = range(runs[-1].start, max(runs[-1].stop, item.stop))
        else:
            runs.append(item)
    return (range(runs[0].start, runs[-1].stop),) if len(runs) > MAX_RUN_COUNT else tuple(runs)


def has_number(runs: Runs, number: int) -> bool:
    return any(number in run for run in runs)


class SensorGroup(NamedTuple):
    times_ms: range
    sensors: Runs


class SealEntry(NamedTuple):
    is_certified: bool
    commitment: bytes
    cell: int
    groups: list[SensorGroup]

    def list_ranges(self, sensor: int) -> list[range]:
        """Returns the time range of each group that has sensor."""
        groups = self.groups if self.is_certified and sensor >> 20 == self.cell else []
        return [group.times_ms for group in groups if has_number(group.sensors, sensor)]


class RecordEntry(NamedTuple):
    id: str
    kind: str
    effect: str
    issued_at_ms: int
    from_ms: int
    to_ms: int
    cell: int
    station: int
    sensors: Runs
    homes: Runs
    references: list[str]


def read_integer(fields: Fields, length: int) -> int:
    return int.from_bytes(fields.read_bytes(length))


def read_runs(fields: Fields) -> Runs:
    count, start, runs = fields.read_number(), 0, []
    require(count <= MAX_RUN_COUNT, f"a set has {count} runs")
    for _ in range(count):
        start += fields.read_number()
        runs.append(range(start, start + fields.read_number() + 1))
        start = runs[-1].stop + 1
        require(runs[-1].stop <= 1 << 32, "a set has a number of more than 32 bits")
    return tuple(runs)


def parse_entry(data: bytes) -> SealEntry | RecordEntry:
    fields = Fields(data)
    entry_type, digest = read_integer(fields, 1), fields.read_bytes(32)
    if entry_type in (1, 2):
        cell, groups = read_integer(fields, 2), list[SensorGroup]()
        while fields.count_remaining() or not groups:
            times_ms = range(read_integer(fields, 8), read_integer(fields, 8) + 1)
            require(times_ms and len(groups) < MAX_GROUP_COUNT, "a group of sensors is invalid")
            groups.append(SensorGroup(times_ms, read_runs(fields)))
        return SealEntry(entry_type == 1, digest, cell, groups)
    require(entry_type == 3, f"an entry has the unknown type {entry_type}")
    kind, effect = (fields.read_bytes(read_integer(fields, 1)).decode() for _ in range(2))
    require(re.fullmatch("[a-z_]*", kind + effect), "an entry has an invalid kind or effect")
    issued_at_ms, from_ms, to_ms, cell, station = (read_integer(fields, n) for n in (8, 8, 8, 4, 4))
    require(all(item < 1 << 16 or item == NO_NUMBER for item in (cell, station)), "invalid number")
    sensors, homes, references = read_runs(fields), read_runs(fields), list[str]()
    while fields.count_remaining():
        require(len(references) < 256, "an entry has more than 256 references")
        references.append(fields.read_bytes(32).hex())
    times = issued_at_ms, from_ms, to_ms
    return RecordEntry(
        digest.hex(), kind, effect, *times, cell, station, sensors, homes, references
    )


class SubtreeStack:
    """The roots of the largest complete subtrees of a growing Merkle tree."""

    def __init__(self) -> None:
        self.size = 0
        self.subtrees: list[tuple[int, bytes]] = []

    def push_subtree(self, level: int, root: bytes) -> None:
        is_aligned = level < 63 and self.size % (1 << level) == 0
        require(is_aligned and self.size + (1 << level) < 1 << 63, "a subtree is not aligned")
        self.size += 1 << level
        while self.subtrees and self.subtrees[-1][0] == level:
            level, root = level + 1, hash_parts(b"\1", self.subtrees.pop()[1], root)
        self.subtrees.append((level, root))

    def push_entry(self, entry: bytes) -> None:
        self.push_subtree(0, hash_parts(b"\0", entry))

    def compute_root(self) -> bytes:
        root = b""
        for _, left in reversed(self.subtrees):
            root = hash_parts(b"\1", left, root) if root else left
        return root or hash_parts()


class SignedHead:
    """A tree head with unchecked signatures. Raises ValueError if the note is malformed."""

    def __init__(self, note: bytes) -> None:
        pattern = rf"(({KEY_NAME})\n(0|[1-9][0-9]*)\n(\S+)\n)\n((?:— {KEY_NAME} \S+\n){{1,100}})"
        match = re.fullmatch(pattern, note.decode()) if len(note) <= 256 << 10 else None
        if not match:
            raise ValueError("a tree head is malformed")
        self.text, self.origin = match[1].encode(), match[2]
        self.size, self.root = int(match[3]), decode_base64(match[4])
        lines = (line.split(" ") for line in match[5].split("\n")[:-1])
        self.signatures = [(name, decode_base64(value)) for _, name, value in lines]
        is_valid = self.size < 1 << 63 and len(self.root) == 32
        require(is_valid and all(len(item) > 4 for _, item in self.signatures), "invalid tree head")


class VerifierKey:
    """A key of signature type 1, for a log, or 4, for a cosigner."""

    def __init__(self, text: str, signature_type: int) -> None:
        self.name, key_id, material = text.split("+", 2)
        typed_key = decode_base64(material)
        self.key, self.is_cosigner = typed_key[1:], signature_type == 4
        self.id = hash_parts(self.name.encode(), b"\n", typed_key)[:4]
        is_valid = re.fullmatch(KEY_NAME, self.name) and key_id.lower() == self.id.hex()
        is_valid = is_valid and len(typed_key) == 33 and typed_key[0] == signature_type
        require(is_valid, f"the key {self.name!r} is invalid")

    def list_times_s(self, head: SignedHead) -> Iterator[int]:
        """Yields the time of each valid signature of head by this key. That of a log is 0."""
        for name, value in head.signatures:
            if (name, value[:4], len(value)) == (self.name, self.id, 68 + 8 * self.is_cosigner):
                time_s = int.from_bytes(value[4:-64])
                prefix = b"cosignature/v1\ntime %d\n" % time_s * self.is_cosigner
                with suppress(ValueError):
                    verify_ed25519(self.key, prefix + head.text, value[-64:])
                    yield time_s


class CosignedHead(NamedTuple):
    size: int
    current_at_ms: int
    existed_by_ms: int
    root: bytes


class Group(NamedTuple):
    threshold: int
    members: list[str]


def parse_duration_ms(text: str) -> int:
    require(re.fullmatch("[1-9][0-9]*[smhd]", text), f"the duration {text!r} is invalid")
    return int(text[:-1]) * DURATION_UNITS_MS[text[-1]]


def parse_time_ms(text: str) -> int:
    require(re.fullmatch(TIME, text, re.ASCII), f"the time {text!r} is invalid or has no offset")
    time = datetime.fromisoformat(text)
    require(time.timestamp() >= 0, f"the time {text!r} is before 1970")
    return (time - datetime(1970, 1, 1, tzinfo=UTC)) // timedelta(milliseconds=1)


class Policy:
    """Whom a recipient trusts. Raises ValueError if text is invalid, or has no quorum."""

    def __init__(self, text: str) -> None:
        self.nodes: dict[str, VerifierKey | Group] = {}
        settings: dict[str, str] = {}
        for line in re.split("\r?\n", text.lstrip("\ufeff")):
            require(not re.search("[\0-\x08\n-\x1f\x7f]", line), "a line has a control character")
            match re.findall("[^ \t]+", line):
                case []:
                    pass
                case [first, *_] if first.startswith("#"):
                    pass
                case ["witness", name, key] | ["witness", name, key, _]:
                    self.define_node(name, VerifierKey(key, 4))
                case ["group", name, threshold, *members]:
                    count = {"all": len(members), "any": 1}.get(threshold) or int(threshold)
                    self.define_node(name, Group(count, members))
                case ["log" as keyword, value, _] | [keyword, value]:
                    require(keyword not in settings, f"there are two lines {keyword!r}")
                    require(keyword != "quorum" or value in self.nodes, f"no quorum {value!r}")
                    settings[keyword] = value
                case _:
                    raise ValueError(f"the line {line!r} is invalid")
        require({"log", "quorum"} <= settings.keys(), "it needs a log and a quorum")
        self.log, self.quorum = VerifierKey(settings.pop("log"), 1), settings.pop("quorum")
        self.start_ms = parse_time_ms(settings.pop("log-start", "1970-01-01T00:00:00Z"))
        self.delay_ms = parse_duration_ms(settings.pop("max-logging-delay", "8d"))
        self.max_age_ms = parse_duration_ms(settings.pop("max-tree-head-age", "1d"))
        require(not settings, f"the keywords {sorted(settings)} are unknown")

    def define_node(self, name: str, node: VerifierKey | Group) -> None:
        others = self.nodes.values()
        require(name not in (*self.nodes, "none") and len(others) < 256, f"invalid name {name!r}")
        if isinstance(node, Group):
            used = {member for item in others if isinstance(item, Group) for member in item.members}
            is_new = len((self.nodes.keys() - used) & set(node.members)) == len(node.members)
            require(is_new and 0 < node.threshold <= len(node.members), f"invalid group {name!r}")
        else:
            keys = (item.key for item in others if isinstance(item, VerifierKey))
            require(node.key not in keys, f"{name!r} has the key of another witness")
        self.nodes[name] = node

    def get_deadline_ms(self, time_ms: int) -> int:
        return max(time_ms, self.start_ms) + self.delay_ms

    def has_log_signature(self, head: SignedHead) -> bool:
        return head.origin == self.log.name and bool(list(self.log.list_times_s(head)))

    def verify_head(self, head: SignedHead) -> CosignedHead | None:
        """Returns the times that the quorum proves, or None if head does not count."""
        first_s: dict[str, int] = {}
        last_s: dict[str, int] = {}
        for name, node in self.nodes.items():
            if isinstance(node, Group):
                first_s[name] = sorted(first_s[item] for item in node.members)[node.threshold - 1]
                last_s[name] = sorted(last_s[item] for item in node.members)[-node.threshold]
            else:
                times_s = list(node.list_times_s(head))
                first_s[name], last_s[name] = min(times_s, default=NEVER), max(times_s, default=-1)
        if first_s[self.quorum] == NEVER or not self.has_log_signature(head):
            return None
        times_ms = last_s[self.quorum] * 1000, first_s[self.quorum] * 1000 + 999
        return CosignedHead(head.size, *times_ms, head.root)


def format_index(index: int) -> str:
    digits = f"{index:,}".split(",")
    return "/".join([*(f"x{item:0>3}" for item in digits[:-1]), f"{digits[-1]:0>3}"])


class LogDirectory:
    """The files of a log. Nothing in them is trusted."""

    def __init__(self, path: Path) -> None:
        self.path = path

    def read_file(self, *names: str) -> bytes:
        """Returns the first of the files names that exists."""
        for name in names:
            if (self.path / name).is_file():
                with (self.path / name).open("rb") as file:
                    return file.read(MAX_FILE_BYTES)
        raise FileNotFoundError(f"the log {self.path} has no file {names[0]}")

    def list_heads(self, bundle_index: int) -> Iterator[SignedHead]:
        """Yields the past tree heads whose last entry is in the bundle."""
        with suppress(FileNotFoundError):
            *paragraphs, rest = self.read_file(f"heads/{format_index(bundle_index)}").split(b"\n\n")
            require(not rest and len(paragraphs) % 2 == 0, "a file of tree heads is truncated")
            for text, signatures in zip(paragraphs[::2], paragraphs[1::2], strict=True):
                yield SignedHead(text + b"\n\n" + signatures + b"\n")

    def list_entries(self, size: int) -> Iterator[bytes]:
        for start in range(0, size, BUNDLE_WIDTH):
            name, width = f"tile/entries/{format_index(start // BUNDLE_WIDTH)}", size - start
            partial_names = [f"{name}.p/{width}"] * (width < BUNDLE_WIDTH)
            fields = Fields(self.read_file(*partial_names, name))
            for _ in range(min(width, BUNDLE_WIDTH)):
                yield fields.read_bytes(read_integer(fields, 2))
