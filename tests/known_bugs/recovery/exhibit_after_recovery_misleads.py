"""After all members are lost, an exhibit of earlier time from the stations must not state a future date or a false proof.

control: no member is lost.
"""

import re
import time

from archives import wait_until_archived
from clusters import SENSOR_TABLE_HEADER, start_cluster
from commands import read_text
from harness import (
    IS_CONTROL,
    STATIONS,
    check_condition,
    format_time,
    parse_time_ms,
    require_condition,
    run_main,
    wait_until,
)


def main():
    cluster = start_cluster(SENSOR_TABLE_HEADER + "meter,weir,discharge,m3/s,1s\n")
    fleet = cluster.start_fleet()
    time.sleep(6)
    end_s = time.time()
    wait_until_archived(cluster, end_s)
    fleet.terminate()
    if not IS_CONTROL:
        cluster.kill_stations(*STATIONS)
        cluster.run_command(
            "recover-cell",
            "--lost",
            *STATIONS,
            "--last-running",
            format_time(time.time()),
            "--reason=Fire",
            "--yes",
        )
        cluster.run_command("restore")
    require_condition(
        wait_until(lambda: cluster.query_rows()[0] == 0, 60), "the cell does not answer"
    )
    exhibit, verification, _ = cluster.make_exhibit(
        "exhibit", "--site=weir", "--to", format_time(end_s)
    )
    require_condition(verification, exhibit.stderr)
    output = exhibit.stdout + exhibit.stderr + verification.stdout + verification.stderr
    dates = re.findall(r"recovered at (\d[\d:.T-]+Z)", output)
    check_condition(
        all(parse_time_ms(date) <= time.time() * 1000 for date in dates),
        f"the recovery is dated {dates}",
    )
    claims_completeness = "No saved reading is left out" in read_text(
        cluster.get_path("exhibit", "report.html")
    )
    check_condition(
        not (claims_completeness and verification.returncode),
        f"the report claims completeness: {claims_completeness}; `verify` exits with {verification.returncode}",
    )


run_main(main)
