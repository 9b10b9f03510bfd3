"""A token must keep the totals of its own time after the site is sold and its sensor is replaced.

control: the sensor is not replaced.
"""

import time

from gateways import send_request
from harness import (
    IS_CONTROL,
    Cluster,
    check_condition,
    format_time,
    require_condition,
    run_main,
    write_temporary_table,
)

TABLE = "id,site,variables,units,sample period,owner\nmeter-1,ranch,discharge,m3/s,1s,{}\n"


def main():
    cluster = Cluster(
        *("--stations", 7, "--sensors-file", write_temporary_table(TABLE.format("North"))),
        *("--window-length", 1, "--testimony-interval", "1s"),
    )
    cluster.run_command("up")
    token = cluster.run_command(
        "token", "issue", "--name", "north", "--attribute", "owner:North"
    ).stdout.split()[-1]
    cluster.run_fleet("8s")
    address = cluster.get_gateway_address()
    path = f"/api/v1/totals?site=ranch&variable=discharge&to={format_time(time.time())}"
    time.sleep(5)
    cluster.run_command(
        "add", "--sensors-file", write_temporary_table(TABLE.format("South")), "--update", "--yes"
    )
    time.sleep(12)
    status, _, expected = send_request(address, path, token=token)
    require_condition(status == 200, f"{path} has status {status} before the replacement")
    if not IS_CONTROL:
        cluster.run_command("replace-sensor", "--id", "meter-1", "--new-id", "meter-2")
    time.sleep(6)
    status, _, body = send_request(address, path, token=token)
    check_condition(
        body == expected, f"the total of the time before the sale has status {status}: {body[:150]}"
    )


run_main(main)
