"""Custody receipts that no station sent must not make a sensor lose readings.

A UDP proxy carries the radio. During a jam it drops every frame, and answers with receipts made of the frame's own bytes, without a key.
delay: the sample period is 1 s, so no buffer fills; the backlog must be acked within MAX_DRAIN_S of the jam's end.
released: the sensors are those of $PASTNET_PREVIOUS_BINARY, which believe any receipt.
control: the same jam without receipts. Needs `unshare` and `ip`: the sensors run in a network namespace where the proxy has the radio addresses.
"""

import select
import socket
import subprocess
import sys
import threading
import time

from harness import (
    BINARY,
    IS_CONTROL,
    Cluster,
    check_condition,
    count_verdicts,
    get_firmware_binary,
    get_row_key,
    get_verified_keys,
    log_message,
    read_history,
    run_main,
    wait_until,
)
from scripted_sensor import create_receipt

JAM_S = 60
MAX_DRAIN_S = 30
FLEET_BINARY = get_firmware_binary()
NAMESPACE_PROGRAM = """
import os, socket, subprocess, sys
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
radios = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in sys.argv[2].split()]
for radio, address in zip(radios, sys.argv[2].split()):
    radio.bind((address.split(":")[0], int(address.split(":")[1])))
socket.send_fds(socket.socket(fileno=int(sys.argv[1])), [b"."], [radio.fileno() for radio in radios])
os.execv(sys.argv[3], sys.argv[3:])
"""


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
                elif not IS_CONTROL:
                    source.sendto(create_receipt(datagram), address)
                    self.receipt_count += 1


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        10 if "delay" in sys.argv else 3,
        "--sample-period",
        "1s" if "delay" in sys.argv else "200ms",
        "--testimony-interval",
        "1s",
        binary=FLEET_BINARY,
    )
    cluster.binary = BINARY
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
            FLEET_BINARY,
            "fleet",
            "--history",
            cluster.history,
            "--duration",
            f"{JAM_S + 50}s",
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
    proxy.is_jammed, jam_end_ms = False, time.time() * 1000
    log_message("fleet exits", fleet.wait(), "after", proxy.receipt_count, "forged receipts")
    cluster.wait_until_verified(30)
    taken, acked = read_history(cluster.history)
    rows = cluster.query_rows()[1]
    lost, unverified = (
        set(taken) - set(map(get_row_key, rows)),
        set(acked) - get_verified_keys(rows),
    )
    log_message(len(taken), "taken,", len(acked), "acked; verdicts", count_verdicts(rows))
    if "delay" in sys.argv:
        drain_s = (
            max(at_ms - jam_end_ms for key, at_ms in acked.items() if taken[key] < jam_end_ms)
            / 1000
        )
        check_condition(
            drain_s <= MAX_DRAIN_S,
            f"the last reading of the jam is acked {drain_s:.1f} s after its end",
        )
    check_condition(not lost, f"{len(lost)} readings with an index are in no answer")
    check_condition(not unverified, f"{len(unverified)} acked readings are not verified")


run_main(main)
