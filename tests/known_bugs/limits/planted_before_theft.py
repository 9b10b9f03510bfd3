"""A reading whose valid witnesses first arrive after the compromise time must not verify.

A sensor dies. An origin plants a reading in its name, with invalid witnesses. A thief opens the sensor
seconds later and supplies the valid ones. control: nothing is planted, and only the thief sends it.
"""

import sys
import time

from exhibit_helpers import create_cluster
from harness import check_condition, count_verdicts, get_verified_keys, run_main, wait_until
from scripted_sensor import ScriptedSensor


def main():
    cluster = create_cluster("id,site,variables,units,sample period\nflow,weir,discharge,m3/s,1s\n")
    sensor = ScriptedSensor(cluster, 0)

    def deliver_block(block):
        def is_verified():
            sensor.send_blocks([block])
            return block[0] in {key[1] for key in get_verified_keys(cluster.query_rows()[1])}

        if not wait_until(is_verified, 30):
            raise RuntimeError(f"the verdicts are {count_verdicts(cluster.query_rows()[1])}")

    deliver_block(sensor.create_block(round(time.time() * 1000), ["1"]))
    block = sensor.create_block(round(time.time() * 1000), ["99"])
    if "control" not in sys.argv:
        sensor.send_blocks([(*block[:3], bytes(len(block[3])))])
    time.sleep(8)
    theft_s = time.time()
    time.sleep(4)
    deliver_block(block)
    cluster.declare_sensor("flow", theft_s)
    time.sleep(6)
    rows = [row for row in cluster.query_rows()[1] if row["index"] == "1"]
    check_condition(
        rows and "verified" not in count_verdicts(rows),
        f"the thief's reading is {count_verdicts(rows)}",
    )


run_main(main)
