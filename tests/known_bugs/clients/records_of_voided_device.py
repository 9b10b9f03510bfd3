"""`records EXHIBIT` must work after `key revoke` has voided one of the exhibit's devices.

control: the stolen key adds its device to another site.
"""

import time

from exhibit_helpers import IS_CONTROL, create_cluster, get_last_line, replay_values, write_file
from harness import check_condition, format_time, run_main

HEADER = "id,site,variables,units,sample period\n"


def main():
    cluster = create_cluster(HEADER + "a,weir,discharge,m3/s,1s\n")
    replay_values(cluster, "a", [1, 2, 3])
    cluster.run_command(
        "key", "issue", "--role", "operator", "--name", "field-team", "--output", "stolen.key"
    )
    theft_time = format_time(time.time())
    site = "other" if IS_CONTROL else "weir"
    thief = cluster.start_command(
        *("add", "--sensors-file"),
        write_file(cluster, "bogus.csv", f"{HEADER}bogus,{site},temperature,degC,1s\n"),
        environment={"PASTNET_OPERATOR_KEY": cluster.get_path("stolen.key")},
    )
    if thief.wait():
        raise RuntimeError(open(thief.log_path).read())
    cluster.run_command("exhibit", "--site", "weir", "--output", "exhibit")
    cluster.run_command(
        *("key", "revoke", "--name", "field-team", "--void-from", theft_time),
        *("--reason", "test", "--yes"),
    )
    result = cluster.run_command("records", "exhibit", "--output", "records.json", check=False)
    error = get_last_line(result) if result.returncode else ""
    check_condition(result.returncode == 0, f"records exits with {result.returncode}: {error}")


run_main(main)
