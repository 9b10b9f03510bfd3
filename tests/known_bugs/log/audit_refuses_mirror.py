"""`audit --log URL` must accept any web server that has the log's files.

gzip: the server sends entry bundles with `Content-Encoding: gzip`, which `tlog-tiles` allows without negotiation.
forbidden: it answers 403 for the absent `heads/000`, as Amazon S3 does without `s3:ListBucket`.
control: it compresses nothing, and answers 404.
"""

import gzip
import sys
import time

from archive_writers import (
    add_cosigner,
    get_archive_root,
    kill_process,
    start_cell_without_gateway,
    wait_for_setup,
)
from commands import describe_result, write_file
from harness import IS_CONTROL, check_condition, format_time, require_condition, run_main
from http_mocks import start_http_server

BUNDLE_SIZE = 256
SENSOR_COUNT = BUNDLE_SIZE + 4
FAULT = None if IS_CONTROL else sys.argv[1]


def main():
    cluster = start_cell_without_gateway(
        "id\n" + "".join(f"m{index}\n" for index in range(SENSOR_COUNT))
    )
    # Each distinct time gives one record, and so one log entry.
    start_s = int(time.time()) - SENSOR_COUNT
    rows = [f"m{index},{format_time(start_s + index)}\n" for index in range(SENSOR_COUNT)]
    table = write_file(cluster, "declared.csv", "id,at\n" + "".join(rows))
    cluster.run_command(
        "declare", "--sensors-file", table, "--at-column=at", "--reason=Flood", "--yes"
    )
    add_cosigner(cluster)
    gateway, log_directory = cluster.start_command("gateway"), get_archive_root(cluster) / "log"
    head_path = log_directory / "checkpoint"
    wait_for_setup(
        lambda: head_path.exists() and int(head_path.read_text().split("\n")[1]) > BUNDLE_SIZE,
        "a second bundle",
    )
    kill_process(gateway)
    require_condition(not (log_directory / "heads/000").exists(), "heads/000 exists")

    def serve_file(method, target, headers, body):
        path = log_directory / target.lstrip("/")
        if not path.is_file():
            return 403 if FAULT == "forbidden" else 404, {}, b""
        if FAULT == "gzip" and target.startswith("/tile/entries/"):
            return 200, {"Content-Encoding": "gzip"}, gzip.compress(path.read_bytes())
        return 200, {}, path.read_bytes()

    url = start_http_server(serve_file)
    result = cluster.run_command(
        "audit", "--log", url, "--policy=policy.txt", "--sensor-numbers=0", check=False
    )
    check_condition(result.returncode == 0, "audit: " + describe_result(result))


run_main(main)
