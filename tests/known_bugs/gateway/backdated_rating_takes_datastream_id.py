"""A client that polls a derived Datastream must go on getting its Observations when an operator adds a rating for an earlier season.

control: no earlier rating is added.
"""

import json
import time

from clusters import SENSOR_TABLE_HEADER, start_cluster
from harness import IS_CONTROL, check_condition, format_time, require_condition, run_main


def main():
    cluster = start_cluster(SENSOR_TABLE_HEADER + "logger,weir,stage,m,1s\n")
    start_s = time.time()
    cluster.run_fleet("14s")
    time.sleep(3)

    def add_rating(*period):
        result = cluster.run_command(
            "rating",
            "add",
            "--site",
            "weir",
            "--variable",
            "stage",
            *period,
            "--coefficient",
            2,
            "--exponent",
            1,
            "--max-stage",
            100000,
            "--unit",
            "m3/s",
            "--reason",
            "Survey",
            "--yes",
        )
        time.sleep(4)
        return result.stdout.split()[-1]

    def fetch_entities(path):
        status, body = cluster.fetch_url("/sta/v1.1/" + path)
        return json.loads(body)["value"] if status == 200 else status

    def list_ids():
        return [d["@iot.id"] for d in fetch_entities("Datastreams") if "derived" in d["@iot.id"]]

    def list_times(id):
        observations = fetch_entities(f"Datastreams('{id}')/Observations")
        return (
            observations
            if isinstance(observations, int)
            else [o["phenomenonTime"][14:19] for o in observations]
        )

    add_rating("--from", format_time(start_s + 8))
    [stored] = list_ids()
    before = list_times(stored)
    require_condition(before, "no Observations")
    if not IS_CONTROL:
        record = add_rating("--from", format_time(start_s), "--to", format_time(start_s + 4))
    cluster.run_fleet("4s")
    time.sleep(3)
    after = list_times(stored)
    ids = list_ids()
    check_condition(
        not isinstance(after, int) and set(before) < set(after),
        f"{stored} had {before}; after 4 s of further readings it has {after}; ids {ids}",
    )
    if not IS_CONTROL:
        current = max(ids, key=lambda id: list_times(id)[-1])
        cluster.run_command("withdraw", record, "--reason", "Wrong", "--yes")
        time.sleep(4)
        check_condition(
            list_times(current) != 404,
            f"after the earlier rating's withdrawal {current} has {list_times(current)}; ids {list_ids()}",
        )


run_main(main)
