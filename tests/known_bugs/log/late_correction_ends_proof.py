"""After a late correction of a unit, a policy must accept the readings as they were logged, and never as corrected.

With libfaketime, the correction follows the reading by 10 days. control: by one day, which is within the logging delay,
so that only the corrected readings are accepted.
"""

import re

from aged_cluster import DAY_S
from archive_writers import add_cosigner, get_archive_root, wait_for_setup
from clusters import SENSOR_TABLE_HEADER
from commands import (
    describe_result,
    read_text,
    replay_values,
    run_python_verifier,
    run_verifier,
    write_file,
)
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

    policy_options = ["--policy=policy.txt", "--log", get_archive_root(cluster) / "log"]
    written_names = []

    def verify_cosigned_exhibit(*options):
        name = next(names)
        exhibit = cluster.run_command(
            "exhibit", *selection, *options, "--output", name, check=False
        )
        if exhibit.returncode or "not cosigned yet" in exhibit.stderr:
            return None
        written_names.append(name)
        return run_verifier(cluster, name, *policy_options)

    result = wait_for_setup(verify_cosigned_exhibit, "a cosigned exhibit")
    require_condition(result.returncode == 0, "before the correction: " + describe_result(result))
    earlier_name = written_names[-1]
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
    expected_code = 0 if IS_CONTROL else 3
    check_condition(result.returncode == expected_code, "corrected: " + describe_result(result))
    record_id = require_condition(re.search(r"amendment (\w{12})", result.stdout), "no amendment")[
        1
    ]
    cluster.run_command("records", earlier_name, "--output=records.json")
    wait_for_setup(
        lambda: verify_cosigned_exhibit("--omit-correction", record_id), "an exhibit as logged"
    )
    for name, options in (written_names[-1], []), (earlier_name, ["--records=records.json"]):
        rows = read_text(cluster.get_path(name, "readings.csv"))
        check_condition(",cfs," in rows, f"{name} is not as logged: {rows}")
        for verify in run_verifier, run_python_verifier:
            result = verify(cluster, name, *options, *policy_options)
            is_listed = IS_CONTROL or "Omitted correction" in result.stdout
            check_condition(
                result.returncode == 3 - expected_code and is_listed,
                f"{name} as logged: {describe_result(result)}",
            )
            result = verify(cluster, name, *options)
            check_condition(result.returncode == 3, "without a policy: " + describe_result(result))


run_main(main)
