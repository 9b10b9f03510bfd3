"""After 15 s of 100 times the basin's load, a cell on CORE_COUNT cores must return every reading verified within MAX_DURATION_S.

control: five times the basin's load.
"""

import glob
import os
import signal
import subprocess
import tempfile

from commands import read_text
from harness import BINARY, IS_CONTROL, check_condition, require_condition, run_main, wait_until

CORE_COUNT = 4
MAX_DURATION_S = 300
READINGS_PER_S = 20_000 if IS_CONTROL else 400_000


def kill_with_children(pid):
    """`bench` ignores SIGTERM while it checks, and each of its stations has its own process group."""
    texts = map(read_text, glob.glob(f"/proc/{pid}/task/*/children"))
    for child_pid in [*map(int, " ".join(texts).split()), pid]:
        os.kill(child_pid, signal.SIGKILL)


def main():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-CORE_COUNT:])
    options = ["--stations=7", "--seal-interval=5s", "--observed-sensors=0", "--duration=15s"]
    with tempfile.TemporaryDirectory(
        ignore_cleanup_errors=True, dir=os.environ.get("PROMISE_WORK_DIRECTORY")
    ) as directory:
        command = [BINARY, "bench", *options, f"--rate={READINGS_PER_S}", "--directory", directory]
        bench = subprocess.Popen(command)
        try:
            wait_until(lambda: bench.poll() is not None, MAX_DURATION_S)
            exit_code = bench.poll()
        finally:
            if bench.poll() is None:
                kill_with_children(bench.pid)
            bench.wait()
    require_condition(not exit_code, f"bench exits with {exit_code}")
    check_condition(exit_code == 0, f"bench ends within {MAX_DURATION_S} s")


run_main(main)
