"""R1, R4, B1, X1: a handful of records by a stolen operator key must not make a cell unreadable, or the key irrevocable.

The thief publishes one declaration of a station and nine withdrawals of it, each with a reason of 3 MB and an id below the declaration's.
With `control` the ids of the withdrawals are above it.
"""

import os
import shutil
import time

from harness import check_condition, count_verdicts, format_time, log_message, run_main
from verdict_support import (
    IS_CONTROL,
    copy_machine,
    create_cluster,
    describe_result,
    issue_key,
    publish_records,
    sign_record,
)

WITHDRAWAL_COUNT = 9


def sign_until(is_accepted, *arguments):
    """Signs with new salts until the record's id is accepted."""
    while True:
        record_id, line = sign_record(*arguments)
        if is_accepted(record_id):
            return record_id, line


def main():
    cluster = create_cluster()
    stolen_key = issue_key(cluster, "operator", "field-team")
    cluster.run_fleet("3s")
    assert cluster.wait_until_verified()
    theft_s, thief = time.time(), copy_machine(cluster, "thief", stolen_key)
    # The gateway may see the declaration arrive alone, and shares its registry file. The operator therefore has another machine.
    operator = copy_machine(cluster, "operator")
    shutil.copytree(os.path.join(cluster.deployment, "root"), os.path.join(operator, "root"))
    header = {
        "subject": {"station": {"station": 0, "last_proven_period": None}},
        "at_ms": int(theft_s * 1000),
    }
    parent_id, line = sign_until(
        lambda record_id: record_id.startswith("00" if IS_CONTROL else "ff"),
        cluster,
        stolen_key,
        "declaration",
        header,
        ["x"],
    )
    lines = [line] + [
        sign_until(
            lambda record_id: (record_id > parent_id) == IS_CONTROL,
            cluster,
            stolen_key,
            "withdrawal",
            {"declaration": parent_id, "scope": "Global"},
            ["x" * 3_000_000],
        )[1]
        for _ in range(WITHDRAWAL_COUNT)
    ]
    log_message("publish:", describe_result(publish_records(cluster, thief, lines, check=False)))
    time.sleep(5)
    result = cluster.run_command(
        "key",
        "revoke",
        "--name",
        "field-team",
        "--reason",
        "Stolen",
        "--void-from",
        format_time(theft_s),
        "--yes",
        deployment=operator,
        check=False,
    )
    check_condition(
        result.returncode == 0, f"the root key revokes the stolen key; {describe_result(result)}"
    )
    exit_code, rows = cluster.query_rows("--sensor", "sensor-1", deployment=operator)
    check_condition(
        exit_code == 0 and set(count_verdicts(rows)) == {"verified"},
        f"the acked readings are verified; exit code {exit_code}, {count_verdicts(rows)}, {cluster.last_error[:200]!r}",
    )


run_main(main)
