"""After the ratings A, B and A and a new device, `withdraw` must undo the last two (docs/ratings.md, "Review and withdraw").

The argument `by_copy` withdraws B first, and then names the new device's copy of the second A. control: the second A has another reason.
"""

import json
import sys
import time

from exhibit_helpers import create_cluster, write_file
from harness import check_condition, format_time, run_main


def main():
    cluster = create_cluster("id,site,variables,units,sample period\nold,weir,stage,m,1s\n")
    start = format_time(int(time.time()) - 100)
    for discharge, reason in (
        (1, "test"),
        (2, "test"),
        (1, "other" if "control" in sys.argv else "test"),
    ):
        write_file(cluster, "rating.csv", f"stage,discharge\n0,{discharge}\n9,{discharge}\n")
        cluster.run_command(
            *("rating", "add", "--site", "weir", "--variable", "stage", "--file", "rating.csv"),
            *("--unit", "m3/s", "--from", start, "--reason", reason, "--yes"),
        )
    cluster.run_command("replace-sensor", "--id", "old", "--new-id", "new")
    lines = cluster.run_command("log", "--site", "weir", "--json").stdout.splitlines()
    record_ids = [entry["id"] for entry in map(json.loads, lines) if entry["kind"] == "series"]
    for index in (1, 3) if "by_copy" in sys.argv else (2, 1):
        options = [record_ids[index], "--reason", "test", "--yes"]
        result = cluster.run_command("withdraw", *options, check=False)
        check_condition(
            result.returncode == 0,
            f"withdraw of record {index} exits {result.returncode}: {result.stderr.strip()[-220:]}",
        )


run_main(main)
