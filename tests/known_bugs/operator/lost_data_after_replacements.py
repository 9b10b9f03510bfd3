"""A station that lost only data/ must refill from its peers, also if they have all been replaced since its installation.

With `control`, one of its original peers remains.
"""

import shutil
import sys
import time

from harness import STATIONS, Cluster, check_condition, log_message, run_main, wait_until


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        2,
        "--sample-period",
        "1s",
        "--seal-interval",
        "5s",
        "--testimony-interval",
        "1s",
    )
    cluster.run_command("up", "--no-gateway")
    cluster.start_fleet()
    time.sleep(3)
    for name in STATIONS[2 if "control" in sys.argv else 1 :]:
        cluster.run_command("replace-station", "--id", name, "--reason", "End of life", "--yes")
        log_message("replaced", name)
    if not wait_until(lambda: cluster.get_status()["state"] == "healthy", 30):
        raise RuntimeError("the cell is not healthy after the replacements")
    cluster.stop_stations("station-0")
    shutil.rmtree(cluster.get_station_path("station-0", "data"))
    cluster.run_command("up", "--station", "station-0", "--timeout", "10s", check=False)
    is_healthy = wait_until(lambda: cluster.get_status()["state"] == "healthy", 90, 5)
    check_condition(
        is_healthy,
        f"station-0 has refilled after 100 s; problems: {cluster.get_status()['problems']}",
    )


run_main(main)
