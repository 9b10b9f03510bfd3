"""An honest member's replacement must leave earlier exhibits valid under `verify --records`.

A copy of the deployment makes one exhibit in each of four hours. The cell gets readings only in the first.
busy: it gets readings in every hour. control: no station is replaced.
"""

import json
import re
import shutil
import sys
import time

from harness import (
    IS_CONTROL,
    STATIONS,
    check_condition,
    format_time,
    log_message,
    require_condition,
    run_main,
)
from local_cluster import create_cluster

REPLACED_COUNT = next((int(argument) for argument in sys.argv[1:] if argument.isdigit()), 3)


def main():
    cluster = create_cluster(
        "--sensors",
        1,
        "--sample-period",
        "1s",
        "--window-length",
        1,
        "--seal-interval",
        "3s",
        "--testimony-interval",
        "1s",
        clock_offset_s=-3 * 3600,
    )
    copy, names = cluster.get_path("copy"), []
    shutil.copytree(cluster.deployment, copy, ignore=shutil.ignore_patterns("stations"))
    for hour in range(4):
        cluster.clock_offset_s = (hour - 3) * 3600
        cluster.start_stations()
        if hour == 0 or "busy" in sys.argv[1:]:
            cluster.run_fleet("4s")
            require_condition(cluster.wait_until_verified(), "the readings do not verify")
            end_s = cluster.get_time()
        for name, down in (
            (f"all-up-{hour}", ()),
            (f"two-down-{hour}", ("station-5", "station-6")),
        ):
            if down:
                cluster.stop_stations(*down)
            exhibit, verify, _counts = cluster.make_exhibit(
                name, "--sensor", "sensor-0", "--to", format_time(end_s), deployment=copy
            )
            require_condition(
                verify and verify.returncode == 0,
                f"{name}: {exhibit.stderr} {verify and verify.stdout}",
            )
            names.append(name)
        if hour < 3:
            cluster.stop_stations()
    cluster.start_stations()
    if "busy" in sys.argv[1:]:
        cluster.start_fleet()
    for station in [] if IS_CONTROL else STATIONS[:REPLACED_COUNT]:
        cluster.run_command("replace-station", "--id", station, "--reason", "New hardware", "--yes")
    for record in cluster.read_records():
        if "last_proven_period" in json.dumps(record):
            log_message(
                re.findall(r'"last_proven_period": \d+', json.dumps(record)),
                "present period:",
                int(time.time() // 3600),
            )
    time.sleep(8)
    cluster.run_command("records", "--sensor", "sensor-0", "--output", "records.json")
    for name in names:
        result = cluster.run_command(
            "verify", name, "--root", cluster.fingerprint, "--records", "records.json", check=False
        )
        check_condition(
            result.returncode == 0,
            f"{name}: exit {result.returncode} {(result.stdout + result.stderr)[-700:] if result.returncode else ''}",
        )
    result = cluster.run_command(
        "audit", "--archive", cluster.deployment + "/gateway/archive", check=False
    )
    check_condition(result.returncode == 0, f"audit: {(result.stdout + result.stderr)[-500:]}")


run_main(main)
