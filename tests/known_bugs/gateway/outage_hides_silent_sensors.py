"""A silent sensor must stay listed with its last reading while its cell has no quorum. control: the cell keeps its quorum."""

import json
import time

from clusters import start_two_sensor_cluster
from harness import IS_CONTROL, STATIONS, check_condition, require_condition, run_main, wait_until


def main():
    cluster = start_two_sensor_cluster()
    cluster.run_fleet("4s")

    def fetch_silent_sensors():
        return json.loads(cluster.fetch_url("/api/v1/silent-sensors?format=json")[1])

    def count_last_readings():
        response = fetch_silent_sensors()
        items = response["items"] + response["unknown_items"]
        return sum(
            any(value for name, value in item.items() if name.startswith("last_")) for item in items
        )

    require_condition(
        wait_until(lambda: count_last_readings() == 2, 240),
        f"no silent sensors: {fetch_silent_sensors()}",
    )
    if not IS_CONTROL:
        cluster.kill_stations(*STATIONS[:3])
    time.sleep(60)
    check_condition(count_last_readings() == 2, f"silent-sensors has {fetch_silent_sensors()}")


run_main(main)
