"""A policy must accept a new exhibit of a device's past after an honest correction of its unit.

With libfaketime, the correction follows the reading by 10 days. control: by one day, which is within the logging delay.
"""

from aged_cluster import DAY_S
from archive_writers import add_cosigner, get_archive_root, wait_for_setup
from clusters import SENSOR_TABLE_HEADER
from commands import describe_result, replay_values, run_verifier, write_file
from harness import (
    IS_CONTROL,
    Cluster,
    check_condition,
    format_time,
    require_condition,
    run_main,
    write_temporary_table,
)


def main():
    table = write_temporary_table(SENSOR_TABLE_HEADER + "meter,weir,discharge,cfs,1s\n")
    cluster = Cluster(
        *("--stations", 7, "--sensors-file", table, "--window-length", 1),
        *("--testimony-interval", "500ms", "--seal-interval", "3s"),
        clock_offset_s=-DAY_S * (1 if IS_CONTROL else 10),
    )
    add_cosigner(cluster)
    cluster.start_stations()
    time_s = replay_values(cluster, "meter", [5])[0] / 1000
    selection = ["--site=weir", "--from", format_time(time_s), "--to", format_time(time_s + 1)]
    names = (f"exhibit-{number}" for number in range(1000))

    def verify_cosigned_exhibit():
        name = next(names)
        exhibit = cluster.run_command("exhibit", *selection, "--output", name, check=False)
        if exhibit.returncode or "not cosigned yet" in exhibit.stderr:
            return None
        return run_verifier(
            cluster, name, "--policy=policy.txt", "--log", get_archive_root(cluster) / "log"
        )

    result = wait_for_setup(verify_cosigned_exhibit, "a cosigned exhibit")
    require_condition(result.returncode == 0, "before the correction: " + describe_result(result))
    cluster.run_command("down")
    cluster.clock_offset_s = 0
    cluster.start_stations()
    correction = write_file(cluster, "unit.csv", "id,variables,units\nmeter,discharge,l/s\n")
    cluster.run_command(
        "add",
        "--sensors-file",
        correction,
        "--update",
        "--correct-past",
        "--reason=Typing error",
        "--yes",
    )
    wait_for_setup(
        lambda: (result := verify_cosigned_exhibit()) and "not cosigned" not in result.stdout,
        "a cosigned correction",
    )
    result = wait_for_setup(verify_cosigned_exhibit, "a cosigned exhibit")
    check_condition(result.returncode == 0, "after the correction: " + describe_result(result))


run_main(main)
