"""A spike at the first reading of the margin is not recognized, so one hour has two totals. control: no spike."""

import csv
import io
import tempfile

from counter_cases import IS_CONTROL, START_S
from dated_readings import create_cluster
from harness import check_condition, format_time, run_main


def main():
    # The readings are 6 hours apart, so the margin is 33 hours.
    values = [
        81000,
        81000,
        81000 if IS_CONTROL else 81900,
        81000,
        81000,
        81000,
        81000,
        82000,
        83000,
        84000,
        85000,
        86000,
    ]
    with tempfile.TemporaryDirectory() as directory:
        open(directory + "/sensors.csv", "w").write(
            "id,site,variables,units,sample period\npump,pump,volume,m3,6h\n"
        )
        open(directory + "/readings.csv", "w").write(
            "sensor,time,value\n"
            + "".join(
                f"pump,{format_time(START_S + 6 * 3600 * (index + 1))},{value}\n"
                for index, value in enumerate(values)
            )
        )
        cluster = create_cluster(directory + "/sensors.csv", directory + "/readings.csv")
    totals = []
    for start in ("2026-07-06", "2026-07-07T22:00"):
        result = cluster.run_command(
            "total",
            "--site",
            "pump",
            "--variable",
            "volume",
            "--kind",
            "counter",
            "--time-zone",
            "UTC",
            "--from",
            start,
            "--to",
            "2026-07-08",
            "--interval",
            "hour",
        )
        row = list(csv.DictReader(io.StringIO(result.stdout)))[-1]
        totals.append((row["from"], row["total"], row["coverage"]))
    check_condition(
        totals[0] == totals[1], f"expected one total for the same hour in both ranges, got {totals}"
    )


run_main(main)
