"""A station that was moved, and later loses only data/, must start and refill from its peers.

A socket occupies its first address, which stands for an IP address that its host no longer has.
With `control`, the station keeps data/.
"""

import csv
import io
import shutil
import socket
import sys

from harness import Cluster, check_condition, log_message, run_main, wait_until


def main():
    cluster = Cluster(
        "--stations", 7, "--sensors", 2, "--sample-period", "1s", "--testimony-interval", "1s"
    )
    cluster.run_command("up", "--no-gateway")
    ip, port = next(csv.DictReader(io.StringIO(cluster.run_command("list", "stations").stdout)))[
        "host"
    ].split(":")
    cluster.run_command("move-station", "--id", "station-0", "--host", f"{ip}:17400")
    cluster.stop_stations("station-0")
    cluster.start_stations("station-0")
    cluster.run_fleet("5s")
    if cluster.get_status()["state"] != "healthy":
        raise RuntimeError("the cell is not healthy after the move")
    with socket.socket(type=socket.SOCK_DGRAM) as occupant:
        occupant.bind((ip, int(port)))
        cluster.stop_stations("station-0")
        if "control" not in sys.argv:
            shutil.rmtree(cluster.get_station_path("station-0", "data"))
        for _attempt in range(2):
            up = cluster.run_command(
                "up", "--station", "station-0", "--timeout", "20s", check=False
            )
            log_message("up exits", up.returncode, up.stderr.strip())
        check_condition(
            wait_until(lambda: cluster.get_status()["state"] == "healthy", 15, 3),
            f"problems: {cluster.get_status()['problems']}",
        )


run_main(main)
