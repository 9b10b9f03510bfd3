"""The new stations of `recover-cell` must verify the segments that are copied to their disks, as every empty station does.

All members are lost. Before their first start, the successors get a copy of the archive in which one seal has invalid
signatures under a correct CRC-32. `restore` then runs with the intact archive. With `control`, the copy is intact.
"""

import glob
import random
import shutil
import struct
import sys
import tempfile
import time
import zlib

from harness import Cluster, check_condition, get_verified_keys, log_message, run_main


def invalidate_signatures(path):
    content = bytearray(open(path, "rb").read())
    (header_length,) = struct.unpack_from("<I", content, 8)
    (signature_count,) = struct.unpack_from("<H", content, 74)
    offset = 76
    for _ in range(signature_count):
        content[offset + 6] ^= 1
        offset += 72 + struct.unpack_from("<H", content, offset + 70)[0]
    struct.pack_into("<I", content, 12, zlib.crc32(content[16 : 16 + header_length]))
    with open(path, "wb") as file:
        file.write(content)


def main():
    first_port = random.randrange(2000, 5000, 20)
    ports = [first_port + 2 * index for index in range(7)]
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as table:
        table.write("id,host\n" + "".join(f"mast-{port},localhost:{port}\n" for port in ports))
        table.flush()
        cluster = Cluster(
            "--stations-file",
            table.name,
            "--sensors",
            2,
            "--sample-period",
            "1s",
            "--seal-interval",
            "3s",
            "--testimony-interval",
            "1s",
        )

    def start_station(name, port, segments=None):
        cluster.run_command("export-station", "--id", name, "--output", name)
        with open(cluster.get_path(name, "station.toml"), "a") as file:
            file.write(f'backhaul = "127.0.0.1:{port}"\n')
        if segments:
            shutil.copytree(
                segments, cluster.get_path(name, "data/cell-0/segments"), dirs_exist_ok=True
            )
        return cluster.start_command("station", "--directory", name)

    stations = [start_station(f"mast-{port}", port) for port in ports]
    cluster.start_stations()
    cluster.run_fleet("10s")
    time.sleep(20)
    expected = get_verified_keys(cluster.query_rows()[1])
    cluster.kill_gateway()
    for station in stations:
        station.kill()
        station.wait()
    shutil.copytree(
        f"{cluster.deployment}/gateway/archive/v1/{cluster.fingerprint}/cell-0/segments",
        cluster.get_path("copy"),
    )
    if "control" not in sys.argv:
        invalidate_signatures(sorted(glob.glob(cluster.get_path("copy/*/*.seal")))[0])
    cluster.run_command(
        "recover-cell",
        "--lost",
        *[f"mast-{port}" for port in ports],
        "--reason",
        "Wildfire",
        "--yes",
        check=False,
    )
    rows = [
        line.split(",")
        for line in cluster.run_command("list", "stations", "--offline").stdout.splitlines()
    ]
    for row in rows:
        if row[-1] == "in_service":
            start_station(
                row[0], row[rows[0].index("host")].split(":")[1], cluster.get_path("copy")
            )
    time.sleep(10)
    cluster.run_command("publish")
    restore = cluster.run_command("restore", check=False)
    log_message(
        "restore exits", restore.returncode, restore.stdout.strip(), restore.stderr.strip()[-200:]
    )
    time.sleep(15)
    exit_code, rows = cluster.query_rows()
    actual = get_verified_keys(rows)
    damaged_count = len(glob.glob(cluster.get_path("station-*/data/**/*.damaged"), recursive=True))
    check_condition(
        expected and expected <= actual,
        f"query exits {exit_code} with {len(actual)} of {len(expected)} verified readings; "
        f"{damaged_count} files are .damaged; problems: {sorted(cluster.get_status()['problems'])}",
    )


run_main(main)
