"""`recover-cell` from an archive that is half an hour out of date must not void the seals that the archive lacks.

`restore` then gets the complete archive. control: the recovery has the complete archive too. Needs libfaketime.
"""

import shutil

from exhibit_helpers import get_archive_path, wait_until_archived
from harness import STATIONS, Cluster, check_condition, count_verdicts, get_verified_keys, run_main
from machines import IS_CONTROL, run_logged


def archive_new_readings(cluster):
    """Returns the keys of all verified readings once the archive has them, and stops the cell."""
    cluster.start_stations()
    cluster.run_fleet("4s")
    if not cluster.wait_until_verified():
        raise RuntimeError("acked readings are not verified")
    keys = get_verified_keys(cluster.query_rows()[1])
    wait_until_archived(cluster, max(key[2] for key in keys) / 1000 - 0.001)
    cluster.stop_stations()
    return keys


def main():
    cluster = Cluster(
        *("--stations", 7, "--sensors", 1, "--sample-period", "1s", "--window-length", 1),
        *("--seal-interval", "3s", "--testimony-interval", "1s"),
        clock_offset_s=-1800,
    )
    archive = get_archive_path(cluster)
    old_copy, new_copy = cluster.get_path("old-archive"), cluster.get_path("new-archive")
    archive_new_readings(cluster)
    shutil.copytree(archive, old_copy)
    cluster.clock_offset_s = 0
    expected = archive_new_readings(cluster)
    shutil.move(archive, new_copy)
    shutil.copytree(new_copy if IS_CONTROL else old_copy, archive)
    for station in STATIONS:
        shutil.rmtree(cluster.get_station_path(station))
    cluster.run_command("recover-cell", "--lost", *STATIONS, "--reason", "test", "--yes")
    run_logged(cluster, "restore", "--archive", new_copy)
    exit_code, rows = cluster.query_rows()
    if exit_code:
        raise RuntimeError(cluster.last_error)
    check_condition(
        get_verified_keys(rows) >= expected,
        f"expected {len(expected)} verified rows, got {count_verdicts(rows)}",
    )


run_main(main)
