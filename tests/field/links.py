"""Network namespaces that are joined by slow, lossy uplinks, and by an unlimited radio network."""

import fcntl
import heapq
import itertools
import multiprocessing
import os
import random
import selectors
import struct
import subprocess
import time
from dataclasses import dataclass
from ipaddress import IPv4Address

BACKHAUL_NETWORK = IPv4Address("10.73.0.1")
RADIO_NETWORK = IPv4Address("10.72.0.1")
MODEM_QUEUE_S = 1.0
HOSTS_PER_FORWARDER = 16
ETHERNET_IP_UDP_HEADER_BYTES = 42
# From linux/if_tun.h.
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000


@dataclass(frozen=True)
class Profile:
    uplink_kbit: float
    round_trip_s: float
    loss: float


PROFILES = {
    "cellular": Profile(1000, 0.2, 0.01),
    "narrow": Profile(256, 0.2, 0.01),
    "satellite": Profile(512, 1.2, 0.02),
    "unlimited": Profile(float("inf"), 0, 0),
}


class Uplink:
    """A modem's queue. Each end of a path adds a quarter of its round trip to each packet."""

    def __init__(self, profile: Profile, seed: int) -> None:
        self.profile, self.generator, self.idle_time_s = profile, random.Random(seed), 0.0

    def queue_packet(self, byte_count: int, now_s: float) -> bool:
        """Returns false if the queue is full."""
        if self.idle_time_s > now_s + MODEM_QUEUE_S:
            return False
        duration_s = byte_count / (125 * self.profile.uplink_kbit)
        self.idle_time_s = max(self.idle_time_s, now_s) + duration_s
        return True

    def draw_arrival_s(self, target: Profile) -> float | None:
        """Returns when the last queued packet reaches `target`, or `None` if it is lost."""
        if self.generator.random() < max(self.profile.loss, target.loss):
            return None
        return self.idle_time_s + (self.profile.round_trip_s + target.round_trip_s) / 4


def open_tun_device(name: str) -> int:
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN | IFF_NO_PI))
    return device


class Network:
    """One host per profile, and a last one, the office, for the sensors and the readers."""

    def __init__(self, station_profiles: list[Profile], mtu: int) -> None:
        self.profiles = [*station_profiles, PROFILES["unlimited"]]
        self.office = len(station_profiles)
        self.mtu = mtu
        host_count = len(self.profiles)
        self.prefix = f"field{os.getpid()}"
        self.is_offline = multiprocessing.RawArray("b", host_count)
        self.is_unlimited = multiprocessing.RawValue("b", False)
        # IP bytes, indexed by `source * host_count + target`. Lost packets are included.
        self.byte_counts = multiprocessing.RawArray("q", host_count * host_count)
        self.devices: list[int] = []
        self.forwarders: list[multiprocessing.Process] = []

    def start(self) -> None:
        air = f"{self.prefix}-air"
        self.run_ip(f"netns add {air}", f"-n {air} link add air up type bridge")
        for host in range(len(self.profiles)):
            namespace, name = f"{self.prefix}-{host}", f"f{os.getpid()}-{host}"
            self.devices.append(open_tun_device(name))
            self.run_ip(
                f"netns add {namespace}",
                f"link set {name} netns {namespace} mtu {self.mtu} txqueuelen 10000 up",
                f"-n {namespace} link set lo up",
                f"-n {namespace} address add {BACKHAUL_NETWORK + host}/16 dev {name}",
                f"-n {namespace} link add radio type veth peer name r{host} netns {air}",
                # The counters would take a segmented send for one datagram.
                f"-n {namespace} link set radio gso_max_segs 1 up",
                f"-n {namespace} address add {RADIO_NETWORK + host}/16 dev radio",
                f"-n {air} link set r{host} master air up",
            )
        for first_host in range(0, len(self.devices), HOSTS_PER_FORWARDER):
            self.forwarders.append(
                multiprocessing.Process(target=self.forward_packets, args=(first_host,))
            )
            self.forwarders[-1].start()

    def close(self) -> None:
        for forwarder in self.forwarders:
            forwarder.kill()
        for suffix in ["air", *range(len(self.devices))]:
            subprocess.run(["ip", "netns", "delete", f"{self.prefix}-{suffix}"], check=False)

    @staticmethod
    def run_ip(*commands: str) -> None:
        for command in commands:
            subprocess.run(["ip", *command.split()], check=True)

    def get_command_prefix(self, host: int) -> list[str]:
        return ["ip", "netns", "exec", f"{self.prefix}-{host}"]

    def count_bytes(self, sources: range, targets: range) -> int:
        rows = (source * len(self.profiles) for source in sources)
        return sum(sum(self.byte_counts[row + targets.start : row + targets.stop]) for row in rows)

    def count_radio_traffic(self) -> tuple[int, int]:
        """Returns the payload bytes in both directions, and the datagrams that stations sent."""
        names = ["tx_bytes", "rx_bytes", "tx_packets", "rx_packets"]
        paths = [f"/sys/class/net/radio/statistics/{name}" for name in names]
        output = subprocess.check_output([*self.get_command_prefix(self.office), "cat", *paths])
        sent_bytes, received_bytes, sent_count, received_count = map(int, output.split())
        header_bytes = ETHERNET_IP_UDP_HEADER_BYTES * (sent_count + received_count)
        return sent_bytes + received_bytes - header_bytes, received_count

    def forward_packets(self, first_host: int) -> None:
        os.nice(-10)
        sequence, selector = itertools.count(), selectors.DefaultSelector()
        for host, device in list(enumerate(self.devices))[first_host:][:HOSTS_PER_FORWARDER]:
            selector.register(device, selectors.EVENT_READ, host)
        uplinks = [Uplink(profile, host) for host, profile in enumerate(self.profiles)]
        arrivals: list[tuple[float, int, int, bytes]] = []
        while True:
            for key, _ in selector.select(arrivals[0][0] - time.monotonic() if arrivals else None):
                packet, source, now_s = os.read(key.fd, 1 << 16), key.data, time.monotonic()
                target = int.from_bytes(packet[16:20]) - int(BACKHAUL_NETWORK)
                if packet[0] >> 4 != 4 or not 0 <= target < len(self.profiles):
                    continue
                if self.is_offline[source] or self.is_offline[target]:
                    continue
                arrival_s: float | None = now_s
                if not self.is_unlimited.value:
                    if not uplinks[source].queue_packet(len(packet), now_s):
                        continue
                    arrival_s = uplinks[source].draw_arrival_s(self.profiles[target])
                self.byte_counts[source * len(self.profiles) + target] += len(packet)
                if arrival_s is not None:
                    heapq.heappush(arrivals, (arrival_s, next(sequence), target, packet))
            while arrivals and arrivals[0][0] <= time.monotonic():
                *_, target, packet = heapq.heappop(arrivals)
                os.write(self.devices[target], packet)
