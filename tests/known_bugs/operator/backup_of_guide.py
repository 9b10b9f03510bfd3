"""A token that is revoked after the backup of docs/guide/backup.md must stay revoked after a restore.

control: the revocation precedes the backup.
"""

import os
import re
import subprocess

from clusters import start_two_sensor_cluster
from commands import read_text
from gateways import send_request
from harness import IS_CONTROL, check_condition, run_main


def create_backup(cluster):
    guide = read_text(os.environ["PASTNET_SOURCE"], "docs/guide/backup.md")
    command = re.search(r"^.*tar -cf backup\.tar.*$", guide, re.MULTILINE)[0]
    subprocess.run(["bash", "-c", command], cwd=cluster.directory, check=True)
    return cluster.get_path("backup.tar")


def main():
    cluster = start_two_sensor_cluster()
    token = cluster.run_command("token", "issue", "--name=counsel").stdout.split()[-1]
    if IS_CONTROL:
        cluster.run_command("token", "revoke", "--name=counsel")
    backup = create_backup(cluster)
    if not IS_CONTROL:
        cluster.run_command("token", "revoke", "--name=counsel")
    cluster.run_command("down", "--only-gateway")
    subprocess.run(["tar", "-xf", backup, "deployment/gateway"], cwd=cluster.directory, check=True)
    cluster.run_command("up")
    status = send_request(cluster.get_gateway_address(), "/api/v1/sites", token=token)[0]
    check_condition(status == 401, f"after the restore the revoked token gets status {status}")


run_main(main)
