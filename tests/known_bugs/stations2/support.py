"""Shared by this directory's scripts. $OLD_BINARY is the `pastnet` of release 0.4.0."""

import sys

from harness import (
    check_condition,
    count_verdicts,
    get_row_key,
    get_verified_keys,
    log_message,
    read_history,
    wait_until,
)

IS_CONTROL = "control" in sys.argv[1:]


def replace_stations(cluster, stations):
    for station in stations:
        cluster.run_command("replace-station", "--id", station, "--reason", "renewal", "--yes")
        cluster.run_command("up", "--no-gateway")
        log_message("replaced", station)


def stop_fleet(fleet):
    fleet.terminate()
    log_message(
        "fleet exits with", fleet.wait(), open(fleet.log_path).read().strip().splitlines()[-1][:200]
    )


def check_acked_verified(cluster, since_s=0, timeout_s=30):
    acked = {
        key for key, at_ms in read_history(cluster.history)[1].items() if at_ms >= since_s * 1000
    }
    wait_until(lambda: acked <= get_verified_keys(cluster.query_rows()[1]), timeout_s, 3)
    exit_code, rows = cluster.query_rows()
    if exit_code or not acked:
        raise RuntimeError(
            f"query exits with {exit_code}; {len(acked)} acked: {cluster.last_error}"
        )
    missing = acked - get_verified_keys(rows)
    verdicts = count_verdicts([row for row in rows if get_row_key(row) in missing])
    log_message("status:", cluster.get_status()["state"], list(cluster.get_status()["problems"]))
    check_condition(
        not missing,
        f"{len(missing)} of {len(acked)} acked readings are not verified: {verdicts} {sorted(key[:2] for key in missing)[:8]}",
    )
