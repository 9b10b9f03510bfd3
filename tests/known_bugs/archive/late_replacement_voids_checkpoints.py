"""A replacement must leave the archive's history provable.

One member dies, and two others are declared 6 hours later, from the start of the history. All three are replaced.
With `control`, no time passes before the replacements.
"""

import re
import time

from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    format_time,
    get_verified_keys,
    log_message,
    run_main,
    wait_until,
)


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        1,
        "--sample-period",
        "1s",
        "--seal-interval",
        "3s",
        "--testimony-interval",
        "1s",
        clock_offset_s=0 if IS_CONTROL else -6 * 3600,
    )
    archive = cluster.deployment + "/gateway/archive"
    start_s = cluster.get_time()
    cluster.start_stations()
    # Each checkpoint then has the summaries of station-0 to station-4.
    cluster.stop_stations("station-5", "station-6")
    cluster.run_fleet("8s")
    assert cluster.wait_until_verified()
    expected = {"verified": len(get_verified_keys(cluster.query_rows()[1]))}
    selection = [
        "--sensor",
        "sensor-0",
        "--to",
        format_time(
            max(key[2] for key in get_verified_keys(cluster.query_rows()[1])) / 1000 + 0.001
        ),
    ]
    exhibit_numbers = iter(range(1000))

    def make_archived_exhibit():
        return cluster.make_exhibit(
            f"exhibit-{next(exhibit_numbers)}", "--archive", archive, *selection
        )

    assert wait_until(lambda: make_archived_exhibit()[2] == expected, 60, 2), (
        "the archive is incomplete"
    )
    cluster.start_stations()
    time.sleep(3)
    cluster.stop_stations()
    cluster.clock_offset_s = 0
    cluster.start_stations(*STATIONS[1:])
    cluster.start_command("gateway")
    for station in STATIONS[1:3]:
        cluster.run_command(
            "declare",
            "--station",
            station,
            "--at",
            format_time(start_s),
            "--reason",
            "test",
            "--yes",
        )
    assert wait_until(lambda: make_archived_exhibit()[2] == expected, 60, 2)
    for station in STATIONS[:3]:
        cluster.run_command("replace-station", "--id", station, "--reason", "test", "--yes")
        cluster.run_fleet("3s")
    cluster.kill_gateway()
    time.sleep(1)
    cluster.start_command("gateway")
    time.sleep(20)
    metrics = cluster.fetch_url("/metrics")[1].decode()
    log_message(
        re.findall(
            r"^pastnet_gateway_(?:last_archive_pass|archive_failures).*", metrics, re.MULTILINE
        ),
        time.time(),
    )
    _, verify, counts = cluster.make_exhibit("live", *selection)
    assert (verify.returncode, counts) == (0, expected), verify.stdout
    exhibit, verify, counts = make_archived_exhibit()
    check_condition(
        counts == expected and verify.returncode == 0,
        f"the archived exhibit has {counts}; expected {expected}; {verify and (verify.returncode, verify.stdout.splitlines()[-1])} {exhibit.stderr.strip()}",
    )


run_main(main)
