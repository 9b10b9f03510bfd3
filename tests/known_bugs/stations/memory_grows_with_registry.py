"""The annotations of past years must not grow an idle station's memory by more than MAX_GROWTH.

The cell gets RECORD_COUNT annotations, and its stations restart. control: it gets one.
"""

import re

from clusters import SENSOR_TABLE_HEADER, start_cluster
from commands import add_annotations, read_text
from harness import IS_CONTROL, check_condition, run_main

RECORD_COUNT = 1 if IS_CONTROL else 3_000
# The limit of docs/internals/year-ten.md.
MAX_GROWTH = 1.2


def measure_idle_memory_kb(cluster):
    """Restarts the stations, and returns the least anonymous resident memory of one."""
    cluster.run_command("down")
    cluster.run_command("up", "--no-gateway", "--timeout=5m")
    texts = [read_text(f"/proc/{pid}/status") for pid in cluster.get_station_pids().values()]
    return min(int(re.search(r"RssAnon:\s+(\d+)", text)[1]) for text in texts)


def main():
    cluster = start_cluster(SENSOR_TABLE_HEADER + "gauge,weir,stage,m,10s\n")
    initial_kb = measure_idle_memory_kb(cluster)
    add_annotations(cluster, "weir", "stage", RECORD_COUNT)
    final_kb = measure_idle_memory_kb(cluster)
    check_condition(
        final_kb <= MAX_GROWTH * initial_kb,
        f"{RECORD_COUNT} annotations take an idle station from {initial_kb} kB to {final_kb} kB",
    )


run_main(main)
