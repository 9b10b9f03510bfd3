"""The readings of a spare sensor that was added after four replacements, and first runs after a fifth, must verify.

With `released`, release 0.4.0 makes the four replacements, adds the sensor and is its firmware. The cell is upgraded before the
fifth. control: there is no fifth replacement.
"""

from clusters import SENSOR_TABLE_HEADER
from commands import replace_stations
from device import Device
from harness import (
    BINARY,
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    get_firmware_binary,
    get_verified_keys,
    require_condition,
    run_main,
    wait_until,
    write_temporary_table,
)

READING_COUNT = 20


def main():
    options = "--stations=7", "--sensors=1", "--sample-period=1s", "--audible-stations=7"
    intervals = "--testimony-interval=500ms", "--seal-interval=5s"
    cluster = Cluster(*options, *intervals, binary=get_firmware_binary())
    cluster.run_command("up", "--no-gateway")
    replace_stations(cluster, STATIONS[:4])
    table = write_temporary_table(SENSOR_TABLE_HEADER + "spare,weir,stage,m,1s\n")
    cluster.run_command("add", "--sensors-file", table, "--audible-stations=7")
    device = Device(cluster, "spare")
    cluster.run_command("down")
    cluster.binary = BINARY
    cluster.run_command("up", "--no-gateway")
    replace_stations(cluster, [] if IS_CONTROL else STATIONS[4:5])
    device.reset_device()
    has_readings = device.run_until(lambda: len(device.taken) >= READING_COUNT, 180)
    require_condition(has_readings and device.drain_buffer(120), "the readings were not acked")

    def list_unverified_indices():
        keys = get_verified_keys(cluster.query_rows("--sensor", "spare")[1])
        return sorted(device.taken.keys() - {key[1] for key in keys})

    wait_until(lambda: not list_unverified_indices(), 60, 3)
    indices = list_unverified_indices()
    require_condition(
        len(indices) < len(device.taken), f"no reading verifies: {cluster.last_error}"
    )
    check_condition(not indices, f"of {len(device.taken)} readings, {indices} are not verified")


run_main(main)
