"""An exhibit of a closed month must pass `verify --records` after `recover-cell`, also if its month checkpoint is of the last hour.

control: the exhibit is of an open month, whose hourly checkpoints the recovery lists.
"""

import time

from aged_cluster import DAY_S, AgedCluster
from archives import get_archive_path
from commands import get_last_line, run_verifier
from harness import (
    IS_CONTROL,
    STATIONS,
    check_condition,
    format_time,
    log_message,
    require_condition,
    run_main,
    wait_until,
)


def main():
    # The checkpoint and the loss must fall in one hour.
    if (remaining_s := 3600 - time.time() % 3600) < 300:
        time.sleep(remaining_s + 30)
    cluster = AgedCluster(75, live_sensor_count=1)
    cluster.start_stations()
    archive = get_archive_path(cluster)
    cluster.wait_for_month_checkpoint()
    start_s = int(time.time())
    cluster.start_command("sensor", "--id", "sensor-3")
    time.sleep(25)
    times = [format_time(start_s - days * DAY_S) for days in ((5, 2) if IS_CONTROL else (45, 40))]
    _, result, _ = cluster.make_exhibit(
        "exhibit", "--site", "site-0", "--from", times[0], "--to", times[1], "--archive", archive
    )
    require_condition(
        result and result.returncode == 0, "the exhibit is not accepted before the loss"
    )

    lost = STATIONS[:5]
    cluster.kill_stations(*lost)
    require_condition(
        time.time() // 3600 == start_s // 3600, "an hour has ended since the checkpoint"
    )
    cluster.run_command("recover-cell", "--lost", *lost, "--reason", "fire", "--yes")
    cluster.run_command("restore")
    cluster.run_command("migrate")
    log_message("restored")
    time.sleep(15)

    def write_records():
        result = cluster.run_command("records", "exhibit", "--output", "records.txt", check=False)
        log_message("records:", result.returncode, result.stderr[:260])
        return result.returncode == 0

    require_condition(wait_until(write_records, 90, 10), "`records` fails")
    result = run_verifier(cluster, "exhibit", "--records", "records.txt")
    check_condition(
        result.returncode == 0,
        f"verify --records exits with {result.returncode}: {get_last_line(result)}",
    )


run_main(main)
