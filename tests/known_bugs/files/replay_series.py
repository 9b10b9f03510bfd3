"""`replay` must store each row of one series once, or refuse the file.

The first argument names one of the check functions. Each says what `control` changes.
"""

import sys

from exhibit_helpers import create_cluster, write_file
from harness import check_condition, run_main
from tools.machines import IS_CONTROL, run_logged


def replay_rows(cluster, rows):
    """Replays rows of (hour, depth, value), and returns the exit code and the number of stored readings."""
    lines = [f"2026-07-06 {hour:02}:00,{depth},{value}\n" for hour, depth, value in rows]
    name = write_file(cluster, "logger.csv", "time,depth,value\n" + "".join(lines))
    result = run_logged(cluster, "replay", name, "--sensor", "probe", "--column", "value")
    return result.returncode, len(cluster.query_rows()[1])


def check_overlap(cluster):
    """Two downloads share four rows with one value. control: these rows have different values."""
    values = [1, 2, *([3, 4, 5, 6] if IS_CONTROL else [5] * 4), 7, 8]
    rows = [(hour, 10, value) for hour, value in enumerate(values)]
    if replay_rows(cluster, rows[:6]) != (0, 6):
        raise RuntimeError("the first download did not give 6 readings")
    exit_code, count = replay_rows(cluster, rows[2:])
    expected = 6 if exit_code else 8
    check_condition(count == expected, f"expected {expected} readings, got {count}")


def check_second_series(cluster):
    """After 24 rows of one depth, a file has 6 of another. control: it has 24 of the other."""
    rows = [(hour, 10, 100 + hour) for hour in range(24)]
    rows += [(hour, 50, 200 + hour) for hour in range(24 if IS_CONTROL else 6)]
    exit_code, count = replay_rows(cluster, rows)
    check_condition(
        exit_code and not count,
        f"replay exits with {exit_code} and stores {count} readings of two series",
    )


def main():
    cluster = create_cluster("id,site,variable,unit,sample period\nprobe,plot,stage,m,1s\n")
    globals()["check_" + sys.argv[1]](cluster)


run_main(main)
