"""A leak of 1 m3/h makes a pump's 400 m3/h implausible. control: no leak."""

from counter_cases import IS_CONTROL, accumulate_flow, check_totals
from harness import run_main


def main():
    values = accumulate_flow(2000, lambda hour: 400 if 6 <= hour < 10 else int(not IS_CONTROL))
    check_totals({"pump": (values, values[-1] - values[0])}, tolerance=1)


run_main(main)
