"""`up` must start a station whose predecessor is still exiting (J46).

Default: SIGTERM, then `up` at once, as in a restart script. `kill`: a station that got SIGKILL keeps its lock until the kernel has ended it;
to widen that interval it is stopped with SIGSTOP and gets SIGKILL 0.5 s after `up` has started.
control: `up` starts 3 s after SIGTERM.
"""

import os
import signal
import sys
import time

from harness import Cluster, check_condition, run_main
from known_helpers import IS_CONTROL


def main():
    cluster = Cluster("--stations", 7, "--sensors", 200, "--sample-period", "1s")
    cluster.run_command("up", "--no-gateway")
    cluster.start_fleet()
    for trial in range(2 if "kill" in sys.argv else 8):
        pid = cluster.get_station_pids()["station-3"]
        os.kill(pid, signal.SIGSTOP if "kill" in sys.argv else signal.SIGTERM)
        time.sleep(3 * IS_CONTROL)
        up = cluster.start_command("up", "--station", "station-3", "--timeout", "10s")
        if "kill" in sys.argv:
            time.sleep(0.5)
            os.kill(pid, signal.SIGKILL)
        up.wait()
        time.sleep(3)
        is_running = "station-3" in cluster.get_station_pids()
        check_condition(
            is_running,
            f"trial {trial}: running {is_running}; up exits {up.returncode}: {open(up.log_path).read().strip()[:60]}",
        )
        cluster.run_command("up", "--station", "station-3")


run_main(main)
