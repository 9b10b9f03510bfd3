"""A counter's exhibit of release 0.4.0 must be accepted if its total stands.

Needs libfaketime and $PASTNET_PREVIOUS_BINARY. The first argument names one of the check functions.
"""

import os
import sys
import tempfile

from dated_readings import create_cluster
from exhibit_helpers import get_last_line, get_total, run_verifier
from harness import BINARY, check_condition, format_time, parse_time_ms, run_main

IS_CONTROL = "control" in sys.argv[1:]
START_S = parse_time_ms("2026-07-06T00:00:00Z") // 1000
OPTIONS = ("--site", "pump", "--kind", "counter", "--time-zone", "UTC")
OPTIONS += ("--from", "2026-07-08", "--to", "2026-07-09")


def create_upgraded_cluster(values_by_hour):
    """Returns a cluster of the present binary, with `exhibit` of the earlier one."""
    with tempfile.TemporaryDirectory() as directory:
        paths = directory + "/sensors.csv", directory + "/readings.csv"
        with open(paths[0], "w") as table:
            table.write("id,site,variables,units,sample period\npump,pump,volume,m3,1h\n")
        with open(paths[1], "w") as table:
            table.write("sensor,time,value\n")
            for hour, value in values_by_hour.items():
                table.write(f"pump,{format_time(START_S + 3600 * hour)},{value}\n")
        cluster = create_cluster(*paths, binary=os.environ["PASTNET_PREVIOUS_BINARY"])
    cluster.run_command("exhibit", "--output", "exhibit", "--total", "volume", *OPTIONS)
    cluster.stop_stations()
    cluster.binary = BINARY
    cluster.start_stations()
    return cluster


def check_silence_in_margin():
    """The period has one batch. A day later, 6 readings are missing. control: none is."""
    hours = (hour for hour in range(144) if IS_CONTROL or not 94 <= hour < 100)
    cluster = create_upgraded_cluster({hour: 81000 + 300 * (hour > 70) for hour in hours})
    row = get_total(cluster, "--variable", "volume", *OPTIONS)
    if (row["total"], row["coverage"]) != ("300.000000", "1.000000"):
        raise RuntimeError(f"expected a present total of 300 m3, got {row}")
    result = run_verifier(cluster, "exhibit")
    check_condition(result.returncode == 0, f"exit {result.returncode}: {get_last_line(result)}")


run_main(globals()["check_" + sys.argv[1]])
