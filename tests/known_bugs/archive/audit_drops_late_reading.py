"""`audit` must not remove a late reading from the history table, and then succeed, because its checkpoint is missing.

control: no checkpoint is deleted.
"""

import re
import time
from pathlib import Path

from harness import IS_CONTROL, STATIONS, Cluster, check_condition, run_main, wait_until
from scripted_sensor import ScriptedSensor

OPTIONS = ["--window-length=1", "--testimony-interval=200ms", "--seal-interval=2s"]


def main() -> None:
    cluster = Cluster("--stations=7", "--sensors=1", *OPTIONS)
    cluster.start_stations()
    archive, sensor = Path(cluster.deployment, "gateway", "archive"), ScriptedSensor(cluster)

    def audit_archive() -> tuple[int, int]:
        """Returns the exit code, and the fact count of the snapshot that was checked."""
        result = cluster.run_command("audit", "--archive", archive, check=False)
        match = re.search(r"with (\d+) facts", result.stdout)
        return result.returncode, int(match[1]) if match else 0

    def send_frames(frames: list[bytes], fact_count: int) -> None:
        for frame in frames:
            sensor.send_datagram(STATIONS[0], frame)
        if not wait_until(lambda: audit_archive() == (0, fact_count), 120, interval_s=3):
            raise RuntimeError(f"the history table does not have {fact_count} facts")

    time.sleep(3)
    times_ms = [int(time.time() * 1000) - age_ms for age_ms in (2000, 1000, 0)]
    first, late, last = (sensor.create_reading_frame(STATIONS[0], time_ms) for time_ms in times_ms)
    send_frames([first, last], 2)
    earlier_paths = set(archive.rglob("*.checkpoint"))
    send_frames([late], 3)
    cluster.run_command("down")
    for path in set(archive.rglob("*.checkpoint")) - earlier_paths:
        first_ms, last_ms = map(int, path.name.split("-")[:2])
        if first_ms <= times_ms[1] <= last_ms and not IS_CONTROL:
            path.unlink()
    snapshot_paths = set(archive.glob("v1/*/history/snapshots/*.parquet"))
    exit_codes = [audit_archive()[0] for _ in range(2)]
    expected_code = 0 if IS_CONTROL else 1
    check_condition(exit_codes == [expected_code] * 2, f"the audits exit with {exit_codes}")
    new_paths = set(archive.glob("v1/*/history/snapshots/*.parquet")) - snapshot_paths
    check_condition(not new_paths, f"the audits commit {len(new_paths)} snapshots")


if __name__ == "__main__":
    run_main(main)
