"""`exhibit --archive` must read an intact archive in which an overdue seal's kept testimony has the leaf of a listed seal.

`overdue_seal_archive.tar.xz` has objects that a gateway of 0.6.0 wrote under faults: the records, one checkpoint
and the seals around it. It also has a member's copy of the overdue seal, with the same root and less testimony.
control: that copy replaces the archived one.
"""

import shutil
import subprocess
import tarfile
import tempfile
from pathlib import Path

from commands import describe_result, read_text
from harness import BINARY, IS_CONTROL, check_condition, require_condition, run_main

FIXTURE_PATH = Path(__file__).with_name("overdue_seal_archive.tar.xz")
SELECTION = ["--sensor=s16", "--from=2027-01-24T08:05:51.688Z", "--to=2027-01-24T08:05:56.648Z"]


def main():
    with tempfile.TemporaryDirectory() as directory, tarfile.open(FIXTURE_PATH) as fixture:
        fixture.extractall(directory)
        [root] = Path(directory, "archive/v1").iterdir()
        if IS_CONTROL:
            [member_copy] = Path(directory, "member-copy").glob("*.seal")
            [archived_copy] = root.glob(f"cell-0/segments/*/{member_copy.name}")
            shutil.copyfile(member_copy, archived_copy)
        command = [
            BINARY,
            "exhibit",
            "--archive=archive",
            "--root",
            root.name,
            *SELECTION,
            "--output=exhibit",
        ]
        result = subprocess.run(
            command, cwd=directory, capture_output=True, text=True, timeout=120, check=False
        )
        require_condition(
            not result.returncode or "evidence is missing" in result.stderr, describe_result(result)
        )
        verified_count = read_text(directory, "exhibit/readings.csv").count(",verified,")
        check_condition(
            verified_count == 2, f"{verified_count} of 2 rows verify; {describe_result(result)}"
        )


run_main(main)
