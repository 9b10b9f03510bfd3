"""`recover-cell` must not make an archived period's completeness unprovable.

control: no station is lost.
"""

import time

from archives import get_archive_path, wait_until_archived
from clusters import start_cluster
from commands import get_last_line, run_verifier
from harness import IS_CONTROL, STATIONS, check_condition, format_time, run_main, wait_until


def main():
    cluster = start_cluster("id,site,variables,units,sample period\nflow,weir,discharge,m3/s,1s\n")
    end_s = time.time() + 5
    fleet = cluster.start_command("fleet")
    wait_until_archived(cluster, end_s)
    fleet.terminate()
    fleet.wait()
    if not IS_CONTROL:
        cluster.stop_stations(*STATIONS[:3])
        cluster.run_command("recover-cell", "--lost", *STATIONS[:3], "--reason=Wildfire", "--yes")
        cluster.run_command("restore")
    if not wait_until(lambda: cluster.query_rows()[0] == 0, 60):
        raise RuntimeError(f"the cell does not answer: {cluster.last_error}")
    sources = {"stations": [], "archive": ["--archive", get_archive_path(cluster)]}
    results = {}
    for name, options in sources.items():
        period = ["--to", format_time(end_s)]
        cluster.run_command(
            "exhibit", "--site=weir", "--output", name, *period, *options, check=False
        )
        results[name] = run_verifier(cluster, name)
    check_condition(
        any(result.returncode == 0 for result in results.values()),
        f"verify: { {name: (result.returncode, get_last_line(result)) for name, result in results.items()} }",
    )


run_main(main)
