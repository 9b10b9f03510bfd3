"""A reading that was acked before a compromise time T must verify, also if its cell then lost power for hours (B4, V6; L22).

All stations are killed just after an ack, before their next testimony, and restart 3 hours later (libfaketime). T is 10 minutes after the ack.
control: they restart after 20 minutes.
"""

import os
import signal
import time

from harness import (
    Cluster,
    check_condition,
    count_verdicts,
    get_row_key,
    get_verified_keys,
    log_message,
    read_history,
    run_main,
    wait_until,
)
from known_helpers import IS_CONTROL


def main():
    cluster = Cluster(
        "--stations", 7, "--sensors", 3, "--sample-period", "1s", "--window-length", 1
    )
    cluster.confirms_time = False
    cluster.run_command("up", "--no-gateway")
    pids = cluster.get_station_pids()
    fleet = cluster.start_fleet()
    time.sleep(12)

    # The testimony interval is 5 s; the kill follows the appearance of new verified rows by 3 s.
    def count_verified():
        return len(get_verified_keys(cluster.query_rows()[1]))

    verified_count = count_verified()
    wait_until(lambda: count_verified() > verified_count, 10, 0.1)
    time.sleep(3)
    for pid in pids.values():
        os.kill(pid, signal.SIGKILL)
    fleet.kill()
    compromise_s = time.time() + 600
    cluster.clock_offset_s = 1200 if IS_CONTROL else 3 * 3600
    cluster.run_command("up", "--no-gateway")
    cluster.wait_until_verified()
    acked = set(read_history(cluster.history)[1])
    verified = acked & get_verified_keys(cluster.query_rows()[1])
    for index in range(3):
        cluster.declare_sensor(f"sensor-{index}", compromise_s)
    time.sleep(6)
    rows = [row for row in cluster.query_rows()[1] if get_row_key(row) in verified]
    log_message(len(acked), "acked,", len(verified), "verified before the declaration")
    changed = [row for row in rows if row["verdict"] != "verified"]
    check_condition(
        not changed,
        f"verdicts afterwards: {count_verdicts(rows)}; {[(row['timestamp'], row['received_at']) for row in changed[:1]]}",
    )


run_main(main)
