"""V20: the cell declares each forked sensor "from about 10 s after the proof", also if many fork at once.

200 sensors run again from a restored state. With `control` 10 do.
"""

import os
import shutil
import time

from harness import STATIONS, Cluster, check_condition, parse_time_ms, run_main, wait_until
from verdict_support import IS_CONTROL, list_cell_declarations

SENSOR_COUNT = 10 if IS_CONTROL else 200
MAX_DELAY_S = 60


def main():
    cluster = Cluster(
        "--stations", 7, "--sensors", SENSOR_COUNT, "--sample-period", "2s", "--window-length", 1
    )
    cluster.start_stations(*STATIONS)
    sensors_directory = os.path.join(cluster.deployment, "sensors")
    cluster.run_fleet("4s", "--start-at-once")
    shutil.copytree(sensors_directory, cluster.get_path("saved"))
    cluster.run_fleet("8s", "--start-at-once")
    assert cluster.wait_until_verified()
    shutil.rmtree(sensors_directory)
    shutil.copytree(cluster.get_path("saved"), sensors_directory)
    cluster.run_fleet("10s", "--start-at-once")
    proof_s = time.time()

    def get_declared_times():
        times = {}
        for entry in list_cell_declarations(cluster):
            times.setdefault(
                entry["description"].split('"')[1], parse_time_ms(entry["at"]) / 1000 - proof_s
            )
        return times

    wait_until(lambda: len(get_declared_times()) == SENSOR_COUNT, 200, 5)
    delays_s = sorted(get_declared_times().values())
    check_condition(
        len(delays_s) == SENSOR_COUNT and delays_s[-1] <= MAX_DELAY_S,
        f"all {SENSOR_COUNT} sensors are declared from at most {MAX_DELAY_S} s after the last forked reading was acked; "
        f"{len(delays_s)} are declared, the last from {delays_s[-1]:.0f} s",
    )


run_main(main)
