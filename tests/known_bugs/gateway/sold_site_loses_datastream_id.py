"""A buyer's token must keep the Datastream id that it got from 0.6.0. Only the attribute `owner` was amended. control: no sale."""

import json
import time

from gateways import send_request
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

TABLE = "id,site,variables,units,sample period,owner\nmeter,ranch,stage,m,1s,{}\n"


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors-file",
        write_temporary_table(TABLE.format("South" if IS_CONTROL else "North")),
        "--window-length",
        1,
        "--testimony-interval",
        "500ms",
        binary=get_release_0_6_binary(),
    )
    cluster.start_stations()
    cluster.run_fleet("3s")
    if not IS_CONTROL:
        cluster.run_command(
            "add",
            "--sensors-file",
            write_temporary_table(TABLE.format("South")),
            "--update",
            "--yes",
        )
    token = cluster.run_command(
        "token", "issue", "--name", "south", "--attribute", "owner:South"
    ).stdout.split()[-1]
    time.sleep(3)
    cluster.run_fleet("5s")
    time.sleep(2)

    def fetch_entities(path):
        status, _, body = send_request(
            cluster.get_gateway_address(), "/sta/v1.1/" + path, token=token
        )
        return [x["@iot.id"] for x in json.loads(body)["value"]] if status == 200 else status

    [stored] = fetch_entities("Datastreams")
    before = fetch_entities(f"Datastreams('{stored}')/Observations")
    cluster.run_command("down")
    cluster.binary = BINARY
    cluster.start_stations()
    time.sleep(3)
    after = fetch_entities(f"Datastreams('{stored}')/Observations")
    [new] = fetch_entities("Datastreams")
    log_message(before[:1], fetch_entities(f"Datastreams('{new}')/Observations")[:1])
    check_condition(
        after == before,
        f"{stored} had {len(before)} Observations, and has {after if isinstance(after, int) else len(after)}; the id is {new}",
    )


run_main(main)
