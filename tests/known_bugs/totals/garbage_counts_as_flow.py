"""`total` of a counter must not exceed the true volume after five hours of garbage from which the register returns.

control: the register shows its true values.
"""

import json
import time

from clusters import SENSOR_TABLE_HEADER, start_cluster
from harness import IS_CONTROL, check_condition, run_main
from scripted_sensor import SensorFeed

HOUR_COUNT = 132
FIRST_VALUE = 400_000
HOURLY_VOLUME = 300
GARBAGE_BY_HOUR = dict(enumerate([7_706_436, 5_788_684, 9_867_590, 143_549, 1_183_908], start=64))


def main() -> None:
    garbage = {} if IS_CONTROL else GARBAGE_BY_HOUR
    start_s = time.time() - (HOUR_COUNT + 2) * 3600
    cluster = start_cluster(
        SENSOR_TABLE_HEADER + "meter,pump,volume,gal,1h\n", (HOUR_COUNT + 3) * 3600
    )
    values = [
        garbage.get(hour, FIRST_VALUE + hour * HOURLY_VOLUME) for hour in range(HOUR_COUNT + 1)
    ]
    SensorFeed(cluster, 0, "meter", start_s, 3600).send_values(values)
    options = ["--site=pump", "--variable=volume", "--kind=counter", "--unit=gal", "--format=jsonl"]
    row = json.loads(cluster.run_command("total", *options).stdout)
    true_volume = HOUR_COUNT * HOURLY_VOLUME
    check_condition(
        row["total"] <= true_volume <= (row["total_max"] or true_volume),
        f"{true_volume} gal is between total={row['total']} and total_max={row['total_max']}",
    )


if __name__ == "__main__":
    run_main(main)
