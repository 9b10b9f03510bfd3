"""verify_exhibit.py rejects a genuine exhibit if its output encoding lacks a letter of a sensor's name, as redirected output on Windows can.

control: the output encoding is UTF-8.
"""

import os
import sys

from exhibit_helpers import IS_CONTROL, create_cluster
from harness import check_condition, run_main


def main():
    cluster = create_cluster(
        "id,site,variables,units,sample period\nt\u00f3-\u0142\u00e1n\u00ed,weir,discharge,m3/s,1s\n"
    )
    cluster.run_command("fleet", "--duration", "3s")
    cluster.run_command("exhibit", "--site", "weir", "--output", "exhibit")
    script = os.path.join(os.environ["PASTNET_SOURCE"], "verifier", "verify_exhibit.py")
    verifier = cluster.start_command(
        script,
        "exhibit",
        "--root",
        cluster.fingerprint,
        binary=sys.executable,
        environment={"PYTHONIOENCODING": "utf-8" if IS_CONTROL else "cp1252"},
    )
    exit_code = verifier.wait()
    check_condition(
        exit_code == 0,
        f"verify_exhibit.py exits {exit_code}: {open(verifier.log_path, errors='replace').read().splitlines()[-1]}",
    )


run_main(main)
