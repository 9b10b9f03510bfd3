"""A station that `replace-station` has revoked must give no custody receipts, because it can deliver nothing.

The old station is on another host, and runs for OUTAGE_S longer. The sensor hears only its mast.
control: it is switched off at its revocation.
"""

import glob
import random
import time

from commands import read_text
from harness import (
    IS_CONTROL,
    Cluster,
    check_condition,
    count_verdicts,
    get_row_key,
    get_verified_keys,
    log_message,
    read_history,
    require_condition,
    run_main,
    wait_until,
    write_temporary_table,
)

OUTAGE_S = 60


def main():
    variables = ";".join(f"v{index}" for index in range(8))
    table = write_temporary_table(
        f"id,variables,sample period,audible stations\ngauge,{variables},100ms,station-0\n"
    )
    cluster = Cluster(
        "--stations",
        7,
        "--sensors-file",
        table,
        "--window-length=1",
        "--testimony-interval=500ms",
        "--seal-interval=5s",
    )
    cluster.run_command("export-station", "--id", "station-0", "--output", "host")
    old_station = cluster.start_command("station", "--directory", "host")
    cluster.run_command("up", "--no-gateway")
    sensor = cluster.start_command("sensor", "--id", "gauge", "--history", cluster.history)
    require_condition(
        wait_until(lambda: len(read_history(cluster.history)[1]) >= 30, 60), "no acks after 60 s"
    )

    replacement = (
        "replace-station",
        "--id",
        "station-0",
        "--new-id",
        "successor",
        "--reason",
        "Renewal",
        "--yes",
    )
    # The successor binds the next port too, so it gets a loopback address of its own.
    host = f"127.200.{random.randrange(256)}.{random.randrange(1, 255)}:10000"
    cluster.run_command(*replacement, "--host", host)
    secrets = glob.glob(cluster.get_path("host") + "/keys/slot-*")
    check_condition(not secrets, f"the old station has the slot secrets {secrets}")
    check_condition(
        '"is_disk_erased":true' in read_text(cluster.deployment + "/registry"),
        "the replacement must record the disk as erased",
    )
    if IS_CONTROL:
        old_station.terminate()
    time.sleep(OUTAGE_S)

    # The successor takes over the mast.
    old_station.terminate()
    old_station.wait()
    address = next(record for record in cluster.read_records() if "stations" in record)["stations"][
        0
    ]["radio_address"]
    cluster.run_command(
        "move-station", "--id", "successor", "--host", host, "--radio-address", address
    )
    cluster.stop_stations("successor")
    cluster.run_command("up", "--no-gateway")
    time.sleep(25)
    sensor.terminate()
    sensor.wait()
    log_message(read_text(sensor.log_path).strip().splitlines()[-1])

    taken = {key[:2] for key in read_history(cluster.history)[0]}

    def list_verified():
        return {
            key[:2]
            for key in get_verified_keys(
                cluster.query_rows("--sensor", "gauge", "--variable", "v0")[1]
            )
        }

    wait_until(lambda: taken <= list_verified(), 30, 3)
    exit_code, rows = cluster.query_rows("--sensor", "gauge", "--variable", "v0")
    require_condition(exit_code == 0, f"query exits with {exit_code}")
    missing = taken - {get_row_key(row)[:2] for row in rows}
    check_condition(
        not missing,
        f"{len(missing)} of {len(taken)} taken readings have no row; rows: {count_verdicts(rows)}",
    )


run_main(main)
