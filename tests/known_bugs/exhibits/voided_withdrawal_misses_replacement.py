"""Voiding a thief's withdrawal restores a shift for the old device only, and not for the replacement that joined meanwhile.

control: the device is replaced after the revocation.
"""

import time

from exhibit_helpers import IS_CONTROL, create_cluster, replay_values, write_file
from harness import check_condition, format_time, run_main


def main():
    cluster = create_cluster("id,site,variables,units,sample period\na,gauge,stage,m,1s\n")
    options = [
        "--site",
        "gauge",
        "--variable",
        "stage",
        "--from",
        format_time(time.time() - 3600),
        "--reason",
        "Honest",
        "--yes",
    ]
    write_file(cluster, "rating.csv", "stage,discharge\n0,0\n10,100\n")
    cluster.run_command("rating", "add", "--file", "rating.csv", "--unit", "m3/s", *options)
    shift_id = cluster.run_command("rating", "shift", "--shift", "-0.5", *options).stdout.split()[
        -1
    ]
    replay_values(cluster, "a", [1])
    cluster.run_command(
        "key", "issue", "--role", "operator", "--name", "field-team", "--output", "field-team.key"
    )
    theft_time = format_time(time.time())
    thief = cluster.start_command(
        "withdraw",
        shift_id,
        "--reason",
        "Stolen",
        "--yes",
        environment={"PASTNET_OPERATOR_KEY": cluster.get_path("field-team.key")},
    )
    if thief.wait():
        raise RuntimeError(open(thief.log_path).read())
    commands = [
        ["replace-sensor", "--id", "a", "--new-id", "b"],
        [
            "key",
            "revoke",
            "--name",
            "field-team",
            "--void-from",
            theft_time,
            "--reason",
            "Laptop stolen",
            "--yes",
        ],
    ]
    for command in reversed(commands) if IS_CONTROL else commands:
        cluster.run_command(*command)
    replay_values(cluster, "b", [1])
    discharges = {row["sensor"]: row["value"] for row in cluster.query_rows()[1] if row["rating"]}
    check_condition(
        discharges == {"a": "5", "b": "5"},
        f"stage 1 under the restored shift of -0.5: expected 5 m3/s at both devices, got {discharges}",
    )


run_main(main)
