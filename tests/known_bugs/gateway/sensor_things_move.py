"""A client that follows `@iot.nextLink` must get a Datastream's Observations, also if the logger moves to another site after the first page.

control: it is not moved.
"""

import json
import time
import urllib.parse

from clusters import SENSOR_TABLE_HEADER, start_cluster
from harness import (
    IS_CONTROL,
    check_condition,
    log_message,
    require_condition,
    run_main,
    write_temporary_table,
)


def main():
    cluster = start_cluster(SENSOR_TABLE_HEADER + "logger,weir,stage,m,100ms\n")
    cluster.run_fleet("25s")
    require_condition(cluster.wait_until_verified(), "the readings do not verify")
    expected = [row["timestamp"] for row in cluster.query_rows("--site", "weir")[1]]
    time.sleep(3)

    def fetch_page(path):
        status, body = cluster.fetch_url(path)
        require_condition(status == 200, f"{path} has status {status}: {body[:200]}")
        return json.loads(body)

    datastream = fetch_page("/sta/v1.1/Things('weir')/Datastreams")["value"][0]
    link, observations, is_moved = datastream["Observations@iot.navigationLink"], [], False
    while link:
        parts = urllib.parse.urlsplit(link)
        page = fetch_page(f"{parts.path}?{parts.query}")
        observations += page["value"]
        link = page.get("@iot.nextLink")
        if not is_moved and not IS_CONTROL:
            cluster.run_command(
                "add",
                "--sensors-file",
                write_temporary_table("id,site\nlogger,ranch\n"),
                "--update",
                "--yes",
            )
            cluster.run_fleet("3s")
            time.sleep(6)
            is_moved = True
    times = [observation["phenomenonTime"] for observation in observations]
    check_condition(
        times == expected,
        f"all pages have status 200, with {len(set(times) & set(expected))} of the {len(expected)} Observations of weir, "
        f"and {len(set(times) - set(expected))} of another site",
    )
    self_link = urllib.parse.urlsplit(observations[0]["@iot.selfLink"]).path
    log_message("the first Observation's selfLink has status", cluster.fetch_url(self_link)[0])


run_main(main)
