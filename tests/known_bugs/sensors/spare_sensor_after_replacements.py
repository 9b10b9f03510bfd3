"""The readings of a spare sensor that was added after four replacements, and first runs after a fifth, must verify.

With `released`, release 0.4.0 makes those changes and runs the sensor, and the stations are upgraded before it runs.
control: there is no fifth replacement.
"""

from clusters import SENSOR_TABLE_HEADER
from commands import check_acked_verified, replace_stations
from harness import (
    BINARY,
    IS_CONTROL,
    STATIONS,
    Cluster,
    get_firmware_binary,
    run_main,
    write_temporary_table,
)


def main():
    options = "--stations=7", "--sensors=1", "--audible-stations=7", "--testimony-interval=500ms"
    cluster = Cluster(*options, "--seal-interval=5s", binary=get_firmware_binary())
    cluster.run_command("up", "--no-gateway")
    replace_stations(cluster, STATIONS[:4])
    table = write_temporary_table(SENSOR_TABLE_HEADER + "spare,weir,stage,m,1s\n")
    cluster.run_command("add", "--sensors-file", table)
    replace_stations(cluster, [] if IS_CONTROL else STATIONS[4:5])
    cluster.run_command("down")
    cluster.binary = BINARY
    cluster.run_command("up", "--no-gateway")
    arguments = "--id=spare", "--history", cluster.history, "--duration=40s"
    cluster.run_command("sensor", *arguments, binary=get_firmware_binary())
    check_acked_verified(cluster)


run_main(main)
