"""Generates sensor readings and writes them to a peer from several processes."""

import asyncio
import contextlib
import os
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from multiprocessing import get_context
from threading import Barrier, BrokenBarrierError
from typing import NamedTuple

SENSOR_COUNT = 2000
BARRIER_TIMEOUT_S = 120


class Reading(NamedTuple):
    """The fields of a single-channel pastnet reading; the value is in hundredths."""

    sensor: int
    sequence_index: int
    timestamp_ms: int
    value: int


# Returns once a quorum has stored the readings durably.
Writer = Callable[[list[Reading]], Awaitable[None]]
# Opens the given number of writers. It must be picklable.
WriterFactory = Callable[[int], Awaitable[list[Writer]]]


@dataclass(frozen=True)
class Workload:
    """A request size, and a rate in readings per second or None for saturation."""

    readings_per_request: int
    rate: int | None


@dataclass(frozen=True)
class LoadPlan:
    """One run of the generator: its length, its parallelism and its cores."""

    workload: Workload
    duration_s: float
    writer_count: int
    cpus: list[int]


@dataclass(frozen=True)
class LoadResult:
    """The number of acknowledged readings, and the time until the last acknowledgement."""

    reading_count: int
    elapsed_s: float


def create_readings(first_number: int, count: int) -> list[Reading]:
    """Returns the readings with the given numbers; distinct numbers give distinct keys."""
    timestamp_ms = time.time_ns() // 1_000_000
    return [
        Reading(number % SENSOR_COUNT, number // SENSOR_COUNT, timestamp_ms, number * 7919 % 32_000)
        for number in range(first_number, first_number + count)
    ]


async def run_writer(write: Writer, writer_index: int, plan: LoadPlan, start_s: float) -> int:
    """Sends every `writer_count`-th request of the workload and returns its reading count."""
    size, rate = plan.workload.readings_per_request, plan.workload.rate
    request_number, reading_count = writer_index, 0
    while True:
        due_s = start_s + (request_number * size / rate if rate else 0)
        if max(due_s, time.time()) >= start_s + plan.duration_s:
            return reading_count
        await asyncio.sleep(max(0, due_s - time.time()))
        await write(create_readings(request_number * size, size))
        request_number += plan.writer_count
        reading_count += size


def run_process(
    open_writers: WriterFactory, plan: LoadPlan, process_index: int, barrier: Barrier
) -> LoadResult:
    """Runs one core's share of the writers. Connecting and disconnecting are not measured."""
    os.sched_setaffinity(0, plan.cpus)
    indices = range(process_index, plan.writer_count, len(plan.cpus))

    def wait_for_measurement() -> None:
        barrier.wait()
        barrier.wait()

    async def run_writers() -> LoadResult:
        writers = list(zip(await open_writers(len(indices)), indices, strict=True))
        wait_for_measurement()
        start_s = time.time()
        tasks = (run_writer(write, index, plan, start_s) for write, index in writers)
        result = LoadResult(sum(await asyncio.gather(*tasks)), time.time() - start_s)
        wait_for_measurement()
        return result

    try:
        return asyncio.run(run_writers())
    except Exception:
        barrier.abort()
        raise


def generate_load(
    open_writers: WriterFactory, plan: LoadPlan, measure_cpu_seconds: Callable[[], float]
) -> tuple[LoadResult, float]:
    """Runs `plan`, and also returns the servers' CPU time from the first to the last request."""
    context = get_context("spawn")
    with context.Manager() as manager, ProcessPoolExecutor(len(plan.cpus), context) as executor:
        barrier = manager.Barrier(len(plan.cpus) + 1, timeout=plan.duration_s + BARRIER_TIMEOUT_S)
        futures = [
            executor.submit(run_process, open_writers, plan, index, barrier)
            for index in range(len(plan.cpus))
        ]
        # A generator process breaks the barrier when it fails, and its result raises the cause.
        with contextlib.suppress(BrokenBarrierError):
            barrier.wait()
            cpu_seconds = -measure_cpu_seconds()
            barrier.wait()
            barrier.wait()
            cpu_seconds += measure_cpu_seconds()
            barrier.wait()
        errors = [error for future in futures if (error := future.exception())]
        if errors:
            raise BaseExceptionGroup("the load generator failed", errors)
        results = [future.result() for future in futures]
    reading_count = sum(result.reading_count for result in results)
    return LoadResult(reading_count, max(result.elapsed_s for result in results)), cpu_seconds
