"""R3, R4: the root key must be able to revoke a stolen operator key, whatever that key has signed.

The thief certifies two reader keys: one has the operator key's name, and the other has its public key as a name.
With `control` the two readers have other names.
"""

import json
import os
import time

from harness import check_condition, count_verdicts, format_time, log_message, run_main
from verdict_support import (
    IS_CONTROL,
    copy_machine,
    create_cluster,
    describe_result,
    get_public_key,
    issue_key,
    publish_records,
    sign_record,
)


def main():
    cluster = create_cluster()
    stolen_key = issue_key(cluster, "operator", "field-team")
    cluster.run_fleet("3s")
    assert cluster.wait_until_verified()
    public_key, theft_s = get_public_key(stolen_key), time.time()
    thief = copy_machine(cluster, "thief", stolen_key)
    names = ["first", "second"] if IS_CONTROL else ["field-team", public_key]
    lines = [
        sign_record(cluster, stolen_key, "reader", {"name": name, "key": os.urandom(32).hex()})[1]
        for name in names
    ]
    log_message("publish:", describe_result(publish_records(cluster, thief, lines, check=False)))

    def revoke_key(name):
        result = cluster.run_command(
            "key",
            "revoke",
            "--name",
            name,
            "--reason",
            "Stolen",
            "--void-from",
            format_time(theft_s),
            "--yes",
            check=False,
        )
        log_message(f"key revoke --name {name[:16]}:", describe_result(result))

    for name in ("field-team", public_key):
        revoke_key(name)
    # Revoking the thief's readers first is the only other step that the command line offers.
    for line in lines:
        revoke_key(json.loads(line.split(" ", 2)[2])["header"]["reader"]["key"])
    for name in ("field-team", public_key):
        revoke_key(name)
    result = cluster.run_command(
        "declare",
        "--sensor",
        "sensor-0",
        "--at",
        "2020-01-01T00:00:00Z",
        "--reason",
        "By the thief",
        "--yes",
        deployment=thief,
        check=False,
    )
    verdicts = count_verdicts(cluster.query_rows("--sensor", "sensor-0")[1])
    check_condition(
        result.returncode != 0 and set(verdicts) == {"verified"},
        f"the stolen key is revoked and changes no verdict; its `declare` exited with {result.returncode}, verdicts {verdicts}",
    )


run_main(main)
