"""A reading whose valid witnesses first arrive after the compromise time must not verify, also with a window of 3.

A sensor dies. An origin plants a reading in its name, with invalid witnesses. A thief opens the sensor
seconds later and completes its windows. control: nothing is planted, and only the thief sends it.
"""

import time

from harness import (
    IS_CONTROL,
    Cluster,
    check_condition,
    count_verdicts,
    get_verified_keys,
    run_main,
    wait_until,
)
from scripted_sensor import ScriptedSensor

WINDOW_LENGTH, SLOT_COUNT, PLANTED_INDEX = 3, 7, 4
Block = tuple[int, int, bytes, bytes]


def create_block(sensor: ScriptedSensor, sums: list[int], value: str) -> Block:
    """Returns the next block with the witnesses that are due. `sums` has each slot's accumulator."""
    index, timestamp_ms, payload, tags = sensor.create_block(round(time.time() * 1000), [value])
    witnesses = b""
    for slot in range(SLOT_COUNT):
        sums[slot] ^= int.from_bytes(tags[8 * slot : 8 * slot + 8], "little")
        if slot * WINDOW_LENGTH // SLOT_COUNT == index % WINDOW_LENGTH:
            witnesses += sums[slot].to_bytes(8, "little")
            sums[slot] = 0
    return index, timestamp_ms, payload, witnesses


def main() -> None:
    cluster = Cluster(
        "--stations",
        SLOT_COUNT,
        "--sensors",
        1,
        "--sample-period",
        "1s",
        "--window-length",
        WINDOW_LENGTH,
    )
    cluster.run_command("up", "--no-gateway")
    sensor, sums = ScriptedSensor(cluster, 0), [0] * SLOT_COUNT

    def deliver_blocks(blocks: list[Block]) -> None:
        def is_first_verified() -> bool:
            sensor.send_blocks(blocks)
            return blocks[0][0] in {key[1] for key in get_verified_keys(cluster.query_rows()[1])}

        if not wait_until(is_first_verified, 30):
            raise RuntimeError(f"the verdicts are {count_verdicts(cluster.query_rows()[1])}")

    genuine = [create_block(sensor, sums, "1") for _ in range(PLANTED_INDEX)]
    deliver_blocks(genuine)
    planted = create_block(sensor, sums, "99")

    def is_planted() -> bool:
        sensor.send_blocks([*genuine, (*planted[:3], b"\1" * len(planted[3]))])
        return any(row["index"] == str(PLANTED_INDEX) for row in cluster.query_rows()[1])

    if not IS_CONTROL and not wait_until(is_planted, 20):
        raise RuntimeError("the planted reading is not listed")
    time.sleep(8)
    theft_s = time.time()
    time.sleep(4)
    deliver_blocks([planted, *(create_block(sensor, sums, "1") for _ in range(WINDOW_LENGTH))])
    cluster.declare_sensor("sensor-0", theft_s)
    time.sleep(6)
    rows = [row for row in cluster.query_rows()[1] if row["index"] == str(PLANTED_INDEX)]
    check_condition(
        rows and "verified" not in count_verdicts(rows),
        f"the thief's reading is {count_verdicts(rows)}",
    )


run_main(main)
