"""An archive in S3 must give the same total as its copy in a directory.

prefix: its prefix has an accent. control: the prefix is ASCII.
slow_object: one seal arrives steadily over 33 s. control: over 5 s.
"""

import glob
import os
import shutil
import sys
import time

from exhibit_helpers import create_cluster, get_archive_path, get_last_line, wait_until_archived
from harness import check_condition, format_time, run_main
from s3_mock import start_s3_server


def main():
    is_slow, is_control = sys.argv[1] == "slow_object", "control" in sys.argv
    cluster = create_cluster("id,site,variables,units,sample period\nflow,weir,discharge,m3/s,1s\n")
    start_s = time.time()
    cluster.start_command("fleet")
    wait_until_archived(cluster, start_s + 4)
    cluster.run_command("down")
    prefix = "archive" if is_slow or is_control else "río-grande"
    directory = cluster.get_path("bucket", prefix)
    shutil.copytree(get_archive_path(cluster), directory)
    slow_path = min(glob.glob(directory + "/**/*.seal", recursive=True)) if is_slow else None
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(
        start_s3_server(cluster.get_path("bucket"), slow_path, 5 if is_control else 33)
    )
    arguments = ["total", "--site=weir", "--variable=discharge", "--root", cluster.fingerprint]
    arguments += ["--to", format_time(start_s + 4), "--as-of", format_time(start_s + 4)]
    arguments += ["--archive"]
    expected = cluster.run_command(*arguments, directory).stdout
    result = cluster.run_command(*arguments, f"s3://bucket/{prefix}", check=False)
    check_condition(
        result.stdout == expected, f"total exits {result.returncode}: {get_last_line(result)}"
    )


run_main(main)
