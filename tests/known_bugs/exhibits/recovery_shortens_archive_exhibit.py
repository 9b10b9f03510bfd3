"""An exhibit from the archive must have a sensor's archived rows after a replacement, a recovery and another sensor's late reading.

control: the cell is not recovered.
"""

import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    format_time,
    run_main,
    wait_until,
)
from scripted_sensor import ScriptedSensor

OPTIONS = ["--window-length=1", "--testimony-interval=200ms", "--seal-interval=2s"]
DAY_S = 86_400
READING_COUNT = 8
SIGN_OPTIONS = ["--reason=test", "--yes"]


def main() -> None:
    cluster = Cluster("--stations=7", "--sensors=2", *OPTIONS, clock_offset_s=-DAY_S)
    cluster.clock_offset_s = 0
    cluster.start_stations()
    archive = Path(cluster.deployment, "gateway", "archive")
    punctual, delayed = ScriptedSensor(cluster, 0), ScriptedSensor(cluster, 1)

    def wait_for_seal(previous_count: int) -> None:
        if not wait_until(
            lambda: len(cluster.list_segments(STATIONS[4], "seal")) > previous_count, 60
        ):
            raise RuntimeError(f"{STATIONS[4]} has only {previous_count} seals")
        time.sleep(6)

    # The first checkpoint then has the summary of each remaining station.
    cluster.stop_stations(*STATIONS[5:])
    start_s, late_frames = time.time(), []
    for _ in range(READING_COUNT):
        time.sleep(0.2)
        end_s = time.time()
        punctual.send_reading(STATIONS[0], end_s)
        late_frames.append(delayed.create_reading_frame(STATIONS[0], int(end_s * 1000)))
    wait_for_seal(0)
    # The gateway repeats the last checkpoint after the recovery, so the exhibit ends before it.
    seal_count = len(cluster.list_segments(STATIONS[4], "seal"))
    punctual.send_reading(STATIONS[0], time.time())
    wait_for_seal(seal_count)
    cluster.run_command("down")
    cluster.clock_offset_s = DAY_S
    cluster.start_stations()
    seal_count = len(cluster.list_segments(STATIONS[4], "seal"))
    punctual.send_reading(STATIONS[0], cluster.get_time())
    wait_for_seal(seal_count)
    cluster.kill_gateway()
    seal_count = len(cluster.list_segments(STATIONS[4], "seal"))
    for frame in late_frames[2:5]:
        delayed.send_datagram(STATIONS[0], frame)
    wait_for_seal(seal_count)
    declared_at = format_time(start_s - DAY_S / 2)
    cluster.run_command("declare", "--station", STATIONS[0], "--at", declared_at, *SIGN_OPTIONS)
    cluster.run_command("replace-station", "--id", STATIONS[0], *SIGN_OPTIONS)
    if not IS_CONTROL:
        cluster.stop_stations(*STATIONS[1:4])
        cluster.run_command("recover-cell", "--lost", *STATIONS[1:4], *SIGN_OPTIONS)
    cluster.start_stations()
    time.sleep(12)
    period = ["--from", format_time(start_s), "--to", format_time(end_s + 0.001)]
    result, _, counts = cluster.make_exhibit(
        "exhibit", "--sensor=sensor-0", "--archive", archive, *period
    )
    check_condition(
        counts == {"verified": READING_COUNT},
        f"the exhibit has {counts}, of {READING_COUNT} verified rows: {result.stderr}",
    )


if __name__ == "__main__":
    run_main(main)
