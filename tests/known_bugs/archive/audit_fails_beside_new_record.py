"""`audit --archive` must accept an intact archive if a record is published while it runs.

The audit of a real history takes minutes to hours. This case suspends a short one for 25 s instead.
control: no record is published meanwhile.
"""

import glob
import signal
import time

from aged_cluster import AgedCluster
from archives import get_archive_path
from commands import describe_result, read_text
from harness import (
    IS_CONTROL,
    check_condition,
    format_time,
    log_message,
    require_condition,
    run_main,
    wait_until,
)


def main():
    cluster = AgedCluster(20, live_sensor_count=1)
    cluster.start_stations()
    archive = get_archive_path(cluster)
    cluster.start_command("sensor", "--id", "sensor-3")
    require_condition(
        wait_until(lambda: glob.glob(archive + "/v1/*/history/snapshots/*"), 120),
        "no history table",
    )
    time.sleep(25)
    start_s = time.time()
    result = cluster.run_command("audit", "--archive", archive, check=False)
    duration_s = time.time() - start_s
    require_condition(result.returncode == 0, "the first audit fails: " + describe_result(result))

    audit = cluster.start_command("audit", "--archive", archive)
    time.sleep(duration_s / 3)
    audit.send_signal(signal.SIGSTOP)
    require_condition(audit.poll() is None, "the audit ended too early")
    if not IS_CONTROL:
        times = (
            "--from",
            format_time(int(start_s) - 7200),
            "--to",
            format_time(int(start_s) - 3600),
        )
        cluster.run_command(
            "annotate",
            "--site",
            "site-0",
            "--variable",
            "discharge",
            *times,
            "--flag",
            "ice",
            "--reason",
            "Ice",
            "--yes",
        )
    time.sleep(25)
    audit.send_signal(signal.SIGCONT)
    audit.wait(120)
    result = cluster.run_command("audit", "--archive", archive, check=False)
    require_condition(
        result.returncode == 0, "the archive is not intact: " + describe_result(result)
    )
    log_message(read_text(audit.log_path)[-1500:])
    check_condition(
        audit.returncode == 0, f"the audit of the intact archive exits with {audit.returncode}"
    )


run_main(main)
