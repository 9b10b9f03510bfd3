"""`pastnet_start_service` must disable the tamper input for an hour, also if the sensor has no time yet.

The device is first switched on two hours after its provisioning. The service starts at once, the device gets the time, and the
enclosure opens. control: the service starts after the device has the time.
"""

from device import OK, TAMPERED, Device
from harness import (
    BINARY,
    IS_CONTROL,
    Cluster,
    check_condition,
    get_firmware_binary,
    require_condition,
    run_main,
)


def main():
    options = "--stations=7", "--sensors=1", "--sample-period=1s"
    cluster = Cluster(*options, binary=get_firmware_binary(), clock_offset_s=-7200)
    device = Device(cluster, "sensor-0", has_tamper_input=True)
    cluster.binary, cluster.clock_offset_s = BINARY, 0
    cluster.start_stations()
    if not IS_CONTROL:
        device.call_function("start_service", device.get_now())
    require_condition(device.run_until(lambda: device.acked, 120), "no reading was acked")
    if IS_CONTROL:
        device.call_function("start_service", device.get_now())
    device.report_tamper()
    status = device.take_values("take_reading")
    check_condition(
        status == OK, f"pastnet_take_reading returns {status}; PASTNET_TAMPERED is {TAMPERED}"
    )


run_main(main)
