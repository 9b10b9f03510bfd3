"""D3, B6, Q9, G9: a site whose own cell is healthy must be served while another cell has no quorum.

Three stations of cell 1 are stopped, and the site is in cell 0. With `control` two are stopped.
"""

import json
import sys
import time

from harness import Cluster, check_condition, create_sensors_file, format_time, run_main


def main():
    cluster = Cluster("--stations", 14, "--sensors-file", create_sensors_file(["1s"] * 4))
    cluster.run_command("up")
    start_s = time.time()
    cluster.run_fleet("5s")
    assert cluster.wait_until_verified()
    sensors = [
        json.loads(line)
        for line in cluster.run_command("list", "sensors", "--format", "jsonl").stdout.splitlines()
    ]
    sensor, site = next(
        (entry["id"], entry["site"]) for entry in sensors if int(entry["cell"]) == 0
    )
    cluster.stop_stations(
        *cluster.get_status()["cells"][1]["stations"][: 2 if "control" in sys.argv else 3]
    )
    time.sleep(8)
    assert cluster.get_status()["cells"][0]["serving_count"] == 7
    period = ["--from", format_time(start_s), "--to", format_time(start_s + 3)]
    for arguments in [
        ["query", "--sensor", sensor],
        ["query", "--site", site],
        ["total", "--site", site, "--variable", "discharge"],
        ["exhibit", "--sensor", sensor, "--output", "sensor-exhibit"],
        ["exhibit", "--site", site, "--output", "site-exhibit"],
        ["records", "--site", site, "--output", "records.json"],
        [
            "annotate",
            "--site",
            site,
            "--variable",
            "discharge",
            *period,
            "--flag",
            "ice",
            "--reason",
            "test",
            "--yes",
        ],
        ["declare", "--sensor", sensor, "--at", "now", "--reason", "test", "--yes"],
    ]:
        result = cluster.run_command(*arguments, check=False)
        errors = [line[:130] for line in result.stderr.splitlines() if line.startswith("error")]
        check_condition(
            result.returncode == 0, f"{' '.join(arguments[:3])}: exit {result.returncode} {errors}"
        )
    for path in [
        f"readings?site={site}",
        f"totals?site={site}&variable=discharge",
        f"exhibit?site={site}",
        f"records?site={site}",
    ]:
        status, body = cluster.fetch_url("/api/v1/" + path)
        check_condition(
            status == 200, f"{path}: status {status} {body[:150] if status != 200 else ''}"
        )


run_main(main)
