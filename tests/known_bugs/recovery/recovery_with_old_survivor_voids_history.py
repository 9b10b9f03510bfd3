"""A survivor that was off for hours must not make `recover-cell` void the seals of those hours.

Six members are lost. `recover-cell` runs without an archive, and `restore` gets the complete one.
With `control`, the seventh member is named as lost too.
"""

import os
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
    archive, exhibit_numbers = cluster.get_path("archive"), iter(range(1000))
    os.makedirs(cluster.deployment + "/gateway", exist_ok=True)
    os.mkdir(archive)
    open(cluster.deployment + "/gateway/gateway.toml", "w").write(f'archive = "{archive}"\n')
    for step in range(3):
        cluster.start_stations(*(STATIONS[:6] if step else STATIONS))
        gateway = cluster.start_command("gateway")
        cluster.run_fleet("4s")
        assert cluster.wait_until_verified()
        expected = get_verified_keys(cluster.query_rows()[1])
        assert wait_until(
            lambda: (
                cluster.make_exhibit(
                    f"exhibit-{next(exhibit_numbers)}", "--archive", archive, "--sensor", "sensor-0"
                )[2]
                == {"verified": len(expected)}  # noqa: B023
            ),
            60,
            2,
        )
        last_running_s = cluster.get_time()
        cluster.stop_stations()
        gateway.wait()
        cluster.clock_offset_s += 5 * 3600
    open(cluster.deployment + "/gateway/gateway.toml", "w").write('archive = "none"\n')
    lost = STATIONS if IS_CONTROL else STATIONS[:6]
    if len(lost) == 6:
        cluster.start_command("station", "--directory", cluster.get_station_path("station-6"))
        time.sleep(2)
    # The command refuses, and names the option. The cell last ran 5 hours ago.
    recovery = cluster.run_command(
        "recover-cell", "--lost", *lost, "--reason", "test", "--yes", check=False
    )
    if recovery.returncode != 0:
        assert "--last-running" in recovery.stderr, recovery.stderr
        recovery = cluster.run_command(
            "recover-cell",
            "--lost",
            *lost,
            "--reason",
            "test",
            "--yes",
            "--last-running",
            format_time(last_running_s),
        )
    restore = cluster.run_command("restore", "--archive", archive, check=False)
    log_message(
        "restore exits", restore.returncode, restore.stdout.strip(), restore.stderr.strip()[:200]
    )
    exit_code, rows = cluster.query_rows()
    check_condition(
        get_verified_keys(rows) == expected,
        f"query exits {exit_code} with {count_verdicts(rows)}; expected {len(expected)} verified",
    )


run_main(main)
