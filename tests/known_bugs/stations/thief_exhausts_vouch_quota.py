"""One stolen sensor must not slow down the verification of its cell's other sensors.

The thief sends FORGED_BLOCK_COUNT blocks whose witnesses are valid for three members only, so they
never get a certificate. Another sensor then delivers a backlog. control: the thief sends 1,000.
"""

import time

from harness import IS_CONTROL, Cluster, check_condition, get_verified_keys, run_main, wait_until
from scripted_sensor import ScriptedSensor

FORGED_BLOCK_COUNT = 1000 if IS_CONTROL else 220_000
BACKLOG_SIZE = 1000


def main():
    cluster = Cluster("--stations", 7, "--sensors", 2, "--window-length", 1)
    cluster.run_command("up", "--no-gateway")
    thief, honest = ScriptedSensor(cluster, 0), ScriptedSensor(cluster, 1)
    time_ms = round(time.time() * 1000)
    for batch_index in range(FORGED_BLOCK_COUNT // 1000):
        blocks = [thief.create_block(time_ms + batch_index, ["9"]) for _ in range(1000)]
        forged = [(*block[:3], block[3][:24] + bytes(32)) for block in blocks]
        thief.send_blocks(forged, slot=batch_index % 7, frame_interval_s=0.001)
    backlog = [honest.create_block(time_ms + index, ["1"]) for index in range(BACKLOG_SIZE)]

    def count_verified():
        honest.send_blocks(backlog)
        return len(get_verified_keys(cluster.query_rows("--sensor", "sensor-1")[1]))

    wait_until(lambda: count_verified() == BACKLOG_SIZE, 60, 3)
    count = count_verified()
    check_condition(count == BACKLOG_SIZE, f"{count} of {BACKLOG_SIZE} readings verify within 60 s")


run_main(main)
