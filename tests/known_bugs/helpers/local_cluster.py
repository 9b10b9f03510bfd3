"""Provisions one cell on free ports of 127.0.0.1. $PASTNET_PORT_RANGE, such as 20000-20999, limits the ports."""

import os
import random
import re
import socket

from harness import Cluster, write_temporary_table


def is_port_free(port):
    for socket_type in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
        with socket.socket(socket.AF_INET, socket_type) as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                return False
    return True


def find_free_ports(port_count):
    first_port, last_port = map(int, os.environ.get("PASTNET_PORT_RANGE", "20000-32000").split("-"))
    candidates = random.sample(range(first_port, last_port + 1), last_port + 1 - first_port)
    free_ports = filter(is_port_free, candidates)
    return [next(free_ports) for _ in range(port_count)]


def create_cluster(*init_arguments, station_count=7, **cluster_options):
    """Returns a `Cluster` whose stations are not started."""
    ports = find_free_ports(2 * station_count + 1)
    rows = [
        f"station-{index},127.0.0.1:{ports[2 * index]},127.0.0.1:{ports[2 * index + 1]}\n"
        for index in range(station_count)
    ]
    stations_file = write_temporary_table("id,host,metrics address\n" + "".join(rows))
    cluster = Cluster("--stations-file", stations_file, *init_arguments, **cluster_options)
    settings_path = os.path.join(cluster.deployment, "deployment.toml")
    with open(settings_path) as settings_file:
        settings = settings_file.read()
    with open(settings_path, "w") as settings_file:
        settings_file.write(
            re.sub(
                r'gateway_address = ".*"', f'gateway_address = "127.0.0.1:{ports[-1]}"', settings
            )
        )
    return cluster
