"""A repeated `key revoke` must exit with 1 for a declaration that the killed first run voided.

control: the first run is not killed.
"""

import signal
import subprocess
import time

from clusters import copy_reader_machine, start_two_sensor_cluster
from harness import (
    BINARY,
    IS_CONTROL,
    START_TIME,
    check_condition,
    count_verdicts,
    format_time,
    log_message,
    require_condition,
    run_main,
)
from records import issue_key


def main():
    cluster = start_two_sensor_cluster()
    machine = copy_reader_machine(cluster, "field", issue_key(cluster, "operator", "field-team"))
    cluster.run_fleet("4s")
    require_condition(cluster.wait_until_verified(), "the readings do not verify")
    arguments = ["key", "revoke", "--name", "field-team", "--reason", "Left", "--yes"]
    process = subprocess.Popen(
        [BINARY, *arguments],
        env=cluster.create_environment(),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    cluster.children.append(process)
    output = process.stdout.readline()
    process.send_signal(signal.SIGSTOP)

    def declare_sensor(name):
        return cluster.run_command(
            "declare",
            "--sensor",
            name,
            "--at",
            format_time(START_TIME),
            "--reason",
            "Stolen",
            "--yes",
            deployment=machine,
            check=False,
            timeout_s=40,
        )

    record_id = declare_sensor("sensor-1").stdout.split()[-1]
    log_message(
        "declared:",
        count_verdicts(cluster.query_rows("--sensor", "sensor-1", deployment=machine)[1]),
    )
    process.send_signal(signal.SIGCONT)
    for line in process.stdout:
        if not IS_CONTROL and line.startswith("Revoked the key"):
            process.kill()
        output += line
    exit_code = process.wait()
    log_message(
        "first run:",
        exit_code,
        output,
        [it for it in cluster.read_records() if "kept_void" in str(it)],
    )
    time.sleep(2)
    repeat = cluster.run_command(*arguments, check=False)
    log_message("second run:", repeat.returncode, repeat.stdout, repeat.stderr)
    log_message("rows:", count_verdicts(cluster.query_rows("--sensor", "sensor-1")[1]))
    check_condition(
        record_id[:8] in cluster.run_command("log", "--json").stdout, "the log has the declaration"
    )
    check_condition(record_id[:8] in output + repeat.stderr, "a run names the declaration")
    check_condition(1 in (exit_code, repeat.returncode), "a run exits with 1")
    check_condition(declare_sensor("sensor-0").returncode != 0, "the revoked key is refused")


run_main(main)
