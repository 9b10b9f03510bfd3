"""A sensor that `withdraw` returns to service must continue its indices, and its new readings must verify.

`fleet` runs three times: before the retirement, during it, and after its withdrawal.
With `control`, the run during the retirement is left out.
"""

import json
import sys
import time

from harness import (
    Cluster,
    check_condition,
    count_verdicts,
    format_time,
    get_verified_keys,
    log_message,
    read_history,
    run_main,
    wait_until,
)


def main():
    cluster = Cluster(
        "--stations", 7, "--sensors", 2, "--sample-period", "1s", "--testimony-interval", "1s"
    )
    cluster.run_command("up", "--no-gateway")
    cluster.run_fleet("20s")
    if not cluster.wait_until_verified():
        raise RuntimeError("the readings of the first run are not verified")
    last_index = max(key[1] for key in read_history(cluster.history)[0] if key[0] == "sensor-0")
    retirement = cluster.run_command(
        "retire", "--sensor", "sensor-0", "--reason", "The diversion was closed", "--yes"
    ).stdout.split()[-1]
    if "control" not in sys.argv:
        cluster.run_fleet("3s")
    cluster.run_command("withdraw", retirement, "--reason", "It was reopened", "--yes")
    from_s = time.time()
    result = cluster.run_fleet("45s", check=False)
    log_message("fleet after the withdrawal exits", result.returncode, result.stdout.strip())
    acked = {
        key
        for key in read_history(cluster.history)[1]
        if key[0] == "sensor-0" and key[2] >= from_s * 1000
    }
    if not acked:
        return check_condition(
            result.returncode != 0,
            "fleet took no reading of sensor-0, and must then report an error",
        )
    first_index = min(key[1] for key in acked)
    check_condition(
        first_index > last_index,
        f"the first run ended at index {last_index}, and the last began at index {first_index}",
    )
    wait_until(lambda: acked <= get_verified_keys(cluster.query_rows()[1]), 20)
    rows = cluster.query_rows("--sensor", "sensor-0", "--from", format_time(from_s))[1]
    check_condition(
        acked <= get_verified_keys(rows),
        f"{len(acked)} readings were acked after the withdrawal: {count_verdicts(rows)}",
    )
    problems = cluster.get_status()["problems"]
    log_message("problems:", json.dumps(problems)[:600])


run_main(main)
