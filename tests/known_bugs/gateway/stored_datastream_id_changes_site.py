"""A Datastream id that a client stored under 0.6.0 must not denote another site after the upgrade. control: no move."""

import json
import time

from clusters import SENSOR_TABLE_HEADER
from gateways import FeedClient, get_upsert_key
from harness import (
    BINARY,
    IS_CONTROL,
    Cluster,
    check_condition,
    get_release_0_6_binary,
    log_message,
    run_main,
    write_temporary_table,
)


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors-file",
        write_temporary_table(
            SENSOR_TABLE_HEADER + "logger,weir,stage,m,1s\nother,well,stage,m,1s\n"
        ),
        "--window-length",
        1,
        "--testimony-interval",
        "500ms",
        binary=get_release_0_6_binary(),
    )
    cluster.start_stations()
    cluster.run_fleet("5s")
    time.sleep(3)
    if not IS_CONTROL:
        cluster.run_command(
            "add",
            "--sensors-file",
            write_temporary_table("id,site\nlogger,ranch\n"),
            "--update",
            "--yes",
        )
    time.sleep(4)
    cluster.run_fleet("8s")
    cluster.declare_sensor("other", time.time() - 4)
    time.sleep(3)

    def fetch_entities(path):
        status, body = cluster.fetch_url("/sta/v1.1/" + path)
        return json.loads(body) if status == 200 else status

    site = "weir" if IS_CONTROL else "ranch"
    stored = fetch_entities(f"Things('{site}')/Datastreams")["value"][0]["@iot.id"]

    def describe_datastream():
        thing = fetch_entities(f"Datastreams('{stored}')/Thing")
        return (
            thing
            if isinstance(thing, int)
            else (
                thing["@iot.id"],
                [
                    o["phenomenonTime"]
                    for o in fetch_entities(f"Datastreams('{stored}')/Observations")["value"]
                ],
            )
        )

    before = describe_datastream()
    feed = FeedClient()
    feed.synchronize_rows(cluster.get_gateway_address())
    log_message("cursor", feed.cursor)
    cluster.run_command("down")
    cluster.binary = BINARY
    cluster.start_stations()
    time.sleep(3)
    after = describe_datastream()
    check_condition(
        isinstance(after, int) or after == before,
        f"{stored} was {before[0]} with {len(before[1])} Observations, and is {after}",
    )
    cluster.run_fleet("3s")
    time.sleep(4)
    check_condition(
        feed.synchronize_rows(cluster.get_gateway_address(), 20)
        and feed.get_rows() == {get_upsert_key(r): r for r in cluster.query_rows()[1]},
        "the cursor of 0.6.0 continues",
    )


run_main(main)
