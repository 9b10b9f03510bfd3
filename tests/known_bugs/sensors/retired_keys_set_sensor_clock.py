"""The keys of retired stations, with `k` captured ones, must not give an unopened sensor a false ack or a false time.

The sensor is jammed while three stations are replaced. The attacker has their slot secrets and those of two members. It
answers the sensor's frames itself, with a time that is CLOCK_SHIFT_S behind, and then lets the rekey messages through, but no
ack. All stations run unchanged. With `control`, the sensor is not jammed during the replacements.
With `found`, the three are dead stations of other hosts, whose disks nobody erases, and only the time is checked.
 Only this test's own deployment is addressed.
"""

import glob
import os
import struct
import sys
import time

import blake3

from device import Device
from frame_cipher import decrypt_request, derive_value_key
from harness import IS_CONTROL, STATIONS, Cluster, check_condition, parse_time_ms, run_main
from scripted_sensor import compute_hash

SENSOR = bytes(4)
CLOCK_SHIFT_S = 20
REKEY_MESSAGE_TYPES = (0x73, 0x76)
ARE_DISKS_FOUND = "found" in sys.argv[1:]


class AttackedDevice(Device):
    value_key = None
    # By slot, while the attacker answers instead of the cell.
    forging_keys = None
    forged_acks = ()
    drops_acks = False

    def send_packet(self, packet):
        if not self.forging_keys:
            return super().send_packet(packet)
        body = decrypt_request(self.value_key, packet[:-4])
        if body is None:
            return None
        stated_ms, shares = int((time.time() - CLOCK_SHIFT_S) * 10) * 100, 0
        short_digest = len(body) < 64 and blake3.blake3(
            body.ljust(63, b"\0") + bytes([len(body)]), key=b"pastnet short frame digest, v. 1"
        )
        digest = (short_digest or blake3.blake3(body)).digest()[:16]
        for key in self.forging_keys.values():
            shares ^= int.from_bytes(
                compute_hash(key, 4, digest + struct.pack("<Q", stated_ms))[:8], "little"
            )
        slots = sum(1 << slot for slot in self.forging_keys)
        self.forged_acks += (
            b"\x70"
            + SENSOR
            + packet[-4:]
            + (stated_ms // 100).to_bytes(5, "little")
            + struct.pack("<HQ", slots, shares),
        )

    def receive_replies(self):
        acks, self.forged_acks = self.forged_acks, ()
        for ack in acks:
            self.handle_reply(ack)
        super().receive_replies()

    def handle_reply(self, reply):
        if not self.drops_acks or reply[0] in REKEY_MESSAGE_TYPES:
            super().handle_reply(reply)


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        1,
        "--sample-period",
        "3s",
        "--window-length",
        1,
        "--testimony-interval",
        "1s",
        "--audible-stations",
        7,
    )
    cluster.run_command("up", "--no-gateway")
    device = AttackedDevice(cluster, "sensor-0")
    if not device.run_until(lambda: device.acked, 60):
        raise RuntimeError("no reading was acked")
    link_keys = {}
    for station in STATIONS[:5]:
        (path,) = glob.glob(cluster.get_station_path(station, "keys/slot-*"))
        slot, slot_secret = int(os.path.basename(path).split("-")[2]), open(path, "rb").read()[1:]
        link_keys[slot] = compute_hash(slot_secret, 6, SENSOR)[:16]
    device.value_key = derive_value_key(cluster, slot, slot_secret, SENSOR)
    device.is_jammed = not IS_CONTROL
    for station in STATIONS[:3]:
        if ARE_DISKS_FOUND:
            cluster.stop_stations(station)
            cluster.run_command("export-station", "--id", station, "--output", f"disk-{station}")
        device.run_during_replacement(station)
    device.run_for(8)
    device.is_jammed, device.forging_keys = True, link_keys
    device.run_for(CLOCK_SHIFT_S + 15)
    device.is_jammed, device.forging_keys, device.drops_acks = False, None, True
    device.run_for(45)
    device.drops_acks = False
    if not device.drain_buffer(100):
        raise RuntimeError("the sensor did not drain")
    time.sleep(10)
    code, rows = cluster.query_rows()
    if code:
        raise RuntimeError(cluster.last_error)
    lost = set(device.acked) - {int(row["index"]) for row in rows}
    check_condition(
        ARE_DISKS_FOUND or not lost,
        f"{len(lost)} of {len(device.acked)} acked readings are on no station",
    )
    errors = [
        (
            round(device.taken[int(row["index"])] * 1000) - parse_time_ms(row["timestamp"]),
            int(row["clock_error_ms"]),
        )
        for row in rows
        if row["verdict"] == "verified"
    ]
    if not errors:
        raise RuntimeError("no reading is verified")
    wrong = [pair for pair in errors if abs(pair[0]) > pair[1]]
    check_condition(
        not wrong,
        f"{len(wrong)} of {len(errors)} verified timestamps are outside their clock error; (error, bound) in ms: {wrong[:3]}",
    )


run_main(main)
