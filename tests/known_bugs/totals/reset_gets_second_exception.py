"""A counter that resets to 10 and then rises steadily must have one exception. control: it does not reset."""

from clusters import SENSOR_TABLE_HEADER, start_cluster
from commands import get_total, replay_values
from harness import IS_CONTROL, check_condition, run_main


def main():
    cluster = start_cluster(SENSOR_TABLE_HEADER + "meter,pump,volume,gal,1s\n")
    later_values = [value + 400 * IS_CONTROL for value in (10, 110, 210, 310)]
    replay_values(cluster, "meter", [0, 100, 200, 300, 400, *later_values])
    total = get_total(cluster, "--site=pump", "--variable=volume", "--kind=counter")
    check_condition(int(total["exception_count"]) <= 1, f"the total is {total}")


run_main(main)
