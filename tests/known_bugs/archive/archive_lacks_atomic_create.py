"""A gateway must write a history table and a public log, or refuse to start and name what its storage lacks.

s3: the server answers `If-None-Match` with status 501.
directory: the file system has no hard links. strace makes `link` and `linkat` of the gateway fail.
control: the storage supports both.
"""

import sys

from archive_writers import (
    get_archive_root,
    start_cell_without_gateway,
    start_gateway,
    wait_for_setup,
    write_gateway_settings,
)
from commands import read_text
from harness import BINARY, IS_CONTROL, check_condition, run_main, wait_until
from http_mocks import S3_SETTINGS, MockS3, create_s3_error

STRACE_OPTIONS = ["-D", "-f", "--seccomp-bpf", "--output=/dev/null", "--trace=link,linkat"]


def refuse_condition(method, key, headers):
    is_refused = method == "PUT" and "If-None-Match" in headers and not IS_CONTROL
    return create_s3_error(501, "NotImplemented") if is_refused else None


def check_archive(gateway, list_keys, requirement):
    def has_key(part):
        return any(part in key for key in list_keys())

    wait_for_setup(lambda: has_key(".seal") or gateway.poll() is not None, "an archived seal")
    has_both = wait_until(lambda: has_key("/history/snapshots/") and has_key("/log/checkpoint"), 45)
    log = read_text(gateway.log_path)
    check_condition(
        has_both or (gateway.poll() is not None and requirement in log.lower()),
        f"expected a snapshot and a tree head, or an exit that names {requirement!r}: {log[-600:]}",
    )


def main():
    cluster = start_cell_without_gateway()
    cluster.start_fleet()
    if sys.argv[1] == "s3":
        s3 = MockS3(refuse_condition)
        check_archive(
            start_gateway(cluster, S3_SETTINGS), lambda: s3.find_keys(""), "if-none-match"
        )
        return
    # The gateway's own directory has hard links, so its keys are created without the fault.
    gateway = start_gateway(cluster, 'archive = "first-archive"\n')
    wait_for_setup(
        (get_archive_root(cluster, "first-archive") / "log/checkpoint").exists, "a tree head"
    )
    gateway.terminate()
    gateway.wait()
    write_gateway_settings(cluster, "")
    injection = [] if IS_CONTROL else ["--inject=link,linkat:error=EOPNOTSUPP"]
    gateway = cluster.start_command(*STRACE_OPTIONS, *injection, BINARY, "gateway", binary="strace")
    root = get_archive_root(cluster)
    check_archive(
        gateway,
        lambda: [str(path) for path in root.rglob("*") if "#" not in path.name],
        "hard link",
    )


run_main(main)
