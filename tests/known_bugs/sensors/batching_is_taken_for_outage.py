"""A sensor that only waits to fill a frame must not skip samples.

The sensor has 4 variables, a period of 2 minutes and `min_blocks_per_frame = 15`. After it has the time from a healthy
cell, the script advances its monotonic clock until it sends its next frame, so no request can have failed.
With `control`, `min_blocks_per_frame` is 8. `pastnet sensor --blocks-per-frame 15` shows the same in real time.
"""

import atexit
import os
import sys
import tempfile

from device import NEVER, Device
from harness import Cluster, check_condition, run_main


def main():
    descriptor, path = tempfile.mkstemp(suffix=".csv", dir=os.environ.get("PROMISE_WORK_DIRECTORY"))
    atexit.register(os.remove, path)
    with os.fdopen(descriptor, "w") as table:
        table.write("id,variables,units,sample period\nsensor-0,a;b;c;d,m;m;m;m,2m\n")
    cluster = Cluster("--stations", 7, "--sensors-file", path)
    cluster.run_command("up", "--no-gateway")
    device = Device(
        cluster,
        "sensor-0",
        channel_count=4,
        min_blocks_per_frame=8 if "control" in sys.argv else 15,
    )
    if not device.run_until(lambda: device.call_function("get_next_sample_time") != NEVER, 60):
        raise RuntimeError("the sensor did not get the time")
    device.is_jammed, packet_count = True, len(device.packets)
    while len(device.packets) == packet_count and device.skipped_ms < 86_400_000:
        device.skipped_ms += max(0, device.get_next_event_time() - device.get_now().value)
        device.run_step()
    check_condition(
        not device.skipped_count,
        f"the next frame left after {device.skipped_ms // 60_000} minutes, with "
        f"{len(device.taken)} readings taken and {device.skipped_count} samples skipped",
    )


run_main(main)
