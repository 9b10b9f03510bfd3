"""The feed must report that a pending reading of a silent sensor has expired.

The retention is 9 days and 100 s. With libfaketime the deployment restarts on day 9, where the gateway releases
the range of the silent sensor. control: the retention and the restart are 8 days earlier, so the range is still open.
"""

import time

from aged_cluster import DAY_S
from gateways import FeedClient, get_upsert_key
from harness import (
    IS_CONTROL,
    Cluster,
    check_condition,
    count_verdicts,
    log_message,
    require_condition,
    run_main,
)


def synchronize_feeds(cluster, feeds):
    for feed in feeds:
        require_condition(
            feed.synchronize_rows(cluster.get_gateway_address(), 90), "has_more stays true"
        )


def poll_feeds(cluster, feeds, duration_s):
    deadline = time.time() + duration_s
    while time.time() < deadline:
        synchronize_feeds(cluster, feeds)
        time.sleep(3)


def main():
    offset_s = DAY_S * (1 if IS_CONTROL else 9)
    retention_s = offset_s + 100
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        3,
        "--sample-period",
        "1s",
        "--window-length",
        3,
        "--testimony-interval",
        "1s",
        "--seal-interval",
        "10s",
        "--witness-retention",
        f"{retention_s}s",
    )
    cluster.start_stations()
    fleet = cluster.start_fleet()
    time.sleep(15)
    fleet.kill()
    stopped_s = time.time()
    time.sleep(5)
    feeds = [FeedClient(), FeedClient("verdict=unverifiable"), FeedClient("verdict=pending")]
    synchronize_feeds(cluster, feeds)
    verdict_counts = count_verdicts(feeds[0].get_rows().values())
    log_message("copy before the expiry:", verdict_counts)
    require_condition(verdict_counts.get("pending:awaiting_witnesses"), "no reading is pending")
    cluster.run_command("down")
    cluster.clock_offset_s = offset_s
    cluster.start_stations()
    poll_feeds(cluster, feeds, stopped_s + retention_s + 30 - cluster.get_time())
    exit_code, rows = cluster.query_rows()
    require_condition(
        exit_code == 0 and count_verdicts(rows).get("unverifiable:expired"),
        "no reading has expired",
    )
    log_message("query:", count_verdicts(rows))
    log_message("readings:", count_verdicts(cluster.fetch_rows("/api/v1/readings?cell=0")[1]))
    poll_feeds(cluster, feeds, 10)
    for feed in feeds:
        expected = {
            get_upsert_key(row): row
            for row in rows
            if not feed.verdicts or row["verdict"] in feed.verdicts
        }
        check_condition(
            feed.get_rows() == expected,
            f"changes?{feed.parameters} as of {feed.response['as_of']} has {count_verdicts(feed.get_rows().values())}; "
            f"expected {count_verdicts(expected.values())}",
        )


run_main(main)
