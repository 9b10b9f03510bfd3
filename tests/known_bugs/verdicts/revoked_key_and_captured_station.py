"""R4, X4, X5, X9: records that a key signs after its revocation must have no effect on honest stations and readers.

The thief puts them in `keys/registry` of a captured station, whose unchanged program passes them on.
`reads` (default): a captured relay, and the ten records of large_withdrawals_block_reads.py.
`memory`: one captured member, and one definition of the cell's last sensor number. Needs about 4 GB.
With `control` the captured station is restarted without the records.
"""

import os
import re
import sys
import time

from harness import check_condition, count_verdicts, run_main
from verdict_support import (
    IS_CONTROL,
    copy_machine,
    create_cluster,
    describe_result,
    issue_key,
    sign_record,
)

MAX_GROWTH_MB = 100


def sign_until(is_accepted, *arguments):
    while True:
        record_id, line = sign_record(*arguments)
        if is_accepted(record_id):
            return record_id, line


def restart_with_records(cluster, station, lines):
    cluster.stop_stations(station)
    with open(cluster.get_station_path(station, "keys", "registry"), "a") as registry:
        registry.writelines([] if IS_CONTROL else lines)
    cluster.start_stations(station)


def get_resident_mb(pid):
    return int(re.search(r"VmRSS:\s+(\d+)", open(f"/proc/{pid}/status").read())[1]) // 1024


def check_reads(cluster, stolen_key, certificate):
    reader = copy_machine(cluster, "reader")
    header = {"subject": {"station": {"station": 0, "last_proven_period": None}}, "at_ms": 0}
    parent_id, line = sign_until(
        lambda record_id: record_id.startswith("ff"),
        cluster,
        stolen_key,
        "declaration",
        header,
        ["x"],
    )
    withdrawals = [
        sign_until(
            lambda record_id: record_id < parent_id,
            cluster,
            stolen_key,
            "withdrawal",
            {"declaration": parent_id, "scope": "Global"},
            ["x" * 3_000_000],
        )[1]
        for _ in range(9)
    ]
    restart_with_records(cluster, "station-7", [certificate, line, *withdrawals])
    time.sleep(45)
    cluster.stop_stations("station-7")
    exit_code, rows = cluster.query_rows("--sensor", "sensor-1", deployment=reader)
    check_condition(
        exit_code == 0 and set(count_verdicts(rows)) == {"verified"},
        f"the acked readings are verified; exit code {exit_code}, {count_verdicts(rows)}, {cluster.last_error[:200]!r}",
    )


def check_memory(cluster, stolen_key, certificate):
    pid = cluster.get_station_pids()["station-1"]
    resident_mb = get_resident_mb(pid)
    definition = ["x", "x", [["value", ""]], 1000, 1, 0, None, None, {}]
    restart_with_records(
        cluster,
        "station-0",
        [
            certificate,
            sign_record(
                cluster, stolen_key, "sensor_range", {"first_sensor": 2**20 - 1}, [definition]
            )[1],
        ],
    )
    time.sleep(20)
    cluster.stop_stations("station-0")
    check_condition(
        get_resident_mb(pid) < resident_mb + MAX_GROWTH_MB,
        f"the memory of the honest station-1 stays bounded; it went from {resident_mb} to {get_resident_mb(pid)} MB",
    )
    result = cluster.run_command("add", "--sensors", 1, check=False)
    check_condition(
        result.returncode == 0, f"a sensor can be added; {describe_result(result)[-160:]}"
    )


def main():
    cluster = create_cluster()
    cluster.confirms_time = False
    cluster.run_command("add", "--stations", 1, "--relay-only")
    stolen_key = issue_key(cluster, "operator", "field-team")
    cluster.run_fleet("3s")
    assert cluster.wait_until_verified()
    cluster.run_command("key", "revoke", "--name", "field-team", "--reason", "Stolen", "--yes")
    certificate = next(
        line
        for line in open(os.path.join(cluster.deployment, "registry"))
        if '"operator":{"name":"field-team"' in line
    )
    (check_memory if "memory" in sys.argv else check_reads)(cluster, stolen_key, certificate)


run_main(main)
