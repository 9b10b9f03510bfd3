"""With `all_rows=true`, a current copy of the feed must have the rows of `query --all-rows`.

A sensor's 30 readings verify, and their range closes. One station then gets another reading for a used index, with only its own
witness valid. control: that reading arrives before the gateway starts.
"""

import time

from exhibit_helpers import IS_CONTROL
from harness import (
    STATIONS,
    Cluster,
    FeedCopy,
    check_condition,
    count_verdicts,
    get_row_key,
    get_verified_keys,
    run_main,
    wait_until,
)
from mock_sensor import MockSensor


def main():
    cluster = Cluster(
        *("--stations", 7, "--sensors", 1, "--sample-period", "60s"),
        *("--window-length", 1, "--testimony-interval", "500ms"),
    )
    cluster.run_command("up", *["--no-gateway"] * IS_CONTROL)
    sensor, start_s = MockSensor(cluster), time.time() - 2 * 86400
    for index in range(30):
        sensor.send_reading(STATIONS[index % 7], start_s + 3600 * index)
        time.sleep(0.05)
    if not wait_until(lambda: len(get_verified_keys(cluster.query_rows()[1])) == 30, 30):
        raise RuntimeError(
            f"expected 30 verified rows, got {count_verdicts(cluster.query_rows()[1])}"
        )
    feed = FeedCopy(cluster, "all_rows=true")
    if not IS_CONTROL:
        time.sleep(20)
        feed.synchronize_rows()
    for station in STATIONS[1:]:
        sensor.secrets[sensor.slots[station]] = bytes(32)
    sensor.next_index = 5
    sensor.send_reading(STATIONS[0], start_s + 3600 * 5 + 1, 99)

    def list_all_rows():
        return cluster.query_rows("--all", "--all-rows")[1]

    rows = wait_until(lambda: (rows := list_all_rows())[30:] and rows, 20)
    if not rows:
        raise RuntimeError("`query --all-rows` lacks the further reading")
    cluster.run_command("up")
    expected = set(map(get_row_key, rows))

    def is_copy_complete():
        return feed.synchronize_rows() and set(map(get_row_key, feed.rows.values())) == expected

    is_complete = wait_until(is_copy_complete, 25)
    if not feed.synchronize_rows():
        raise RuntimeError("has_more stays true")
    check_condition(
        is_complete, f"expected {count_verdicts(rows)}, got {count_verdicts(feed.rows.values())}"
    )


run_main(main)
