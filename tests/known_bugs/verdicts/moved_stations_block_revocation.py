"""R4, R6, B1: a stolen operator key must not be able to stop a cell for good, or to prevent its own revocation.

The thief signs address changes, dated a year ahead, that move three members, to loopback ports that they cannot bind and on which
nothing listens. Those stations then restart, as after a night without power. With `control` two members are moved.
"""

import os
import socket
import time

from harness import STATIONS, check_condition, count_verdicts, format_time, log_message, run_main
from verdict_support import (
    IS_CONTROL,
    copy_machine,
    create_cluster,
    describe_result,
    issue_key,
    publish_records,
    sign_record,
)


def main():
    cluster = create_cluster()
    stolen_key = issue_key(cluster, "operator", "field-team")
    cluster.run_fleet("3s")
    assert cluster.wait_until_verified()
    theft_s, thief = time.time(), copy_machine(cluster, "thief", stolen_key)
    old_registry = open(os.path.join(cluster.deployment, "registry")).read()
    definitions = dict(
        zip(
            STATIONS,
            next(record["stations"] for record in cluster.read_records() if "stations" in record),
            strict=False,
        )
    )
    moved_stations, reserved_sockets = STATIONS[: 2 if IS_CONTROL else 3], []
    for station in moved_stations:
        reserved_sockets.append(socket.socket())
        reserved_sockets[-1].bind(("127.0.0.1", 0))
        host = f"127.0.0.1:{reserved_sockets[-1].getsockname()[1]}"
        definition = definitions[station]
        addresses = {
            "backhaul": [host],
            "radio": definition["radio_address"],
            "metrics": definition["metrics_address"],
        }
        line = sign_record(
            cluster,
            stolen_key,
            "address_change",
            {"station": definition["id"]},
            [addresses],
            int(time.time() + 365 * 86400) * 1000,
        )[1]
        result = publish_records(cluster, thief, [line], check=False)
        log_message("thief:", describe_result(result))
    time.sleep(5)
    cluster.stop_stations(*moved_stations)
    log_message("restart:", describe_result(cluster.start_stations(*moved_stations, check=False)))
    # The operator's machine learns the records with any command that fetches the registry.
    cluster.run_command("log", check=False)

    def revoke_key(description):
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
            check=False,
        )
        log_message(f"key revoke {description}:", describe_result(result))
        return result.returncode == 0

    is_revoked = revoke_key("at once")
    if not is_revoked:
        for station in moved_stations:
            definition = definitions[station]
            address = definition.get("backhaul_address") or definition["backhaul_addresses"][0]
            result = cluster.run_command(
                "move-station",
                "--id",
                station,
                "--host",
                address,
                "--radio-address",
                definition["radio_address"],
                "--metrics-address",
                definition["metrics_address"],
                check=False,
            )
            log_message("operator moves it back:", describe_result(result))
        is_revoked = revoke_key("after moving the stations back")
    if not is_revoked:
        open(os.path.join(cluster.deployment, "registry"), "w").write(old_registry)
        is_revoked = revoke_key("with the registry from before the theft")
    check_condition(is_revoked, "the root key revokes the stolen key")
    cluster.start_stations(*moved_stations, check=False)
    exit_code, rows = cluster.query_rows("--sensor", "sensor-0")
    check_condition(
        exit_code == 0 and set(count_verdicts(rows)) == {"verified"},
        f"the acked readings are verified; exit code {exit_code}, {count_verdicts(rows)}",
    )


run_main(main)
