"""The cell must ack again after another program has taken 20 of three members' 76 free MiB for a while.

Needs a mount namespace. Argument `control`: the disks have 120 MiB free, and the other program takes 64 MiB.
Argument `outage`: no other program; the members have 68 MiB free, and the other four are down for a while.
"""

import os
import subprocess
import sys
import time

from commands import write_file
from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    log_message,
    require_condition,
    run_main,
    wait_until,
)

MIB = 1 << 20
IS_OUTAGE = "outage" in sys.argv
FREE_MIB = 120 if IS_CONTROL else 68 if IS_OUTAGE else 76


def get_size(directory):
    return sum(
        os.path.getsize(os.path.join(parent, name))
        for parent, _, names in os.walk(directory)
        for name in names
    )


def get_free_mib(directory):
    status = os.statvfs(directory)
    return round(status.f_bavail * status.f_frsize / MIB, 1)


def main():
    cluster = Cluster(
        "--stations", 7, "--sensors", 1, "--sample-period", "1s", "--testimony-interval", "1s"
    )
    members = STATIONS[:3]
    disks = [cluster.get_station_path(name, "data") for name in members]
    cluster.run_command("up", "--no-gateway")
    cluster.stop_stations(*members)
    for disk in disks:
        os.rename(disk, disk + ".old")
        os.mkdir(disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", disk], check=True)
        subprocess.run(["cp", "-a", disk + ".old/.", disk], check=True)

    def describe_disks():
        return [(get_free_mib(it), round(get_size(it + "/spool") / MIB, 1)) for it in disks]

    try:
        cluster.start_stations(*members)
        variables, units = ";".join(f"v{index}" for index in range(8)), ";".join(["m"] * 8)
        table = "id,site,variables,units,sample period,audible stations\n"
        table += "".join(
            f"g{index},g{index},{variables},{units},200ms,{members[index % 3]}\n"
            for index in range(450)
        )
        cluster.run_command(
            "add", "--sensors-file", write_file(cluster, "gauges.csv", table), "--window-length", 1
        )

        def is_acking():
            path = cluster.get_path(f"probe-{time.time()}.jsonl")
            cluster.run_command(
                "sensor",
                "--id",
                "sensor-0",
                "--duration",
                "3s",
                "--drain-timeout",
                "8s",
                "--history",
                path,
                check=False,
            )
            return '"acked"' in open(path).read()

        def set_free_space(disk):
            size = int((256 - get_free_mib(disk) + FREE_MIB) * MIB)
            subprocess.run(["mount", "-o", f"remount,size={size}", disk], check=True)

        require_condition(is_acking(), "no ack before the fault")
        fleet = cluster.start_command("fleet")
        time.sleep(5)
        for disk in disks:
            set_free_space(disk)
        log_message("(free, spool) MiB before:", describe_disks())
        if IS_OUTAGE:
            cluster.stop_stations(*STATIONS[3:])
        else:
            for disk in disks:
                open(disk + "/other-program", "wb").write(bytes((FREE_MIB - 56) * MIB))
        wait_until(
            lambda: (
                log_message(describe_disks()) or all(spool > 5 for _, spool in describe_disks())
            ),
            100,
            10,
        )
        fleet.terminate()
        time.sleep(1)
        fleet.kill()
        fleet.wait()
        if IS_OUTAGE:
            cluster.start_stations(*STATIONS[3:], check=False)
        else:
            for disk in disks:
                os.remove(disk + "/other-program")
        has_resumed = wait_until(is_acking, 70)
        check_condition(
            has_resumed,
            f"the cell acks within 70 s of the fault's end; (free, spool) MiB: {describe_disks()}",
        )
        log_message(cluster.run_command("status", check=False).stdout[-1800:])
    finally:
        cluster.run_command("down", check=False)
        for disk in disks:
            subprocess.run(["umount", "--lazy", disk])


if not os.environ.get("IS_IN_MOUNT_NAMESPACE"):
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        dict(os.environ, IS_IN_MOUNT_NAMESPACE="1"),
    )
run_main(main)
