"""`restore` must not publish a replacement that `publish` has discarded.

`replace-station` is killed after its local commit, and that machine's gateway archives the record. Another machine adds a relay, so
the queued change is discarded. control: the gateway starts only after the discard.
"""

import glob
import os

from exhibit_helpers import get_archive_path, parse_csv, write_file
from harness import STATIONS, Cluster, check_condition, run_main, wait_until
from machines import IS_CONTROL, copy_machine, kill_when, read_text, run_logged, stop_machines


def start_archiving(cluster):
    """Starts the gateway, and returns once its archive has as many records as the local registry."""
    cluster.start_command("gateway")
    record_count = len(cluster.read_records())

    def count_archived_records():
        paths = glob.glob(get_archive_path(cluster) + "/v1/*/registry/**", recursive=True)
        return sum(len(read_text(path).splitlines()) for path in paths if os.path.isfile(path))

    if not wait_until(lambda: count_archived_records() >= record_count, 30):
        raise RuntimeError(
            f"expected {record_count} archived records, got {count_archived_records()}"
        )


def discard_replacement(cluster, laptop):
    def list_stations():
        table = cluster.run_command("list", "stations", deployment=laptop).stdout
        return {row["id"]: row["cells"] for row in parse_csv(table)}

    cluster.run_fleet("3s")
    cluster.stop_stations("station-0")
    child = cluster.start_command(
        "replace-station", "--id", "station-0", "--reason", "test", "--yes"
    )
    kill_when(child, lambda: '"replacement"' in read_text(cluster.deployment, "registry"))
    if not IS_CONTROL:
        start_archiving(cluster)
    write_file(cluster, "relay.csv", "id\nrelay\n")
    cluster.run_command("add", "--stations-file", "relay.csv", "--relay-only", deployment=laptop)
    if "discarded" not in run_logged(cluster, "publish").stderr:
        raise RuntimeError("the replacement was published before the kill")
    if IS_CONTROL:
        start_archiving(cluster)
    expected = list_stations()
    run_logged(cluster, "restore")
    stations = list_stations()
    check_condition(
        stations == expected, f"expected the stations and cells {expected}, got {stations}"
    )


def main():
    cluster = Cluster(
        *("--stations", 7, "--sensors", 2, "--sample-period", "1s"),
        *("--testimony-interval", "1s", "--seal-interval", "5s"),
    )
    cluster.start_stations(*STATIONS)
    laptop = copy_machine(cluster, "laptop")
    try:
        discard_replacement(cluster, laptop)
    finally:
        stop_machines(cluster, laptop)


run_main(main)
