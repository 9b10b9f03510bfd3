"""An exhibit of release 0.4.0 is refused although the present rules give its total too.

Needs $PASTNET_PREVIOUS_BINARY. control: no rollover and no new register.
"""

import csv
import os
import sys
import tempfile

import harness
from dated_readings import create_cluster
from harness import BINARY, check_condition, format_time, parse_time_ms, run_main

IS_CONTROL = "control" in sys.argv[1:]
START_S = parse_time_ms("2026-07-06T00:00:00Z") // 1000
MODULUS = 1000000


def accumulate_flow(start_value, get_hourly_volume):
    values = [start_value]
    for hour in range(119):
        values.append(values[-1] + get_hourly_volume(hour % 24))
    return values


def create_earlier_cluster(cases):
    with tempfile.TemporaryDirectory() as directory:
        sensors_path, readings_path = directory + "/sensors.csv", directory + "/readings.csv"
        with open(sensors_path, "w") as file:
            file.write("id,site,variables,units,sample period,counter rollover\n")
            file.writelines(f"{site},{site},volume,m3,1h,{MODULUS}\n" for site in cases)
        with open(readings_path, "w") as file:
            file.write("sensor,time,value\n")
            for site, values in cases.items():
                file.writelines(
                    f"{site},{format_time(START_S + 3600 * hour)},{value % MODULUS}\n"
                    for hour, value in enumerate(values)
                )
        # create_cluster has no parameter for the binary.
        harness.Cluster.__init__.__kwdefaults__["binary"] = os.environ["PASTNET_PREVIOUS_BINARY"]
        return create_cluster(sensors_path, readings_path)


def main():
    first_value = 81000 if IS_CONTROL else 0
    new_values = accumulate_flow(first_value, lambda hour: 100 * (6 <= hour < 8))
    cluster = create_earlier_cluster(
        {
            "rollover": accumulate_flow(
                500000 if IS_CONTROL else MODULUS - 50, lambda hour: 100 * (hour == 6)
            ),
            "new-register": [81000] * 3 + new_values[3:],
        }
    )
    if not IS_CONTROL:
        options = ["--site", "new-register", "--variable", "volume", "--reason", "test", "--yes"]
        options += ["--from", "2026-07-06T02:30:00Z", "--last", 81000, "--first", 0]
        cluster.run_command("annotate", "--meter-change", *options)
    options = ["--total", "volume", "--kind", "counter", "--time-zone", "UTC"]
    options += ["--from", "2026-07-08", "--to", "2026-07-09"]
    sites = "rollover", "new-register"
    for site in sites:
        cluster.run_command("exhibit", "--output", site, "--site", site, *options)
    cluster.stop_stations()
    cluster.binary = BINARY
    cluster.start_stations()
    for site in sites:
        cluster.run_command("exhibit", "--output", site + "-present", "--site", site, *options)
        totals = []
        for name in site, site + "-present":
            with open(cluster.get_path(name, "totals.csv")) as file:
                row = next(csv.DictReader(file))
            totals.append((row["total"], row["coverage"]))
        result = cluster.run_command("verify", site, "--root", cluster.fingerprint, check=False)
        check_condition(
            result.returncode == 0 or totals[0] != totals[1],
            f"{site}: earlier and present total {totals}; verify exits with {result.returncode}: "
            + (result.stdout + result.stderr).strip().splitlines()[-1],
        )


run_main(main)
