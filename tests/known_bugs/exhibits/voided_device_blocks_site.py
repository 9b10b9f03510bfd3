"""After `key revoke` voids a device that a stolen key added to a site, the site has no totals or exhibits, for good.

control: no honest operator replaces a sensor of the site between the theft and the revocation.
"""

import time

from exhibit_helpers import IS_CONTROL, create_cluster, get_last_line, replay_values, write_file
from harness import check_condition, format_time, run_main


def main():
    header = "id,site,variables,units,sample period\n"
    cluster = create_cluster(header + "a,weir,discharge,m3/s,1s\n")
    replay_values(cluster, "a", [1, 2, 3])
    cluster.run_command(
        "key", "issue", "--role", "operator", "--name", "field-team", "--output", "field-team.key"
    )
    theft_time = format_time(time.time())
    thief = cluster.start_command(
        "add",
        "--sensors-file",
        write_file(cluster, "bogus.csv", header + "bogus,weir,temperature,degC,1s\n"),
        environment={"PASTNET_OPERATOR_KEY": cluster.get_path("field-team.key")},
    )
    if thief.wait():
        raise RuntimeError(open(thief.log_path).read())
    if not IS_CONTROL:
        cluster.run_command("replace-sensor", "--id", "a", "--new-id", "b")
    cluster.run_command(
        "key",
        "revoke",
        "--name",
        "field-team",
        "--void-from",
        theft_time,
        "--reason",
        "Laptop stolen",
        "--yes",
    )
    for arguments in ["total", "--variable", "discharge"], ["exhibit", "--output", "exhibit"]:
        result = cluster.run_command(*arguments, "--site", "weir", check=False)
        check_condition(
            result.returncode == 0,
            f"{arguments[0]} exits {result.returncode}: {get_last_line(result)}",
        )


run_main(main)
