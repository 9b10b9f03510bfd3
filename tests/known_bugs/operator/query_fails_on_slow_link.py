"""A slow link must only make a query slow.

The stations' replies to `query` share one link of RATE_KBIT (tc tbf with a queue of 1 s, in a private network namespace).
With `control` the link has 8,000 kbit/s. Needs root, unshare, nft and tc.
"""

import os
import sys

from harness import BINARY, IS_CONTROL, Cluster, check_condition, log_message, run_main
from scripted_sensor import ScriptedSensor

if os.environ.get("PARENT_NAMESPACE") is None:
    os.environ["PARENT_NAMESPACE"] = os.readlink("/proc/self/ns/net")
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])
import os
import random
import re
import subprocess
import sys
import time

RATE_KBIT = 8000 if IS_CONTROL else int(os.environ.get("RATE_KBIT", 64))
READING_COUNT, SENSOR_COUNT = (
    int(os.environ.get("READING_COUNT", 2500)),
    int(os.environ.get("SENSOR_COUNT", 8)),
)
READER_GROUP_ID = 41999


def main():
    if os.readlink("/proc/self/ns/net") == os.environ["PARENT_NAMESPACE"]:
        raise RuntimeError("the script is not in a private network namespace")
    subprocess.run("ip link set lo up mtu 1500 gso_max_size 1500", shell=True, check=True)
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        SENSOR_COUNT,
        "--window-length",
        1,
        "--seal-interval",
        "5s",
        "--testimony-interval",
        "500ms",
        clock_offset_s=-3 * 86400,
    )
    cluster.clock_offset_s = 0
    cluster.start_stations()
    cluster.kill_gateway()
    sensors, start_ms = (
        [ScriptedSensor(cluster, number) for number in range(SENSOR_COUNT)],
        int(time.time() - 2 * 86400) * 1000,
    )
    for _index in range(0, READING_COUNT, 5):
        for sensor in sensors:
            blocks = [
                sensor.create_block(
                    start_ms + 10_000 * sensor.next_index,
                    [str(random.getrandbits(59)) for _ in range(16)],
                )
                for _ in range(5)
            ]
            sensor.send_frame(blocks, random.randrange(7))
            time.sleep(0.008)
    time.sleep(25)
    expected_count = READING_COUNT * SENSOR_COUNT * 16
    if (
        cluster.run_command("query", "--all", "--verdict", "verified").stdout.count("\n")
        != expected_count + 1
    ):
        raise RuntimeError(f"expected {expected_count} verified rows")
    log_message(
        "bytes in the segments of one station:",
        sum(map(os.path.getsize, cluster.list_segments("station-0", "seal"))),
    )
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"""table inet shaping {{ chain output {{ type filter hook output priority 0;
        meta skgid {READER_GROUP_ID} ct mark set 1
        ct direction reply ct mark 1 meta priority set 1:2
        }}
        }}\n""",
    )
    subprocess.run(
        "tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:2 htb rate 100mbit quantum 1500 && "
        f"tc qdisc add dev lo parent 1:2 handle 2: tbf rate {RATE_KBIT}kbit burst 4k latency 1s",
        shell=True,
        check=True,
    )
    start_s = time.time()
    result = subprocess.run(
        [BINARY, "query", "--all"],
        env=cluster.create_environment(),
        group=READER_GROUP_ID,
        text=True,
        capture_output=True,
        timeout=1500,
    )
    sent_bytes = re.findall(
        r"Sent (\d+) bytes",
        subprocess.run(
            "tc -s qdisc show dev lo", shell=True, text=True, capture_output=True
        ).stdout,
    )[-1]
    verified_count = result.stdout.count(",verified,")
    check_condition(
        result.returncode == 0 and verified_count == expected_count,
        f"at {RATE_KBIT} kbit/s, query exits {result.returncode} after {time.time() - start_s:.0f} s and {sent_bytes} bytes, "
        f"with {verified_count} of {expected_count} rows: {result.stderr[-600:]}",
    )


run_main(main)
