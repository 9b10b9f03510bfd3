"""A forged custody receipt must not delay the retransmission of a backlog frame.

A jammed sensor has READING_COUNT old readings, and each of its frames gets a receipt that was made without a key. The delay is
counted on the sensor's simulated clock. control: the frames get no reply.
"""

import ctypes

from device import OK, Device
from harness import (
    BINARY,
    IS_CONTROL,
    Cluster,
    check_condition,
    get_firmware_binary,
    require_condition,
    run_main,
)
from scripted_sensor import create_receipt

READING_COUNT = 20
BACKLOG_AGE_MS = 90_000
STEP_MS = 100
# Twice the first timeout of a backlog frame.
MAX_DELAY_MS = 12_000


class SteppedDevice(Device):
    """Its clock is stepped_ms once that is set."""

    stepped_ms = None

    def get_now(self):
        return super().get_now() if self.stepped_ms is None else ctypes.c_uint64(self.stepped_ms)

    def run_until_sent(self):
        """Returns the frames of the next step that sends any."""
        self.packets.clear()
        for _ in range(600_000 // STEP_MS):
            self.stepped_ms += STEP_MS
            self.run_step()
            if self.packets:
                return [packet for _, packet in self.packets]
        raise RuntimeError("the sensor sent no frame in 10 minutes")


def main():
    options = "--stations=7", "--sensors=1", "--sample-period=1s", "--window-length=1"
    cluster = Cluster(*options, binary=get_firmware_binary())
    device = SteppedDevice(cluster, "sensor-0")
    cluster.binary = BINARY
    cluster.run_command("up", "--no-gateway")
    require_condition(device.run_until(lambda: device.acked, 120), "no reading was acked")
    require_condition(device.drain_buffer(120), "the sensor did not drain")
    device.is_jammed, device.stepped_ms = True, device.get_now().value
    for _ in range(READING_COUNT):
        status = device.take_values("take_reading")
        require_condition(status == OK, f"pastnet_take_reading returns {status}")
    device.stepped_ms += BACKLOG_AGE_MS
    frames, sent_ms = device.run_until_sent(), device.stepped_ms
    for frame in [] if IS_CONTROL else frames:
        device.handle_reply(create_receipt(frame))
    device.run_until_sent()
    delay_ms = device.stepped_ms - sent_ms
    check_condition(
        delay_ms <= MAX_DELAY_MS,
        f"the first retransmission follows after {delay_ms} ms; expected at most {MAX_DELAY_MS}",
    )


run_main(main)
