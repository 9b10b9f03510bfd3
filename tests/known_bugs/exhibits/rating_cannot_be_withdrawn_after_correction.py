"""After `add --update --correct-past` moves a device to a rated site, `withdraw` refuses the operator's own rating.

control: the device moves without --correct-past.
"""

import time

from exhibit_helpers import IS_CONTROL, create_cluster, get_last_line, write_file
from harness import check_condition, format_time, run_main


def main():
    cluster = create_cluster(
        "id,site,variables,units,sample period\na,weir,stage,m,1s\nb,wier,stage,m,1s\n"
    )
    write_file(cluster, "rating.csv", "stage,discharge\n0,0\n10,100\n")
    record_id = cluster.run_command(
        "rating",
        "add",
        "--site",
        "weir",
        "--variable",
        "stage",
        "--file",
        "rating.csv",
        "--unit",
        "m3/s",
        "--from",
        format_time(time.time() - 3600),
        "--reason",
        "test",
        "--yes",
    ).stdout.split()[-1]
    cluster.run_command(
        "add",
        "--sensors-file",
        write_file(cluster, "typo.csv", "id,site\nb,weir\n"),
        "--update",
        "--yes",
        *([] if IS_CONTROL else ["--correct-past"]),
    )
    result = cluster.run_command(
        "withdraw", record_id, "--reason", "Wrong rating", "--yes", check=False
    )
    check_condition(
        result.returncode == 0,
        f"withdraw, with both keys in the deployment directory, exits {result.returncode}: {get_last_line(result)}",
    )


run_main(main)
