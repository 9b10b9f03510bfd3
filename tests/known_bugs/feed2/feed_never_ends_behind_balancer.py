"""Issue 38, docs/api.md: `has_more` must become false for a client whose requests alternate between two gateways.

Three cells take about 2,000 readings per second. With `control`, the client stays on one gateway.
"""

import json
import sys
import time

from gateway_support import get_default_address, send_request, start_additional_gateway
from harness import Cluster, check_condition, create_sensors_file, log_message, run_main

SAMPLE_PERIODS, REQUEST_COUNT = ["1050ms"] * 600 + ["1s"] * 600 + ["800ms"] * 600, 200


def fetch_head(address, cursor):
    """Returns the response without its rows, and their number."""
    status, _, body = send_request(
        address, "/api/v1/changes" + (f"?cursor={cursor}" if cursor else "")
    )
    if status != 200:
        raise RuntimeError(f"status {status}: {body[:200]}")
    return json.loads(body[: body.index(b'"rows":[')] + b'"rows":[]}'), body.count(b'{"site"')


def count_final_responses(addresses, request_count):
    """Returns the number of responses without `has_more`, of all responses and of their rows. Stops at the first of the former."""
    cursor, row_count = None, 0
    for index in range(request_count):
        head, count = fetch_head(addresses[0 if "control" in sys.argv else index % 2], cursor)
        cursor, row_count = head["cursor"], row_count + count
        if not head["has_more"]:
            return 1, index + 1, row_count
    return 0, request_count, row_count


def main():
    cluster = Cluster("--stations", 21, "--sensors-file", create_sensors_file(SAMPLE_PERIODS))
    cluster.run_command("up")
    addresses = [get_default_address(cluster), start_additional_gateway(cluster, "second")[0]]
    cluster.start_command("fleet", "--duration", "300s")
    time.sleep(70)
    # The fault needs cells whose first copies take different numbers of responses, so clients start at several times.
    for _ in range(25):
        final_count, request_count, row_count = count_final_responses(addresses, REQUEST_COUNT)
        log_message(
            f"has_more was false in {final_count} of {request_count} responses, with {row_count} rows"
        )
        if not final_count:
            break
        time.sleep(3)
    check_condition(final_count > 0, "every new client gets a response whose has_more is false")


run_main(main)
