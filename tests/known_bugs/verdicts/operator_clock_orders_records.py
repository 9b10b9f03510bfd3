"""A record must do what its command reports, although an operator's machine had a clock that was an hour ahead.

`revocation` (default): the key is revoked with such a clock. A later revocation, with the true time, voids the thief's withdrawal.
`withdrawal`: a cell's declaration is withdrawn with such a clock, and the sensor is then cloned.
With `control` the clock is correct.
"""

import sys
import time

from clusters import copy_reader_machine, start_two_sensor_cluster
from commands import describe_result, list_cell_declarations, run_with_clock_offset
from harness import (
    BINARY,
    IS_CONTROL,
    check_condition,
    count_verdicts,
    get_previous_binary,
    log_message,
    run_main,
    wait_until,
)
from records import issue_key
from scripted_sensor import ScriptedSensor, send_fork, send_readings

OFFSET_S = 0 if IS_CONTROL else 3600


def check_revocation(cluster):
    stolen_key = issue_key(cluster, "operator", "field-team")
    cluster.run_fleet("3s")
    assert cluster.wait_until_verified()
    declaration = cluster.declare_sensor("sensor-0", time.time() - 600)
    thief = copy_reader_machine(cluster, "thief", stolen_key)
    withdrawal = cluster.run_command(
        "withdraw", declaration, "--reason", "By the thief", "--yes", deployment=thief
    ).stdout.split()[-1]
    run_with_clock_offset(
        cluster, OFFSET_S, "key", "revoke", "--name", "field-team", "--reason", "Stolen", "--yes"
    )
    cluster.run_command("down")
    cluster.binary = BINARY
    cluster.run_command("up")
    result = cluster.run_command(
        "key",
        "revoke",
        "--name",
        "field-team",
        "--reason",
        "Stolen",
        "--void",
        withdrawal,
        "--yes",
        check=False,
    )
    log_message("second revocation:", describe_result(result))
    verdicts = count_verdicts(cluster.query_rows("--sensor", "sensor-0")[1])
    check_condition(
        result.returncode != 0 or set(verdicts) == {"tainted:after_compromise"},
        f"the withdrawal is void, so the readings are tainted; got {verdicts}",
    )


def check_withdrawal(cluster):
    sensor = ScriptedSensor(cluster)
    send_fork(sensor)
    assert wait_until(lambda: list_cell_declarations(cluster), 60)
    time.sleep(11)
    result = run_with_clock_offset(
        cluster,
        OFFSET_S,
        "withdraw",
        list_cell_declarations(cluster)[0]["id"],
        "--reason",
        "A restored state",
        "--yes",
        check=False,
    )
    time.sleep(3)
    send_fork(sensor)
    wait_until(lambda: len(list_cell_declarations(cluster)) > 1, 45)
    time.sleep(11)
    send_readings(sensor, 6, 99)
    time.sleep(4)
    verdicts = count_verdicts(
        row
        for row in cluster.query_rows("--sensor", "sensor-0")[1]
        if "99" in (row["value"], row["claimed_value"])
    )
    check_condition(
        verdicts == {"tainted:after_compromise": 6},
        f"the cell declares a fork after the withdrawal (exit code {result.returncode}); the clone's later readings are {verdicts}",
    )


def main():
    if "withdrawal" in sys.argv:
        return check_withdrawal(start_two_sensor_cluster())
    # The present release refuses that clock, so 0.4.0 signs the future-dated revocation.
    return check_revocation(start_two_sensor_cluster(get_previous_binary()))


run_main(main)
