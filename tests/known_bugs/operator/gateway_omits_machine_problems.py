"""The gateway's metrics must have each problem that `status` reports on its host.

A relay with the host name `localhost` counts as a station with a real host. With `control`, there is none.
"""

import re
import socket
import sys

from harness import Cluster, check_condition, run_main, wait_until


def main():
    cluster = Cluster("--stations", 7, "--sensors", 2)
    cluster.run_command("up", "--no-gateway")
    with socket.socket() as reservation:
        reservation.bind(("127.0.0.1", 0))
        if "control" not in sys.argv:
            with open(cluster.get_path("relay.csv"), "w") as table:
                table.write(f"id,host\nrelay,localhost:{reservation.getsockname()[1]}\n")
            cluster.run_command("add", "--stations-file", "relay.csv", "--relay-only")
        cluster.start_stations()
        expected = set(cluster.get_status()["problems"])

        def list_causes():
            return set(
                re.findall(
                    r'^pastnet_gateway_problem\{cause="(\w+)"',
                    cluster.fetch_url("/metrics")[1].decode(),
                    re.MULTILINE,
                )
            )

        wait_until(lambda: expected <= list_causes(), 15)
        check_condition(
            expected <= list_causes(),
            f"status has {sorted(expected)}, and the metrics have {sorted(list_causes())}",
        )


run_main(main)
