"""After a short write to `--history`, the next run must not join its first event to the torn line.

A file size limit stands in for a full disk. With `control`, the first run has no limit.
"""

import collections
import json
import resource
import signal
import subprocess
import sys

from harness import BINARY, Cluster, check_condition, log_message, run_main

LIMIT_BYTES = 1_000_000


def limit_file_size():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (LIMIT_BYTES, LIMIT_BYTES))


def main():
    cluster = Cluster(
        "--stations", 7, "--sensors", 1, "--sample-period", "1s", "--testimony-interval", "1s"
    )
    cluster.run_command("up", "--no-gateway")
    with open(cluster.history, "w") as file:
        file.write("{}".ljust(LIMIT_BYTES - 41) + "\n")
    first = subprocess.run(
        [BINARY, "fleet", "--history", cluster.history, "--duration", "3s"],
        env=cluster.create_environment(),
        capture_output=True,
        text=True,
        preexec_fn=None if "control" in sys.argv else limit_file_size,
    )
    log_message("the first run exits", first.returncode, first.stderr.strip()[-60:])
    cluster.run_fleet("3s")
    indices = collections.defaultdict(set)
    for line in open(cluster.history).readlines()[1:]:
        try:
            event = json.loads(line)
            indices[event["event"]].add(event["index"])
        except ValueError:
            log_message("invalid line:", line.strip())
    check_condition(
        indices["acked"] <= indices["taken"],
        f"acked readings without a `taken` event: {sorted(indices['acked'] - indices['taken'])}",
    )


run_main(main)
