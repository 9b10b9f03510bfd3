"""`records` cannot renew an exhibit that was made while its sensor was sending. control: the fleet has stopped."""

import csv
import json
import time

from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    format_time,
    parse_time_ms,
    run_main,
)

EXHIBIT_COUNT = 6


def main():
    options = ["--stations", 7, "--sensors", 2, "--sample-period", "1s", "--window-length", 1]
    cluster = Cluster(*options, "--testimony-interval", "1s", "--audible-stations", 7)
    cluster.run_command("up", "--no-gateway")
    cluster.run_fleet("3s")
    start_s = time.time()
    # This fixes the five signers of the summaries.
    cluster.stop_stations("station-5", "station-6")
    if IS_CONTROL:
        cluster.run_fleet("8s")
        cluster.wait_until_verified()
    else:
        fleet = cluster.start_fleet()
        time.sleep(8)
    names = [f"exhibit-{index}" for index in range(EXHIBIT_COUNT)]
    for name in names:
        options = ["--output", name, "--sensor", "sensor-0", "--from", format_time(start_s)]
        cluster.run_command("exhibit", *options)
        cluster.run_command("verify", name, "--root", cluster.fingerprint)
        time.sleep(0.3)
    if not IS_CONTROL:
        fleet.terminate()
        fleet.wait()
    cluster.run_command("up", "--no-gateway")
    for station in STATIONS[:3]:
        cluster.run_command(
            "replace-station", "--id", station, "--reason", "test", "--yes", "--no-wait"
        )
        cluster.run_fleet("8s")
    rows = cluster.query_rows("--sensor", "sensor-0", "--from", format_time(start_s))[1]
    for name in names:
        cluster.run_command("records", name, "--output", name + ".json")
        options = ["--root", cluster.fingerprint, "--records", name + ".json"]
        result = cluster.run_command("verify", name, *options, check=False)
        output = cluster.run_command("verify", name, *options[:2], "--json", check=False).stdout
        findings = json.loads(output)
        as_of_ms = findings["as_of_ms"]
        end_ms = min(as_of_ms, findings["sensors"][-1]["to_ms"])
        with open(cluster.get_path(name, "readings.csv")) as file:
            indices = {row["index"] for row in csv.DictReader(file)}
        later_rows = [
            (row["timestamp"], row["received_at"])
            for row in rows
            if row["index"] not in indices and parse_time_ms(row["timestamp"]) < end_ms
        ]
        check_condition(
            result.returncode == 0,
            f"{name} as of {format_time(as_of_ms / 1000)}, later rows {later_rows}: "
            f"verify --records exits with {result.returncode}: "
            + (result.stdout + result.stderr).strip().splitlines()[-1][:200],
        )


run_main(main)
