"""What the archiver costs: its pass after a start, and the filling of a new archive."""

import ctypes
import os
import select
import struct
import threading
import time
from collections.abc import Iterator
from math import inf
from pathlib import Path

from answers import WrongAnswerError
from laboratory import GATEWAY, Laboratory, wait_until
from limits_table import Figure
from live_readings import LiveReadings

# From sys/inotify.h.
IN_ACCESS, IN_OPEN, IN_Q_OVERFLOW, IN_ISDIR = 0x1, 0x20, 0x4000, 0x40000000
EVENT_HEADER = struct.Struct("iIII")


class AccessCounter:
    """Counts the names listed in the directories below `root`, and the files opened there."""

    def __init__(self, root: Path) -> None:
        libc = ctypes.CDLL(None, use_errno=True)
        sizes = {path: len(names) + len(files) for path, names, files in os.walk(root)}
        self.descriptor = libc.inotify_init()
        self.entry_counts = {
            libc.inotify_add_watch(self.descriptor, path.encode(), IN_OPEN | IN_ACCESS): size
            for path, size in sizes.items()
        }
        if -1 in self.entry_counts:
            raise OSError(ctypes.get_errno(), f"cannot watch all directories of {root}")
        self.listed_count, self.opened_count = 0.0, 0.0
        self.is_stopped = threading.Event()
        self.thread = threading.Thread(target=self.count_events)
        self.thread.start()

    def count_events(self) -> None:
        # A listing of a directory also opens its subdirectories, without reading them.
        opened_watches = set()
        while not self.is_stopped.is_set():
            if not select.select([self.descriptor], [], [], 0.1)[0]:
                continue
            events, offset = os.read(self.descriptor, 1 << 20), 0
            while offset < len(events):
                watch, mask, _, name_length = EVENT_HEADER.unpack_from(events, offset)
                offset += EVENT_HEADER.size + name_length
                if mask & IN_Q_OVERFLOW:
                    self.listed_count = self.opened_count = inf
                elif not mask & IN_ISDIR:
                    self.opened_count += bool(mask & IN_OPEN)
                # The parent's watch reports a directory's event too, with its name.
                elif name_length == 0 and mask & IN_OPEN:
                    opened_watches.add(watch)
                elif name_length == 0 and watch in opened_watches:
                    opened_watches.remove(watch)
                    self.listed_count += self.entry_counts[watch]

    def stop(self) -> None:
        self.is_stopped.set()
        self.thread.join()
        os.close(self.descriptor)


def measure_pass(laboratory: Laboratory, live: LiveReadings) -> Iterator[Figure]:
    """The first pass after a start does all that the archiver does daily."""
    event = "The archiver's first pass after a start"
    laboratory.stop_process(GATEWAY)
    counter = AccessCounter(laboratory.archive)
    start_s, start_bytes = time.time(), laboratory.count_office_bytes()
    laboratory.start_gateway()
    duration_s = wait_until(
        lambda: laboratory.has_archive_pass_since(start_s), laboratory.timeout_s
    )
    counter.stop()
    yield Figure(event, "s", duration_s)
    byte_count = (laboratory.count_office_bytes() - start_bytes) / len(laboratory.cells)
    yield Figure(event, "MB a cell", byte_count / 1e6, 1)
    # A month of two cells' seals and checkpoints, listed ten times.
    yield Figure(event, "names listed", counter.listed_count, 30_000)
    yield Figure(event, "objects read", counter.opened_count)


def measure_new_archive(laboratory: Laboratory, live: LiveReadings) -> Iterator[Figure]:
    """Fills an empty archive until it is complete or for a few windows, and then restores the old
    one.
    """
    event, office = "A new archive is filled", laboratory.network.office

    def count_sent_bytes() -> list[int]:
        hosts = (range(host, host + 1) for host in laboratory.hosts.values())
        return [laboratory.network.count_bytes(host, range(office, office + 1)) for host in hosts]

    def measure_rate() -> float:
        start_s, start_bytes = time.time(), laboratory.count_office_bytes()
        time.sleep(laboratory.options.window_s / 3)
        return (laboratory.count_office_bytes() - start_bytes) / (time.time() - start_s)

    # The least, since what an earlier event has left to read would flatter the result.
    usual_rate = min(measure_rate() for _ in range(3))
    laboratory.stop_process(GATEWAY)
    original = laboratory.archive.rename(laboratory.directory / "original-archive")
    seal_count, _ = laboratory.count_seals(original)
    start_s, start_bytes, first_sent = (
        time.time(),
        laboratory.count_office_bytes(),
        count_sent_bytes(),
    )
    laboratory.start_gateway()
    wait_until(
        lambda: (
            laboratory.has_archive_pass_since(start_s)
            and laboratory.count_seals(laboratory.archive)[0] >= seal_count
        ),
        4 * laboratory.options.window_s,
    )
    laboratory.stop_process(GATEWAY)
    duration_s = time.time() - start_s
    byte_count = laboratory.count_office_bytes() - start_bytes - usual_rate * duration_s
    seal_bytes = laboratory.count_seals(laboratory.archive)[1]
    yield Figure(
        event, "times the seals' bytes", byte_count / seal_bytes if seal_bytes else inf, 1.5
    )
    yield Figure(event, "kB/s of seals", seal_bytes / 1e3 / duration_s)
    sent = [last - first for first, last in zip(first_sent, count_sent_bytes(), strict=True)]
    yield Figure(
        event, "times the mean, from the busiest member", max(sent) * len(sent) / sum(sent), 2
    )
    for path in laboratory.archive.glob("*/*/*/segments/*/*.seal"):
        is_old = int(path.name.split("-")[1]) < laboratory.answers.to_ms
        if is_old and not (original / path.relative_to(laboratory.archive)).exists():
            raise WrongAnswerError(f"the new archive has {path}, which the generator did not make")
    laboratory.archive.rename(laboratory.directory / "new-archive")
    original.rename(laboratory.archive)
