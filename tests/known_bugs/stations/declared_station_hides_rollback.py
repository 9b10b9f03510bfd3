"""A station whose `keys/` and `data/` were rolled back together must count as stale, also if it was declared by mistake.

station-0 is declared, though nobody captured it. Five members acknowledge the declaration of a sensor while station-5 and station-6 are off.
station-0 restarts from an old copy of its directory, and its peers show it own testimony that the copy lacks. station-1 and station-2 stand for two
captured members that hide the sensor's declaration: they restart from copies of just before it. station-3 and station-4 are down.
The declaration of station-0 is then withdrawn. control: station-0 is not declared.
"""

import shutil
import time

from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    count_verdicts,
    get_verified_keys,
    log_message,
    run_main,
)


def start_stations(cluster, names, timeout):
    options = [part for name in names for part in ("--station", name)]
    cluster.run_command("up", "--timeout", timeout, *options, check=False)


def copy_stations(cluster, names):
    cluster.stop_stations(*names)
    for name in names:
        shutil.copytree(cluster.get_station_path(name), cluster.get_path("copy", name))
    start_stations(cluster, names, "120s")


def main():
    cluster = Cluster(
        "--stations", 7, "--sensors", 1, "--sample-period", "1s", "--window-length", 1, "--testimony-interval", "1s", "--audible-stations", 7
    )  # fmt: skip
    cluster.run_command("up", "--no-gateway")
    copy_stations(cluster, STATIONS[:1])
    start = time.time()
    cluster.run_fleet("5s")
    if not cluster.wait_until_verified():
        raise RuntimeError("the readings are not verified")
    if not IS_CONTROL:
        declaration = cluster.run_command(
            "declare", "--station", "station-0", "--at", "now", "--reason", "door alarm", "--yes"
        ).stdout.split()[-1]
    time.sleep(8)
    cluster.stop_stations(*STATIONS[5:])
    copy_stations(cluster, STATIONS[1:3])
    # A second operator's machine, which has not seen the sensor's declaration.
    reader = cluster.get_path("reader")
    shutil.copytree(cluster.deployment, reader, ignore=shutil.ignore_patterns("stations", "run"))
    cluster.declare_sensor("sensor-0", start)
    cluster.run_command("down")
    for name in STATIONS[:3]:
        shutil.rmtree(cluster.get_station_path(name))
        shutil.copytree(cluster.get_path("copy", name), cluster.get_station_path(name))
    start_stations(cluster, STATIONS[:3] + STATIONS[5:], "20s")
    if not IS_CONTROL:
        withdrawal = cluster.run_command(
            "withdraw",
            declaration,
            "--reason",
            "false alarm",
            "--yes",
            check=False,
            deployment=reader,
        )
        log_message("withdraw exits", withdrawal.returncode)
        time.sleep(5)
    for name in STATIONS[:3]:
        log = open(f"{cluster.deployment}/run/stations/{name}.log").read()
        log_message(name, "found its disk stale:", "empty, old" in log)
    exit_code, rows = cluster.query_rows(deployment=reader)
    check_condition(
        not get_verified_keys(rows),
        f"after an acknowledged declaration, query exits {exit_code} with {count_verdicts(rows)}",
    )


run_main(main)
