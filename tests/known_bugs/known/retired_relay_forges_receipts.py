"""After `declare --station` and `replace-station`, a retired relay's `custody-keys` file must not make a sensor lose readings.

docs/threat-model.md names `replace-station` as the remedy for a captured relay. A UDP proxy carries the radio. During a jam it drops every frame,
and answers with receipts that it tags with the keys in a copy of the retired relay's file.
control: the same receipts under keys of zeros. Needs `unshare`, `ip` and `pip install blake3`.
"""

import os
import select
import socket
import subprocess
import sys
import threading
import time

import blake3

from harness import (
    BINARY,
    Cluster,
    check_condition,
    count_verdicts,
    format_time,
    get_row_key,
    get_verified_keys,
    log_message,
    read_history,
    run_main,
    wait_until,
)
from known_helpers import IS_CONTROL

JAM_S = 60
CUSTODY_KEYS = {}
NAMESPACE_PROGRAM = """
import os, socket, subprocess, sys
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
radios = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in sys.argv[2].split()]
for radio, address in zip(radios, sys.argv[2].split()):
    radio.bind((address.split(":")[0], int(address.split(":")[1])))
socket.send_fds(socket.socket(fileno=int(sys.argv[1])), [b"."], [radio.fileno() for radio in radios])
os.execv(sys.argv[3], sys.argv[3:])
"""


def create_receipt(frame):
    if frame[0] >> 4 & 3 == 2:
        sensor = frame[1:5]
    else:
        header = int.from_bytes(frame[1:11], "little")
        sensor = ((header & 511) << 20 | header >> 9 & 8191).to_bytes(4, "little")
    slot, key = CUSTODY_KEYS[int.from_bytes(sensor, "little")]
    body = frame[:-4]
    if len(body) < 64:
        padded = body.ljust(63, b"\0") + bytes([len(body)])
        digest = blake3.blake3(padded, key=b"pastnet short frame digest, v. 1").digest()
    else:
        digest = blake3.blake3(body).digest()
    padded_key = (b"" if IS_CONTROL else key).ljust(32, b"\0")
    message = (padded_key + b"\x11" + digest[:16] + frame[-4:]).ljust(64, b"\0")
    tag = blake3.blake3(message, key=b"pastnet radio protocol version 1").digest()[:4]
    return b"\x75" + sensor + frame[-4:] + bytes([slot]) + tag


def read_custody_keys(path):
    """Returns {sensor: (slot, key)}, with the last key of each sensor. All varints of this deployment have one byte."""
    data = iter(open(path, "rb").read()[1:] if os.path.exists(path) else bytes(1))
    keys = {}
    for _ in range(next(data)):
        sensor = next(data)
        for _ in range(next(data)):
            _member, slot = next(data), next(data)
            keys[sensor] = slot, bytes(next(data) for _ in range(16))
    return keys


class RadioProxy(threading.Thread):
    is_jammed, receipt_count = False, 0

    def __init__(self, radios):
        super().__init__(daemon=True)
        self.radios, self.upstreams, self.routes = radios, {}, {}

    def run(self):
        while True:
            for source in select.select([*self.radios, *self.routes], [], [], 0.1)[0]:
                datagram, address = source.recvfrom(2048)
                if source in self.routes:
                    if not self.is_jammed:
                        self.routes[source][0].sendto(datagram, self.routes[source][1])
                elif not self.is_jammed:
                    if (source, address) not in self.upstreams:
                        self.upstreams[source, address] = socket.socket(
                            socket.AF_INET, socket.SOCK_DGRAM
                        )
                        self.routes[self.upstreams[source, address]] = source, address
                    self.upstreams[source, address].sendto(datagram, source.getsockname())
                else:
                    source.sendto(create_receipt(datagram), address)
                    self.receipt_count += 1


def main():
    cluster = Cluster(
        *("--stations", 8, "--sensors", 3, "--audible-stations", 8),
        *("--sample-period", "200ms", "--testimony-interval", "1s"),
    )
    cluster.run_command("up", "--no-gateway")
    first_fleet = cluster.start_command("fleet")
    path = cluster.get_station_path("station-7", "data/custody-keys")
    if not wait_until(lambda: len(read_custody_keys(path)) == 3, 90):
        raise RuntimeError("station-7 has stored fewer than 3 custody keys")
    CUSTODY_KEYS.update(read_custody_keys(path))
    first_fleet.terminate()
    first_fleet.wait()
    confirmation = "--reason", "captured", "--yes"
    at = format_time(time.time())
    cluster.run_command("declare", "--station", "station-7", "--at", at, *confirmation)
    cluster.run_command("replace-station", "--id", "station-7", *confirmation)
    cluster.run_command("up", "--no-gateway")
    stations = next(record["stations"] for record in cluster.read_records() if "stations" in record)
    addresses = [station["radio_address"] for station in stations]
    parent_end, child_end = socket.socketpair()
    fleet = subprocess.Popen(
        [
            "unshare",
            "--map-root-user",
            "--net",
            sys.executable,
            "-c",
            NAMESPACE_PROGRAM,
            str(child_end.fileno()),
            " ".join(addresses),
            BINARY,
            "fleet",
            "--history",
            cluster.history,
            "--duration",
            f"{JAM_S + 30}s",
            "--drain-timeout",
            "90s",
        ],
        env=cluster.create_environment(),
        pass_fds=[child_end.fileno()],
    )
    cluster.children.append(fleet)
    parent_end.settimeout(20)
    proxy = RadioProxy(
        [
            socket.socket(fileno=descriptor)
            for descriptor in socket.recv_fds(parent_end, 1, len(addresses))[1]
        ]
    )
    proxy.start()
    if not wait_until(lambda: len(read_history(cluster.history)[1]) > 60, 40):
        raise RuntimeError("fewer than 60 acks before the jam")
    proxy.is_jammed = True
    time.sleep(JAM_S)
    proxy.is_jammed = False
    log_message("fleet exits", fleet.wait(), "after", proxy.receipt_count, "forged receipts")
    cluster.wait_until_verified(30)
    taken, acked = read_history(cluster.history)
    rows = cluster.query_rows()[1]
    lost, unverified = (
        set(taken) - set(map(get_row_key, rows)),
        set(acked) - get_verified_keys(rows),
    )
    log_message(len(taken), "taken,", len(acked), "acked; verdicts", count_verdicts(rows))
    check_condition(not lost, f"{len(lost)} readings with an index are in no answer")
    check_condition(not unverified, f"{len(unverified)} acked readings are not verified")


run_main(main)
