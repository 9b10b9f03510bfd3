"""`recover-cell` on a machine that is restored from the documented backup must not void the seals that were made since.

The backup has the default archive as it was then. The cell seals readings 5 and 10 hours later, and is lost 5 hours after that.
`restore --archive` then gets the gateway's complete archive. With `control`, the restored machine has no archive at all.
"""

import shutil
import subprocess
import time

from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    count_verdicts,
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
        clock_offset_s=-15 * 3600,
    )
    exhibit_numbers = iter(range(1000))

    def count_archived_verdicts(archive):
        exhibit, _, counts = cluster.make_exhibit(
            f"exhibit-{next(exhibit_numbers)}",
            "--archive",
            archive,
            "--root",
            cluster.fingerprint,
            "--sensor",
            "sensor-0",
        )
        return counts or exhibit.stderr.strip()

    for step in range(3):
        cluster.start_stations()
        cluster.run_fleet("4s")
        assert cluster.wait_until_verified()
        expected = get_verified_keys(cluster.query_rows()[1])
        assert wait_until(
            lambda: (
                count_archived_verdicts(cluster.deployment + "/gateway/archive")
                == {"verified": len(expected)}  # noqa: B023
            ),
            60,
            2,
        )
        last_running_s = cluster.get_time()
        cluster.stop_stations()
        if step == 0:
            subprocess.run(
                "tar -cf backup.tar --exclude=keys --exclude=sensors --exclude=data --exclude=run --exclude='gateway/replica*' deployment",
                shell=True,
                cwd=cluster.directory,
                check=True,
            )
        cluster.clock_offset_s += 5 * 3600
    archive = cluster.get_path("complete-archive")
    shutil.move(cluster.deployment + "/gateway/archive", archive)
    shutil.rmtree(cluster.deployment)
    subprocess.run(["tar", "-xf", "backup.tar"], cwd=cluster.directory, check=True)
    if IS_CONTROL:
        open(cluster.deployment + "/gateway/gateway.toml", "w").write('archive = "none"\n')
    # The command refuses, and names the option. The cell last ran 5 hours ago.
    recovery = cluster.run_command(
        "recover-cell", "--lost", *STATIONS, "--reason", "test", "--yes", check=False
    )
    if recovery.returncode != 0:
        assert "--last-running" in recovery.stderr, recovery.stderr
        recovery = cluster.run_command(
            "recover-cell",
            "--lost",
            *STATIONS,
            "--reason",
            "test",
            "--yes",
            "--last-running",
            format_time(last_running_s),
        )
    log_message("recover-cell:", recovery.stderr.strip()[:120])
    restore = cluster.run_command("restore", "--archive", archive, check=False)
    log_message(
        "restore exits", restore.returncode, restore.stdout.strip(), restore.stderr.strip()[:200]
    )
    exit_code, rows = cluster.query_rows()
    check_condition(
        get_verified_keys(rows) == expected,
        f"query exits {exit_code} with {count_verdicts(rows)}; expected {len(expected)} verified",
    )
    open(cluster.deployment + "/gateway/gateway.toml", "w").write(f'archive = "{archive}"\n')
    cluster.start_command("gateway")
    time.sleep(10)
    counts = count_archived_verdicts(archive)
    check_condition(
        counts == {"verified": len(expected)},
        f"after a gateway's pass, the archived exhibit has {counts}",
    )


run_main(main)
