"""After a tamper report, the readings that the sensor still buffers must verify.

A LoRa sensor (SF7, 51-byte packets as in firmware/main.c, one-minute period) takes readings during an outage in which only
station-0 runs and gives custody receipts. Then station-0 loses power too, the enclosure is opened, and the other six start.
The device keeps running. With `control`, station-0 is off from the start of the outage, so the sensor has no receipts.
"""

import sys
import time

from device import NEVER, Device, radio
from harness import (
    STATIONS,
    Cluster,
    check_condition,
    count_verdicts,
    get_verified_keys,
    log_message,
    run_main,
)

READING_COUNT = 7
CUSTODY_RECEIPT = 0x72


def start_station_command(cluster, stations, *arguments):
    return cluster.start_command(
        *arguments, *[part for station in stations for part in ("--station", station)]
    )


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        1,
        "--sample-period",
        "1m",
        "--testimony-interval",
        "1s",
        "--audible-stations",
        7,
        "--radio",
        "lora-sf7",
        "--radio-region",
        "EU868",
    )
    cluster.run_command("up", "--no-gateway")

    def create_radio(address):
        return radio.Concentrator(address, radio.REGIONS["EU868"], 0)

    device = Device(
        cluster, "sensor-0", create_radio=create_radio, max_frame_bytes=51, has_tamper_input=True
    )
    device.is_sampling = False
    if not device.run_until(lambda: device.call_function("get_next_sample_time") != NEVER, 90):
        raise RuntimeError("the sensor did not get the time")
    device.run_during(
        start_station_command(cluster, STATIONS if "control" in sys.argv else STATIONS[1:], "down")
    )
    for _ in range(READING_COUNT):
        device.take_values("take_reading")
        device.run_for(8)
    device.run_for(90)
    log_message(
        "custody receipts:", sum(reply[0] == CUSTODY_RECEIPT for _, reply in device.replies)
    )
    device.run_during(start_station_command(cluster, STATIONS[:1], "down"))
    device.report_tamper()
    device.run_during(start_station_command(cluster, STATIONS[1:], "up", "--no-gateway"))
    if not device.run_until(lambda: device.call_function("is_drained"), 500):
        raise RuntimeError("the sensor did not drain")
    log_message(
        f"the tamper reading has index {READING_COUNT}; order of the acks: {list(device.acked)}"
    )
    time.sleep(15)
    rows = [row for row in cluster.query_rows()[1] if int(row["index"]) in device.taken]
    verified = {key[1] for key in get_verified_keys(rows)}
    check_condition(
        set(device.taken) <= verified,
        f"{len(device.taken)} readings were taken before the report, and all are acked: {count_verdicts(rows)}",
    )


run_main(main)
