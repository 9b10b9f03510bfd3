"""`key revoke` must exit with 1 and name an acknowledged record that the key signs while the command runs.

The command is paused after it has printed the key's records, which stands for a slow preview. The key's holder then
declares a sensor. control: the declaration precedes the command. attested: the pause lasts 5 s longer.
"""

import signal
import subprocess
import sys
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
    key = issue_key(cluster, "operator", "field-team")
    field_machine = copy_reader_machine(cluster, "field", key)
    cluster.run_fleet("5s")
    require_condition(cluster.wait_until_verified(), "the readings do not verify")
    commands = {
        "declare": (
            "declare",
            "--sensor",
            "sensor-1",
            "--at",
            format_time(START_TIME),
            "--reason",
            "Stolen",
            "--yes",
        ),
    }

    def sign_records():
        return {
            name: cluster.run_command(*it, deployment=field_machine).stdout.split()[-1]
            for name, it in commands.items()
        }

    ids = sign_records() if IS_CONTROL else {}
    revocation = subprocess.Popen(
        [BINARY, "key", "revoke", "--name", "field-team", "--reason", "Left", "--yes"],
        env=cluster.create_environment(),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    cluster.children.append(revocation)
    output = revocation.stdout.readline()
    revocation.send_signal(signal.SIGSTOP)
    ids = ids or sign_records()
    log_message(
        "after the declaration:",
        count_verdicts(cluster.query_rows("--sensor", "sensor-1", deployment=field_machine)[1]),
    )
    time.sleep(5 * ("attested" in sys.argv))
    revocation.send_signal(signal.SIGCONT)
    output += revocation.stdout.read()
    log_message("key revoke exits with", revocation.wait(), output)
    time.sleep(3)
    log_message(
        "after the revocation:", count_verdicts(cluster.query_rows("--sensor", "sensor-1")[1])
    )
    log = cluster.run_command("log", "--json").stdout
    for name, record_id in ids.items():
        check_condition(
            record_id[:8] in output,
            f"the command must name the record of `{name}`; in `log`: {record_id[:8] in log}",
        )


run_main(main)
