"""A gateway must replace a damaged timestamp token, as it replaces a missing one. control: the token is deleted."""

import glob
import os

from exhibit_helpers import IS_CONTROL, get_archive_path, write_file
from files.timestamp_mock import start_timestamp_server
from harness import Cluster, check_condition, run_main, wait_until

DAMAGED_SIZE = 12


def main():
    cluster = Cluster(
        *("--stations", 7, "--sensors", 1, "--sample-period", "1s"),
        *("--testimony-interval", "500ms", "--seal-interval", "3s"),
    )
    url, root_text = start_timestamp_server()
    os.makedirs(cluster.get_path("deployment", "gateway"), exist_ok=True)
    write_file(cluster, "deployment/gateway/root.pem", root_text)
    write_file(
        cluster,
        "deployment/gateway/gateway.toml",
        f'[[timestamp_authorities]]\nname = "mock"\nurl = "{url}/plain"\nroot_certificates = "root.pem"\n',
    )
    cluster.run_command("up")
    cluster.run_fleet("5s")
    pattern = get_archive_path(cluster) + "/**/*.mock.*.anchor"
    paths = wait_until(lambda: glob.glob(pattern, recursive=True), 60)
    if not paths:
        raise RuntimeError("the archive has no token after 60 s")
    cluster.kill_gateway()
    if IS_CONTROL:
        os.remove(paths[0])
    else:
        os.truncate(paths[0], DAMAGED_SIZE)
    cluster.start_command("gateway")

    def has_whole_token():
        tokens = glob.glob(paths[0].split(".mock.")[0] + ".mock.*.anchor")
        return any(os.path.getsize(path) > DAMAGED_SIZE for path in tokens)

    check_condition(
        wait_until(has_whole_token, 30),
        "expected a whole token within 30 s of the gateway's restart",
    )


run_main(main)
