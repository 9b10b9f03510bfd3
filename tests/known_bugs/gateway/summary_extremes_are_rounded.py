"""Q26: `min` and `max` of a summary must be exact, also for values that are one float. With `control`, they have one scale."""

import decimal
import sys
import time

from harness import Cluster, check_condition, run_main


def main():
    values = ["0.10000000000000001", "0.10000000000000000" if "control" in sys.argv else "0.1"]
    cluster = Cluster("--stations", 7, "--sensors", 1)
    cluster.start_stations()
    with open(cluster.get_path("logger.csv"), "w") as table:
        table.write("value\n" + "\n".join(values) + "\n")
    cluster.run_command("replay", "logger.csv", "--sensor", "sensor-0", "--column", "value")
    time.sleep(6)
    expected = min(decimal.Decimal(row["value"]) for row in cluster.query_rows()[1])
    (summary,) = cluster.fetch_rows("/api/v1/summaries?interval=year")[1]
    check_condition(
        decimal.Decimal(summary["min"]) == expected, f"min is {summary['min']}; expected {expected}"
    )


run_main(main)
