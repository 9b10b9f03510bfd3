"""Lost blocks of one sensor must not hold back the change feed's as-of time (G1, G5, G11; J13).

One sensor loses every fourth of 4,400 blocks for good. After the gateway's idle time of 10 minutes the as-of time must still be recent.
control: no block is lost. Takes 15 minutes.
"""

import sys
import time

from gateway_support import FeedClient, get_default_address
from harness import Cluster, check_condition, parse_time_ms, run_main
from scripted_sensor import ScriptedSensor

MAX_LAG_S = 60


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        2,
        "--sample-period",
        "5m",
        "--window-length",
        1,
        "--seal-interval",
        "1d",
        clock_offset_s=-86400,
    )
    cluster.clock_offset_s = 0
    cluster.start_stations()
    address, start_ms, sensor = (
        get_default_address(cluster),
        int(time.time() - 6 * 3600) * 1000,
        ScriptedSensor(cluster, 1),
    )
    blocks = [sensor.create_block(start_ms + index * 4000, ["1"]) for index in range(4400)]
    sensor.send_blocks([block for block in blocks if "control" in sys.argv or block[0] % 4 != 2])
    client, lags_s = FeedClient(), []
    for _ in range(15):
        time.sleep(58)
        if not client.synchronize_rows(address):
            raise RuntimeError("the feed does not answer")
        lags_s.append(round(time.time() - parse_time_ms(client.response["as_of"]) / 1000))
    check_condition(
        lags_s[-1] <= MAX_LAG_S,
        f"{len(client.get_rows())} rows; lag of the as-of time in each minute, in s: {lags_s}",
    )


run_main(main)
