"""A register that resets at midnight loses all flow of a pump that runs for 3 readings a day. control: it runs for 6."""

from counter_cases import IS_CONTROL, check_totals
from harness import run_main


def main():
    run_hours = 6 if IS_CONTROL else 3
    values = [300 // run_hours * min(max(hour % 24 - 6, 0), run_hours) for hour in range(120)]
    check_totals({"pump": (values, 1500)}, tolerance=1)


run_main(main)
