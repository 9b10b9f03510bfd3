"""`verify --records` calls a genuine exhibit "Rejected" (exit 1) if the records are those of one of its two sites.

control: the records are those of the whole exhibit.
"""

from exhibit_helpers import (
    IS_CONTROL,
    create_cluster,
    get_last_line,
    replay_values,
    run_verifier,
    write_file,
)
from harness import check_condition, run_main


def main():
    cluster = create_cluster(
        "id,site,variables,units,sample period\na,weir,discharge,m3/s,1s\nb,ditch,discharge,m3/s,1s\n"
    )
    replay_values(cluster, "a", [1, 2])
    cluster.run_command("exhibit", "--site", "weir", "--site", "ditch", "--output", "exhibit")
    cluster.run_command(
        "add",
        "--sensors-file",
        write_file(cluster, "owners.csv", "id,owner\na,ranch\nb,town\n"),
        "--update",
        "--yes",
    )
    cluster.run_command(
        "records", *(["exhibit"] if IS_CONTROL else ["--site", "weir"]), "--output", "records.json"
    )
    result = run_verifier(cluster, "exhibit", "--site", "weir", "--records", "records.json")
    check_condition(
        result.returncode != 1, f"verify exits {result.returncode}: {get_last_line(result)}"
    )


run_main(main)
