"""After a restart the log must grow, also if its cosigner returns an old, stored cosignature for an unchanged tree head.

control: the cosigner signs anew.
"""

import time

from archive_writers import (
    get_archive_root,
    kill_process,
    start_cell_without_gateway,
    start_gateway,
    wait_for_setup,
)
from harness import IS_CONTROL, check_condition, run_main, wait_until
from http_mocks import MockCosigner

SIGNATURE_AGE_S = 0 if IS_CONTROL else 7200


def main():
    stored_size = None
    cosigner = MockCosigner(lambda size: time.time() - SIGNATURE_AGE_S * (size == stored_size))
    cluster = start_cell_without_gateway()
    gateway = start_gateway(cluster, cosigner.settings)
    wait_for_setup(
        lambda: cosigner.size > 0 and cosigner.signature_count > 3, "a cosigned idle log"
    )
    kill_process(gateway)
    stored_size = cosigner.size
    cluster.start_fleet()
    start_gateway(cluster, cosigner.settings)
    wait_for_setup(
        lambda: len(list(get_archive_root(cluster).rglob("*.seal"))) > 2, "three archived seals"
    )
    wait_until(lambda: cosigner.size > stored_size, 20)
    check_condition(
        cosigner.size > stored_size,
        f"the log has {cosigner.size} entries, and had {stored_size} before the restart",
    )


run_main(main)
