"""`audit` must not remove a declaration's verdicts from the history table because its record file is missing.

control: no record file is deleted.
"""

import json
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_condition, run_main, wait_until

OPTIONS = ["--sample-period=500ms", "--testimony-interval=200ms", "--seal-interval=2s"]


def count_verdict_rows(archive: Path) -> int:
    """Returns the row count of the Delta table `verdicts`, which has the ranges that are not verified."""
    row_counts: dict[str, int] = {}
    for path in sorted(archive.glob("v1/*/history/verdicts/_delta_log/*.json")):
        for action in map(json.loads, path.read_text().splitlines()):
            if added := action.get("add"):
                row_counts[added["path"]] = json.loads(added["stats"])["numRecords"]
            elif removed := action.get("remove"):
                del row_counts[removed["path"]]
    return sum(row_counts.values())


def main() -> None:
    cluster = Cluster("--stations=7", "--sensors=1", *OPTIONS)
    cluster.start_stations()
    archive, start_s = Path(cluster.deployment, "gateway", "archive"), time.time()
    cluster.run_fleet("4s")
    cluster.wait_until_verified()
    record_id = cluster.declare_sensor("sensor-0", start_s)
    fact_text = f"with {len(cluster.query_rows()[1])} facts"

    def is_archived() -> bool:
        result = cluster.run_command("audit", "--archive", archive, check=False)
        is_complete = result.returncode == 0 and fact_text in result.stdout
        return is_complete and any(archive.rglob(f"{record_id}*.record"))

    time.sleep(10)
    if not wait_until(is_archived, 120, interval_s=3):
        raise RuntimeError(f"the archive lacks the record {record_id} or a snapshot {fact_text}")
    cluster.run_command("down")
    if count_verdict_rows(archive) == 0:
        raise RuntimeError("the table verdicts is empty before the audit")
    if not IS_CONTROL:
        next(archive.rglob(f"{record_id}*.record")).unlink()
    cluster.run_command("audit", "--archive", archive, check=False)
    row_count = count_verdict_rows(archive)
    check_condition(row_count > 0, f"the table verdicts has {row_count} rows after the audit")


if __name__ == "__main__":
    run_main(main)
