#!/usr/bin/env python3
"""One machine's part of `measure.py` on separate machines. Needs root and iproute2.

All machines get the same `--addresses` and `--start-time`. The last one runs the sensors and the
readers from the deployment in `--directory`, and each other one the station that was exported
there. Station I has the host `--network` + I, in a UDP tunnel that applies `--profile`. The radio
uses `--addresses` directly. Add up the stations' `backhaul_bytes_per_reading`.
"""

import argparse
import heapq
import os
import select
import shutil
import socket
import subprocess
import threading
import time
from ipaddress import IPv4Address
from pathlib import Path

from links import BACKHAUL_NETWORK, PROFILES, Network, Uplink, open_tun_device
from observer import Figures, Observer, add_options, print_figures

# The tunnel's IP and UDP headers make 1,500 of it.
TUNNEL_MTU = 1472
SAMPLE_PERIOD_S = 10


class Tunnel:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.office = options, len(options.addresses) - 1
        self.profiles = [PROFILES[options.profile]] * self.office + [PROFILES["unlimited"]]
        self.is_offline, self.peer_bytes = False, 0
        name = f"field{options.port}"
        self.device = open_tun_device(name)
        Network.run_ip(
            f"link set {name} mtu {TUNNEL_MTU} txqueuelen 10000 up",
            f"address add {options.network + options.index}/24 dev {name}",
        )
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((options.addresses[options.index], options.port))

    def forward_packets(self) -> None:
        options = self.options
        uplink = Uplink(self.profiles[options.index], options.port << 8 | options.index)
        arrivals: list[tuple[float, int, bytes]] = []
        while True:
            timeout_s = max(arrivals[0][0] - time.monotonic(), 0) if arrivals else None
            sources = select.select([self.device, self.socket.fileno()], [], [], timeout_s)[0]
            if self.socket.fileno() in sources:
                packet, (address, _) = self.socket.recvfrom(TUNNEL_MTU)
                if address in options.addresses and not self.is_offline:
                    os.write(self.device, packet)
            if self.device in sources:
                packet = os.read(self.device, TUNNEL_MTU)
                target = int.from_bytes(packet[16:20]) - int(options.network)
                is_routed = packet[0] >> 4 == 4 and 0 <= target <= self.office
                is_routed &= not self.is_offline
                if is_routed and uplink.queue_packet(len(packet), time.monotonic()):
                    self.peer_bytes += len(packet) * (target != self.office)
                    if arrival_s := uplink.draw_arrival_s(self.profiles[target]):
                        heapq.heappush(arrivals, (arrival_s, target, packet))
            while arrivals and arrivals[0][0] <= time.monotonic():
                _, target, packet = heapq.heappop(arrivals)
                self.socket.sendto(packet, (options.addresses[target], options.port))


def sleep_until(time_s: float) -> None:
    time.sleep(max(time_s - time.time(), 0))


def run_station(options: argparse.Namespace, tunnel: Tunnel) -> Figures:
    command = [f"{options.binary}-station", "--directory", options.directory]
    process = subprocess.Popen(command)
    try:
        sleep_until(options.start_time + options.warm_up_s)
        first_bytes = tunnel.peer_bytes
        if options.outage:
            sleep_until(options.start_time + options.outage[0])
            tunnel.is_offline = True
            process.kill()
            process.wait()
            if options.erase_disk:
                shutil.rmtree(options.directory / "data")
            time.sleep(options.outage[1])
            tunnel.is_offline = False
            process = subprocess.Popen(command)
        sleep_until(options.start_time + options.duration_s - 1)
        byte_count = tunnel.peer_bytes - first_bytes
        sleep_until(options.start_time + options.duration_s + options.linger_s)
    finally:
        process.kill()
    sample_count = (options.duration_s - 1 - options.warm_up_s) / SAMPLE_PERIOD_S
    return {"backhaul_bytes_per_reading": byte_count / sample_count / options.sensors}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--addresses", nargs="+", required=True)
    parser.add_argument("--index", type=int, required=True, help="of this machine's address")
    parser.add_argument(
        "--start-time", type=int, required=True, help="of the load, in Unix seconds"
    )
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--profile", choices=PROFILES, default="cellular")
    parser.add_argument("--network", type=IPv4Address, default=BACKHAUL_NETWORK)
    parser.add_argument("--port", type=int, default=7300, help="of the tunnel")
    parser.add_argument("--outage", nargs=2, type=int, metavar=("START_S", "DURATION_S"))
    parser.add_argument("--erase-disk", action="store_true", help="during the outage")
    parser.add_argument("--linger-s", type=int, default=110, help="of a station after the load")
    add_options(parser)
    options = parser.parse_args()
    tunnel = Tunnel(options)
    threading.Thread(target=tunnel.forward_packets, daemon=True).start()
    if options.index == tunnel.office:
        observer = Observer(options, [], options.directory)
        sleep_until(options.start_time)
        print_figures(observer.run_load() | observer.query_all())
    else:
        print_figures(run_station(options, tunnel))


if __name__ == "__main__":
    main()
