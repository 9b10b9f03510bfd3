"""A maker without a key must not show readings as verified that have been tainted at every time since the exhibit's as-of time.

A sensor is declared, declared again with a better time, and the first declaration is withdrawn. The maker adds only that
withdrawal to an earlier copy of the archive, and makes an exhibit of it. With `control`, the maker adds nothing.
"""

import glob
import shutil
import time

from archives import get_archive_path, wait_until_archived
from clusters import start_cluster
from commands import (
    get_last_line,
    get_total,
    parse_csv,
    replay_slowly,
    run_python_verifier,
    run_verifier,
)
from harness import (
    IS_CONTROL,
    check_condition,
    count_verdicts,
    format_time,
    log_message,
    run_main,
    wait_until,
)


def main():
    cluster = start_cluster("id,site,variables,units,sample period\na,weir,discharge,m3/s,1s\n")
    times_ms = replay_slowly(cluster, "a", [1, 500, 500])
    end_s = time.time() + 1
    first_id = cluster.declare_sensor("a", times_ms[1] / 1000)
    time.sleep(2)
    as_of_s = time.time()
    cluster.run_fleet("3s")
    wait_until_archived(cluster, as_of_s)
    shutil.copytree(get_archive_path(cluster), cluster.get_path("copy"))
    cluster.declare_sensor("a", times_ms[1] / 1000 - 0.1)
    cluster.run_command(
        "withdraw", first_id, "--reason", "Replaced by a declaration with a better time", "--yes"
    )

    def list_withdrawals():
        return [
            path
            for path in glob.glob(get_archive_path(cluster) + "/v1/*/registry/*")
            if '{"withdrawal"' in open(path).read()
        ]

    (withdrawal_path,) = wait_until(list_withdrawals, 30)
    if not IS_CONTROL:
        shutil.copy(withdrawal_path, glob.glob(cluster.get_path("copy/v1/*/registry"))[0])
    options = ["--site", "weir", "--to", format_time(as_of_s)]
    cluster.run_command(
        "exhibit",
        *options,
        "--total",
        "discharge",
        "--archive",
        "copy",
        "--root",
        cluster.fingerprint,
        "--output",
        "exhibit",
        deployment="absent",
        check=False,
    )
    total, expected = (
        parse_csv(open(cluster.get_path("exhibit", "totals.csv")).read())[0]["total"],
        get_total(cluster, *options, "--variable", "discharge")["total"],
    )
    log_message(
        f"exhibit: {total} m3, {count_verdicts(parse_csv(open(cluster.get_path('exhibit', 'readings.csv')).read()))}; stations: {expected} m3"
    )
    for name, result in [
        ("verify", run_verifier(cluster, "exhibit", *options, "--as-of", format_time(end_s))),
        ("verify_exhibit.py", run_python_verifier(cluster, "exhibit", "--site", "weir")),
    ]:
        check_condition(
            result.returncode or total == expected,
            f"{name} exits {result.returncode}: {get_last_line(result)}",
        )
    cluster.run_command("records", "--site", "weir", "--output", "records.json")
    log_message(
        "with --records, verify exits",
        run_verifier(cluster, "exhibit", "--records", "records.json").returncode,
    )


run_main(main)
