"""`recover-cell --disks-destroyed` on a second operator machine must not void what an amended recovery has kept valid.

A whole cell is lost, and recovered with an outdated archive. A newer one turns up, and the first machine repeats both
commands, as docs/guide/lost-cell.md says. The second machine, whose registry has only the first recovery, then repeats the
recovery with --disks-destroyed, as that guide says too. The cell does not answer then, so the operator repeats the command later.
control: the second machine has the first one's newest registry.
"""

import glob
import shutil
import time

from clusters import copy_operator_machine
from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    count_verdicts,
    get_verified_keys,
    log_message,
    require_condition,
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
        "--window-length",
        1,
        "--seal-interval",
        "3s",
        "--testimony-interval",
        "500ms",
    )
    cluster.run_command("up")
    cluster.run_fleet("3s")

    def list_seals():
        return glob.glob(cluster.deployment + "/gateway/archive/**/*.seal", recursive=True)

    require_condition(wait_until(list_seals, 60), "no seal")
    time.sleep(6)
    cluster.run_command("down")
    old_archive = shutil.copytree(
        cluster.deployment + "/gateway/archive", cluster.get_path("old-archive")
    )
    seal_count = len(list_seals())
    cluster.run_command("up")
    cluster.run_fleet("10s")
    require_condition(cluster.wait_until_verified(), "the readings do not verify")
    expected = get_verified_keys(cluster.query_rows()[1])
    require_condition(wait_until(lambda: len(list_seals()) > seal_count, 60), "no seal")
    time.sleep(15)
    cluster.run_command("down")
    for station in STATIONS:
        cluster.run_command("export-station", "--id", station, "--output", f"disk-{station}")
    archive = cluster.get_path("archive")
    shutil.move(cluster.deployment + "/gateway/archive", archive)
    recovery = (
        "recover-cell",
        "--lost",
        *STATIONS,
        "--reason=Wildfire",
        "--yes",
        "--trust-local-clock",
    )
    result = cluster.run_command(*recovery, "--archive", old_archive, check=False)
    log_message("recover-cell:", result.returncode, result.stderr[-500:])
    require_condition(result.returncode == 0, "no recovery")
    cluster.run_command("up", "--no-gateway")
    second_machine = copy_operator_machine(cluster, "second")
    log_message(
        "restore before the amendment:",
        cluster.run_command("restore", "--archive", archive, check=False).stdout,
    )
    cluster.run_command(*recovery, "--archive", archive)
    log_message("restore:", cluster.run_command("restore", "--archive", archive).stdout)

    def list_verified():
        return get_verified_keys(cluster.query_rows()[1])

    require_condition(
        wait_until(lambda: list_verified() == expected, 30),
        f"restored: {count_verdicts(cluster.query_rows()[1])}",
    )
    log_message(len(expected), "verified readings after the amendment")
    if IS_CONTROL:
        shutil.copy(cluster.deployment + "/registry", second_machine)
    statement = (*recovery, "--disks-destroyed")
    cluster.run_command("down")
    result = cluster.run_command(*statement, deployment=second_machine, check=False)
    log_message("statement without a quorum:", result.returncode, result.stderr[-300:])
    cluster.run_command("up", "--no-gateway")
    result = cluster.run_command(*statement, deployment=second_machine, check=False)
    log_message("repeated statement:", result.returncode, result.stderr[-300:])
    time.sleep(10)
    exit_code, rows = cluster.query_rows()
    check_condition(
        get_verified_keys(rows) == expected,
        f"query exits with {exit_code}: {count_verdicts(rows)}; expected {len(expected)} verified; {cluster.last_error[-300:]}",
    )


run_main(main)
