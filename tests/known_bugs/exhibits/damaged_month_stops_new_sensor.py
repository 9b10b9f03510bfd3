"""With a damaged month checkpoint, an exhibit of a sensor that was added in that month must use the hourly checkpoints.

control: the month checkpoint is deleted instead.
"""

import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_condition, format_time, run_main, wait_until

DAY_S = 86_400
MONTH_S = 30 * DAY_S
MONTH_PATTERN = "*-" + "f" * 64 + ".*.month"
SENSOR_OPTIONS = ["--sensors=1", "--sample-period=1s", "--window-length=1"]


def main() -> None:
    now_s = int(time.time())
    month_s = (now_s // MONTH_S - 2) * MONTH_S
    options = ["--stations=7", "--testimony-interval=200ms", *SENSOR_OPTIONS]
    cluster = Cluster(*options, clock_offset_s=month_s + DAY_S - now_s)
    archive = Path(cluster.deployment, "gateway", "archive")

    def restart_cluster(day: int, pattern: str) -> None:
        """Moves the clock to `day` of the month, and waits for a further archived file with `pattern`."""
        cluster.run_command("down")
        previous_count = len(list(archive.rglob(pattern)))
        cluster.clock_offset_s = month_s + day * DAY_S - now_s
        cluster.start_stations()
        if not wait_until(lambda: len(list(archive.rglob(pattern))) > previous_count, 330):
            raise RuntimeError(f"the archive has no further {pattern} on day {day}")
        time.sleep(3)

    def run_readings() -> None:
        cluster.run_fleet("2s")
        cluster.wait_until_verified()

    cluster.start_stations()
    run_readings()
    restart_cluster(2, "*.seal")
    cluster.run_command("add", *SENSOR_OPTIONS)
    run_readings()
    # No hourly checkpoint covers the time after the last reading.
    end_time = cluster.query_rows("--sensor=sensor-1")[1][-1]["timestamp"]
    restart_cluster(3, "*.seal")
    restart_cluster(38, MONTH_PATTERN)
    cluster.run_command("down")
    for path in archive.rglob(MONTH_PATTERN):
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 4
        path.unlink()
        if not IS_CONTROL:
            path.write_bytes(content)
    period = ["--from", format_time(month_s), "--to", end_time]
    result, _, counts = cluster.make_exhibit(
        "exhibit", "--sensor=sensor-1", "--archive", archive, *period
    )
    check_condition(counts.get("verified"), f"the exhibit has the rows {counts}: {result.stderr}")


if __name__ == "__main__":
    run_main(main)
