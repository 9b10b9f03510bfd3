"""A counter's bounds must include the true volume after an undeclared restart that is soon made up for.

control: the register does not restart.
"""

from aged_cluster import DAY_S
from clusters import SENSOR_TABLE_HEADER
from commands import get_total, replay_slowly
from harness import (
    IS_CONTROL,
    Cluster,
    check_condition,
    format_time,
    run_main,
    write_temporary_table,
)

TRUE_VOLUME_GAL = 510


def main():
    table = write_temporary_table(SENSOR_TABLE_HEADER + "meter,pump,volume,gal,1m\n")
    cluster = Cluster(
        "--stations",
        7,
        "--sensors-file",
        table,
        "--window-length=1",
        "--testimony-interval=500ms",
        clock_offset_s=-10 * DAY_S,
    )
    cluster.start_stations()
    later_values = [value + 200 * IS_CONTROL for value in (10, 110, 210, 310, 410)]
    times_ms = replay_slowly(cluster, "meter", [100, 200, *later_values])
    # The total is provisional until later days have readings.
    for age_days in (8, 6, 4, 2, 0):
        cluster.run_command("down")
        cluster.clock_offset_s = -age_days * DAY_S
        cluster.start_stations()
        replay_slowly(cluster, "meter", later_values[-1:])
    total = get_total(
        cluster,
        "--site=pump",
        "--variable=volume",
        "--kind=counter",
        "--unit=gal",
        "--from",
        format_time(times_ms[0] / 1000),
        "--to",
        format_time(times_ms[-1] / 1000),
    )
    check_condition(
        not total["total_max"] or float(total["total_max"]) >= TRUE_VOLUME_GAL,
        f"the true volume is {TRUE_VOLUME_GAL} gal, and the total is {total}",
    )


run_main(main)
