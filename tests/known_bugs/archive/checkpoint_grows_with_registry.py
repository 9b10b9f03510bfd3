"""The annotations of past years must not grow the checkpoint of a later seal by more than MAX_GROWTH.

The cell gets RECORD_COUNT annotations between two readings. control: it gets one.
"""

import os
import time

from archives import get_archive_path, list_checkpoints, wait_until_archived
from clusters import SENSOR_TABLE_HEADER, start_cluster
from commands import add_annotations
from harness import IS_CONTROL, STATIONS, check_condition, run_main
from scripted_sensor import ScriptedSensor

RECORD_COUNT = 1 if IS_CONTROL else 1_000
# A checkpoint has the summaries of five to seven members.
MAX_GROWTH = 2


def measure_checkpoint_bytes(cluster, sensor):
    """Sends a reading, and returns the size of the checkpoint that covers it."""
    time_s = time.time()
    sensor.send_reading(STATIONS[0], time_s)
    wait_until_archived(cluster, time_s - 0.001)
    return os.path.getsize(list_checkpoints(get_archive_path(cluster))[-1][3])


def main():
    cluster = start_cluster(SENSOR_TABLE_HEADER + "gauge,weir,stage,m,10s\n")
    sensor = ScriptedSensor(cluster)
    initial_bytes = measure_checkpoint_bytes(cluster, sensor)
    add_annotations(cluster, "weir", "stage", RECORD_COUNT)
    final_bytes = measure_checkpoint_bytes(cluster, sensor)
    check_condition(
        final_bytes <= MAX_GROWTH * initial_bytes,
        f"{RECORD_COUNT} annotations take a checkpoint from {initial_bytes} to {final_bytes} bytes",
    )


run_main(main)
