"""G12: a feed of a site must remove its rows when a correction moves the site's only device to another site.

With `control`, a second device stays at the site.
"""

import atexit
import os
import sys
import tempfile
import time

from gateway_support import FeedClient, get_default_address
from harness import Cluster, check_condition, run_main


def main():
    table_path = tempfile.mktemp(".csv", dir=os.environ.get("PROMISE_WORK_DIRECTORY"))
    atexit.register(os.remove, table_path)

    def write_table(site):
        with open(table_path, "w") as table:
            table.write(f"id,site,variables,units,sample period\nsensor-0,{site},stage,m,1s\n")
            table.write(
                f"sensor-1,{'weir' if 'control' in sys.argv else 'spring'},temperature,C,1s\n"
            )

    write_table("weir")
    cluster = Cluster("--stations", 7, "--sensors-file", table_path)
    cluster.start_stations()
    cluster.run_fleet("5s")
    address, client = get_default_address(cluster), FeedClient("site=weir")
    if (
        not cluster.wait_until_verified()
        or not client.synchronize_rows(address)
        or "sensor-0" not in client.rows_by_sensor
    ):
        raise RuntimeError("the copy has no row of sensor-0")
    write_table("flume")
    cluster.run_command("add", "--sensors-file", table_path, "--update", "--correct-past", "--yes")
    time.sleep(6)
    client.synchronize_rows(address, 5)
    row_count = len(client.rows_by_sensor["sensor-0"])
    check_condition(
        row_count == 0,
        f"the status is {client.status} {getattr(client, 'error', '')}, and the copy keeps {row_count} rows of sensor-0 at the weir",
    )


run_main(main)
