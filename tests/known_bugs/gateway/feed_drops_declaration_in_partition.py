"""A gateway that is cut off from a cell must not tell a feed client that the cell's declaration is gone.

Gateway B cannot reach one of two cells, in which a sensor is then declared. A client polls gateway A, and then B.
control: there is no partition.
"""

import time

from commands import parse_csv
from gateways import FeedClient
from harness import (
    IS_CONTROL,
    check_condition,
    require_condition,
    run_main,
)
from partitions import (
    SECOND_GATEWAY_ADDRESS,
    disconnect_second_gateway,
    start_second_gateway,
    start_two_cells,
)


def main():
    cluster = start_two_cells("--sensors", 4, "--sample-period", "1s")
    sensor = parse_csv(cluster.run_command("list", "sensors").stdout)[0]
    start_second_gateway(cluster)
    cluster.start_fleet()
    time.sleep(15)
    if not IS_CONTROL:
        disconnect_second_gateway(cluster, int(sensor["cell"]))
    declaration_id = cluster.declare_sensor(sensor["id"], time.time() - 5)
    time.sleep(10)
    feed, declarations = FeedClient(), []
    for name, address in (("A", cluster.get_gateway_address()), ("B", SECOND_GATEWAY_ADDRESS)):
        for _ in range(3):
            require_condition(
                feed.request_changes(address) is not None,
                f"gateway {name} has status {feed.status}",
            )
            if feed.response["has_new_declarations"]:
                declarations = [declaration["id"] for declaration in feed.response["declarations"]]
        check_condition(
            declarations == [declaration_id],
            f"after gateway {name} the client has the declarations {declarations}",
        )


run_main(main)
