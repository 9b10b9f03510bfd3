"""`add --update` with new hosts for all members must reach the stations, which then bind them at their next start.

With `control`, `move-station` makes the same changes.
"""

import csv
import io
import sys
import time

from harness import Cluster, check_condition, get_verified_keys, log_message, read_history, run_main


def main():
    cluster = Cluster(
        "--stations", 7, "--sensors", 2, "--sample-period", "1s", "--testimony-interval", "1s"
    )
    cluster.run_command("up", "--no-gateway")
    cluster.run_fleet("5s")
    if not cluster.wait_until_verified():
        raise RuntimeError("the acked readings do not verify")
    acked = set(read_history(cluster.history)[1])
    rows = csv.DictReader(io.StringIO(cluster.run_command("list", "stations").stdout))
    hosts = {
        row["id"]: f"{row['host'].split(':')[0]}:{17400 + 2 * index}"
        for index, row in enumerate(rows)
    }
    if "control" in sys.argv:
        for name, host in hosts.items():
            cluster.run_command("move-station", "--id", name, "--host", host)
    else:
        with open(cluster.get_path("stations.csv"), "w") as table:
            table.write("id,host\n" + "".join(f"{name},{host}\n" for name, host in hosts.items()))
        result = cluster.run_command(
            "add", "--stations-file", "stations.csv", "--update", "--yes", check=False
        )
        log_message(
            "add --update exits",
            result.returncode,
            result.stdout.strip().splitlines()[-1:],
            result.stderr.strip()[-200:],
        )
    log_message("publish:", cluster.run_command("publish", check=False).stdout.strip())
    time.sleep(5)
    cluster.stop_stations()
    up = cluster.run_command("up", "--no-gateway", "--timeout", "15s", check=False)
    log_message("up exits", up.returncode, up.stderr.strip()[:120])
    exit_code, rows = cluster.query_rows()
    check_condition(
        acked <= get_verified_keys(rows),
        f"after the restart, query exits {exit_code} with {len(rows)} of {len(acked)} readings",
    )
    check_condition(
        cluster.get_status()["state"] == "healthy", f"status is {cluster.get_status()['state']}"
    )


run_main(main)
