"""An idle register that returns from 0 in several steps adds its whole value. control: it returns in one step."""

from counter_cases import IS_CONTROL, check_totals
from harness import run_main


def main():
    half, ramp = ([], []) if IS_CONTROL else ([40505], list(range(10000, 80000, 10000)))
    check_totals(
        {
            "boot": ([0] + half + [81010] * 117, 0),
            "long-dropout": ([81010] * 20 + half + [0] * 30 + half + [81010] * 68, 0),
            "short-dropout": ([81010] * 20 + [0] * 3 + ramp + [81010] * 90, 0),
            "two-glitches": (
                [81010] * 10
                + [0] * 30
                + [81010] * 2
                + [81010 if IS_CONTROL else 999999] * 30
                + [81010] * 48,
                0,
            ),
        },
        tolerance=1,
    )


run_main(main)
