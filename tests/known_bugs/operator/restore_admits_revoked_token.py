"""After the loss of the gateway's directory and a restore of the guide's backup, a token revoked before the backup must be refused.

The client runs as the gateway's user, as a local reverse proxy or tunnel can. control: the backup has issued-tokens.json, as before.
"""

import os
import re
import shutil
import subprocess

from clusters import start_two_sensor_cluster
from commands import read_text
from gateways import send_request
from harness import IS_CONTROL, check_condition, log_message, run_main


def main():
    cluster = start_two_sensor_cluster()
    revoked = cluster.run_command("token", "issue", "--name=counsel").stdout.split()[-1]
    limited = cluster.run_command("token", "issue", "--name=owner", "--site=site-0").stdout.split()[
        -1
    ]
    cluster.run_command("token", "revoke", "--name=counsel")
    command = re.search(
        r"^.*tar -cf backup\.tar.*$",
        read_text(os.environ["PASTNET_SOURCE"], "docs/guide/backup.md"),
        re.M,
    )[0]
    if IS_CONTROL:
        command = command.replace("--exclude=issued-tokens.json", "")
    subprocess.run(["bash", "-c", command], cwd=cluster.directory, check=True)
    cluster.run_command("down", "--only-gateway")
    shutil.rmtree(cluster.get_path("deployment/gateway"))
    subprocess.run(
        ["tar", "-xf", "backup.tar", "deployment/gateway"], cwd=cluster.directory, check=True
    )
    result = cluster.run_command("up")
    log_message(result.stdout, result.stderr)
    address = cluster.get_gateway_address()
    status = send_request(address, "/api/v1/sites", token=revoked)[0]
    check_condition(status != 200, f"the revoked token gets {status}")
    status, _, body = send_request(address, "/api/v1/sites", token=limited)
    check_condition(
        b"site-1" not in body,
        f"the token of site-0 gets {status}; site-1 listed: {b'site-1' in body}",
    )


run_main(main)
