"""A false offset that starts in a silence, and from which the register returns within hours, must add no volume (docs/exhibits.md).

The site `short` has 3 high readings and `long` has 4. control: no reading has the offset.
"""

import csv
import io
import sys
import tempfile

from dated_readings import create_cluster
from harness import check_condition, format_time, parse_time_ms, run_main

START_S = parse_time_ms("2026-07-06T00:00:00Z") // 1000
SILENT_HOURS = range(41, 100)
HOURLY_VOLUME = 100
HIGH_READING_COUNTS = {"short": 3, "long": 4}


def main():
    offset = 0 if "control" in sys.argv else 8000
    with tempfile.TemporaryDirectory() as directory:
        sensors_path, readings_path = directory + "/sensors.csv", directory + "/readings.csv"
        with open(sensors_path, "w") as file:
            file.write("id,site,variables,units,sample period\n")
            file.writelines(f"{site},{site},volume,m3,1h\n" for site in HIGH_READING_COUNTS)
        with open(readings_path, "w") as file:
            file.write("sensor,time,value\n")
            for site, count in HIGH_READING_COUNTS.items():
                for hour in (hour for hour in range(130) if hour not in SILENT_HOURS):
                    is_high = 0 <= hour - SILENT_HOURS.stop < count
                    value = 50000 + HOURLY_VOLUME * hour + offset * is_high
                    file.write(f"{site},{format_time(START_S + 3600 * hour)},{value}\n")
        cluster = create_cluster(sensors_path, readings_path)
    for site in HIGH_READING_COUNTS:
        options = ["--site", site, "--kind", "counter", "--time-zone", "UTC"]
        options += ["--from", "2026-07-06", "--to", "2026-07-11"]
        result = cluster.run_command("total", "--variable", "volume", *options)
        row = next(csv.DictReader(io.StringIO(result.stdout)))
        _, verify, _ = cluster.make_exhibit(site, "--total", "volume", *options)
        check_condition(
            float(row["total"] or 0) <= 120 * HOURLY_VOLUME,
            f"{site}: expected at most {120 * HOURLY_VOLUME} m3, got {row['total']} "
            f"(coverage {row['coverage']}, verify exit {verify.returncode})",
        )


run_main(main)
