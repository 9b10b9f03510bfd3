"""The feed must tell its client that the selection's only declaration is void.

`declarations: []` means both "unchanged" and "none". With `control`, the declaration is withdrawn instead of voided.
"""

import time

from clusters import start_cluster
from gateways import FeedClient
from harness import IS_CONTROL, check_condition, count_verdicts, format_time, run_main


def main():
    cluster = start_cluster("id,site,variables,units,sample period\na,weir,discharge,m3/s,1s\n")
    cluster.run_fleet("3s")
    theft_s, client, declarations = time.time(), FeedClient(), []

    def synchronize_declarations():
        nonlocal declarations
        time.sleep(5)
        while True:
            has_more = client.request_changes(cluster.get_gateway_address())
            declarations = (
                client.response["declarations"]
                if client.response["has_new_declarations"]
                else declarations
            )
            if not has_more:
                return [item["id"] for item in declarations if not item["withdrawal"]]

    declaration_id = cluster.declare_sensor("a", theft_s - 2)
    if synchronize_declarations() != [declaration_id]:
        raise RuntimeError("the feed has not sent the declaration")
    if IS_CONTROL:
        cluster.run_command("withdraw", declaration_id, "--reason", "test", "--yes")
    else:
        cluster.run_command(
            "key",
            "revoke",
            "--name",
            "operator",
            "--reason",
            "stolen",
            "--void-from",
            format_time(theft_s),
            "--yes",
        )
    in_force = synchronize_declarations()
    check_condition(
        not in_force,
        f"the client has {len(in_force)} declarations in force; its rows are {count_verdicts(client.get_rows().values())}",
    )


run_main(main)
