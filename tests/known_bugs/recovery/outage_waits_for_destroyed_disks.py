"""The outage before a recovery must verify once the operator states that the lost disks are destroyed, and not before.

Three members of other hosts are lost. Their disks could forge that outage's readings.
hint: the statement is for one station, as the warning says, which leaves two disks.
"""

import sys
import time

from harness import (
    STATIONS,
    Cluster,
    check_condition,
    count_verdicts,
    get_verified_keys,
    read_history,
    require_condition,
    run_main,
    wait_until,
)

LOST_STATIONS = STATIONS[:3]


def main():
    cluster = Cluster(
        *("--stations", 7, "--sensors", 3, "--sample-period", "1s", "--window-length", 1),
        *("--audible-stations", 7, "--testimony-interval", "500ms"),
    )
    cluster.run_command("up", "--no-gateway")
    cluster.start_fleet()
    require_condition(
        wait_until(lambda: len(read_history(cluster.history)[1]) >= 10, 60), "no acks after 60 s"
    )
    cluster.stop_stations(*LOST_STATIONS)
    for station in LOST_STATIONS:
        cluster.run_command("export-station", "--id", station, "--output", f"disk-{station}")
    earlier_keys = {key[:2] for key in read_history(cluster.history)[0]}
    time.sleep(8)
    outage_keys = {key[:2] for key in read_history(cluster.history)[0]} - earlier_keys
    recovery = ("recover-cell", "--lost", *LOST_STATIONS, "--reason=Wildfire", "--yes")
    message = cluster.run_command(*recovery).stderr
    check_condition("--disks-destroyed" in message, f"the command says: {message[-400:]}")

    def list_verified_keys():
        return {key[:2] for key in get_verified_keys(cluster.query_rows()[1])}

    def list_later_keys():
        return list_verified_keys() - earlier_keys - outage_keys

    require_condition(wait_until(lambda: len(list_later_keys()) >= 45, 120, 2), "no new proofs")
    check_condition(
        outage_keys and not outage_keys & list_verified_keys(),
        f"before the statement: {count_verdicts(cluster.query_rows()[1])}",
    )
    if "hint" in sys.argv[1:]:
        replacement = ("replace-station", "--reason=Found", "--disks-destroyed", "--yes")
        cluster.run_command(*replacement, "--id", LOST_STATIONS[0])
    else:
        cluster.run_command(*recovery, "--disks-destroyed")
    check_condition(
        wait_until(lambda: outage_keys <= list_verified_keys(), 90, 2),
        f"after the statement: {count_verdicts(cluster.query_rows()[1])}",
    )


run_main(main)
