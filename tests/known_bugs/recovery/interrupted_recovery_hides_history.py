"""After an interrupted `recover-cell`, reads of archived seals must fail until they are back, and not return nothing.

All members are lost. strace kills `recover-cell` just after its commit (adapted: at its first
read of a successor's installed station.toml, because it no longer touches data/ after the commit). The second run says to run `publish`, which the
test does. With `control`, the command is not interrupted.
"""

import subprocess
import time

from harness import (
    BINARY,
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    count_verdicts,
    get_verified_keys,
    log_message,
    run_main,
)


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        2,
        "--sample-period",
        "1s",
        "--seal-interval",
        "3s",
        "--testimony-interval",
        "1s",
    )
    cluster.start_stations()
    cluster.run_fleet("10s")
    time.sleep(20)
    expected = get_verified_keys(cluster.query_rows()[1])
    cluster.kill_gateway()
    cluster.kill_stations(*STATIONS)
    command = [BINARY, "recover-cell", "--lost", *STATIONS, "--reason", "Wildfire", "--yes"]
    command.append("--trust-local-clock")
    if not IS_CONTROL:
        strace = [
            "strace",
            "-o",
            "/dev/null",
            "-P",
            cluster.get_station_path("station-7", "station.toml"),
            "-e",
            "trace=%file",
            "-e",
            "inject=%file:signal=KILL",
        ]
        first = subprocess.run(
            strace + command, env=cluster.create_environment(), capture_output=True, text=True
        )
        if first.returncode >= 0:
            raise RuntimeError(
                f"recover-cell was not interrupted: {first.returncode} {first.stderr}"
            )
    result = cluster.run_command(*command[1:], check=False)
    log_message("recover-cell exits", result.returncode, result.stderr.strip()[-120:])
    cluster.run_command("publish")
    time.sleep(5)
    exit_code, rows = cluster.query_rows()
    check_condition(
        exit_code != 0 or get_verified_keys(rows) == expected,
        f"before `restore`, query exits {exit_code} with {len(rows)} of {len(expected)} archived readings, stderr {cluster.last_error[-150:]!r}",
    )
    log_message(
        "status:",
        cluster.get_status()["state"],
        "; restore:",
        cluster.run_command("restore").stdout.strip(),
        count_verdicts(cluster.query_rows()[1]),
    )


run_main(main)
