"""Honest stations must not store what a key signs after its revocation.

A captured relay has ten records of 3 MB in its `keys/registry`, and passes them on. It runs release 0.6.0,
because a later one discards them itself. With `control` it has none.
"""

import time
from pathlib import Path

from clusters import start_two_sensor_cluster
from harness import IS_CONTROL, check_condition, get_release_0_6_binary, run_main
from records import issue_key, sign_record

MAX_GROWTH_BYTES = 10_000_000


def main():
    cluster = start_two_sensor_cluster()
    cluster.confirms_time = False
    cluster.run_command("add", "--stations", 1, "--relay-only")
    stolen_key = issue_key(cluster, "operator", "field-team")
    cluster.run_command("key", "revoke", "--name", "field-team", "--reason", "Stolen", "--yes")
    log_directory = Path(cluster.get_station_path("station-1", "data", "registry"))

    def get_log_bytes():
        return sum(path.stat().st_size for path in log_directory.iterdir())

    initial_bytes = get_log_bytes()
    header = {"subject": {"station": {"station": 0, "last_proven_period": None}}, "at_ms": 0}
    cluster.stop_stations("station-7")
    with open(cluster.get_station_path("station-7", "keys", "registry"), "a") as registry:
        for _ in range(0 if IS_CONTROL else 10):
            registry.write(
                sign_record(cluster, stolen_key, "declaration", header, ["x" * 3_000_000])[1]
            )
    cluster.start_command("station", "--id", "station-7", binary=get_release_0_6_binary())
    time.sleep(45)
    growth_bytes = get_log_bytes() - initial_bytes
    check_condition(
        growth_bytes < MAX_GROWTH_BYTES, f"station-1 has stored {growth_bytes} more bytes"
    )


run_main(main)
