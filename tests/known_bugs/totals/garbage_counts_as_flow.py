"""`total` of a counter must not exceed the true volume after five hours of garbage from which the register returns.

control: the register shows its true values.
"""

import json
import sys
import tempfile
import time
from pathlib import Path

from dated_readings import create_cluster
from harness import check_condition, format_time, run_main

HOUR_COUNT = 132
FIRST_VALUE = 400_000
HOURLY_VOLUME = 300
GARBAGE_BY_HOUR = dict(enumerate([7_706_436, 5_788_684, 9_867_590, 143_549, 1_183_908], start=64))


def main() -> None:
    garbage = {} if "control" in sys.argv else GARBAGE_BY_HOUR
    start_s = time.time() - (HOUR_COUNT + 2) * 3600
    lines = ["sensor,time,value"]
    for hour in range(HOUR_COUNT + 1):
        value = garbage.get(hour, FIRST_VALUE + hour * HOURLY_VOLUME)
        lines.append(f"meter,{format_time(start_s + hour * 3600)},{value}")
    with tempfile.TemporaryDirectory() as directory:
        sensors_path, readings_path = Path(directory, "sensors.csv"), Path(directory, "rows.csv")
        sensors_path.write_text("id,site,variables,units,sample period\nmeter,pump,volume,gal,1h\n")
        readings_path.write_text("\n".join(lines))
        cluster = create_cluster(sensors_path, readings_path)
    options = ["--site=pump", "--variable=volume", "--kind=counter", "--unit=gal", "--format=jsonl"]
    row = json.loads(cluster.run_command("total", *options).stdout)
    true_volume = HOUR_COUNT * HOURLY_VOLUME
    check_condition(
        row["total"] <= true_volume <= (row["total_max"] or true_volume),
        f"{true_volume} gal is between total={row['total']} and total_max={row['total_max']}",
    )


if __name__ == "__main__":
    run_main(main)
