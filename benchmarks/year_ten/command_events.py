"""The commands for one sensor, with the aged registry of a whole basin."""

import resource
import statistics
import time
from collections.abc import Iterator

from answers import format_time
from laboratory import Laboratory
from limits_table import Figure

RUN_COUNT = 3


def get_children_cpu_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_commands(laboratory: Laboratory, limit_s: float) -> Iterator[Figure]:
    """Each figure is the median of three runs for different sensors, after one that is not
    measured.
    """
    answers = laboratory.answers
    sensors = [name for name, sensor in answers.sensors.items() if sensor.reading_count]
    sensors = sensors[:: len(sensors) // (RUN_COUNT + 1)][: RUN_COUNT + 1]

    def run_query(sensor: str) -> None:
        selection = ["--sensor", sensor, "--from", format_time(answers.from_ms)]
        answers.check_rows(laboratory.read_rows("query", *selection), [sensor], 0, answers.to_ms)

    def run_declare(sensor: str) -> None:
        arguments = ["--sensor", sensor, "--at", "now", "--reason", "stolen", "--yes"]
        laboratory.run_command("declare", *arguments)

    def run_add(_: str) -> None:
        laboratory.run_command("add", "--sensors", 1)

    for name, run_command in {"query": run_query, "declare": run_declare, "add": run_add}.items():
        samples = []
        for sensor in sensors:
            start = time.time(), get_children_cpu_s(), laboratory.count_office_bytes()
            run_command(sensor)
            end = time.time(), get_children_cpu_s(), laboratory.count_office_bytes()
            samples.append([last - first for first, last in zip(start, end, strict=True)])
        wall_s, cpu_s, byte_count = map(statistics.median, zip(*samples[1:], strict=True))
        # Apart from waiting for the cell, a command takes at most its CPU time.
        yield Figure(f"`{name}` for one sensor", "s of CPU", cpu_s, limit_s)
        yield Figure(f"`{name}` for one sensor", "s", wall_s)
        yield Figure(f"`{name}` for one sensor", "MB", byte_count / 1e6)
