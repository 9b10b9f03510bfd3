"""The readings of a jam that starts before an ack has proved the sensor's time must verify.

The sensor misses three replacements, and is jammed again after its third rekey message. With `new`, it is
jammed from its first start instead, until it has waited 8 minutes and taken readings. With `control`,
it gets acks before that jam.
"""

import sys

from device import Device
from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    count_verdicts,
    get_verified_keys,
    require_condition,
    run_main,
    wait_until,
)

VALUE_REKEY_MESSAGE = 0x76
JAMMED_READING_COUNT = 15


class RekeyingDevice(Device):
    drops_acks = False

    def handle_reply(self, reply):
        if not self.drops_acks or reply[0] == VALUE_REKEY_MESSAGE:
            super().handle_reply(reply)

    def count_rekey_messages(self):
        return len({reply for _, reply in self.replies if reply[0] == VALUE_REKEY_MESSAGE})


def main():
    cluster = Cluster(
        *("--stations", 7, "--sensors", 1, "--sample-period", "3s", "--audible-stations", 7),
        *("--testimony-interval", "1s"),
    )
    cluster.run_command("up", "--no-gateway")
    device = RekeyingDevice(cluster, "sensor-0")
    if "new" not in sys.argv[1:]:
        require_condition(device.run_until(lambda: device.acked, 60), "no reading was acked")
        device.is_jammed = True
        for station in STATIONS[:3]:
            device.run_during_replacement(station)
        device.is_jammed, device.drops_acks = False, True
        is_rekeyed = device.run_until(lambda: device.count_rekey_messages() == 3, 120)
        require_condition(is_rekeyed, "the sensor did not get 3 rekey messages")
    if IS_CONTROL:
        device.drops_acks, acked_count = False, len(device.acked)
        is_acked = device.run_until(lambda: len(device.acked) > acked_count, 120)
        require_condition(is_acked, "no reading was acked before the jam")
    device.is_jammed, expected_count = True, len(device.taken) + JAMMED_READING_COUNT
    has_readings = device.run_until(lambda: len(device.taken) >= expected_count, 720)
    require_condition(has_readings, "the jammed sensor took too few readings")
    device.is_jammed, device.drops_acks = False, False
    device.run_for(20)
    require_condition(device.drain_buffer(100), "the sensor did not drain")

    def list_unverified_indices():
        verified_indices = {key[1] for key in get_verified_keys(cluster.query_rows()[1])}
        return sorted(device.taken.keys() - verified_indices)

    wait_until(lambda: not list_unverified_indices(), 60)
    indices, verdicts = list_unverified_indices(), count_verdicts(cluster.query_rows()[1])
    check_condition(not indices, f"unverified indices: {indices}; rows: {verdicts}")


run_main(main)
