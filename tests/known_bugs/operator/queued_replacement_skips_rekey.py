"""A sensor that is added while an interrupted `replace-station` waits in the outbox must get the successor's keys.

strace kills machine A's `replace-station` just after its last commit. Machine B adds a sensor and starts it. A runs the
command again. With `control`, B adds the sensor before A's first run.
"""

import shutil
import subprocess
import sys
import time

from harness import (
    BINARY,
    Cluster,
    check_condition,
    count_verdicts,
    format_time,
    log_message,
    read_history,
    run_main,
)


def main():
    cluster = Cluster(
        "--stations", 7, "--sensors", 1, "--sample-period", "1s", "--testimony-interval", "1s"
    )
    laptop = cluster.get_path("laptop")
    shutil.copytree(cluster.deployment, laptop, ignore=shutil.ignore_patterns("stations"))
    cluster.run_command("up", "--no-gateway")

    def add_sensor():
        cluster.run_command("add", "--sensors", 1, "--sample-period", "1s", deployment=laptop)
        cluster.start_command("fleet", "--history", cluster.history, deployment=laptop)
        time.sleep(8)

    if "control" in sys.argv:
        add_sensor()
    replacement = [
        "replace-station",
        "--id",
        "station-0",
        "--new-id",
        "successor",
        "--reason",
        "Lightning",
        "--yes",
    ]
    strace = [
        "strace",
        "-o",
        "/dev/null",
        "-P",
        cluster.deployment + "/.committed/stations",
        "-e",
        "trace=rmdir,unlinkat",
        "-e",
        "inject=rmdir,unlinkat:signal=KILL",
    ]
    if (
        subprocess.run(
            [*strace, BINARY, *replacement], env=cluster.create_environment(), capture_output=True
        ).returncode
        >= 0
    ):
        raise RuntimeError("replace-station was not interrupted")
    if "control" not in sys.argv:
        add_sensor()
    cluster.run_command(*replacement)
    time.sleep(30)
    log_message("problems:", cluster.get_status()["problems"])
    cluster.stop_stations("station-5", "station-6")
    from_s = cluster.get_time()
    time.sleep(25)
    for sensor in ("sensor-0", "sensor-1"):
        counts = count_verdicts(
            cluster.query_rows("--sensor", sensor, "--from", format_time(from_s))[1]
        )
        acked_count = sum(
            key[0] == sensor and key[2] > from_s * 1000 for key in read_history(cluster.history)[1]
        )
        check_condition(
            counts.get("verified"),
            f"with two members off, {sensor} has {acked_count} acks in 25 s: {counts}",
        )


run_main(main)
