"""A withdrawal that is dated in the future must not stop the cell from declaring the sensor's later fork.

A stolen operator key withdraws the cell's declaration with a date a day ahead. control: it has the present time.
"""

import time

from clusters import start_two_sensor_cluster
from commands import list_cell_declarations
from harness import IS_CONTROL, check_condition, count_verdicts, run_main, wait_until
from records import issue_key, sign_record
from scripted_sensor import ScriptedSensor, send_fork, send_readings


def main():
    cluster = start_two_sensor_cluster()
    stolen_key = issue_key(cluster, "operator", "field-team")
    sensor = ScriptedSensor(cluster)
    send_fork(sensor)
    declarations = wait_until(lambda: list_cell_declarations(cluster), 60)
    if not declarations:
        raise RuntimeError("the cell has not declared the first fork")
    issued_at_ms = int((time.time() + (0 if IS_CONTROL else 86400)) * 1000)
    header = {"declaration": declarations[0]["id"], "scope": {"Cell": 0}}
    line = sign_record(cluster, stolen_key, "withdrawal", header, ["test"], issued_at_ms)[1]
    # A station's initial records spread like published ones.
    cluster.stop_stations("station-0")
    with open(cluster.get_station_path("station-0", "keys", "registry"), "a") as registry:
        registry.write(line)
    cluster.start_stations("station-0")
    time.sleep(12)
    if not any(entry["kind"] == "withdrawal" for entry in cluster.list_log_entries()):
        raise RuntimeError("the log lacks the withdrawal")
    send_fork(sensor)
    wait_until(lambda: len(list_cell_declarations(cluster)) > len(declarations), 15)
    time.sleep(11)
    send_readings(sensor, 6, 99)
    time.sleep(4)
    rows = cluster.query_rows("--sensor", "sensor-0")[1]
    verdicts = count_verdicts(row for row in rows if "99" in (row["value"], row["claimed_value"]))
    if not verdicts:
        raise RuntimeError("the clone's later readings have no rows")
    check_condition("verified" not in verdicts, f"the clone's later readings are {verdicts}")


run_main(main)
