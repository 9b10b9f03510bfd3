"""A sensor that was issued with the keys of all members, and misses one replacement, must have its first readings verified (D3; threat model).

Four members are replaced. A sensor is added, but not switched on. A fifth member is replaced. The sensor starts. `control`: it is added after the fifth.
"""

import time

from harness import STATIONS, Cluster, log_message, run_main
from support import IS_CONTROL, check_acked_verified, replace_stations, stop_fleet


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        1,
        "--sample-period",
        "1s",
        "--audible-stations",
        7,
        "--seal-interval",
        "5s",
        "--testimony-interval",
        "500ms",
    )
    cluster.run_command("up", "--no-gateway")
    fleet = cluster.start_fleet()
    time.sleep(3)
    replace_stations(cluster, STATIONS[: 5 if IS_CONTROL else 4])
    with open(cluster.get_path("spare.csv"), "w") as table:
        table.write("id,site,variables,units,sample period\nspare,site-spare,discharge,m3/s,1s\n")
    log_message(
        cluster.run_command("add", "--sensors-file", "spare.csv", "--yes").stdout.strip()[-200:]
    )
    replace_stations(cluster, STATIONS[4 : 4 if IS_CONTROL else 5])
    time.sleep(20)
    stop_fleet(fleet)
    start_s = time.time()
    cluster.run_fleet("30s")
    check_acked_verified(cluster, start_s)


run_main(main)
