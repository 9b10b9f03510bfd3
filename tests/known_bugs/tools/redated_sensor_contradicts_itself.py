"""`publish` must complete an interrupted `add` of a site's second device, also if a station returns meanwhile.

A blackout lets the definition reach only station-0. A minute later the other six run, `publish` sends the device again, and station-0
returns before the cell has attested it. control: station-0 returns after `publish` has ended.
"""

import glob
import os
import signal
import time

from harness import STATIONS, Cluster, check_condition, log_message, run_main, wait_until
from tools.machines import IS_CONTROL, read_text

HEADER = "id,site,variables,units,sample period\n"


def main():
    cluster = Cluster("--stations", 7, "--sensors", 1, "--sample-period", "1s")
    for name, site in ("first", "weir"), ("second", "weir"):
        with open(cluster.get_path(name + ".csv"), "w") as table:
            table.write(f"{HEADER}{name},{site},discharge,m3/s,1s\n")
    cluster.run_command("up", "--no-gateway")
    cluster.run_command("add", "--sensors-file", "first.csv")
    pids = cluster.get_station_pids()

    def list_queued_changes():
        return glob.glob(os.path.join(cluster.deployment, "outbox", "*"))

    addition = cluster.start_command("add", "--sensors-file", "second.csv")
    if not wait_until(list_queued_changes, 30, 0.0001):
        raise RuntimeError("add queued nothing: " + read_text(addition.log_path))
    addition.send_signal(signal.SIGSTOP)
    for station in STATIONS[1:]:
        os.kill(pids[station], signal.SIGKILL)
    time.sleep(0.5)
    addition.send_signal(signal.SIGCONT)
    log_message("add exits", addition.wait(), read_text(addition.log_path)[-300:])
    cluster.stop_stations("station-0")
    cluster.start_stations(*STATIONS[1:])
    time.sleep(60)

    publication = cluster.start_command("publish")
    time.sleep(1)
    if IS_CONTROL:
        publication.wait()
    cluster.start_stations("station-0")
    exit_code = publication.wait()
    check_condition(exit_code == 0, f"publish exits {exit_code}: {read_text(publication.log_path)}")


run_main(main)
