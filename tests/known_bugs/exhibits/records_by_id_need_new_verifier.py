"""The upgrade step for an exhibit of release 0.4.0, after one station that signed nothing of it was replaced.

The present verifier accepts it under the records for its id and for its path, and release 0.4.0 under those for its path. Under those
for the id, release 0.4.0 accepts it or reports an unsupported version (exit code 4).
"""

import re

from harness import BINARY, Cluster, check_condition, get_previous_binary, run_main

PREVIOUS_BINARY = get_previous_binary()


def main():
    options = ["--stations", 7, "--sensors", 1, "--sample-period", "1s", "--window-length", 1]
    options += ["--testimony-interval", "1s", "--audible-stations", 7]
    cluster = Cluster(*options, binary=PREVIOUS_BINARY)
    cluster.run_command("up", "--no-gateway", "--timeout", "180s")
    cluster.stop_stations("station-6")
    cluster.run_fleet("4s")
    cluster.wait_until_verified()
    verify = cluster.make_exhibit("exhibit", "--sensor", "sensor-0")[1]
    exhibit_id = re.search("[0-9a-f]{8}(-[0-9a-f]{8}){3}", verify.stdout)[0]
    cluster.run_command("down")
    cluster.binary = BINARY
    cluster.run_command("up", "--no-gateway", "--timeout", "180s")
    options = ["--id", "station-6", "--reason", "test", "--yes", "--no-wait"]
    cluster.run_command("replace-station", *options)
    for selection, binary, expected_codes in (
        (exhibit_id, BINARY, [0]),
        ("exhibit", BINARY, [0]),
        (exhibit_id, PREVIOUS_BINARY, [0, 4]),
        ("exhibit", PREVIOUS_BINARY, [0]),
    ):
        cluster.run_command("records", selection, "--output", "records.json")
        options = ["exhibit", "--root", cluster.fingerprint, "--records", "records.json"]
        result = cluster.run_command("verify", *options, check=False, binary=binary)
        check_condition(
            result.returncode in expected_codes,
            f"{binary} exits with {result.returncode}: {result.stderr.strip()[-400:]}",
        )


run_main(main)
