"""An exhibit must stay valid under `verify --records` after stations are replaced.

The exhibit has unsealed rows, and is made while two members are off, which fixes its five signers. Default: three of them are replaced, all healthy.
`declared`: 4 hours later, one signer is declared captured from before the exhibit, and replaced. control: nothing is replaced.
`by_site`: the records are requested for the site, without the exhibit. `by_id`: they are requested for the exhibit's id.
`unlisted`: the machine that replaces the stations does not have the exhibit in its list. `archived`: the exhibit is made from the archive alone.
"""

import csv
import os
import re
import shutil
import sys
import time

from commands import run_verifier
from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    count_verdicts,
    format_time,
    log_message,
    run_main,
    wait_until,
)


def archive_readings(cluster, options):
    """Runs a gateway until its archive proves a reading, and returns the options that read the archive."""
    archive = ["--archive", os.path.join(cluster.deployment, "gateway/archive")]
    archive += ["--root", cluster.fingerprint]

    def is_archived():
        shutil.rmtree(cluster.get_path("trial"), ignore_errors=True)
        _, verify, counts = cluster.make_exhibit("trial", *options, *archive)
        return verify and verify.returncode == 0 and "verified" in counts

    gateway = cluster.start_command("gateway")
    if not wait_until(is_archived, 180):
        raise RuntimeError("the archive proves no reading")
    gateway.terminate()
    gateway.wait()
    return archive


def main():
    is_declared = "declared" in sys.argv
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        2,
        "--sample-period",
        "1s",
        "--window-length",
        1,
        "--testimony-interval",
        "1s",
        "--audible-stations",
        7,
        *(["--seal-interval", "5s"] if "archived" in sys.argv else []),
        clock_offset_s=-4 * 3600,
    )
    cluster.run_command("up", "--no-gateway")
    cluster.run_fleet("3s")
    cluster.wait_until_verified()
    cluster.run_command("down")
    cluster.clock_offset_s = 0 if not is_declared else cluster.clock_offset_s + 1
    cluster.run_command("up", "--no-gateway")
    start = cluster.get_time()
    cluster.stop_stations("station-5", "station-6")
    cluster.run_fleet("6s")
    cluster.wait_until_verified()
    time.sleep(3)
    options = ["--sensor", "sensor-0", "--from", format_time(start)]
    if "archived" in sys.argv:
        options += archive_readings(cluster, options)
    _, verify, counts = cluster.make_exhibit("exhibit", *options)
    if not verify or verify.returncode:
        raise RuntimeError("the new exhibit is not accepted")
    if "unlisted" in sys.argv:
        shutil.rmtree(os.path.join(cluster.deployment, "exhibits"))
    if is_declared:
        # The readings are sealed in the next hour, and the members run in two later key periods.
        for offset_s in -3 * 3600 + 300, -3600, 0:
            cluster.run_command("down")
            cluster.clock_offset_s = offset_s
            cluster.run_command("up", "--no-gateway")
            cluster.run_fleet("6s")
            time.sleep(20)
        log_message(
            "seals:",
            [open(path, "rb").read(8)[7] for path in cluster.list_segments("station-1", "seal")],
        )
        cluster.run_command(
            "declare",
            "--station",
            "station-0",
            "--at",
            format_time(start - 60),
            "--reason",
            "test",
            "--yes",
        )
    cluster.run_command("up", "--no-gateway")
    for station in [] if IS_CONTROL else STATIONS[: 1 if is_declared else 3]:
        cluster.run_command(
            "replace-station", "--id", station, "--reason", "test", "--yes", "--no-wait"
        )
        cluster.run_fleet("8s")
    site = next(csv.DictReader(open(cluster.get_path("exhibit", "readings.csv"))))["site"]
    selection = f"--site={site}" if "by_site" in sys.argv else "exhibit"
    if "by_id" in sys.argv:
        selection = re.search("[0-9a-f]{8}(-[0-9a-f]{8}){3}", verify.stdout)[0]
    cluster.run_command("records", selection, "--output", "records.json")
    result = run_verifier(cluster, "exhibit", "--records", "records.json")
    log_message(
        "exhibit:",
        counts,
        "; query:",
        count_verdicts(cluster.query_rows("--sensor", "sensor-0")[1]),
    )
    check_condition(
        result.returncode == 0,
        f"verify --records exits {result.returncode}: {(result.stdout + result.stderr).strip()[-900:]}",
    )


run_main(main)
