"""`exhibit --total` of two sites fails if a device moved from one to the other, although `total` answers.

control: each site gets its own exhibit.
"""

import time

from exhibit_helpers import IS_CONTROL, create_cluster, get_last_line, run_verifier, write_file
from harness import check_condition, log_message, run_main


def main():
    header = "id,site,variables,units,sample period\n"
    cluster = create_cluster(
        header + "first,lower,discharge,m3/s,1s\nsecond,upper,discharge,m3/s,1s\n"
    )
    cluster.run_command("fleet", "--duration", "4s")
    # The device of "lower" fails. The one of "upper" takes over there, and "upper" gets a new one.
    cluster.run_command("retire", "--sensor", "first", "--reason", "Broken", "--yes")
    cluster.run_command(
        "add",
        "--sensors-file",
        write_file(cluster, "move.csv", "id,site\nsecond,lower\n"),
        "--update",
        "--yes",
    )
    cluster.run_command(
        "add",
        "--sensors-file",
        write_file(cluster, "new.csv", header + "third,upper,discharge,m3/s,1s\n"),
        "--window-length",
        1,
    )
    time.sleep(12)
    cluster.run_command("fleet", "--duration", "4s")
    time.sleep(3)
    log_message(
        cluster.run_command(
            "total", "--site", "upper", "--site", "lower", "--variable", "discharge"
        ).stdout
    )
    for index, sites in enumerate(
        [["upper"], ["lower"]] if IS_CONTROL else [["upper", "lower"], ["lower", "upper"]]
    ):
        options = [part for site in sites for part in ("--site", site)]
        result = cluster.run_command(
            "exhibit", *options, "--total", "discharge", "--output", f"exhibit-{index}", check=False
        )
        if check_condition(
            result.returncode == 0,
            f"exhibit of {sites} exits {result.returncode}: {get_last_line(result)}",
        ):
            check_condition(
                run_verifier(cluster, f"exhibit-{index}", *options).returncode == 0,
                "verify accepts it",
            )


run_main(main)
