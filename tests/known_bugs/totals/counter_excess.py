"""A counter's total must not exceed its true volume. Needs libfaketime.

The first argument names one of the check functions. Each says what `control` changes.
"""

import sys
import tempfile

from dated_readings import create_cluster
from exhibit_helpers import get_total, run_python_verifier
from harness import check_condition, format_time, log_message, parse_time_ms, run_main

IS_CONTROL = "control" in sys.argv[1:]
START_S = parse_time_ms("2026-07-06T00:00:00Z") // 1000
HOUR_COUNT = 144


def format_hour(hour):
    return format_time(START_S + 3600 * hour)


def compute_pump_values(start_value, hourly_volume):
    """Returns the register by hour of a pump that runs from 06:00 to 12:00 of each day."""
    return {
        hour: start_value + hourly_volume * (hour // 24 * 6 + min(max(hour % 24 - 6, 0), 6))
        for hour in range(HOUR_COUNT)
    }


def check_counter_total(values_by_hour, min_total, max_total, modulus=""):
    with tempfile.TemporaryDirectory() as directory:
        paths = directory + "/sensors.csv", directory + "/readings.csv"
        with open(paths[0], "w") as table:
            table.write("id,site,variables,units,sample period,counter rollover\n")
            table.write(f"pump,pump,volume,m3,1h,{modulus}\n")
        with open(paths[1], "w") as table:
            table.write("sensor,time,value\n")
            for hour, value in values_by_hour.items():
                table.write(f"pump,{format_hour(hour)},{value}\n")
        cluster = create_cluster(*paths)
    options = "--site", "pump", "--kind", "counter"
    options += "--from", format_hour(0), "--to", format_hour(HOUR_COUNT - 1)
    row = get_total(cluster, "--variable", "volume", *options)
    _, verify, _ = cluster.make_exhibit("exhibit", "--total", "volume", *options)
    python_exit_code = run_python_verifier(cluster, "exhibit").returncode
    summary = (
        f"{row['total']!r} at coverage {row['coverage']}; "
        f"the verifiers exit with {verify.returncode} and {python_exit_code}"
    )
    log_message(summary)
    check_condition(
        min_total <= float(row["total"] or 0) <= max_total,
        f"expected {min_total} to {max_total} m3, got {summary}",
    )


def check_reset_and_backflow():
    """An idle register at 930,000 of 1,000,000 restarts at 0. 30 hours later it turns back by 1 m3 for
    one reading, and so reads 999,999. control: without that reading."""
    values = {hour: 930000 * (hour < 40) for hour in range(HOUR_COUNT)}
    check_counter_total(values if IS_CONTROL else values | {70: 999999}, 0, 1, modulus=1000000)


def check_backflow_and_jump():
    """A new, idle register at 5 turns back to 999,995. 40 hours later it jumps by 200,000. control: it
    turns back only to 1."""
    low_value = 1 if IS_CONTROL else 999995
    values = {
        hour: 5 if hour < 20 else low_value if hour < 60 else 199995 for hour in range(HOUR_COUNT)
    }
    check_counter_total(values, 0, 1, modulus=1000000)


def check_disconnection():
    """One run of 2 x 100 m3 takes a register to 99,806 of 100,000. Two
    days later the register is disconnected and reads 0. control: it is not."""
    values = {hour: 99606 + 100 * min(max(hour - 72, 0), 2) for hour in range(HOUR_COUNT)}
    values |= {hour: 0 for hour in range(122, HOUR_COUNT) if not IS_CONTROL}
    check_counter_total(values, 0, 200, modulus=100000)


run_main(globals()["check_" + sys.argv[1]])
