"""`verify --policy --log` must accept an exhibit of a site whose device has moved to a site of another cell.

control: the device moves to a site of its own cell.
"""

import time

from archive_writers import add_cosigner, get_archive_root
from clusters import SENSOR_TABLE_HEADER
from commands import (
    get_last_line,
    parse_csv,
    replay_slowly,
    run_python_verifier,
    run_verifier,
    write_file,
)
from harness import (
    IS_CONTROL,
    Cluster,
    check_condition,
    format_time,
    log_message,
    require_condition,
    run_main,
    wait_until,
    write_temporary_table,
)


def main():
    rows = ["meter,weir", "spare,weir", *(f"gauge-{index},ditch-{index}" for index in range(6))]
    table = write_temporary_table(
        SENSOR_TABLE_HEADER + "".join(f"{row},discharge,m3/s,1s\n" for row in rows)
    )
    cluster = Cluster(
        "--stations",
        14,
        "--sensors-file",
        table,
        "--window-length",
        1,
        "--testimony-interval",
        "500ms",
        "--seal-interval",
        "3s",
    )
    add_cosigner(cluster)
    cluster.start_stations()
    sensors = {row["id"]: row for row in parse_csv(cluster.run_command("list", "sensors").stdout)}
    targets = [
        row["site"]
        for row in sensors.values()
        if row["site"] != "weir" and (row["cell"] == sensors["spare"]["cell"]) == IS_CONTROL
    ]
    site = require_condition(targets, "no site is in the required cell")[0]
    cluster.run_command(
        "add",
        "--sensors-file",
        write_file(cluster, "move.csv", f"id,site\nspare,{site}\n"),
        "--update",
        "--reason",
        "Moved",
        "--yes",
    )
    time.sleep(15)  # The amendment applies from about 10 s after its attestation.
    timestamps_ms = replay_slowly(cluster, "meter", [2, 3])
    options = [
        "--site",
        "weir",
        "--from",
        format_time(timestamps_ms[0] / 1000),
        "--to",
        format_time(timestamps_ms[-1] / 1000 + 1),
    ]
    names = (f"exhibit-{number}" for number in range(1000))

    def create_cosigned_exhibit():
        name = next(names)
        cluster.run_command("exhibit", *options, "--total", "discharge", "--output", name)
        return run_verifier(cluster, name, "--policy", "policy.txt").returncode == 0 and name

    exhibit = require_condition(
        wait_until(create_cosigned_exhibit, 60, 2), "no exhibit passes the policy without --log"
    )
    cluster.run_command("records", exhibit, "--output", "records.json")
    policy_options = [
        "--site",
        "weir",
        "--policy",
        "policy.txt",
        "--log",
        get_archive_root(cluster) / "log",
    ]
    for records_options in [], ["--records", "records.json"]:
        results = [
            verify(cluster, exhibit, *policy_options, *records_options)
            for verify in (run_verifier, run_python_verifier)
        ]
        exit_codes = [result.returncode for result in results]
        log_message(get_last_line(results[0]))
        check_condition(
            exit_codes == [0, 0], f"exit codes {exit_codes} with --log and {records_options}"
        )


run_main(main)
