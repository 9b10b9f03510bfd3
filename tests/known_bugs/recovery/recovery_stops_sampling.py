"""After `recover-cell` of five or six members on real hosts, the sensors must sample until the successors are installed.

The successors are installed 90 s after the loss. The sensors hear a surviving member, which can spool.
Arguments: `control` runs `recover-cell` at the end of the same outage instead of at its start. `lost=N` sets the number
of lost members, and `replaced=N` replaces N other members first. The script runs in a network namespace of its own.
"""

import glob
import os
import subprocess
import sys
import time

if not os.environ.get("IS_IN_NETWORK_NAMESPACE"):
    command = ["unshare", "--net", *([] if os.geteuid() == 0 else ["--map-root-user"])]
    if subprocess.run([*command, "true"]).returncode:
        sys.exit(2)
    os.execvpe(
        command[0],
        [*command, sys.executable, *sys.argv],
        dict(os.environ, IS_IN_NETWORK_NAMESPACE="1"),
    )

import itertools

from commands import read_text, run_logged
from harness import (
    IS_CONTROL,
    Cluster,
    check_condition,
    count_verdicts,
    get_verified_keys,
    log_message,
    read_history,
    require_condition,
    run_main,
    wait_until,
    write_temporary_table,
)

OPTIONS = dict(it.split("=") for it in sys.argv[1:] if "=" in it)
LOST_COUNT, REPLACED_COUNT = int(OPTIONS.get("lost", 5)), int(OPTIONS.get("replaced", 0))
OUTAGE_S, SAMPLE_PERIOD_S, SENSOR_COUNT = (
    int(OPTIONS.get("outage", 90)),
    int(OPTIONS.get("period", 2)),
    3,
)


def install_bundles(cluster, processes):
    for path in glob.glob(os.path.join(cluster.deployment, "bundles", "*")):
        name = os.path.basename(path)
        cluster.run_command(
            "export-station", "--id", name, "--output", cluster.get_path("host-" + name)
        )
        processes[name] = cluster.start_command(
            "station", "--directory", cluster.get_path("host-" + name)
        )


def kill_stations(processes, names):
    for name in names:
        processes[name].kill()
        processes[name].wait()


def main():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["ip", "address", "add", "192.0.2.0/24", "dev", "lo"], check=True)
    names = [f"mast-{index}" for index in range(7)]
    stations = "id,host,metrics address\n"
    stations += "".join(
        f"{name},192.0.2.{index},192.0.2.{index}:9000\n" for index, name in enumerate(names, 1)
    )
    sensors = "id,site,variables,units,sample period,audible stations\n"
    sensors += "".join(
        f"g{index},g{index},discharge,m3/s,{SAMPLE_PERIOD_S}s,mast-6;mast-0\n"
        for index in range(SENSOR_COUNT)
    )
    cluster = Cluster(
        *(
            "--stations-file",
            write_temporary_table(stations),
            "--sensors-file",
            write_temporary_table(sensors),
        ),
        *("--testimony-interval", "1s", "--seal-interval", "10s"),
    )
    processes = {}
    install_bundles(cluster, processes)
    require_condition(
        wait_until(lambda: cluster.get_status()["cells"][0]["serving_count"] == 7, 60), "no quorum"
    )
    fleet = cluster.start_fleet()
    require_condition(
        wait_until(lambda: len(read_history(cluster.history)[1]) >= 10, 300), "no acks"
    )
    for name in names[LOST_COUNT : LOST_COUNT + REPLACED_COUNT]:
        kill_stations(processes, [name])
        cluster.run_command("replace-station", "--id", name, "--reason", "renewal", "--yes")
        install_bundles(cluster, processes)
        time.sleep(45)

    lost = names[:LOST_COUNT]
    kill_stations(processes, lost)
    loss_s = time.time()
    if IS_CONTROL:
        time.sleep(OUTAGE_S - 20)
    # It exits with 1, and asks to start the new stations and to run `publish`.
    result = cluster.run_command(
        *("recover-cell", "--lost", *lost, "--reason", "fire", "--disks-destroyed", "--yes"),
        check=False,
    )
    require_condition("Start the missing stations" in result.stderr, result.stderr)
    time.sleep(max(0, loss_s + OUTAGE_S - time.time()))
    install_bundles(cluster, processes)
    installation_s = time.time()
    time.sleep(5)
    cluster.run_command("publish")
    run_logged(cluster, "migrate")
    time.sleep(30 + 3 * SAMPLE_PERIOD_S)
    fleet.terminate()
    fleet.wait()
    log_message("fleet:", read_text(fleet.log_path).splitlines()[-1])
    log_message(
        "status:",
        [
            it
            for it in cluster.run_command("status", check=False).stdout.splitlines()
            if "Skipped" in it
        ],
    )

    taken = read_history(cluster.history)[0]
    wait_until(lambda: taken.keys() <= get_verified_keys(cluster.query_rows()[1]), 30, 3)
    exit_code, rows = cluster.query_rows()
    require_condition(exit_code == 0, cluster.last_error)
    log_message(len(taken), "readings taken; rows:", count_verdicts(rows))
    verified = get_verified_keys(rows)
    for sensor in sorted({key[0] for key in taken}):
        times_s = sorted(key[2] / 1000 - loss_s for key in verified if key[0] == sensor)
        gap_s, start_s = max(
            (later - earlier, earlier) for earlier, later in itertools.pairwise(times_s)
        )
        check_condition(
            gap_s < OUTAGE_S / 2,
            f"{sensor}: the longest gap in verified readings is {gap_s:.0f} s, from {start_s:.0f} s after the loss; "
            f"the successors started after {installation_s - loss_s:.0f} s",
        )


run_main(main)
