"""A large spike at the end of a period may widen its bounds by at most the flow around the spike.

control: the reading at the period's end is no spike.
"""

import time

from clusters import SENSOR_TABLE_HEADER, start_cluster
from commands import get_total, run_python_verifier, run_verifier
from harness import IS_CONTROL, check_condition, format_time, run_main
from scripted_sensor import SensorFeed


def main() -> None:
    start_s = int(time.time()) // 86400 * 86400 - 5 * 86400
    cluster = start_cluster(SENSOR_TABLE_HEADER + "meter,pump,volume,gal,1h\n", 7 * 86400)
    values = [500_000 + 100 * hour for hour in range(110)]
    values[24] += 0 if IS_CONTROL else 400_000
    SensorFeed(cluster, 0, "meter", start_s, 3600).send_values(values)
    options = ["--site=pump", "--kind=counter", "--unit=gal"]
    options += ["--from", format_time(start_s), "--to", format_time(start_s + 86400)]
    row = get_total(cluster, *options, "--variable=volume")
    check_condition(2300 <= float(row["total"]) <= 2400, f"2400 gal has the total {row['total']}")
    # Without a signed fact, the fall after the spike can be a restart, which has no upper bound.
    cluster.run_command(
        "annotate",
        *("--site=pump", "--variable=volume", "--accept", "--reason=No restart", "--yes"),
        *("--from", format_time(start_s), "--to", format_time(start_s + 2 * 86400)),
    )
    row = get_total(cluster, *options, "--variable=volume")
    bounds = float(row["total"]), float(row["total_max"])
    check_condition(2300 <= bounds[0] <= 2400 <= bounds[1] <= 2500, f"2400 gal has bounds {bounds}")
    cluster.run_command("exhibit", *options, "--total=volume", "--output=exhibit")
    for result in run_verifier(cluster, "exhibit"), run_python_verifier(cluster, "exhibit"):
        check_condition(result.returncode == 0, f"a verifier rejects the exhibit: {result.stdout}")


run_main(main)
