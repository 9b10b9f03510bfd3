"""Each Delta log must have consecutive versions, or polars, deltalake and ClickHouse cannot open its table.

copy: a gateway starts on a copy of an archive, whose source committed a snapshot during the copy.
conflict: S3 answers the conditional PUT of one entry, and its retries, with status 409.
control: the source's gateway is stopped first, and S3 has no conflict.
"""

import shutil
import sys

from archive_writers import (
    get_archive_root,
    kill_process,
    start_cell_without_gateway,
    start_gateway,
    wait_for_setup,
)
from harness import IS_CONTROL, check_condition, run_main
from http_mocks import S3_SETTINGS, MockS3, create_s3_error

CONFLICT_VERSION = 2
# The first request and the 10 retries of object_store.
CONFLICT_COUNT = 11


def list_versions(root, table, suffix=".json"):
    paths = (root / "history" / table / "_delta_log").glob(f"*{suffix}")
    return sorted(int(path.name[:20]) for path in paths)


def check_copy():
    cluster = start_cell_without_gateway()
    cluster.start_fleet()
    gateway = start_gateway(cluster)
    source, target = get_archive_root(cluster), get_archive_root(cluster, "copy")

    def wait_for_snapshot(root, version):
        wait_for_setup(lambda: version in list_versions(root, "snapshot"), f"snapshot {version}")

    wait_for_snapshot(source, 2)
    if IS_CONTROL:
        kill_process(gateway)
    tables = sorted(f"history/{path.name}" for path in (source / "history").iterdir())
    for name in ("cell-0", *tables, "log", "registry"):
        if name == "history/snapshot" and not IS_CONTROL:
            wait_for_snapshot(source, list_versions(target, "facts")[-1] + 1)
            kill_process(gateway)
        # A staging file of object_store has `#` in its name, and can vanish during the copy.
        shutil.copytree(source / name, target / name, ignore=shutil.ignore_patterns("*#*"))
    shutil.copy(source / "log-salter", target)

    final_version = list_versions(target, "snapshot")[-1] + 5
    gateway = start_gateway(cluster, 'archive = "copy"\n')
    wait_for_snapshot(target, final_version)
    kill_process(gateway)
    versions = list_versions(target, "facts")
    first_version = max(list_versions(target, "facts", ".checkpoint.parquet"), default=0)
    check_condition(
        set(range(first_version, versions[-1] + 1)) <= set(versions),
        f"`facts` has the versions {versions}; expected all from {first_version} on",
    )


def check_conflict():
    conflict_keys = []

    def inject_conflict(method, key, headers):
        is_target = method == "PUT" and key.endswith(
            f"facts/_delta_log/{CONFLICT_VERSION:020}.json"
        )
        if not is_target or IS_CONTROL or len(conflict_keys) == CONFLICT_COUNT:
            return None
        conflict_keys.append(key)
        return create_s3_error(409, "ConditionalRequestConflict")

    def has_version(table, version):
        return s3.find_keys(rf"/{table}/_delta_log/{version:020}\.json$")

    s3 = MockS3(inject_conflict)
    cluster = start_cell_without_gateway()
    cluster.start_fleet()
    for version in (CONFLICT_VERSION + 2, CONFLICT_VERSION + 5):
        gateway = start_gateway(cluster, S3_SETTINGS)
        wait_for_setup(
            lambda version=version: has_version("snapshot", version), f"snapshot {version}"
        )
        kill_process(gateway)
    check_condition(
        has_version("facts", CONFLICT_VERSION), f"`facts` must have version {CONFLICT_VERSION}"
    )


run_main({"copy": check_copy, "conflict": check_conflict}[sys.argv[1]])
