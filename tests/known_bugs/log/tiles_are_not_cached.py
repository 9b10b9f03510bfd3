"""An entry bundle must have a long-lived `Cache-Control`, as `tlog-tiles` recommends.

control: the request is for `checkpoint`, which must not be cached.
"""

from archive_writers import (
    get_archive_root,
    start_cell_without_gateway,
    start_gateway,
    wait_for_setup,
)
from gateways import send_request
from harness import IS_CONTROL, check_condition, require_condition, run_main


def main():
    cluster = start_cell_without_gateway()
    start_gateway(cluster)
    log_directory = get_archive_root(cluster) / "log"
    wait_for_setup((log_directory / "checkpoint").exists, "a tree head")
    bundles = wait_for_setup(
        lambda: [
            path for path in log_directory.glob("tile/entries/000.p/*") if path.name.isdigit()
        ],
        "a bundle",
    )
    path = "checkpoint" if IS_CONTROL else bundles[0].relative_to(log_directory)
    status, headers, _ = send_request(cluster.get_gateway_address(), f"/log/{path}")
    require_condition(status == 200, f"/log/{path} has status {status}")
    header = headers.get("Cache-Control", "")
    check_condition(
        ("max-age" in header) != IS_CONTROL, f"/log/{path} has Cache-Control {header!r}"
    )


run_main(main)
