"""verify_exhibit.py exits 1, "altered or false", on a genuine exhibit where `verify` exits 4, "cannot be read".

control: the inputs are intact.
"""

import shutil

from exhibit_helpers import (
    IS_CONTROL,
    create_cluster,
    get_last_line,
    replay_values,
    run_python_verifier,
    run_verifier,
    write_file,
)
from harness import check_condition, run_main


def main():
    cluster = create_cluster("id,site,variables,units,sample period\na,weir,discharge,m3/s,1s\n")
    replay_values(cluster, "a", [7, 7, 7])
    cluster.run_command("exhibit", "--site", "weir", "--output", "exhibit")
    cluster.run_command("records", "exhibit", "--output", "records.json")
    data = open(
        shutil.make_archive(cluster.get_path("exhibit"), "zip", cluster.directory, "exhibit"), "rb"
    ).read()
    # The flags and the method of each deflated entry in the central directory.
    deflated = b"PK\x01\x02\x14\x03\x14\x00\x00\x00\x08"
    for name, replacement in (
        ("encrypted.zip", deflated[:8] + b"\x01\x00\x08"),
        ("deflate64.zip", deflated[:10] + b"\x09"),
    ):
        open(cluster.get_path(name), "wb").write(
            data if IS_CONTROL else data.replace(deflated, replacement)
        )
    if not IS_CONTROL:
        write_file(cluster, "records.json", "<html>Sign in to download</html>\n")
    for arguments in ["encrypted.zip"], ["deflate64.zip"], ["exhibit", "--records", "records.json"]:
        expected, result = (
            run_verifier(cluster, *arguments).returncode,
            run_python_verifier(cluster, *arguments),
        )
        check_condition(
            result.returncode == expected,
            f"{arguments}: verify exits {expected}, verify_exhibit.py {result.returncode}: {get_last_line(result)}",
        )


run_main(main)
