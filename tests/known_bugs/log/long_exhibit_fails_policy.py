"""A long exhibit must pass a policy that all its evidence met.

strict: the logging delay is 12 hours, and every seal is cosigned within a minute.
outage: it is the default of 8 days, and the cosigner is down for 7 days and 4 hours.
control: the exhibit ends after the first readings.

The deployment runs briefly at several times of the last 150 days, with libfaketime.
"""

import re
import sys
import time

from archive_writers import add_cosigner, get_archive_root
from clusters import SENSOR_TABLE_HEADER
from commands import (
    get_last_line,
    read_text,
    replay_values,
    run_python_verifier,
    run_verifier,
    write_file,
)
from harness import (
    IS_CONTROL,
    Cluster,
    check_condition,
    format_time,
    log_message,
    require_condition,
    run_main,
    wait_until,
    write_temporary_table,
)

HOUR_S, DAY_S = 3600, 86400


def verify_range(cluster, name, from_s, to_s):
    """Returns the results of both verifiers under the policy, or None if the exhibit has evidence that is not cosigned."""
    options = [
        "--site",
        "weir",
        "--from",
        format_time(from_s),
        "--to",
        format_time(to_s),
        "--total",
        "discharge",
    ]
    exhibit = cluster.run_command("exhibit", *options, "--output", name, check=False)
    if exhibit.returncode or "not cosigned yet" in exhibit.stderr:
        return None
    return [
        verify(cluster, name, "--policy", "policy.txt", "--log", get_archive_root(cluster) / "log")
        for verify in (run_verifier, run_python_verifier)
    ]


def main():
    midnight_s = (int(time.time()) // DAY_S - 150) * DAY_S
    # Each phase has its start, and whether the cosigner is available.
    if "outage" in sys.argv:
        delay = "8d"
        phases = [
            (midnight_s + 20 * HOUR_S, False),
            (midnight_s + 8 * DAY_S + 600, True),
            (midnight_s + 8 * DAY_S + 23 * HOUR_S, True),
        ]
    else:
        delay = "12h"
        phases = [(midnight_s + 600, True), (midnight_s + 23 * HOUR_S, True)]
    start_s = phases[0][0]
    table = write_temporary_table(SENSOR_TABLE_HEADER + "meter,weir,discharge,m3/s,1s\n")
    options = [
        "--stations",
        7,
        "--sensors-file",
        table,
        "--window-length",
        1,
        "--testimony-interval",
        "500ms",
        "--seal-interval",
        "3s",
    ]
    cluster = Cluster(*options, clock_offset_s=int(start_s - time.time()))
    cosigner = add_cosigner(cluster)
    policy = read_text(cluster.get_path("policy.txt"))
    write_file(
        cluster, "policy.txt", re.sub(r"max-logging-delay .*", f"max-logging-delay {delay}", policy)
    )

    names, ends_s = (f"exhibit-{number}" for number in range(1000)), []
    for index, (phase_s, is_available) in enumerate([*phases, (None, True)]):
        if index:
            cluster.run_command("down")
            cluster.clock_offset_s = int(phase_s - time.time()) if phase_s else 0
        cosigner.is_available = is_available
        cluster.start_stations()
        timestamp_s = replay_values(cluster, "meter", [index + 1])[0] / 1000
        ends_s.append(timestamp_s + 1)
        if is_available:
            from_s = start_s if index == 1 and "outage" in sys.argv else timestamp_s
            results = require_condition(
                wait_until(
                    lambda from_s=from_s: verify_range(cluster, next(names), from_s, ends_s[-1]),
                    60,
                    2,
                ),
                "the seals are not cosigned",
            )
            require_condition(
                [result.returncode for result in results] == [0, 0],
                "a short exhibit fails: " + get_last_line(results[0]),
            )
        else:
            time.sleep(12)
        log_message(
            "reading of", format_time(timestamp_s), "is cosigned" if is_available else "is sealed"
        )

    results = require_condition(
        verify_range(cluster, "final", start_s, ends_s[0 if IS_CONTROL else -1]),
        "the final exhibit fails",
    )
    exit_codes = [result.returncode for result in results]
    check_condition(
        exit_codes == [0, 0],
        f"exit codes {exit_codes}: {results[0].stdout.strip().splitlines()[-1][:900]}",
    )


run_main(main)
