"""Sensors that first run after five replacements must take readings that verify, also with 25% radio loss.

control: no radio loss.
"""

import collections
import time

from commands import check_acked_verified, read_text, replace_stations
from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    count_verdicts,
    log_message,
    read_history,
    require_condition,
    run_main,
    wait_until,
)

SENSOR_COUNT = 900
READING_COUNT = 7


def main() -> None:
    cluster = Cluster("--stations", 7, "--sensors", SENSOR_COUNT, "--audible-stations", 7)
    cluster.run_command("up", "--no-gateway")
    replace_stations(cluster, STATIONS[:5])
    time.sleep(10)
    fleet = cluster.start_fleet("--radio-loss", 0 if IS_CONTROL else 0.25)

    def has_all_readings():
        counts = collections.Counter(key[0] for key in read_history(cluster.history)[0])
        return len(counts) == SENSOR_COUNT and min(counts.values()) >= READING_COUNT

    # A sensor waits for its first ack for at most 8 minutes.
    has_readings = wait_until(has_all_readings, 480 + 10 * READING_COUNT, 5)
    require_condition(has_readings, f"a sensor took fewer than {READING_COUNT} readings")
    fleet.terminate()
    require_condition(fleet.wait() == 0, read_text(fleet.log_path))
    check_acked_verified(cluster)
    log_message(count_verdicts(cluster.query_rows()[1]))


run_main(main)
