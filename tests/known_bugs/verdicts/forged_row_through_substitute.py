"""A radio sender without any key must not add a row to a sensor's series.

The sensor's series has a gap. The forged frame fills it, and names a stopped member as its origin. control: that member runs.
"""

import time

from clusters import start_two_sensor_cluster
from harness import (
    IS_CONTROL,
    STATIONS,
    check_condition,
    count_verdicts,
    get_verified_keys,
    run_main,
    wait_until,
)
from scripted_sensor import ScriptedSensor

GAP_INDEX = 5


def main():
    cluster = start_two_sensor_cluster()
    sensor, start_s = ScriptedSensor(cluster), time.time() - 60
    for index in range(10):
        if index != GAP_INDEX:
            sensor.next_index = index
            sensor.send_reading(STATIONS[1], start_s + index)
            time.sleep(0.05)
    if not wait_until(lambda: len(get_verified_keys(cluster.query_rows()[1])) == 9, 30):
        raise RuntimeError(
            f"expected 9 verified rows, got {count_verdicts(cluster.query_rows()[1])}"
        )
    if not IS_CONTROL:
        cluster.stop_stations(STATIONS[0])
    for slot in sensor.slots.values():
        sensor.derive_keys(slot, bytes(32))
    sensor.next_index = GAP_INDEX
    frame = sensor.create_reading_frame(STATIONS[0], int((start_s + GAP_INDEX) * 1000), 99)

    def send_forgery():
        """Returns the rows of the gap."""
        sensor.send_datagram(STATIONS[1], frame)
        return [row for row in cluster.query_rows()[1] if int(row["index"]) == GAP_INDEX]

    rows = wait_until(send_forgery, 70, 3)
    check_condition(not rows, f"expected no row in the gap, got {count_verdicts(rows)}")


run_main(main)
