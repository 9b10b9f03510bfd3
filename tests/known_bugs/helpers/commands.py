"""Runs commands on a cluster, and reads their output."""

import csv
import io
import itertools
import json
import os
import sys
import time
from decimal import Decimal

from harness import (
    check_condition,
    count_verdicts,
    format_time,
    get_row_key,
    get_verified_keys,
    log_message,
    parse_time_ms,
    read_history,
    require_condition,
    wait_until,
)


def write_file(cluster, name, text):
    with open(cluster.get_path(name), "w") as file:
        file.write(text)
    return name


def read_text(*parts):
    """Returns the content of a file, or "" if it does not exist."""
    try:
        with open(os.path.join(*parts)) as file:
            return file.read()
    except FileNotFoundError:
        return ""


def parse_csv(text):
    return list(csv.DictReader(io.StringIO(text)))


def get_last_line(result):
    return (result.stdout + result.stderr).strip().splitlines()[-1][:400]


def describe_result(result):
    return f"exit code {result.returncode}: {(result.stdout + result.stderr).strip()[-400:]!r}"


def run_logged(cluster, *arguments, **options):
    """Runs a command that may fail, and logs its exit code and the end of its output."""
    result = cluster.run_command(*arguments, check=False, **options)
    output = (result.stdout[-400:] + result.stderr[-700:]).strip()
    log_message(" ".join(map(str, arguments)), "->", result.returncode, output)
    return result


def run_with_clock_offset(cluster, offset_s, *arguments, **options):
    """Runs one command whose wall clock is shifted by `offset_s`."""
    cluster.clock_offset_s = offset_s
    try:
        return cluster.run_command(*arguments, **options)
    finally:
        cluster.clock_offset_s = 0


def kill_when(child, predicate, timeout_s=60):
    """Sends SIGKILL to child as soon as predicate returns true."""
    deadline = time.time() + timeout_s
    while not predicate():
        if child.poll() is not None or time.time() > deadline:
            raise RuntimeError("the command ended first: " + read_text(child.log_path))
        time.sleep(0.001)
    child.kill()
    child.wait()


def replay_values(cluster, sensor, values):
    """Feeds values through sensor in a new second, and returns their timestamps in milliseconds once they are verified."""
    time.sleep(1.1)
    name = write_file(
        cluster, f"values-{sensor}.csv", "value\n" + "".join(f"{value}\n" for value in values)
    )
    cluster.run_command("replay", name, "--sensor", sensor, "--column", "value")
    rows = [row for row in cluster.query_rows("--sensor", sensor)[1] if not row["rating"]][
        -len(values) :
    ]
    if [(Decimal(row["value"]), row["verdict"]) for row in rows] != [
        (Decimal(value), "verified") for value in values
    ]:
        raise RuntimeError(f"expected {values} as the last verified values of {sensor}, got {rows}")
    return [parse_time_ms(row["timestamp"]) for row in rows]


def replay_slowly(cluster, sensor, values):
    """Like replay_values, with a distinct timestamp for each value."""
    return [replay_values(cluster, sensor, [value])[0] for value in values]


def get_total(cluster, *arguments):
    """Returns the first row of `total`."""
    return parse_csv(cluster.run_command("total", *arguments).stdout)[0]


def run_verifier(cluster, exhibit, *arguments):
    return cluster.run_command(
        "verify", exhibit, "--root", cluster.fingerprint, *arguments, check=False
    )


def run_python_verifier(cluster, exhibit, *arguments):
    script = os.path.join(os.environ["PASTNET_SOURCE"], "verifier", "verify_exhibit.py")
    return cluster.run_command(
        script,
        exhibit,
        "--root",
        cluster.fingerprint,
        *arguments,
        check=False,
        binary=sys.executable,
    )


def replace_stations(cluster, stations):
    for station in stations:
        cluster.run_command("replace-station", "--id", station, "--reason", "renewal", "--yes")
        cluster.run_command("up", "--no-gateway")
        log_message("replaced", station)


def check_acked_verified(cluster, since_s=0, timeout_s=30):
    acked = {
        key for key, at_ms in read_history(cluster.history)[1].items() if at_ms >= since_s * 1000
    }
    wait_until(lambda: acked <= get_verified_keys(cluster.query_rows()[1]), timeout_s, 3)
    exit_code, rows = cluster.query_rows()
    if exit_code or not acked:
        raise RuntimeError(
            f"query exits with {exit_code}; {len(acked)} acked: {cluster.last_error}"
        )
    missing = acked - get_verified_keys(rows)
    verdicts = count_verdicts([row for row in rows if get_row_key(row) in missing])
    log_message("status:", cluster.get_status()["state"], list(cluster.get_status()["problems"]))
    check_condition(
        not missing,
        f"{len(missing)} of {len(acked)} acked readings are not verified: {verdicts} {sorted(key[:2] for key in missing)[:8]}",
    )


def list_cell_declarations(cluster, deployment=None):
    lines = cluster.run_command("log", "--json", deployment=deployment).stdout.splitlines()
    return [
        entry
        for entry in map(json.loads, lines)
        if entry["signer"] == "cell" and entry["kind"] == "declaration"
    ]


def add_annotations(cluster, site, variable, record_count):
    """Flags record_count distinct hours of the past, with one record each."""
    times = [
        format_time(time.time() // 3600 * 3600 - 3600 * age) for age in range(record_count + 1)
    ]
    rows = [
        f"{site},{variable},{start},{end},Ice,ice\n" for end, start in itertools.pairwise(times)
    ]
    name = write_file(
        cluster, "annotations.csv", "site,variable,from,to,reason,flag\n" + "".join(rows)
    )
    cluster.run_command("annotate", "--file", name, "--yes", timeout_s=1200)
    actual_count = sum(entry["reason"] == "Ice" for entry in cluster.list_log_entries())
    require_condition(actual_count == record_count, f"the log has {actual_count} annotations")
