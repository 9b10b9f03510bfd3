"""The Python verifier must not exit with 0 for an exhibit of version 5 whose report states another total.

control: the report is unchanged, and must be accepted.
"""

import hashlib
import os
import subprocess
import sys
import tempfile
import zipfile
from pathlib import Path

from exhibit_helpers import get_last_line
from harness import check_condition, run_main

MARKER = b'totals <b class="whole">'


def main():
    is_control = "control" in sys.argv
    source = Path(os.environ["PASTNET_SOURCE"])
    golden = source / "crates/exhibit/tests/golden"
    with tempfile.TemporaryDirectory() as directory:
        zipfile.ZipFile(golden / "v5-gauge.zip").extractall(directory)
        (report_path,) = Path(directory).rglob("report.html")
        report, sums_path = report_path.read_bytes(), report_path.with_name("SHA256SUMS")
        if MARKER not in report:
            raise RuntimeError("the report states no total")
        changed = report if is_control else report.replace(MARKER, MARKER + b"9")
        report_path.write_bytes(changed)
        digests = [hashlib.sha256(text).hexdigest() for text in (report, changed)]
        sums_path.write_text(sums_path.read_text().replace(*digests))
        root = (golden / "root.txt").read_text().strip()
        command = [sys.executable, source / "verifier/verify_exhibit.py", directory, "--root", root]
        result = subprocess.run(command, capture_output=True, text=True)
    check_condition(
        (result.returncode == 0) == is_control,
        f"the verifier exits {result.returncode}: {get_last_line(result)}",
    )


run_main(main)
