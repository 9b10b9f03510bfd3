"""Helpers for exhibits that apply or omit a correction under a policy."""

import itertools
import time

from aged_cluster import DAY_S
from archive_writers import add_cosigner, get_archive_root, wait_for_setup
from commands import (
    describe_result,
    parse_csv,
    read_text,
    run_python_verifier,
    run_verifier,
    write_file,
)
from harness import Cluster, format_time, log_message, write_temporary_table

HEADER = "id,site,variables,units,sample period,parallel meter\n"
NAMES = (f"exhibit-{number}" for number in itertools.count())


def start_logged_cluster(rows, age_days):
    cluster = Cluster(
        *(
            "--stations",
            7,
            "--sensors-file",
            write_temporary_table(HEADER + rows),
            "--window-length",
            1,
        ),
        *("--testimony-interval", "500ms", "--seal-interval", "3s"),
        clock_offset_s=-DAY_S * age_days,
    )
    add_cosigner(cluster)
    cluster.start_stations()
    return cluster


def advance_to_present(cluster):
    time.sleep(8)
    cluster.run_command("down")
    cluster.clock_offset_s = 0
    cluster.start_stations()


def correct_past(cluster, table, *options):
    """Returns the ids of the new amendments."""

    def list_ids():
        return {it["id"] for it in cluster.list_log_entries() if it["kind"] == "amendment"}

    earlier_ids = list_ids()
    name = write_file(cluster, "correction.csv", table)
    cluster.run_command(
        "add",
        "--sensors-file",
        name,
        "--update",
        "--correct-past",
        "--reason=Typing error",
        "--yes",
        *options,
    )
    return sorted(list_ids() - earlier_ids)


def get_range_options(times_ms):
    return [
        "--from",
        format_time(min(times_ms) // 1000),
        "--to",
        format_time(max(times_ms) // 1000 + 2),
    ]


def verify_new_exhibit(cluster, site, range_options, *options):
    """Returns the exit codes of both verifiers under the policy with the log, and the total of `site`."""

    def write_exhibit():
        name = next(NAMES)
        result = cluster.run_command(
            "exhibit",
            "--site",
            site,
            *range_options,
            "--total=discharge",
            *options,
            "--output",
            name,
            check=False,
        )
        return "not cosigned yet" not in result.stderr and (name, result)

    name, result = wait_for_setup(write_exhibit, "a cosigned exhibit")
    if result.returncode:
        log_message(site, options, "no exhibit:", describe_result(result))
        return None, None
    cluster.run_command("records", name, "--output", name + ".json")
    checks = [
        "--site",
        site,
        "--policy=policy.txt",
        "--log",
        get_archive_root(cluster) / "log",
        "--records",
        name + ".json",
    ]
    results = [
        run_verifier(cluster, name, *checks, *range_options),
        run_python_verifier(cluster, name, *checks),
    ]
    total = [
        row["total"]
        for row in parse_csv(read_text(cluster.get_path(name, "totals.csv")))
        if row["site"] == site
    ]
    codes = [it.returncode for it in results]
    log_message(name, site, options, "codes", codes, "total", total, describe_result(results[0]))
    if codes[0] != codes[1]:
        log_message("python:", describe_result(results[1]))
    return codes, total
