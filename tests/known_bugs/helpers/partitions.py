"""Two cells in a private network namespace, with a second gateway that can be cut off from one. Needs root and nftables."""

import os
import subprocess
import sys

from clusters import copy_reader_machine
from gateways import is_listening
from harness import BINARY, Cluster, require_condition, wait_until, write_temporary_table

GATEWAY_GROUP_ID = 50_001
SECOND_GATEWAY_ADDRESS = "127.0.0.1:30900"
STATION_PORTS = {f"station-{index}": 30_000 + 4 * index for index in range(14)}


def enter_network_namespace():
    """Executes this script again in a network namespace that has only the loopback interface."""
    if not os.environ.get("IS_IN_NETWORK_NAMESPACE"):
        environment = dict(os.environ, IS_IN_NETWORK_NAMESPACE="1")
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], environment)
    interfaces = subprocess.check_output(["ip", "-brief", "link"], text=True)
    require_condition("UP" not in interfaces, "an interface is up, so the namespace is not new")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def start_two_cells(*sensor_options):
    enter_network_namespace()
    rows = "".join(f"{name},127.0.0.1:{port}\n" for name, port in STATION_PORTS.items())
    cluster = Cluster(
        *("--stations-file", write_temporary_table("id,host\n" + rows), *sensor_options),
        *("--window-length", 1, "--testimony-interval", "1s"),
    )
    cluster.start_stations()
    return cluster


def start_second_gateway(cluster):
    process = subprocess.Popen(
        [BINARY, "gateway", "--listen", SECOND_GATEWAY_ADDRESS],
        env=cluster.create_environment(copy_reader_machine(cluster, "second")),
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        group=GATEWAY_GROUP_ID,
    )
    cluster.children.append(process)
    has_started = wait_until(lambda: is_listening(SECOND_GATEWAY_ADDRESS), 30)
    require_condition(has_started, "the second gateway does not listen")


def run_nft(script):
    subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True)


def disconnect_second_gateway(cluster, cell_id):
    cell = next(cell for cell in cluster.get_status()["cells"] if cell["id"] == cell_id)
    ports = ",".join(str(STATION_PORTS[name]) for name in cell["stations"])
    run_nft(
        "add table inet faults\n"
        "add chain inet faults output { type filter hook output priority 0; }\n"
        f"add rule inet faults output meta skgid {GATEWAY_GROUP_ID} tcp dport {{ {ports} }} drop"
    )


def reconnect_second_gateway():
    run_nft("add table inet faults\ndelete table inet faults")
