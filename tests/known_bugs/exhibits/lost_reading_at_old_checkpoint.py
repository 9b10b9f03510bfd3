"""An exhibit from an archive must be accepted although a reading was lost between two checkpoints.

The archive is that of a release up to 0.4.0, which did not repeat the read around a skipped index, and has
50 later seals. control: it has no later seal.
"""

import os
import time
from itertools import count

from archives import get_archive_path, list_checkpoints, wait_until_archived
from harness import IS_CONTROL, Cluster, check_condition, format_time, run_main, wait_until
from scripted_sensor import ScriptedSensor

LATER_SEAL_COUNT = 0 if IS_CONTROL else 50
# The gateway repeats the read 65 s after the next reading's receipt.
REPETITION_DELAY_S = 70


def main() -> None:
    timing = ["--sample-period=1s", "--testimony-interval=200ms", "--seal-interval=1s"]
    cluster = Cluster("--stations=7", "--sensors=1", "--window-length=1", *timing)
    cluster.run_command("up")
    archive, sensor = get_archive_path(cluster), ScriptedSensor(cluster, 0)

    def seal_reading() -> int:
        """Returns the timestamp of a further reading, once a station has sealed it."""
        timestamp_ms = int(time.time() * 1000)
        block = sensor.create_block(timestamp_ms, ["1"])
        seal_count, attempts = len(cluster.list_segments("station-0", "seal")), count()

        def is_sealed() -> bool:
            sensor.send_blocks([block], slot=next(attempts) % 7)
            return len(cluster.list_segments("station-0", "seal")) > seal_count

        if not wait_until(is_sealed, 90, 0.5):
            raise RuntimeError(f"reading {block[0]} is not sealed")
        return timestamp_ms

    def archive_reading() -> int:
        timestamp_ms = seal_reading()
        wait_until_archived(cluster, (timestamp_ms - 1) / 1000)
        return timestamp_ms

    first_ms = archive_reading()
    sensor.next_index += 1
    second_ms = archive_reading()
    due_s = time.time() + REPETITION_DELAY_S
    for _ in range(LATER_SEAL_COUNT):
        seal_reading()
    archive_reading()
    cluster.kill_gateway()
    for start_ms, last_ms, as_of_ms, path in list_checkpoints(archive):
        if (start_ms, last_ms) == (first_ms, second_ms) and as_of_ms >= second_ms + 59_000:
            os.remove(path)
    time.sleep(max(0, due_s - time.time()))
    cluster.run_command("up")
    # The second one is archived in a later pass than the first.
    archive_reading()
    archive_reading()
    period = ["--from", format_time(first_ms // 1000), "--to", format_time(second_ms // 1000 + 1)]
    result, verify, _ = cluster.make_exhibit(
        "exhibit", "--sensor=sensor-0", "--archive", archive, *period
    )
    is_refused = "lacks the reading before index 2" in result.stderr
    if not is_refused and (verify is None or verify.returncode != 0):
        raise RuntimeError(f"the exhibit fails for another reason: {result.stderr}")
    check_condition(not is_refused, f"the exhibit is not accepted: {result.stderr}")


run_main(main)
