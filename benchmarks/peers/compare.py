"""Measures pastnet, PostgreSQL and etcd alternately, on the same cores and with the same fields.

The figure is readings per CPU-second of all server processes. The peers keep three copies and
do not notarize; pastnet keeps seven, and verifies and seals every reading. Each peer first runs
briefly with each candidate setting and then keeps its best. The peers' load generator runs on
other cores, whereas pastnet's shares the server cores.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable
from dataclasses import asdict, dataclass
from functools import partial
from pathlib import Path

from etcd_peer import EtcdPeer
from load import SENSOR_COUNT, LoadPlan, Workload, generate_load
from postgresql_peer import PostgresqlPeer
from servers import Peer

WORKLOADS = {
    "paced": Workload(readings_per_request=1, rate=4000),
    "single": Workload(readings_per_request=1, rate=None),
    "batched": Workload(readings_per_request=100, rate=None),
}
TUNING_DURATION_S = 3.0
# A paced run counts only if it reaches this share of the rate.
MIN_RATE_SHARE = 0.9


@dataclass(frozen=True)
class Candidate:
    """Settings of a peer, and the number of concurrent requests."""

    writer_count: int
    settings: dict[str, str]


# A commit delay and fewer Go threads trade latency for CPU time, as pastnet's batching does.
CANDIDATES = {
    "postgresql": [
        Candidate(16, {"commit_delay": "0"}),
        Candidate(32, {"commit_delay": "2000"}),
        Candidate(64, {"commit_delay": "5000"}),
        Candidate(256, {"commit_delay": "20000"}),
    ],
    "etcd": [
        Candidate(128, {"GOMAXPROCS": "1"}),
        Candidate(512, {"GOMAXPROCS": "1"}),
        Candidate(512, {"GOMAXPROCS": "3"}),
    ],
}


@dataclass(frozen=True)
class Measurement:
    """The figures of one run in which every acknowledged reading was found afterwards."""

    readings_per_second: float
    readings_per_cpu_second: float


@dataclass(frozen=True)
class Machine:
    """The cores and the disk that the systems share."""

    server_cpus: list[int]
    generator_cpus: list[int]
    directory: Path | None


def measure_peer(
    create_peer: Callable[[Path, list[int]], Peer],
    candidate: Candidate,
    workload: Workload,
    machine: Machine,
    duration_s: float,
) -> Measurement:
    """Runs a fresh cluster. Work that a replica defers past the last ack is not counted."""
    with tempfile.TemporaryDirectory(prefix="pastnet-peer-", dir=machine.directory) as directory:
        peer = create_peer(Path(directory), machine.server_cpus)
        try:
            open_writers = peer.start_replicas(candidate.settings)
            plan = LoadPlan(workload, duration_s, candidate.writer_count, machine.generator_cpus)
            result, cpu_seconds = generate_load(open_writers, plan, peer.measure_cpu_seconds)
            peer.wait_until(
                f"{result.reading_count} readings on every replica",
                lambda: set(peer.count_readings()) == {result.reading_count},
            )
        finally:
            peer.stop_replicas()
    return Measurement(result.reading_count / result.elapsed_s, result.reading_count / cpu_seconds)


def measure_pastnet(
    executable: Path, workload: Workload, machine: Machine, duration_s: float
) -> Measurement:
    """Runs `pastnet bench` on one cell. It fails unless every reading is verified as taken."""
    command = [
        *("taskset", "--cpu-list", ",".join(map(str, machine.server_cpus))),
        *(str(executable), "bench", "--json", "--stations=7", f"--sensors={SENSOR_COUNT}"),
        *(f"--duration={round(duration_s * 1000)}ms", "--seal-interval=5s"),
        *(f"--blocks-per-frame={workload.readings_per_request}", "--observed-sensors=0"),
        f"--rate={workload.rate}" if workload.rate else "--saturate",
        *([f"--directory={machine.directory}"] if machine.directory else []),
    ]
    report = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
    return Measurement(report["readings_per_second"], report["readings_per_station_cpu_second"])


def select_candidate(
    name: str, measure: Callable[..., Measurement], candidates: list[Candidate], rate: int | None
) -> Candidate:
    """Returns the candidate with the most readings per CPU-second among those that keep up."""

    def compute_rank(candidate: Candidate) -> tuple[bool, float]:
        result = measure(candidate, duration_s=TUNING_DURATION_S)
        print(f"tuning {name} {candidate}: {result}", file=sys.stderr)
        is_keeping_up = result.readings_per_second >= MIN_RATE_SHARE * (rate or 0)
        return is_keeping_up, result.readings_per_cpu_second

    return max(candidates, key=compute_rank)


def compare_systems(
    arguments: argparse.Namespace, workload: Workload, machine: Machine
) -> dict[str, object]:
    """Returns each system's settings and runs, and pastnet's ratio to it."""
    systems: dict[str, Callable[..., Measurement]] = {
        "pastnet": partial(measure_pastnet, arguments.pastnet, workload, machine)
    }
    settings: dict[str, object] = {}
    peers: list[tuple[str, Callable[[Path, Path, list[int]], Peer], Path]] = [
        ("postgresql", PostgresqlPeer, arguments.postgres),
        ("etcd", EtcdPeer, arguments.etcd),
    ]
    for name, peer_type, executable in peers:
        measure = partial(
            measure_peer, partial(peer_type, executable), workload=workload, machine=machine
        )
        candidate = select_candidate(name, measure, CANDIDATES[name], workload.rate)
        systems[name], settings[name] = partial(measure, candidate), asdict(candidate)
    runs: dict[str, list[Measurement]] = {name: [] for name in systems}
    for _ in range(arguments.repeats):
        for name, measure_system in systems.items():
            runs[name].append(measure_system(duration_s=arguments.duration))
            print(f"{name}: {runs[name][-1]}", file=sys.stderr)
    medians = {
        name: statistics.median(run.readings_per_cpu_second for run in runs[name]) for name in runs
    }
    return {
        name: {
            "median_readings_per_cpu_second": round(medians[name]),
            "pastnet_ratio": round(medians["pastnet"] / medians[name], 2),
            "settings": settings.get(name),
            "runs": [asdict(run) for run in runs[name]],
        }
        for name in systems
    }


def find_executable(name: str) -> Path:
    """Resolves a path or a command name, following links to the package's own directory."""
    path = shutil.which(name)
    if path is None:
        raise argparse.ArgumentTypeError(f"{name!r} is not an executable file or a command")
    return Path(path).resolve()


def parse_arguments() -> argparse.Namespace:
    """Parses the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pastnet", type=find_executable, default="target/release/pastnet")
    parser.add_argument("--postgres", type=find_executable, default="postgres")
    parser.add_argument("--etcd", type=find_executable, default="etcd")
    parser.add_argument("--workload", choices=WORKLOADS, action="append", help="default: all")
    parser.add_argument("--cores", type=int, default=8, help="the servers' cores (default: 8)")
    parser.add_argument("--duration", type=float, default=20, help="seconds per run (default: 20)")
    parser.add_argument("--repeats", type=int, default=3, help="runs per system (default: 3)")
    parser.add_argument("--directory", type=Path, help="selects the disk (default: temporary)")
    arguments = parser.parse_args()
    if min(arguments.cores, arguments.duration, arguments.repeats) <= 0:
        parser.error("--cores, --duration and --repeats must be above 0")
    return arguments


def main() -> None:
    """Prints the comparison as JSON."""
    arguments = parse_arguments()
    cpus = sorted(os.sched_getaffinity(0))
    server_cpus = cpus[: arguments.cores]
    generator_cpus = cpus[arguments.cores :][: arguments.cores] or server_cpus
    machine = Machine(server_cpus, generator_cpus, arguments.directory)
    versions = [
        subprocess.check_output([executable, "--version"], text=True).splitlines()[0]
        for executable in (arguments.pastnet, arguments.postgres, arguments.etcd)
    ]
    results = {
        name: compare_systems(arguments, WORKLOADS[name], machine)
        for name in arguments.workload or WORKLOADS
    }
    print(json.dumps({"versions": versions, "cores": len(server_cpus), **results}, indent=2))


if __name__ == "__main__":
    main()
