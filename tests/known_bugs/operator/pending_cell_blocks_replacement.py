"""`replace-station` must work in a healthy cell while a new cell waits in the outbox for its hosts.

The new stations have host names, so they stay in bundles/. With `control`, no cell is added.
"""

import os
import socket
import sys

from harness import Cluster, check_condition, log_message, run_main


def main():
    cluster = Cluster(
        "--stations", 7, "--sensors", 2, "--sample-period", "1s", "--testimony-interval", "1s"
    )
    cluster.run_command("up", "--no-gateway")
    reservations = [socket.socket() for _ in range(7)]
    for reservation in reservations:
        reservation.bind(("127.0.0.1", 0))
    if "control" not in sys.argv:
        with open(cluster.get_path("hosts.csv"), "w") as table:
            table.write(
                "id,host\n"
                + "".join(
                    f"mast-{index},localhost:{reservation.getsockname()[1]}\n"
                    for index, reservation in enumerate(reservations)
                )
            )
        result = cluster.run_command("add", "--stations-file", "hosts.csv", check=False)
        log_message(
            "add exits",
            result.returncode,
            result.stderr.strip().splitlines()[-1],
            os.listdir(cluster.deployment + "/outbox"),
        )
    for _attempt in range(2):
        result = cluster.run_command(
            "replace-station", "--id", "station-0", "--reason", "Lightning", "--yes", check=False
        )
        log_message("replace-station exits", result.returncode, result.stderr.strip()[:230])
    status = cluster.get_status()
    check_condition(
        "station-0" not in status["cells"][0]["stations"],
        f"station-0 is replaced; cell 0 has {status['cells'][0]['serving_count']} serving members",
    )


run_main(main)
