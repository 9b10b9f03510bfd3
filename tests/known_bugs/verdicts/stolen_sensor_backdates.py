"""The thief of a silent sensor must not get a verified reading that is dated before the theft.

The sensor has been silent since its installation a day ago. control: the thief's reading has the true time.
"""

import time

from clusters import SENSOR_TABLE_HEADER, start_cluster
from harness import (
    IS_CONTROL,
    STATIONS,
    check_condition,
    get_verified_keys,
    require_condition,
    run_main,
    wait_until,
)
from scripted_sensor import ScriptedSensor

SILENCE_S = 86_400


def main():
    cluster = start_cluster(SENSOR_TABLE_HEADER + "sensor-0,weir,discharge,m3/s,1s\n", SILENCE_S)
    thief, theft_s = ScriptedSensor(cluster), time.time()
    time_s = theft_s if IS_CONTROL else theft_s - SILENCE_S / 2
    frame = thief.create_reading_frame(STATIONS[0], round(time_s * 1000))

    def fetch_decided_rows():
        thief.send_datagram(STATIONS[0], frame)
        return [row for row in cluster.query_rows()[1] if row["verdict"] != "pending"]

    rows = require_condition(wait_until(fetch_decided_rows, 40), "the reading has no verdict")
    backdated_keys = [key for key in get_verified_keys(rows) if key[2] < (theft_s - 60) * 1000]
    check_condition(not backdated_keys, f"verified and dated before the theft: {backdated_keys}")


run_main(main)
