"""Times the verifier page on exhibits, from the click to the verdict.

Usage: VERIFIER_PAGE=FILE python3 tests/page/time_exhibits.py FINGERPRINT ZIP...
"""

import sys
import time
from pathlib import Path

from playwright.sync_api import Browser

from verifier_page import Inputs, fill_form, launch_browser, open_page, wait_for_result


def measure_processes(browser: Browser) -> tuple[float, int]:
    """Returns the CPU seconds of all processes, and the greatest peak memory of one in MB."""
    processes = browser.new_browser_cdp_session().send("SystemInfo.getProcessInfo")["processInfo"]
    statuses = [Path(f"/proc/{process['id']}/status").read_text() for process in processes]
    peak_kb = max(int(status.partition("VmHWM:")[2].split()[0]) for status in statuses)
    return sum(process["cpuTime"] for process in processes), peak_kb // 1000


for name in sys.argv[2:]:
    with launch_browser() as browser:
        page = open_page(browser)
        fill_form(page, Inputs(Path(name), sys.argv[1]))
        (start_cpu_s, _), start_s = measure_processes(browser), time.monotonic()
        page.click("#check")
        verdict = wait_for_result(page).verdict
        elapsed_s = time.monotonic() - start_s
        cpu_s, peak_mb = measure_processes(browser)
        print(
            f"{name}: {verdict}, {elapsed_s:.1f} s, {cpu_s - start_cpu_s:.1f} CPU-s, {peak_mb} MB"
        )
