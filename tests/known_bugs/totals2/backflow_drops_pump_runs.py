"""A register that falls by its last digit after each daily pump run loses those runs. control: no fall."""

import decimal

from counter_cases import IS_CONTROL, accumulate_flow, check_totals
from harness import run_main


def main():
    backflow = decimal.Decimal("0.00" if IS_CONTROL else "-0.01")
    values = accumulate_flow(
        decimal.Decimal("81010.00"), lambda hour: {6: 50, 7: backflow}.get(hour, 0)
    )
    check_totals({"pump": (values, 250)}, tolerance=1)


run_main(main)
