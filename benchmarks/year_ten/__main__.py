"""Prints what routine events cost in an aged deployment, at several ages. Needs root and iproute2.

It generates each deployment, runs its stations on shaped uplinks with live sensors and a gateway,
and fails at the first wrong answer. `docs/internals/year-ten.md` has the method and the results.
"""

import argparse
import multiprocessing
import os
import shlex
import signal
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection
from pathlib import Path

import archive_events
import gateway_events
import member_events
from command_events import measure_commands
from laboratory import Laboratory
from limits_table import Figure, format_table, format_value
from live_readings import LiveReadings

# In the order in which they run. The last two change the cell for good.
EVENTS = {
    "steady": member_events.measure_steady_state,
    "restart": gateway_events.measure_restart,
    "new-gateway": gateway_events.measure_new_gateway,
    "pass": archive_events.measure_pass,
    "declaration": gateway_events.measure_declaration,
    "restore": member_events.measure_restore,
    "new-archive": archive_events.measure_new_archive,
    "empty": member_events.measure_empty_member,
    "replace": member_events.measure_replacement,
    "third": gateway_events.measure_third_member,
}
BASIN_SITE_COUNT = 40_000


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="year_ten", description=__doc__)
    parser.add_argument("--binary", type=Path, default="target/release/pastnet")
    parser.add_argument("--builder", type=Path, default="target/release/examples/build_history")
    parser.add_argument("--shape", choices=["long", "wide"], default="long")
    parser.add_argument("--ages", nargs="*", type=int, default=[7, 365, 3650], metavar="DAYS")
    parser.add_argument("--max-days", type=int, default=3650, help="of seals, at any age")
    parser.add_argument("--events", nargs="+", choices=EVENTS, default=list(EVENTS))
    parser.add_argument(
        "--basins",
        nargs="*",
        type=int,
        default=[BASIN_SITE_COUNT, 200_000],
        metavar="SITES",
        help="the registries with which commands are timed",
    )
    parser.add_argument("--builder-options", type=shlex.split, default=[])
    parser.add_argument("--profile", default="narrow", help="of tests/field/links.py")
    parser.add_argument("--window-s", type=float, default=30, help="of each rate and mean")
    parser.add_argument("--timeout-s", type=float, default=300, help="of each event")
    parser.add_argument("--parallel", action="store_true", help="runs all columns at once")
    parser.add_argument("--directory", type=Path, help="keeps the deployments and logs there")
    options = parser.parse_args()
    options.binary = options.binary.resolve()
    return options


@contextmanager
def open_laboratory(options: argparse.Namespace, name: str) -> Iterator[Laboratory]:
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = (options.directory or Path(temporary_directory)) / name
        directory.mkdir(parents=True)
        yield Laboratory(options, directory.resolve())


def measure_age(options: argparse.Namespace, age_days: int) -> Iterator[Figure]:
    with open_laboratory(options, f"{options.shape}-{age_days}") as laboratory:
        laboratory.generate_history(
            *["--shape", options.shape, "--live-period-ms", 1000, *options.builder_options],
            *["--days", min(age_days, options.max_days), "--age-days", age_days],
        )
        with laboratory.run_stations(options.profile):
            yield from gateway_events.measure_first_gateway(laboratory)
            live = LiveReadings(laboratory)
            for name, measure_event in EVENTS.items():
                if name in options.events:
                    laboratory.require_settled_gateway()
                    live.require_current_feed()
                    yield from measure_event(laboratory, live)
            laboratory.require_settled_gateway()
            live.stop_and_check()
            laboratory.check_history(0, 25, 50, 75, 100)


def measure_basin(options: argparse.Namespace, site_count: int) -> Iterator[Figure]:
    with open_laboratory(options, f"basin-{site_count}") as laboratory:
        laboratory.generate_history(
            "--shape", "basin", "--sensors", site_count, "--no-archive", *options.builder_options
        )
        with laboratory.run_stations(options.profile):
            yield from measure_commands(laboratory, 0.5 if site_count <= BASIN_SITE_COUNT else 1)


def send_figures(column: str, figures: Iterator[Figure], connection: Connection) -> None:
    start_s = time.monotonic()
    for figure in figures:
        elapsed_s, value = time.monotonic() - start_s, format_value(figure.value)
        progress = f"{column}, after {elapsed_s:.0f} s at load {os.getloadavg()[0]:.0f}"
        print(f"{progress}: {figure.event}: {value} {figure.unit}", file=sys.stderr)
        connection.send(figure)


def collect_figures(
    columns: dict[str, Iterator[Figure]], is_parallel: bool
) -> tuple[dict[str, list[Figure]], list[str]]:
    """Measures each column in a process of its own. Returns the figures, and the columns that have
    failed. Those keep their earlier figures.
    """
    context = multiprocessing.get_context("fork")
    processes, receivers = {}, {}
    try:
        for name, figures in columns.items():
            receivers[name], sender = context.Pipe(duplex=False)
            processes[name] = context.Process(target=send_figures, args=(name, figures, sender))
            processes[name].start()
            if not is_parallel:
                processes[name].join()
        for process in processes.values():
            process.join()
    finally:
        for process in processes.values():
            process.terminate()
    table: dict[str, list[Figure]] = {name: [] for name in columns}
    for name, receiver in receivers.items():
        with suppress(EOFError):
            while receiver.poll():
                table[name].append(receiver.recv())
    return table, [name for name, process in processes.items() if process.exitcode != 0]


def main() -> None:
    options = parse_options()
    # The default action would leave the stations and their namespaces behind.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    ages = {f"{days:,} days": measure_age(options, days) for days in options.ages}
    basins = {f"{count:,} sites": measure_basin(options, count) for count in options.basins}
    table, failed_columns = collect_figures(ages | basins, options.parallel)
    for columns in filter(None, [ages, basins]):
        print(format_table({name: table[name] for name in columns}), end="\n\n", flush=True)
    if failed_columns:
        sys.exit(f"the run has failed for {', '.join(failed_columns)}")


if __name__ == "__main__":
    main()
