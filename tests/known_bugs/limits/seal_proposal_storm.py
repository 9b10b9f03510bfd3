"""On field links, one captured member must not cause more than a few proposals in each seal interval of 90 s.

control: no member is captured.
"""

import os
import time

from commands import read_text
from field_cell import FieldCell
from harness import IS_CONTROL, check_condition, run_main

SEAL_INTERVAL_S, INTERVAL_COUNT = 90, 3
MAX_PROPOSAL_COUNT = 3 * INTERVAL_COUNT


def main():
    os.environ["PASTNET_LOG"] = "info,pastnet_notary::seal=debug"
    cell = FieldCell(f"--seal-interval={SEAL_INTERVAL_S}s")
    if not IS_CONTROL:
        cell.capture_first_station()
    time.sleep(SEAL_INTERVAL_S * INTERVAL_COUNT)
    lines = [
        line for station in cell.stations[1:] for line in read_text(station.log_path).splitlines()
    ]
    proposal_count = sum(
        "proposing a seal" in line and "is_uncertified=false" in line for line in lines
    )
    check_condition(
        proposal_count <= MAX_PROPOSAL_COUNT,
        f"six honest members made {proposal_count} proposals in {INTERVAL_COUNT} intervals",
    )


run_main(main)
