"""A machine that is restored from the documented backup must be able to replace and provision any sensor.

After the backup, a sensor is added and the only station that `gauge` hears is replaced by one at another address.
With `control`, the backup is made after those changes.
"""

import os
import socket
import subprocess
import sys

from harness import STATIONS, Cluster, check_condition, get_verified_keys, run_main, wait_until

IS_CONTROL = sys.argv[-1] == "control"


def main():
    cluster = Cluster(
        "--stations", 7, "--sensors", 1, "--sample-period", "1s", "--testimony-interval", "1s"
    )

    def add_sensor(name, station):
        open(cluster.get_path("sensors.csv"), "w").write(
            f"id,sample period,audible stations\n{name},1s,{station}\n"
        )
        cluster.run_command("add", "--sensors-file", "sensors.csv")

    def create_backup():
        subprocess.run(
            "tar -cf backup.tar --exclude=keys --exclude=sensors --exclude=data --exclude=run --exclude='gateway/replica*' deployment",
            shell=True,
            cwd=cluster.directory,
        )

    cluster.start_stations(*STATIONS)
    cluster.run_command("add", "--stations", 1, "--relay-only")
    add_sensor("gauge", "station-7")
    create_backup()
    add_sensor("weir", "station-1")
    with socket.socket() as probe:
        probe.bind(("127.0.0.2", 0))
        host = f"127.0.0.2:{probe.getsockname()[1]}"
    cluster.run_command(
        "replace-station",
        "--id",
        "station-7",
        "--new-id",
        "mast",
        "--host",
        host,
        "--reason",
        "test",
        "--yes",
    )
    if IS_CONTROL:
        create_backup()
    os.mkdir(cluster.get_path("restored"))
    subprocess.run(
        ["tar", "-xf", "backup.tar", "-C", "restored"], cwd=cluster.directory, check=True
    )
    restored = cluster.get_path("restored", "deployment")
    cluster.run_command("log", deployment=restored)
    for name in "gauge", "weir":
        cluster.run_command(
            "replace-sensor", "--id", name, "--new-id", name + "-2", deployment=restored
        )
        result = cluster.run_command(
            "sensor",
            "--id",
            name + "-2",
            "--duration",
            "3s",
            "--drain-timeout",
            "5s",
            check=False,
            deployment=restored,
        )
        verified_count = wait_until(
            lambda name=name: len(
                get_verified_keys(cluster.query_rows("--sensor", name + "-2")[1])
            ),
            8,
        )
        check_condition(
            verified_count,
            f"{name}-2 has {verified_count} verified readings; exit {result.returncode} {result.stderr.strip()[-200:]}",
        )


run_main(main)
