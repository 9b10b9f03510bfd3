"""The gateway must serve the rows of `query`, also an acked fork that arrives in a closed range (G1, G11, D1; J7, L12).

A sensor sends 30 hourly readings, which verify and close their range. A copy of it then sends other values for old indices, which the cell acks.
The sensor's keys are derived from the deployment's slot secrets, as its thief would hold them. Needs `pip install blake3`.
control: the fork is sent before the gateway starts.
"""

import time

from harness import (
    STATIONS,
    Cluster,
    FeedCopy,
    check_condition,
    count_verdicts,
    get_verified_keys,
    log_message,
    run_main,
    wait_until,
)
from known_helpers import IS_CONTROL
from mock_sensor import MockSensor


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        1,
        "--sample-period",
        "60s",
        "--window-length",
        1,
        "--testimony-interval",
        "500ms",
    )
    cluster.run_command("up", *["--no-gateway"] * IS_CONTROL)
    sensor, start = MockSensor(cluster), time.time() - 2 * 86400
    for index in range(30):
        sensor.send_reading(STATIONS[index % 7], start + 3600 * index)
        time.sleep(0.05)
    if not wait_until(lambda: len(get_verified_keys(cluster.query_rows()[1])) == 30, 30):
        raise RuntimeError(
            f"expected 30 verified rows, got {count_verdicts(cluster.query_rows()[1])}"
        )
    feed = FeedCopy(cluster)
    time.sleep(0 if IS_CONTROL else 20)
    if not IS_CONTROL:
        feed.synchronize_rows()
    sensor.next_index = 5
    for index in 5, 6, 7:
        sensor.send_reading(STATIONS[index % 7], start + 3600 * index + 1, 99)
    time.sleep(3)
    cluster.run_command("up")
    time.sleep(75)

    def list_keys(rows):
        return {(row["index"], row["timestamp"], row["verdict"], row["reason"]) for row in rows}

    rows = cluster.query_rows()[1]
    status, served_rows = cluster.fetch_rows("/api/v1/readings?sensor=sensor-0")
    is_current = feed.synchronize_rows()
    log_message(
        "query:",
        count_verdicts(rows),
        "; with --all-rows:",
        len(cluster.query_rows("--all", "--all-rows")[1]),
        "; log:",
        cluster.run_command("log").stdout[-200:],
    )
    check_condition(
        list_keys(served_rows) == list_keys(rows),
        f"readings answers {status} with {count_verdicts(served_rows)}",
    )
    check_condition(
        not is_current or list_keys(feed.rows.values()) == list_keys(rows),
        f"the current feed copy has {count_verdicts(feed.rows.values())}",
    )


run_main(main)
