"""A member that refills its disk must not take an overdue seal from which a peer has removed the testimony (D15, V7; L20, J20).

Readings verify, the cell is off for 3 hours, and the overdue seal keeps their testimony. Two captured members rewrite their copy without it.
The five honest members then lose `data/` and refill, one at a time, three times each. Finally five stations are declared from the seal's hour.
control: no copy is rewritten.
"""

import os
import shutil
import struct
import time
import zlib

from harness import (
    STATIONS,
    Cluster,
    check_condition,
    count_verdicts,
    get_verified_keys,
    log_message,
    run_main,
    wait_until,
)
from known_helpers import IS_CONTROL


def remove_testimony(path):
    """Rewrites a segment of version 3 as one of version 1, as docs/storage.md specifies them."""
    data = open(path, "rb").read()
    header_length, checksum = struct.unpack_from("<II", data, 8)
    header = data[16 : 16 + header_length]
    if data[7] != 3 or zlib.crc32(header) != checksum:
        raise RuntimeError(f"unexpected header in {path}: version {data[7]}")
    (testimony_length,) = struct.unpack("<I", header[-8:-4])
    os.remove(path)
    with open(path, "wb") as segment:
        segment.write(
            b"PASTSEG\1"
            + struct.pack("<II", header_length - 8, zlib.crc32(header[:-8]))
            + header[:-8]
            + data[16 + header_length : -testimony_length]
        )


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        3,
        "--sample-period",
        "1s",
        "--window-length",
        1,
        "--testimony-interval",
        "1s",
    )
    cluster.run_command("up", "--no-gateway")
    cluster.run_fleet("6s")
    cluster.wait_until_verified()
    verified = get_verified_keys(cluster.query_rows()[1])
    cluster.run_command("down")
    cluster.clock_offset_s = 3 * 3600
    cluster.run_command("up", "--no-gateway")
    if not wait_until(
        lambda: all(cluster.list_segments(station, "seal") for station in STATIONS), 150
    ):
        raise RuntimeError("no seal")

    def list_versions():
        return [
            open(cluster.list_segments(station, "seal")[0], "rb").read(8)[7] for station in STATIONS
        ]

    log_message("segment versions:", list_versions())
    time.sleep(10)
    for station in [] if IS_CONTROL else STATIONS[:2]:
        cluster.stop_stations(station)
        remove_testimony(cluster.list_segments(station, "seal")[0])
        cluster.start_stations(station)
    for station in STATIONS[2:] * 3:
        cluster.stop_stations(station)
        shutil.rmtree(cluster.get_station_path(station, "data"))
        cluster.start_stations(station)
    time.sleep(10)
    check_condition(set(list_versions()[2:]) == {3}, f"segment versions: {list_versions()}")
    for station in STATIONS[:5]:
        cluster.run_command(
            "declare", "--station", station, "--at", "now", "--reason", "test", "--yes"
        )
    rows = cluster.query_rows()[1]
    check_condition(
        get_verified_keys(rows) == verified,
        f"{len(verified)} rows were verified; now {count_verdicts(rows)}",
    )


run_main(main)
