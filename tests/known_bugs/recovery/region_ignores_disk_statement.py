"""The outage's readings must verify after `replace-region` is repeated with --disks-destroyed.

control: the first run has --disks-destroyed.
"""

import time

from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    count_verdicts,
    get_verified_keys,
    log_message,
    read_history,
    require_condition,
    run_main,
    wait_until,
)

LOST = STATIONS[:3]


def main():
    cluster = Cluster(
        *("--stations", 7, "--sensors", 3, "--sample-period", "1s", "--window-length", 1),
        *("--audible-stations", 7, "--testimony-interval", "500ms", "--seal-interval", "3s"),
    )
    cluster.run_command("up")
    cluster.start_fleet()
    require_condition(
        wait_until(lambda: len(read_history(cluster.history)[1]) >= 30, 60), "no acks"
    )
    cluster.stop_stations(*LOST)
    for station in LOST:
        cluster.run_command("export-station", "--id", station, "--output", f"disk-{station}")
    earlier = {key[:2] for key in read_history(cluster.history)[0]}
    time.sleep(10)
    outage = {key[:2] for key in read_history(cluster.history)[0]} - earlier
    command = ("replace-region", "--lost", *LOST, "--reason=Wildfire", "--yes")
    result = cluster.run_command(*command, *(["--disks-destroyed"] if IS_CONTROL else []))
    log_message("first run:", result.stdout[-300:], result.stderr[-700:])
    log_message("restore:", cluster.run_command("restore", check=False).stderr[-300:])
    cluster.run_command("migrate", check=False)

    def list_verified():
        return {key[:2] for key in get_verified_keys(cluster.query_rows()[1])}

    require_condition(
        wait_until(lambda: len(list_verified() - earlier - outage) >= 90, 120, 3), "no new proofs"
    )
    log_message("before:", count_verdicts(cluster.query_rows()[1]))
    result = cluster.run_command(*command, "--disks-destroyed", check=False)
    log_message("second run:", result.returncode, result.stdout[-300:], result.stderr[-500:])
    is_verified = wait_until(lambda: outage <= list_verified(), 60, 3)
    check_condition(
        is_verified,
        f"{len(outage - list_verified())} of {len(outage)} unverified: {count_verdicts(cluster.query_rows()[1])}",
    )


run_main(main)
