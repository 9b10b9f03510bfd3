"""The enclosed Python verifier must not exit with 0 for an exhibit whose report states another total.

control: the report is unchanged, and must be accepted.
"""

import hashlib
import sys
import time

from exhibit_helpers import create_cluster, get_last_line, run_python_verifier, write_file
from harness import check_condition, format_time, run_main


def main():
    is_control = "control" in sys.argv
    cluster = create_cluster("id,site,variables,units,sample period\nflow,weir,discharge,m3/s,1s\n")
    cluster.run_fleet("4s")
    cluster.wait_until_verified()
    end = format_time(time.time() - 2)
    cluster.run_command(
        "exhibit", "--site=weir", "--total=discharge", "--to", end, "--output=exhibit"
    )
    genuine = run_python_verifier(cluster, "exhibit")
    if genuine.returncode:
        raise RuntimeError(f"the genuine exhibit is not accepted: {get_last_line(genuine)}")
    report = open(cluster.get_path("exhibit", "report.html")).read()
    marker = 'totals <b class="whole">'
    if marker not in report:
        raise RuntimeError("the report states no total")
    changed = report if is_control else report.replace(marker, marker + "9")
    write_file(cluster, "exhibit/report.html", changed)
    digests = [hashlib.sha256(text.encode()).hexdigest() for text in (report, changed)]
    sums = open(cluster.get_path("exhibit", "SHA256SUMS")).read()
    write_file(cluster, "exhibit/SHA256SUMS", sums.replace(*digests))
    result = run_python_verifier(cluster, "exhibit")
    check_condition(
        (result.returncode == 0) == is_control,
        f"the verifier exits {result.returncode}: {get_last_line(result)}",
    )


run_main(main)
