"""A keyless proxy on the radio must not make new firmware drop readings that no station can save.

For FAULT_S the proxy inverts the last byte of each frame's link tag, and restores it in the replies. All stations run.
outage: three members that the sensor does not need as relays are also down meanwhile.
control: the proxy does not restore the byte in the replies.
"""

import sys

from device import Device
from harness import (
    IS_CONTROL,
    Cluster,
    check_condition,
    count_verdicts,
    create_sensors_file,
    log_message,
    run_main,
    wait_until,
)

FAULT_S = 110
RECEIPT_TAG_END = 8  # The index of the link tag's last byte in a reply.


def invert_byte(data, index):
    altered = bytearray(data)
    altered[index] ^= 0xFF
    return bytes(altered)


class ProxiedDevice(Device):
    is_altering = False

    def send_packet(self, packet):
        super().send_packet(invert_byte(packet, -1) if self.is_altering else packet)

    def handle_reply(self, reply):
        is_restored = self.is_altering and not IS_CONTROL
        super().handle_reply(invert_byte(reply, RECEIPT_TAG_END) if is_restored else reply)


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
    stopped = ["station-4", "station-5", "station-6"] if "outage" in sys.argv else []
    cluster.kill_stations(*stopped)
    device.is_altering = True
    device.run_for(FAULT_S)
    device.is_altering = False
    log_message("replies by length:", sorted({len(reply) for _, reply in device.replies}))
    if stopped:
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
