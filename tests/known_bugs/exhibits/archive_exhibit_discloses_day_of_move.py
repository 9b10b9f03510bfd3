"""An exhibit from the archive has a moved device's readings at its next site, for the rest of that day.

With --disclose it must still have them, which shows that the case reaches them.
"""

import glob
import os
import sys
import time
from base64 import b64decode

from aged_cluster import AgedCluster
from commands import read_text, run_verifier, write_file
from harness import check_condition, format_time, require_condition, run_main, wait_until

sys.path.insert(0, os.path.join(os.environ["PASTNET_SOURCE"], "verifier"))

from exhibit_encoding import parse_leaf
from exhibit_pages import decode_pages

DAY_S = 86400


def count_later_readings(cluster: AgedCluster, exhibit: str, time_s: float) -> int:
    with open(cluster.get_path(exhibit, "evidence.bin"), "rb") as file:
        return sum(
            reading.timestamp_ms >= time_s * 1000
            for page in decode_pages(file)
            for excerpt in page["excerpts"]
            for reading in parse_leaf(b64decode(excerpt["leaf"]), page["sensor"])
        )


def main() -> None:
    cluster = AgedCluster(45, site_count=1)
    cluster.run_command("up")
    day_s = (time.time() // DAY_S - 40) * DAY_S
    move_s, archive = day_s + 1800, os.path.join(cluster.deployment, "gateway", "archive")
    table = write_file(cluster, "move.csv", "id,site\nsensor-0,ranch\nsuccessor-0,ranch\n")
    cluster.run_command(
        *("add", "--sensors-file", table, "--update", "--correct-past"),
        *("--from", format_time(move_s), "--reason", "Moved", "--yes"),
    )

    def has_month() -> bool:
        paths = glob.glob(archive + "/v1/*/cell-*/months/*/*.month")
        ranges_ms = (os.path.basename(path).split("-") for path in paths)
        return any(int(item[0]) <= move_s * 1000 <= int(item[1]) for item in ranges_ms)

    require_condition(wait_until(has_month, 120), "the archive has no month of the move")
    options = ["--site", "site-0", "--from", format_time(day_s - 2 * DAY_S), "--archive", archive]
    whole_options = [*options, "--to", format_time(day_s + 2 * DAY_S)]
    names = (f"exhibit-{attempt}" for attempt in range(100))

    def create_disclosing_exhibit() -> str | None:
        name = next(names)
        arguments = "exhibit", *whole_options, "--disclose", "--output", name
        is_written = cluster.run_command(*arguments, check=False).returncode == 0
        has_move = is_written and '"amendment"' in read_text(cluster.get_path(name, "registry.txt"))
        return name if has_move and run_verifier(cluster, name).returncode == 0 else None

    name = require_condition(wait_until(create_disclosing_exhibit, 60, 5), "none is accepted")
    require_condition(count_later_readings(cluster, name, move_s + 3600), "no reading is disclosed")
    result = cluster.run_command("exhibit", *whole_options, "--output", "whole", check=False)
    is_refused = "another site" in result.stderr and not os.path.exists(cluster.get_path("whole"))
    check_condition(is_refused, f"the exhibit with the day of the move: {result.stderr}")
    cluster.run_command("exhibit", *options, "--to", format_time(day_s), "--output", "earlier")
    check_condition(
        not count_later_readings(cluster, "earlier", move_s + 3600)
        and run_verifier(cluster, "earlier").returncode == 0,
        "the exhibit without the day of the move is accepted, and has no later reading",
    )


run_main(main)
