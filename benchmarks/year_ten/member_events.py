"""What happens to stations: their steady state, an empty disk, a replacement and `restore`."""

import re
import shutil
import subprocess
import time
from collections.abc import Iterator
from math import inf
from pathlib import Path

from laboratory import GATEWAY, Laboratory, wait_until
from limits_table import Figure
from live_readings import LiveReadings


def read_memory_mb(pid: int) -> float:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(re.findall(r"^VmHWM:\s*(\d+)", status, re.MULTILINE)[0]) * 1024 / 1e6


def measure_steady_state(laboratory: Laboratory, live: LiveReadings) -> Iterator[Figure]:
    mean_s, _ = live.measure_delays_s(laboratory.options.window_s)
    yield Figure("A reading is seen, on average", "s", mean_s, max_growth=1.2)
    memory_mb = max(read_memory_mb(laboratory.processes[name].pid) for name in laboratory.hosts)
    yield Figure("A station's peak memory", "MB", memory_mb, max_growth=1.2)


def measure_return(
    laboratory: Laboratory, live: LiveReadings, name: str, event: str
) -> Iterator[Figure]:
    """Starts the member `name` of cell 0, and waits until its cell verifies a reading that needs
    it.
    """
    host = laboratory.hosts[name]
    start_s, start_bytes = time.time(), laboratory.count_link_bytes(host)
    laboratory.start_station(name)
    is_serving = wait_until(lambda: laboratory.has_caught_up(name), laboratory.timeout_s) < inf
    if is_serving:
        # With two of seven members stopped, each ack, certificate and read needs all the others.
        others = [member for member in laboratory.cells[0] if member != name][-2:]
        for other in others:
            laboratory.stop_process(other)
        stop_s = time.time()
        is_serving = wait_until(lambda: live.has_seen_since(stop_s), laboratory.timeout_s) < inf
        for other in others:
            laboratory.start_station(other)
    yield Figure(event, "s", time.time() - start_s if is_serving else inf, 120)
    byte_count = laboratory.count_link_bytes(host) - start_bytes
    yield Figure(event, "MB", byte_count / 1e6 if is_serving else inf, 20)


def finish_refill(laboratory: Laboratory, name: str) -> None:
    """Gives the member `name` of cell 0 the seals that it still lacks, as
    `docs/internals/catch-up.md` describes.
    """
    laboratory.stop_process(name)
    (source,) = laboratory.archive.glob("*/*/cell-0/segments")
    target = laboratory.get_station_directory(name) / "data/cell-0"
    target.mkdir(exist_ok=True)
    subprocess.run(
        ["cp", "--recursive", "--link", "--remove-destination", source, target], check=True
    )
    with laboratory.lift_link_limits():
        laboratory.start_station(name)
        laboratory.require_catch_up(*laboratory.cells[0])


def measure_empty_member(laboratory: Laboratory, live: LiveReadings) -> Iterator[Figure]:
    name, window_s = laboratory.cells[0][0], laboratory.options.window_s
    usual_delay_s, _ = live.measure_delays_s(window_s)
    data_directory = laboratory.get_station_directory(name) / "data"
    laboratory.stop_process(name)
    shutil.rmtree(data_directory)
    yield from measure_return(laboratory, live, name, "An empty member serves")
    laboratory.require_catch_up(*laboratory.cells[0][1:])
    start_s, (_, start_bytes) = time.time(), laboratory.count_seals(data_directory)
    delay_s, _ = live.measure_delays_s(window_s)
    byte_count = laboratory.count_seals(data_directory)[1] - start_bytes
    yield Figure("Its old seals arrive", "kB/s", byte_count / 1e3 / (time.time() - start_s))
    yield Figure("Meanwhile a reading is seen", "times as late", delay_s / usual_delay_s, 1.2)
    laboratory.check_history(0, 50, 100)
    finish_refill(laboratory, name)


def measure_replacement(laboratory: Laboratory, live: LiveReadings) -> Iterator[Figure]:
    retired, name = laboratory.cells[0][1], "new-station"
    laboratory.stop_process(retired)
    start_s, start_bytes = time.time(), laboratory.count_office_bytes()
    arguments = ["--id", retired, "--new-id", name, "--reason", "worn out", "--yes"]
    laboratory.run_command("replace-station", *arguments)
    yield Figure("`replace-station` runs", "s", time.time() - start_s)
    byte_count = laboratory.count_office_bytes() - start_bytes
    yield Figure("`replace-station` runs", "MB", byte_count / 1e6)
    laboratory.hosts[name], laboratory.cells[0][1] = laboratory.hosts.pop(retired), name
    yield from measure_return(laboratory, live, name, "A replaced member serves")
    laboratory.check_history(0, 50, 100)
    finish_refill(laboratory, name)


def measure_restore(laboratory: Laboratory, live: LiveReadings) -> Iterator[Figure]:
    """The gateway is stopped meanwhile, so that the office's bytes are those of the command."""
    event = "`restore`, with nothing missing"
    laboratory.stop_process(GATEWAY)
    start_s, start_bytes = time.time(), laboratory.count_office_bytes()
    try:
        laboratory.run_command("restore", timeout_s=laboratory.timeout_s)
        duration_s = time.time() - start_s
    except subprocess.TimeoutExpired:
        duration_s = inf
    yield Figure(event, "s", duration_s, 60)
    byte_count = (laboratory.count_office_bytes() - start_bytes) / len(laboratory.cells)
    yield Figure(event, "MB a cell", byte_count / 1e6)
