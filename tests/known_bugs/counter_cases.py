"""Delivers hourly register values to a cluster, and compares each site's total with the true volume."""

import csv
import io
import sys
import tempfile

from dated_readings import create_cluster
from harness import check_condition, format_time, parse_time_ms

IS_CONTROL = sys.argv[-1] == "control"
START_S = parse_time_ms("2026-07-06T00:00:00Z") // 1000


def accumulate_flow(start_value, get_hourly_volume, reading_count=120):
    values = [start_value]
    for hour in range(reading_count - 1):
        values.append(values[-1] + get_hourly_volume(hour % 24))
    return values


def check_totals(cases, tolerance):
    """cases maps a site to its hourly values and its true volume in m3."""
    with tempfile.TemporaryDirectory() as directory:
        sensors_path, readings_path = directory + "/sensors.csv", directory + "/readings.csv"
        with open(sensors_path, "w") as file:
            file.write(
                "id,site,variables,units,sample period\n"
                + "".join(f"{site},{site},volume,m3,1h\n" for site in cases)
            )
        with open(readings_path, "w") as file:
            file.write("sensor,time,value\n")
            for site, (values, _) in cases.items():
                file.writelines(
                    f"{site},{format_time(START_S + 3600 * hour)},{value}\n"
                    for hour, value in enumerate(values)
                )
        cluster = create_cluster(sensors_path, readings_path)
    for site, (_, expected) in cases.items():
        options = [
            "--site",
            site,
            "--kind",
            "counter",
            "--time-zone",
            "UTC",
            "--from",
            "2026-07-06",
            "--to",
            "2026-07-11",
        ]
        result = cluster.run_command("total", "--variable", "volume", *options)
        row = next(csv.DictReader(io.StringIO(result.stdout)))
        _, verify, _ = cluster.make_exhibit(site, "--total", "volume", *options)
        check_condition(
            abs(float(row["total"] or 0) - expected) <= tolerance,
            f"{site}: expected {expected} m3, got {row['total']} (coverage {row['coverage']}, decreases {row['decreases']}, "
            f"verify exit {verify.returncode}); stderr: {result.stderr[:420]!r}",
        )
