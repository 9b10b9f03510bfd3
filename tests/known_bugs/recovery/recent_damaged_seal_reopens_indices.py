"""A thief must not get a second verified reading for an index of a damaged seal among the archive's last 48.

The thief copies the state of sensor-0, which then takes further readings. An exhibit proves those. Three hours later
the whole cell is lost, and one bit of each seal with those readings is flipped. The thief runs the unchanged sensor program
with the copy. control: no seal is damaged.
"""

import glob
import shutil
import time

from harness import (
    IS_CONTROL,
    STATIONS,
    check_condition,
    format_time,
    get_verified_keys,
    log_message,
    require_condition,
    run_main,
    wait_until,
)
from local_cluster import create_cluster


def main():
    cluster = create_cluster(
        "--sensors",
        2,
        "--sample-period",
        "500ms",
        "--window-length",
        1,
        "--seal-interval",
        "4s",
        "--testimony-interval",
        "200ms",
        clock_offset_s=-3 * 3600,
    )

    def list_seals():
        return set(glob.glob(cluster.deployment + "/gateway/archive/**/*.seal", recursive=True))

    sensors_path = cluster.deployment + "/sensors"
    cluster.run_command("up")
    cluster.run_command("sensor", "--id", "sensor-0", "--duration", "1s")
    stolen_path = shutil.copytree(sensors_path, cluster.get_path("stolen"))
    cluster.run_command("sensor", "--id", "sensor-0", "--duration", "6s")
    require_condition(wait_until(list_seals, 60), "no seal")
    time.sleep(10)
    damaged_seals = list_seals()
    genuine_keys = get_verified_keys(cluster.query_rows("--sensor", "sensor-0")[1])
    cluster.run_command("down")
    cluster.clock_offset_s = 0
    cluster.start_stations()
    cluster.run_command("sensor", "--id", "sensor-1", "--duration", "2s")
    require_condition(wait_until(lambda: list_seals() - damaged_seals, 60), "no later seal")
    _, verify, counts = cluster.make_exhibit(
        "exhibit", "--sensor", "sensor-0", "--to", format_time(time.time() - 600)
    )
    log_message(
        "exhibit:", verify.returncode, counts, len(damaged_seals), "of", len(list_seals()), "seals"
    )
    cluster.run_command("down")
    for path in [] if IS_CONTROL else damaged_seals:
        with open(path, "r+b") as seal_file:
            content = bytearray(seal_file.read())
            content[-20] ^= 1
            seal_file.seek(0)
            seal_file.write(content)
    cluster.run_command(
        "recover-cell", "--lost", *STATIONS, "--reason", "Wildfire", "--yes", "--trust-local-clock"
    )
    cluster.run_command("up", "--no-gateway")
    log_message("restore:", cluster.run_command("restore", check=False).stderr[-400:])
    cluster.run_command("migrate", check=False)
    shutil.rmtree(sensors_path)
    shutil.copytree(stolen_path, sensors_path)
    selection = ("--sensor", "sensor-0", "--from", format_time(time.time() - 1))
    cluster.start_command("sensor", "--id", "sensor-0")
    wait_until(lambda: len(cluster.query_rows(*selection)[1]) >= 15, 70, 2)
    time.sleep(8)
    exit_code, rows = cluster.query_rows(*selection)
    require_condition(exit_code == 0 and rows, f"query exits with {exit_code}")
    log_message([(it["index"], it["verdict"], it["reason"]) for it in rows[:8]])
    genuine_indices = {it[1] for it in genuine_keys}
    forged_keys = {it for it in get_verified_keys(rows) if it[1] in genuine_indices}
    log_message(
        "the earlier exhibit:",
        cluster.run_command(
            "verify", "exhibit", "--root", cluster.fingerprint, check=False
        ).returncode,
    )
    check_condition(
        not forged_keys,
        f"verified before: {sorted(genuine_keys)}; verified now: {sorted(forged_keys)}",
    )


run_main(main)
