"""The gateway must store the token of a valid RFC 3161 reply.

The first argument is a form that timestamp_mock.py knows. control: the plain form.
"""

import glob
import os
import sys

from archives import get_archive_path
from commands import write_file
from harness import IS_CONTROL, Cluster, check_condition, run_main, wait_until
from timestamp_mock import start_timestamp_server


def main():
    cluster = Cluster(
        *("--stations", 7, "--sensors", 1, "--sample-period", "1s"),
        *("--testimony-interval", "500ms", "--seal-interval", "3s"),
    )
    url, root_text = start_timestamp_server()
    forms = {"plain": "plain", "tested": "plain" if IS_CONTROL else sys.argv[1]}
    os.makedirs(cluster.get_path("deployment", "gateway"), exist_ok=True)
    write_file(cluster, "deployment/gateway/root.pem", root_text)
    write_file(
        cluster,
        "deployment/gateway/gateway.toml",
        "".join(
            f'[[timestamp_authorities]]\nname = "{name}"\nurl = "{url}/{form}"\nroot_certificates = "root.pem"\n'
            for name, form in forms.items()
        ),
    )
    cluster.run_command("up")
    cluster.start_command("fleet")

    def list_tokens(name):
        return glob.glob(f"{get_archive_path(cluster)}/**/*.{name}.*.anchor", recursive=True)

    if not wait_until(lambda: list_tokens("plain"), 90):
        raise RuntimeError("the archive has no token of the plain form after 90 s")
    tokens = wait_until(lambda: list_tokens("tested"), 20)
    log = open(cluster.get_path("deployment", "run", "gateway.log")).read()
    check_condition(tokens, f"{len(tokens)} tokens of the form {forms['tested']}: {log[-250:]}")


run_main(main)
