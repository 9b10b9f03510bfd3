"""A frame with a corrupt link tag must not displace its intact retransmission in a relay's spool.

Three members are down for FAULT_S, while the radio corrupts the last byte of a tenth of the frames. No reply is altered.
control: the radio drops those frames instead.
"""

import random
import sys

from device import Device
from harness import (
    Cluster,
    check_condition,
    count_verdicts,
    create_sensors_file,
    log_message,
    run_main,
    wait_until,
)

FAULT_S = 130


def invert_byte(data, index):
    altered = bytearray(data)
    altered[index] ^= 0xFF
    return bytes(altered)


class ProxiedDevice(Device):
    is_altering = False

    def send_packet(self, packet):
        if not self.is_altering or random.random() >= 0.1:
            super().send_packet(packet)
        elif "control" not in sys.argv:
            super().send_packet(invert_byte(packet, -1))


def count_spooled_frames(cluster):
    text = cluster.run_command("status", "--json", check=False).stdout
    return sum(
        int(part.split(",")[0].strip(" :}\n")) for part in text.split('"spooled_frames"')[1:]
    )


def main():
    table = create_sensors_file(["1s"])
    cluster = Cluster("--stations", 7, "--sensors-file", table, "--window-length", 1)
    cluster.run_command("up", "--no-gateway")
    device = ProxiedDevice(cluster, "sensor-0")
    device.run_for(8)
    stopped = ["station-4", "station-5", "station-6"]
    cluster.kill_stations(*stopped)
    device.is_altering = True
    device.run_for(FAULT_S)
    device.is_altering = False
    log_message("replies by length:", sorted({len(reply) for _, reply in device.replies}))
    cluster.start_stations(*stopped)
    device.run_for(8)
    if not device.drain_buffer(60):
        raise RuntimeError("the sensor's buffer did not drain")

    def list_lost_indices():
        code, rows = cluster.query_rows()
        log_message("query exit code", code, count_verdicts(rows))
        return sorted(set(device.taken) - {int(row["index"]) for row in rows})

    wait_until(lambda: not list_lost_indices(), 30, 10)
    lost = list_lost_indices()
    log_message("skipped:", device.skipped_count, "spooled:", count_spooled_frames(cluster))
    check_condition(not lost, f"{len(lost)} of {len(device.taken)} readings are lost: {lost}")


run_main(main)
