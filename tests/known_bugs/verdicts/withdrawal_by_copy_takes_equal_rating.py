"""After the ratings A, B and A, withdrawing the last one's copy must leave the first A. control: its original is named."""

import json
import time

from exhibit_helpers import IS_CONTROL, create_cluster, write_file
from harness import check_condition, format_time, run_main


def main():
    cluster = create_cluster("id,site,variables,units,sample period\nold,weir,stage,m,1s\n")
    start = format_time(int(time.time()) - 100)
    for discharge in 1, 2, 1:
        write_file(cluster, "rating.csv", f"stage,discharge\n0,{discharge}\n9,{discharge}\n")
        cluster.run_command(
            *("rating", "add", "--site", "weir", "--variable", "stage", "--file", "rating.csv"),
            *("--unit", "m3/s", "--from", start, "--reason", "test", "--yes"),
        )
    cluster.run_command("replace-sensor", "--id", "old", "--new-id", "new")

    def list_ratings():
        lines = cluster.run_command("log", "--site", "weir", "--json").stdout.splitlines()
        return [entry for entry in map(json.loads, lines) if entry["kind"] == "series"]

    record_id = list_ratings()[2 if IS_CONTROL else 3]["id"]
    cluster.run_command("withdraw", record_id, "--reason", "test", "--yes")
    state = list_ratings()[0]["state"]
    check_condition(state != "withdrawn", f"the first rating is {state}")


run_main(main)
