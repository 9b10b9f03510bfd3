"""After `recover-cell`, an exhibit from the archive must still prove an archived period (docs/operations.md).

survivor: a surviving member is replaced after the recovery. control: it is not.
damage: before the recovery, one bit of each checkpoint flips and the audit repairs it. control: no bit flips.
last_millisecond: the exhibit has no --to, and the cell seals nothing after its recovery. control: the gateway is off.
"""

import sys
import time

import zstandard

from exhibit_helpers import (
    create_cluster,
    get_archive_path,
    get_last_line,
    list_checkpoints,
    wait_until_archived,
)
from harness import (
    STATIONS,
    check_condition,
    format_time,
    get_verified_keys,
    log_message,
    run_main,
    wait_until,
)


def flip_decodable_bit(path):
    """Flips a bit in the middle of the file, at an offset at which it still decompresses."""
    with open(path, "rb") as file:
        content = file.read()
    for offset in range(len(content) // 2, len(content)):
        damaged = bytearray(content)
        damaged[offset] ^= 1
        try:
            zstandard.ZstdDecompressor().decompressobj().decompress(damaged[1:])
        except zstandard.ZstdError:
            continue
        with open(path, "wb") as file:
            file.write(damaged)
        return
    raise RuntimeError(f"no bit of {path} can flip")


def main():
    is_idle, is_control = sys.argv[1] == "last_millisecond", "control" in sys.argv
    trigger = None if is_control else sys.argv[1]
    cluster = create_cluster("id,site,variables,units,sample period\nflow,weir,discharge,m3/s,1s\n")
    archive = get_archive_path(cluster)
    cluster.stop_stations(*STATIONS[5:])  # Each checkpoint then has a summary of station-4.
    fleet = cluster.start_fleet()
    if not wait_until(lambda: get_verified_keys(cluster.query_rows()[1]), 60):
        raise RuntimeError("no reading is verified after 60 s")
    end_s = time.time() + 6
    wait_until_archived(cluster, end_s + 10)
    cluster.start_stations()
    if is_idle:
        fleet.terminate()
        fleet.wait()
        time.sleep(15)

    def verify_archive(name):
        options = ["--site=weir", "--archive", archive]
        options += [] if is_idle else ["--to", format_time(end_s)]
        exhibit, verify, _ = cluster.make_exhibit(name, *options)
        result = verify or exhibit
        log_message(name, result.returncode, get_last_line(result))
        return result

    if trigger == "damage":
        cluster.kill_gateway()
        for *_, path in list_checkpoints(archive):
            flip_decodable_bit(path)
        cluster.start_stations()
    time.sleep(12)
    if verify_archive("before").returncode:
        raise RuntimeError("the archive does not prove the period before the recovery")
    if is_idle and is_control:
        cluster.kill_gateway()
    cluster.stop_stations(*STATIONS[:3])
    cluster.run_command("recover-cell", "--lost", *STATIONS[:3], "--reason=Wildfire", "--yes")
    cluster.run_command("restore")
    verify_archive("recovered")
    if trigger == "survivor":
        time.sleep(20)
        cluster.run_command("replace-station", "--id=station-4", "--reason=test", "--yes")
    time.sleep(15)
    result = verify_archive("after")
    check_condition(result.returncode == 0, f"verify exits {result.returncode}; expected 0")


run_main(main)
