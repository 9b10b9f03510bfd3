"""A station whose log has one unreadable sector (EIO) must start, count as stale and refill (D6).

strace injects EIO into every read of one log file, as a bad sector in that file does. The argument `spool`
selects the spool's log instead of the cell's. `control` overwrites the same file's first sector with zeros instead.
"""

import glob
import os
import sys

from harness import BINARY, Cluster, check_condition, log_message, run_main, wait_until

IS_CONTROL = "control" in sys.argv
VICTIM = "station-0"


def is_serving(cluster):
    return any(
        station["id"] == VICTIM and station["state"] == "serving"
        for station in cluster.get_status()["stations"]
    )


def main():
    cluster = Cluster("--stations", 7, "--sensors", 3, "--sample-period", "1s")
    cluster.run_command("up", "--no-gateway")
    cluster.run_fleet("8s")
    if not cluster.wait_until_verified():
        raise RuntimeError("the readings were not verified before the fault")
    cluster.stop_stations(VICTIM)
    pattern = "data/spool/*.log1" if "spool" in sys.argv else "data/cell-0/log/*.log1"
    log_path = os.path.realpath(sorted(glob.glob(cluster.get_station_path(VICTIM, pattern)))[-1])
    options = ["-e", "inject=pread64,read:error=EIO"]
    if IS_CONTROL:
        options = []
        with open(log_path, "r+b") as log_file:
            log_file.write(bytes(512))
    has_recovered = False
    for attempt in range(3):
        # -D keeps the station as the direct child, so that its exit code and its signals are its own.
        child = cluster.start_command(
            "-D",
            "-o",
            os.devnull,
            "-P",
            log_path,
            "-e",
            "trace=pread64,read",
            *options,
            BINARY,
            "station",
            "--id",
            VICTIM,
            binary="strace",
        )
        wait_until(lambda: child.poll() is not None or is_serving(cluster), 40)  # noqa: B023
        output = open(child.log_path).read().strip().replace(cluster.directory, "")
        if output.startswith("strace:"):
            raise RuntimeError(output)
        has_recovered = child.poll() is None and is_serving(cluster)
        log_message(f"start {attempt + 1}: exit code {child.poll()}; {output[-250:]}")
        if child.poll() is None:
            break
    check_condition(has_recovered, f"{VICTIM} serves again within three starts")


run_main(main)
