"""On field links, one captured member must not make `query --all` upload megabytes of write-backs.

control: no member is captured.
"""

import time

from field_cell import FieldCell
from harness import IS_CONTROL, STATIONS, check_condition, run_main

MAX_UPLOAD_BYTES = 2_000_000


def main():
    cell = FieldCell()
    if not IS_CONTROL:
        cell.capture_first_station()
    time.sleep(100)

    def count_uploaded_bytes():
        office = cell.network.office
        return cell.network.count_bytes(range(office, office + 1), range(len(STATIONS)))

    initial_bytes, start_s = count_uploaded_bytes(), time.time()
    exit_code = cell.run_command("query", "--all", check=False, timeout_s=900).returncode
    uploaded_bytes = count_uploaded_bytes() - initial_bytes
    check_condition(
        exit_code == 0 and uploaded_bytes <= MAX_UPLOAD_BYTES,
        f"exit code {exit_code} after {time.time() - start_s:.0f} s, in which the office sent {uploaded_bytes} bytes",
    )


run_main(main)
