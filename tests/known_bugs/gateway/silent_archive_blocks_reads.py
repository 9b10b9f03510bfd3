"""While the archive's S3 server does not answer, the gateway must read old time from the stations.

control: the server answers.
"""

import os
import sqlite3
import threading
import time
from contextlib import closing

from aged_cluster import DAY_S, AgedCluster
from archive_writers import wait_for_setup, write_gateway_settings
from gateways import send_request
from harness import IS_CONTROL, check_condition, format_time, require_condition, run_main
from http_mocks import S3_SETTINGS, MockS3


def count_old_hours(cluster):
    """Returns the number of the replica's stored hours that are over 9 days old."""
    path = os.path.join(cluster.deployment, "gateway", "replica", "cell-0.sqlite")
    with closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as connection:
        sql = "SELECT count(*) FROM entries WHERE kind = 1 AND time < ?"
        return connection.execute(sql, [int(time.time() - 9 * DAY_S) // 3600]).fetchone()[0]


def list_samples(cluster, name):
    lines = cluster.fetch_url("/metrics")[1].decode().splitlines()
    return [int(line.split()[-1]) for line in lines if line.startswith(f"pastnet_gateway_{name}")]


def count_rollup_days(cluster):
    cluster.fetch_url("/api/v1/summaries?interval=day")
    return sum(list_samples(cluster, "rollup_days_total"))


def restart_gateway(cluster):
    cluster.run_command("down", "--only-gateway")
    cluster.run_command("up")
    wait_for_setup(
        lambda: set(list_samples(cluster, "replica_incomplete_sensors")) == {0},
        "a complete replica",
        150,
    )


def main():
    is_answering = threading.Event()
    is_answering.set()
    MockS3(lambda *_: is_answering.wait() and None)
    cluster = AgedCluster(20, "--no-archive", seal_interval_s=20)
    write_gateway_settings(cluster, S3_SETTINGS)
    restart_gateway(cluster)
    wait_for_setup(lambda: count_rollup_days(cluster) > 40, "days in the table", 200)
    # The first start triggers the daily pruning, and the second empties the cache of row groups.
    restart_gateway(cluster)
    wait_for_setup(lambda: count_old_hours(cluster) < 50, "a pruned replica")
    restart_gateway(cluster)
    time.sleep(10)

    if not IS_CONTROL:
        is_answering.clear()
    start, end = (format_time(time.time() - day_count * DAY_S) for day_count in (19, 1))
    require_condition(
        cluster.query_rows("--all", "--from", start, "--to", end)[0] == 0, cluster.last_error
    )
    path = f"/api/v1/totals?site=site-0&variable=discharge&from={start}&to={end}"
    status = send_request(cluster.get_gateway_address(), path)[0]
    is_answering.set()
    check_condition(status == 200, f"{path} has status {status}")


run_main(main)
