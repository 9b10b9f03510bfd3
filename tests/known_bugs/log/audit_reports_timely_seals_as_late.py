"""`audit --log` must not call a seal late that `verify --policy` accepts.

A first audit runs while an older archive is being logged. control: it runs afterwards.
"""

import re
import time

from aged_cluster import AgedCluster
from archive_writers import add_cosigner, get_archive_root
from commands import get_last_line, read_text, run_verifier
from harness import (
    IS_CONTROL,
    check_condition,
    format_time,
    log_message,
    parse_time_ms,
    require_condition,
    run_main,
    wait_until,
)

DAY_COUNT = 200


def main():
    cluster = AgedCluster(DAY_COUNT, site_count=1)
    add_cosigner(cluster)
    cluster.run_command("up")
    log = get_archive_root(cluster) / "log"

    def run_audit():
        return cluster.run_command(
            "audit", "--log", log, "--policy", "policy.txt", "--sensor-numbers", "0,1", check=False
        )

    is_logged = (log / "swept/0").exists
    if IS_CONTROL:
        require_condition(wait_until(is_logged, 150), "the archive is not logged")
    require_condition(
        wait_until(lambda: run_audit().returncode == 0, 60, 0.02), "the first audit fails"
    )
    first_size = int(
        re.search(r"\\n(\d+)\\n", read_text(cluster.get_path("pastnet-audit.json")))[1]
    )
    require_condition(
        IS_CONTROL or first_size < 24 * (DAY_COUNT - 10),
        "the archive was logged before the first audit",
    )
    require_condition(wait_until(is_logged, 150), "the archive is not logged")
    time.sleep(5)

    audit = run_audit()
    late_lines = [line for line in audit.stdout.splitlines() if line.startswith("Late seal")]
    log_message(
        f"the first audit had {first_size} entries; the second ends with:", get_last_line(audit)
    )
    if late_lines:
        from_s = parse_time_ms(re.search(r"readings from (\S+) on", late_lines[0])[1]) / 1000
        cluster.run_command(
            "exhibit",
            "--site",
            "site-0",
            "--from",
            format_time(from_s),
            "--to",
            format_time(from_s + 3600),
            "--output",
            "exhibit",
        )
        result = run_verifier(cluster, "exhibit", "--policy", "policy.txt", "--log", log)
        check_condition(
            result.returncode != 0,
            f"{late_lines[0]} The exhibit of that hour gets exit code {result.returncode}.",
        )


run_main(main)
