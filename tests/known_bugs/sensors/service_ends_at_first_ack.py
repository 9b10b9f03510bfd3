"""`pastnet_start_service` must disable the tamper input for an hour, also if the sensor has no time yet.

The deployment was created 2 hours before the device is first switched on. The technician starts the service at once, the
device gets the time, and the enclosure opens 5 s later. With `control`, the service starts after the device has the time.
"""

import sys

from device import OK, TAMPERED, Device
from harness import Cluster, check_condition, run_main


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        1,
        "--sample-period",
        "1s",
        "--testimony-interval",
        "1s",
        clock_offset_s=-7200,
    )
    cluster.clock_offset_s = 0
    cluster.start_stations()
    device = Device(cluster, "sensor-0", has_tamper_input=True)
    if "control" not in sys.argv:
        device.call_function("start_service", device.get_now())
    if not device.run_until(lambda: device.acked, 60):
        raise RuntimeError("no reading was acked")
    if "control" in sys.argv:
        device.call_function("start_service", device.get_now())
    device.run_for(5)
    device.report_tamper()
    status = device.take_values("take_reading")
    check_condition(
        status == OK,
        f"5 s into the service the enclosure opened; pastnet_take_reading returns {status} ({TAMPERED} is PASTNET_TAMPERED)",
    )
    device.run_for(30)
    problems = cluster.get_status()["problems"]
    check_condition("sensor_declared_by_cell" not in problems, f"problems: {problems}")


run_main(main)
