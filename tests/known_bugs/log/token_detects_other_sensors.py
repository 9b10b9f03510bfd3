"""A limited token must not learn from the public log that another site's sensor was declared. control: none is declared."""

import time

from archive_writers import wait_for_setup
from clusters import SENSOR_TABLE_HEADER, start_cluster
from gateways import send_request
from harness import IS_CONTROL, check_condition, run_main, wait_until


def main():
    cluster = start_cluster(SENSOR_TABLE_HEADER + "own,weir,stage,m,1s\nrival,ranch,stage,m,1s\n")
    if not IS_CONTROL:
        cluster.declare_sensor("rival", time.time())
    token = cluster.run_command("token", "issue", "--name=weir", "--site=weir").stdout.split()[-1]

    def fetch_file(path):
        return send_request(cluster.get_gateway_address(), f"/log/{path}", token=token)

    def has_declaration():
        status, _, body = fetch_file("checkpoint")
        size = int(body.splitlines()[1]) if status == 200 else 0
        return b"declaration" in fetch_file(f"tile/entries/000.p/{size}")[2]

    wait_for_setup(lambda: fetch_file("checkpoint")[0] != 404, "a tree head")
    check_condition(
        not wait_until(has_declaration, 60, 1), "the token reads the declaration's entry"
    )


run_main(main)
