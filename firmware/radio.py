"""The radios behind `bridge.py`: plain UDP, and emulated LoRa concentrators.

The concentrator follows Semtech's PROTOCOL.TXT and shares no code with the station. It raises an
error if a station asks for a transmission that a real one would refuse or the sensor would miss.
"""

import base64
import json
import os
import random
import socket
import time
from dataclasses import dataclass
from math import ceil, inf

Address = tuple[str, int]

PROTOCOL_VERSION = 2
PUSH_DATA, PUSH_ACK, PULL_DATA, PULL_RESP, PULL_ACK, TX_ACK = range(6)
KEEPALIVE_S = 5
SPREADING_FACTOR = 7
# The powers of the stock SX1301 table. It refuses any other.
POWER_TABLE_DBM = (-6, -3, 0, 3, 6, 10, 11, 12, 13, 14, 16, 20, 23, 25, 26, 27)
MAX_PACKET_BYTES = 51
# A packet of `MAX_PACKET_BYTES` at 125 kHz, and the time that the sensor listens after one.
MAX_FOLLOWING_DELAY_US = 103_000 + 200_000
COUNTER_MODULUS = 1 << 32


@dataclass(frozen=True)
class Region:
    """The rules of one region, for the eight channels that a concentrator receives."""

    # The first window's frequency by the uplink's.
    first_windows_mhz: dict[float, float]
    second_window_mhz: float
    downlink_bandwidth_khz: int
    # As EIRP, in the first and in the second window.
    max_powers_dbm: tuple[int, int]
    max_dwell_time_ms: float


def create_hopping_region(lowest_uplink_mhz: float) -> Region:
    """Returns US915 or AU915, on the channels 8 to 15."""
    windows = {
        round(lowest_uplink_mhz + 0.2 * channel, 1): round(923.3 + 0.6 * (channel % 8), 1)
        for channel in range(8, 16)
    }
    return Region(windows, 923.3, 500, (30, 30), 400)


EU868_CHANNELS_MHZ = (867.1, 867.3, 867.5, 867.7, 867.9, 868.1, 868.3, 868.5)
REGIONS = {
    "EU868": Region({mhz: mhz for mhz in EU868_CHANNELS_MHZ}, 869.525, 125, (16, 27), inf),
    "US915": create_hopping_region(902.3),
    "AU915": create_hopping_region(915.2),
}


def compute_airtime_ms(byte_count: int, bandwidth_khz: int) -> float:
    """Follows the formula of the SX1276 data sheet, for coding rate 4/5 with a header and a CRC."""
    blocks = ceil((8 * byte_count - 4 * SPREADING_FACTOR + 44) / (4 * SPREADING_FACTOR))
    return (12.25 + 8 + 5 * blocks) * (1 << SPREADING_FACTOR) / bandwidth_khz


def open_socket(address: Address) -> socket.socket:
    connection = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    connection.connect(address)
    connection.setblocking(False)
    return connection


def receive_datagrams(connection: socket.socket) -> list[bytes]:
    datagrams = []
    try:
        while True:
            datagrams.append(connection.recv(2048))
    except (BlockingIOError, ConnectionRefusedError):
        return datagrams


class UdpRadio:
    """One station's radio address, with each packet as a datagram."""

    def __init__(self, address: Address) -> None:
        self.sockets = [open_socket(address)]

    def send_packet(self, packet: bytes) -> None:
        self.sockets[0].send(packet)

    def poll_packets(self) -> list[bytes]:
        return receive_datagrams(self.sockets[0])


class Concentrator:
    """A packet forwarder with separate upstream and downstream sockets, as Semtech's has."""

    def __init__(self, address: Address, region: Region, antenna_gain_dbi: int) -> None:
        self.region, self.antenna_gain_dbi = region, antenna_gain_dbi
        self.sockets = [open_socket(address), open_socket(address)]
        self.identifier = os.urandom(8)
        # The counter wraps 20 s into the run.
        self.start_s = time.monotonic() - (COUNTER_MODULUS - 20_000_000) / 1e6
        self.unacked_headers: set[bytes] = set()
        # The power limit by the counter value and frequency of each receive window.
        self.windows: dict[tuple[int, float], int] = {}
        self.max_power_dbm = 0
        self.last_transmission: tuple[int, float] | None = None
        self.scheduled_packets: list[tuple[float, bytes]] = []
        self.next_pull_s = 0.0

    def read_counter(self) -> int:
        return round((time.monotonic() - self.start_s) * 1e6) % COUNTER_MODULUS

    def send_request(self, kind: int, ack_kind: int, body: bytes = b"") -> None:
        prefix = bytes([PROTOCOL_VERSION]) + os.urandom(2)
        self.unacked_headers.add(prefix + bytes([ack_kind]))
        self.sockets[kind == PULL_DATA].send(prefix + bytes([kind]) + self.identifier + body)

    def send_packet(self, packet: bytes) -> None:
        region = self.region
        is_too_long = compute_airtime_ms(len(packet), 125) > region.max_dwell_time_ms
        if len(packet) > MAX_PACKET_BYTES or is_too_long:
            raise ValueError(f"the sensor sent {len(packet)} bytes")
        counter, frequency = self.read_counter(), random.choice(list(region.first_windows_mhz))
        for index, mhz in enumerate(
            [region.first_windows_mhz[frequency], region.second_window_mhz]
        ):
            start = (counter + (5 + index) * 1_000_000) % COUNTER_MODULUS
            self.windows[start, mhz] = region.max_powers_dbm[index]
        received = {
            **{"tmst": counter, "chan": 0, "rfch": 0, "freq": frequency, "stat": 1},
            **{"modu": "LORA", "datr": f"SF{SPREADING_FACTOR}BW125", "codr": "4/5", "rssi": -90},
            **{"size": len(packet), "data": base64.b64encode(packet).decode()},
        }
        self.send_request(PUSH_DATA, PUSH_ACK, json.dumps({"rxpk": [received]}).encode())

    def schedule_transmission(self, body: bytes) -> str:
        """Returns the error of the TX_ACK."""
        request = json.loads(body)["txpk"]
        packet = base64.b64decode(request["data"])
        transmission = counter, frequency = request["tmst"], request["freq"]
        is_following = self.last_transmission is not None and (
            frequency == self.last_transmission[1]
            and (counter - self.last_transmission[0]) % COUNTER_MODULUS <= MAX_FOLLOWING_DELAY_US
        )
        self.max_power_dbm = self.windows.get(transmission, self.max_power_dbm)
        bandwidth_khz = self.region.downlink_bandwidth_khz
        data_rate = f"SF{SPREADING_FACTOR}BW{bandwidth_khz}"
        if not (
            (transmission in self.windows or is_following)
            and (request["modu"], request["datr"], request["codr"]) == ("LORA", data_rate, "4/5")
            and request["ipol"]
            and not request.get("imme")
            and request["powe"] <= self.max_power_dbm
            and compute_airtime_ms(len(packet), bandwidth_khz) <= self.region.max_dwell_time_ms
            and request["size"] == len(packet) <= MAX_PACKET_BYTES
        ):
            raise ValueError(f"the sensor cannot receive {request}")
        if request["powe"] - self.antenna_gain_dbi not in POWER_TABLE_DBM:
            return "TX_POWER"
        delay_us = (counter - self.read_counter()) % COUNTER_MODULUS
        if delay_us > COUNTER_MODULUS // 2:
            return "TOO_LATE"
        self.last_transmission = transmission
        self.scheduled_packets.append((time.monotonic() + delay_us / 1e6, packet))
        return "NONE"

    def poll_packets(self) -> list[bytes]:
        now_s = time.monotonic()
        if now_s >= self.next_pull_s:
            self.next_pull_s = now_s + KEEPALIVE_S
            self.send_request(PULL_DATA, PULL_ACK)
        for datagram in receive_datagrams(self.sockets[0]):
            self.unacked_headers.remove(datagram)
        for datagram in receive_datagrams(self.sockets[1]):
            if datagram[3] != PULL_RESP:
                self.unacked_headers.remove(datagram)
                continue
            report = json.dumps({"txpk_ack": {"error": self.schedule_transmission(datagram[4:])}})
            self.sockets[1].send(datagram[:3] + bytes([TX_ACK]) + self.identifier + report.encode())
        packets = [packet for due_s, packet in self.scheduled_packets if due_s <= now_s]
        self.scheduled_packets = [entry for entry in self.scheduled_packets if entry[0] > now_s]
        return packets
