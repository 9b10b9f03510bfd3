"""Keeps a copy of the rows of a gateway's change feed.

As a program it follows the whole feed until SIGTERM. It then waits until the copy is current,
writes it, and prints how long after their timestamps it first had the readings as verified.
"""

import argparse
import csv
import gc
import http.client
import json
import math
import signal
import sys
import threading
import time
import urllib.parse
import urllib.request
from collections import defaultdict
from operator import itemgetter
from pathlib import Path
from typing import Any

from history import parse_time_ms
from recorded_cluster import COMMAND_TIMEOUT_S, get_time_ms

HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
HEADER = (
    "site,sensor,index,timestamp,variable,value,unit,verdict,reason,received_at,clock_error_ms,"
    "claimed_value,qualifier,corrected_value,rating"
)
POLL_INTERVAL_S = 1
TIMELY_S = 60


class FeedCopy:
    def __init__(self) -> None:
        # By sensor, and then by index, timestamp, variable and value.
        self.rows: dict[str, dict[tuple[int, str, str, str], tuple[object, ...]]] = defaultdict(
            dict
        )

    def apply_page(self, page: dict[str, Any]) -> None:
        for removal in page["removed"]:
            from_ms = parse_time_ms(removal["from"])
            to_ms = parse_time_ms(removal["to"]) if removal["to"] else math.inf
            rows = self.rows[removal["sensor"]]
            for key in [key for key in rows if from_ms <= parse_time_ms(key[1]) < to_ms]:
                del rows[key]
        get_fields = itemgetter(*HEADER.split(","))
        for row in page["rows"]:
            value = str(row["claimed_value"] if row["value"] is None else row["value"])
            key = row["index"], row["timestamp"], row["variable"], value
            self.rows[row["sensor"]][key] = get_fields(row)

    def write_rows(self, path: Path) -> None:
        with path.open("w", newline="") as output:
            print(HEADER, file=output)
            writer = csv.writer(output, lineterminator="\n")
            for _, rows in sorted(self.rows.items()):
                writer.writerows(rows[key] for key in sorted(rows, key=lambda key: key[:2]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="the gateway's")
    parser.add_argument("start", help="the earliest timestamp, in RFC 3339")
    parser.add_argument("output", type=Path, help="receives the copy as CSV")
    arguments = parser.parse_args()
    # The copy holds millions of tuples and no garbage cycles.
    gc.disable()
    is_stopping, stop_ms = threading.Event(), math.inf
    signal.signal(signal.SIGTERM, lambda *_: is_stopping.set())
    copy, parameters = FeedCopy(), {"from": arguments.start}
    delays_s: dict[tuple[str, int], float] = {}
    while True:
        stop_ms = min(stop_ms, get_time_ms() if is_stopping.is_set() else math.inf)
        url = f"{arguments.url}/api/v1/changes?{urllib.parse.urlencode(parameters)}"
        try:
            with HTTP_CLIENT.open(url, timeout=COMMAND_TIMEOUT_S) as response:
                page = json.load(response, parse_float=str)
        except (OSError, http.client.HTTPException) as error:
            print(get_time_ms(), repr(error), file=sys.stderr)
            time.sleep(POLL_INTERVAL_S)
            continue
        parameters["cursor"], now_ms = page["cursor"], get_time_ms()
        copy.apply_page(page)
        for row in page["rows"]:
            if row["verdict"] == "verified" and (row["sensor"], row["index"]) not in delays_s:
                delay_s = (now_ms - parse_time_ms(row["timestamp"])) / 1000
                delays_s[row["sensor"], row["index"]] = delay_s
        if not page["has_more"]:
            if not page["cells_without_quorum"] and parse_time_ms(page["as_of"]) >= stop_ms:
                break
            time.sleep(POLL_INTERVAL_S)
    copy.write_rows(arguments.output)
    delays = sorted(delays_s.values()) or [math.inf]
    summary = {
        "verified_count": len(delays_s),
        "timely_count": sum(delay_s <= TIMELY_S for delay_s in delays),
        "median_s": delays[len(delays) // 2],
        "p99_s": delays[len(delays) * 99 // 100],
    }
    print(json.dumps(summary))


if __name__ == "__main__":
    main()
