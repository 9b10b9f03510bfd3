"""A station whose last synced commit is damaged or rolled back must not serve as if its disk were intact.

Five members ack a reading, while two are off. All lose power, which keeps neither the commit marker nor `marks.recent`: neither is synced.
The last commit of station-0 has a bad byte. Only station-0 and the members that were off restart, with two others that lost their commit in the same way
if `three` is given; that exceeds the fault budget, and makes the loss visible. Without it the script checks that station-0 notices.
control: the commit marker and `marks.recent` survive.
"""

import glob
import os
import signal
import struct
import sys
import time

from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    get_row_key,
    log_message,
    read_history,
    run_main,
    wait_until,
)
from synced_marks import drop_unsynced_marks, preload_sync_recorder

# The power loss puts back the last synced contents of `marks.recent`, not those of a fixed earlier moment.
preload_sync_recorder()


def list_entries(data):
    """Returns (offset, payload length or None for a marker) of each entry of a log file."""
    entries, offset = [], 0
    while offset + 12 <= len(data) and any(data[offset : offset + 12]):
        (length,) = struct.unpack_from("<I", data, offset + 4)
        entries.append((offset, None if length == 0xFFFFFFFF else length))
        offset += 12 + (8 if length == 0xFFFFFFFF else length)
    return entries


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        1,
        "--sample-period",
        "4s",
        "--window-length",
        1,
        "--testimony-interval",
        "15s",
        "--audible-stations",
        7,
    )
    cluster.run_command("up", "--no-gateway")
    cluster.stop_stations("station-5", "station-6")
    pids = cluster.get_station_pids()
    damaged = STATIONS[:3] if "three" in sys.argv else STATIONS[:1]
    fleet = cluster.start_fleet()

    def count_acks():
        return len(read_history(cluster.history)[1])

    if not wait_until(lambda: count_acks() >= 3, 60, 0.02):
        raise RuntimeError("fewer than 3 acks")
    ack_count = count_acks()
    time.sleep(0.3)
    wait_until(lambda: count_acks() > ack_count, 20, 0.005)
    for pid in [*pids.values(), fleet.pid]:
        os.kill(pid, signal.SIGKILL)
    time.sleep(0.5)
    for station in damaged:
        path = sorted(
            glob.glob(cluster.get_station_path(station, "data/cell-*/**/*.log1"), recursive=True)
        )[-1]
        data = bytearray(open(path, "rb").read())
        entries = list_entries(data)
        data[entries[-2][0] + 12] ^= 0xFF
        if not IS_CONTROL:
            data[entries[-1][0] : entries[-1][0] + 20] = bytes(20)
            drop_unsynced_marks(cluster, station)
        open(path, "r+b").write(data)
    started = STATIONS[:3] + STATIONS[5:]
    cluster.run_command(
        "up",
        "--timeout",
        "10s",
        *[part for station in started for part in ("--station", station)],
        check=False,
    )
    time.sleep(5)
    exit_code, rows = cluster.query_rows()
    missing = set(read_history(cluster.history)[1]) - set(map(get_row_key, rows))
    log_text = open(
        glob.glob(os.path.join(cluster.deployment, "run", "**", "*station-0*.log"), recursive=True)[
            0
        ]
    ).read()
    log_message(log_text[-900:])
    if "three" in sys.argv:
        check_condition(
            exit_code or not missing,
            f"query exits {exit_code}, and lacks {len(missing)} acked readings",
        )
    else:
        # With station-0 stale, the four others are no quorum.
        check_condition(
            exit_code,
            f"query exits {exit_code}; 0 means that station-0 serves without a stale catch-up",
        )


run_main(main)
