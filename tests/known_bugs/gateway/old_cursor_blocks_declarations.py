"""After an upgrade from 0.6.0 while one cell is off, the feed must still send a declaration of the healthy cell, and end with has_more false.

The cell that is off has no declaration. The cursor was recorded from 0.6.0. control: both cells run.
"""

import time

from commands import parse_csv
from gateways import FeedClient
from harness import (
    IS_CONTROL,
    Cluster,
    check_condition,
    count_verdicts,
    log_message,
    require_condition,
    run_main,
)

RELEASE_0_6_CURSOR = "~~~AQAB1T0YwjIS6nsAAgABHVZndDQLrNjajrA0q9jajrA0AQHsK9A7-GsAAQEdVmd0NAut2NqOsDSr2NqOsDQBAYoGDsfOqAAAAgAB"


def main():
    cluster = Cluster(
        "--stations",
        14,
        "--sensors",
        2,
        "--sample-period",
        "1s",
        "--window-length",
        1,
        "--testimony-interval",
        "1s",
    )
    cluster.start_stations()
    cluster.run_fleet("5s")
    time.sleep(3)
    address = cluster.get_gateway_address()
    sensor = parse_csv(cluster.run_command("list", "sensors").stdout)[0]
    healthy = next(
        x["stations"] for x in cluster.get_status()["cells"] if x["id"] == int(sensor["cell"])
    )
    feed = FeedClient()
    require_condition(feed.synchronize_rows(address), "no copy")
    cluster.run_command("down")
    feed.cursor = RELEASE_0_6_CURSOR
    cluster.start_stations(*([] if IS_CONTROL else healthy))
    if not IS_CONTROL:
        cluster.start_command("gateway")
    time.sleep(10)
    cluster.declare_sensor(sensor["id"], time.time() - 3600)
    declarations, end, count = [], time.time() + 30, 0
    while time.time() < end:
        has_more = feed.request_changes(address)
        count += 1
        if feed.response["has_new_declarations"]:
            declarations = feed.response["declarations"]
        if has_more is False:
            if declarations:
                break
            time.sleep(1)
    log_message(
        count,
        "requests;",
        count_verdicts(feed.get_rows().values()),
        feed.response["cells_without_quorum"],
    )
    check_condition(
        len(declarations) == 1,
        f"within 30 s of the declaration the client has {len(declarations)} declarations",
    )
    check_condition(has_more is False, f"has_more is {has_more}")


run_main(main)
