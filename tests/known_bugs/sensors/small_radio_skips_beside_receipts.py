"""A sensor with a 51-byte radio must skip no sample while stations spool its fragmented frames.

The sensors hear three relays outside their cell, whose members are down for OUTAGE_S, which outlasts the buffer.
control: the radio has no size limit.
members: the sensors hear three surviving members instead. $SAMPLE_PERIOD and $OUTAGE_S override the defaults.
released: the sensors are those of $PASTNET_PREVIOUS_BINARY.
"""

import json
import os
import sys
import tempfile
import time

from harness import (
    BINARY,
    IS_CONTROL,
    Cluster,
    check_condition,
    get_firmware_binary,
    get_previous_binary,
    log_message,
    run_main,
)

SAMPLE_PERIOD = os.environ.get("SAMPLE_PERIOD", "1s")
OUTAGE_S = int(os.environ.get("OUTAGE_S", "120"))


def start_cluster(audible_stations):
    """Returns the cluster and the members of its cell."""
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as table:
        table.write("id,site,variables,units,sample period,audible stations\n")
        for index in range(4):
            table.write(f"sensor-{index},site-{index},discharge,m3/s,")
            table.write(f"{SAMPLE_PERIOD},{';'.join(audible_stations)}\n")
        table.flush()
        options = "--stations", 10, "--sensors-file", table.name, "--window-length", 1
        # An earlier release cannot read the registry of this one.
        binary = get_firmware_binary()
        cluster = Cluster(*options, binary=binary)
    cluster.binary = BINARY
    cluster.run_command("up", "--no-gateway")
    return cluster, cluster.get_status()["cells"][0]["stations"]


def main():
    has_members = "members" in sys.argv[1:]
    audible_stations = [f"station-{index}" for index in ((1, 2, 3) if has_members else (0, 5, 8))]
    cluster, members = start_cluster(audible_stations)
    if any((station in members) != has_members for station in audible_stations):
        raise RuntimeError(f"unexpected members {members}")
    options = [] if IS_CONTROL else ["--max-frame-bytes", 51]
    station_binary = cluster.binary
    if "released" in sys.argv[1:]:
        cluster.binary = get_previous_binary()
    fleet = cluster.start_fleet("--duration", f"{OUTAGE_S + 25}s", "--json", *options)
    cluster.binary = station_binary
    time.sleep(20)
    stopped = [station for station in members if station not in audible_stations]
    cluster.kill_stations(*stopped)
    time.sleep(OUTAGE_S)
    cluster.start_stations(*stopped)
    fleet.wait()
    with open(fleet.log_path) as log:
        totals = next(json.loads(line) for line in log if line.startswith("{"))
    log_message(totals)
    skipped_count = next(count for name, count in totals.items() if "skipped" in name)
    check_condition(skipped_count == 0, f"{skipped_count} samples are skipped")


run_main(main)
