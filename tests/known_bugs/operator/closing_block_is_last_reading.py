"""`status` must not state a sealed closing block as a sensor's last reading. control: there is none.

The closing block is in a later seal than the reading before it.
"""

import time

from clusters import SENSOR_TABLE_HEADER, start_cluster
from harness import IS_CONTROL, check_condition, require_condition, run_main
from scripted_sensor import SensorFeed


def main():
    cluster = start_cluster(SENSOR_TABLE_HEADER + "slow,weir,stage,m,1m\n", 7200)
    feed = SensorFeed(cluster, 0, "slow", int(time.time()) - 1800, 60)
    feed.send_values([2] * 3)
    blocks = [] if IS_CONTROL else [feed.sensor.create_block((feed.next_time_s - 10) * 1000, [])]
    for _ in range(4):
        if blocks:
            feed.sensor.send_blocks(blocks)
        time.sleep(3)
    entries = require_condition(cluster.get_status()["silent_sensors"], "no sensor is silent")
    excess_ms = entries[0]["last_reading_ms"] - (feed.next_time_s - 60) * 1000
    check_condition(excess_ms == 0, f"the last reading is stated {excess_ms} ms too late")


run_main(main)
