"""Totals of hourly readings must be right, and must not depend on the queried range. Needs libfaketime.

The first argument names one of the check functions. Each says what `control` changes.
"""

import sys
import tempfile

from dated_readings import create_cluster
from exhibit_helpers import get_total, parse_csv
from harness import check_condition, format_time, parse_time_ms, run_main

IS_CONTROL = "control" in sys.argv[1:]
START_S = parse_time_ms("2026-07-06T00:00:00Z") // 1000
COUNTER_OPTIONS = ("--site", "pump", "--variable", "volume", "--kind", "counter")


def format_hour(hour):
    return format_time(START_S + 3600 * hour)


def format_range(from_hour, to_hour):
    return "--from", format_hour(from_hour), "--to", format_hour(to_hour)


def deliver_values(values_by_hour):
    """Returns a cluster in which the site `pump` has the verified values_by_hour."""
    with tempfile.TemporaryDirectory() as directory:
        paths = directory + "/sensors.csv", directory + "/readings.csv"
        with open(paths[0], "w") as table:
            table.write("id,site,variables,units,sample period\npump,pump,volume,m3,1h\n")
        with open(paths[1], "w") as table:
            table.write("sensor,time,value\n")
            for hour, value in values_by_hour.items():
                table.write(f"pump,{format_hour(hour)},{value}\n")
        return create_cluster(*paths)


def check_counter_total(values_by_hour, expected):
    cluster = deliver_values(values_by_hour)
    row = get_total(cluster, *COUNTER_OPTIONS, *format_range(0, max(values_by_hour)))
    check_condition(
        float(row["total"] or 0) == expected,
        f"expected {expected} m3, got {row['total']!r} at coverage {row['coverage']}",
    )


def check_lasting_jump():
    """The register of an idle pump is 900 m3 too high for 90 hours. control: for 30 hours."""
    glitch_hours = range(30, 60 if IS_CONTROL else 120)
    check_counter_total({hour: 81000 + 900 * (hour in glitch_hours) for hour in range(130)}, 0)


def check_daily_reset():
    """A register resets at midnight, and counts 300 m3 a day in one interval. control: in six."""
    run_hours = 6 if IS_CONTROL else 1
    values = {hour: 300 // run_hours * min(max(hour % 24 - 6, 0), run_hours) for hour in range(120)}
    check_counter_total(values, 1500)


def check_sparse_daily_reset():
    """A register resets at midnight, and runs for 12 hours on two of five days. control: on all."""
    days = range(5) if IS_CONTROL else (1, 2)
    values = {
        hour: 100 * min(max(hour % 24 - 6, 0), 12) * (hour // 24 in days) for hour in range(120)
    }
    check_counter_total(values, 1200 * len(days))


def check_run_after_silence():
    """A pump runs for 4 hours, 10 hours after a silence of 80 hours. control: of 40 hours."""
    hours = [*range(50 if IS_CONTROL else 10), *range(90, 144)]
    check_counter_total({hour: 81000 + 400 * min(max(hour - 100, 0), 4) for hour in hours}, 1600)


def check_long_silence():
    """A range ends 2 hours into a register's silence of 130 hours. control: of 10 hours."""
    resume_hour = 20 if IS_CONTROL else 140
    hours = [*range(11), *range(resume_hour, resume_hour + 4)]
    cluster = deliver_values({hour: 81000 + 10 * hour for hour in hours})
    totals = []
    for to_hour in 12, hours[-1]:
        options = (*COUNTER_OPTIONS, *format_range(0, to_hour), "--interval", "hour")
        row = parse_csv(cluster.run_command("total", *options).stdout)[11]
        totals.append((row["from"], row["total"], row["coverage"]))
    check_condition(totals[0] == totals[1], f"expected one total in both ranges, got {totals}")


run_main(globals()["check_" + sys.argv[1]])
