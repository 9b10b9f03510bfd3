"""The archive of the 0.2.0 fixture must give an exhibit of a sensor that was neither amended nor retired.

`control`: the 0.3.0 fixture.
"""

import subprocess
import tempfile
from pathlib import Path

from harness import BINARY, IS_CONTROL, check_condition, run_main

RELEASE = "0.3.0" if IS_CONTROL else "0.2.0"
FIXTURE = Path(__file__).resolve().parents[2] / f"upgrade/pastnet-{RELEASE}.tar.xz"


def main():
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["tar", "-xf", FIXTURE, "-C", directory], check=True)
        fingerprint = Path(directory, "root.txt").read_text().strip()
        archive = Path(directory, "deployment/gateway/archive")
        arguments = "--archive", archive, "--root", fingerprint, "--sensor", "sensor-3"
        result = subprocess.run(
            [BINARY, "exhibit", *arguments, "--output", "new-exhibit"],
            cwd=directory,
            capture_output=True,
            text=True,
        )
    check_condition(
        result.returncode == 0, f"exhibit exits with {result.returncode}: {result.stderr.strip()}"
    )


run_main(main)
