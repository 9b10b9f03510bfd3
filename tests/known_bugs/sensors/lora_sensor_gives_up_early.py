"""After a reset without an answer, a LoRa sensor must wait about 8 minutes before it takes `clock_unknown` readings.

No station runs, so the script advances the sensor's monotonic clock. The sample period is 80 s; with `control`, 5 minutes.
"""

import sys

from device import NEVER, Device
from harness import Cluster, check_condition, run_main


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        1,
        "--sample-period",
        "5m" if "control" in sys.argv else "80s",
        "--radio",
        "lora-sf7",
        "--radio-region",
        "EU868",
    )
    device = Device(cluster, "sensor-0", max_frame_bytes=51)
    device.is_jammed = True
    while device.call_function("get_next_sample_time") == NEVER:
        device.skipped_ms += max(0, device.get_next_event_time() - device.get_now().value)
        device.run_step()
    check_condition(
        device.skipped_ms >= 360_000,
        f"the sensor waited {device.skipped_ms // 1000} s for the time",
    )


run_main(main)
