"""G19: `$count` must equal the number of Observations under any `$orderby`.

The sensors are `well` and `well:0b`. With `control`, the second is `well-0b`.
"""

import json
import time

from exhibit_helpers import IS_CONTROL, create_cluster
from gateway_support import get_default_address, send_request
from harness import check_condition, run_main


def main():
    cluster = create_cluster(
        f"id,site,variables,units,sample period\nwell,a,stage;temperature,m;C,1s\nwell{'-' if IS_CONTROL else ':'}0b,b,stage,m,1s\n"
    )
    cluster.run_fleet("4s")
    time.sleep(6)
    page = json.loads(
        send_request(
            get_default_address(cluster),
            "/sta/v1.1/Observations?$count=true&$orderby=Datastream/id",
        )[2]
    )
    check_condition(
        page["@iot.count"] == len(page["value"]),
        f"@iot.count is {page['@iot.count']}; there are {len(page['value'])} Observations",
    )


run_main(main)
