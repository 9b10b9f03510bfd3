"""`recover-cell` must leave a working cell, or refuse, if an interrupted `replace-station` has revoked one of the survivors.

strace kills `replace-station` of a healthy member after it has published the revocation. Three other members are then lost.
With `control`, no replacement is started.
"""

import subprocess
import sys

from harness import BINARY, STATIONS, Cluster, check_condition, log_message, run_main, wait_until


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        2,
        "--sample-period",
        "1s",
        "--seal-interval",
        "5s",
        "--testimony-interval",
        "1s",
    )
    cluster.run_command("up", "--no-gateway")
    cluster.run_fleet("5s")
    cluster.wait_until_verified()
    replacement = [
        "replace-station",
        "--id",
        "station-6",
        "--reason",
        "End of life",
        "--yes",
        "--timeout",
        "30s",
    ]
    if "control" not in sys.argv:
        strace = [
            "strace",
            "-o",
            "/dev/null",
            "-P",
            cluster.deployment + "/outbox/000000000000",
            "-e",
            "trace=unlink,unlinkat",
            "-e",
            "inject=unlink,unlinkat:signal=KILL",
        ]
        if (
            subprocess.run(
                [*strace, BINARY, *replacement],
                env=cluster.create_environment(),
                capture_output=True,
            ).returncode
            >= 0
        ):
            raise RuntimeError("replace-station was not interrupted")
    cluster.kill_stations(*STATIONS[:3])
    recovery = ["recover-cell", "--reason", "Wildfire", "--yes", "--lost"]
    for arguments in (
        [*recovery, *STATIONS[:3]],
        ["publish"],
        replacement,
        [*recovery, "station-6"],
        [*recovery, *STATIONS[:3], "station-6"],
    ):
        result = cluster.run_command(*arguments, check=False)
        log_message(*arguments, "exits", result.returncode, result.stderr.strip()[-330:])
        if wait_until(lambda: cluster.query_rows()[0] == 0, 5):
            break
    check_condition(
        cluster.query_rows()[0] == 0,
        f"the cell answers; problems: {cluster.get_status()['problems']}",
    )


run_main(main)
