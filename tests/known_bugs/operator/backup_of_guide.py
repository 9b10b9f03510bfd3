"""The `tar` line of docs/guide/backup.md must make a usable and safe backup.

empty: the deployment is below a directory named `data`. The backup must have its registry.
mode: with umask 022, other users must not be able to read the backup, which has keys.
token: a token is revoked after the backup. It must stay revoked after a restore.
control: the directory has another name, the umask is 077, and the revocation precedes the backup.
"""

import os
import re
import subprocess
import sys
import tarfile

from clusters import start_two_sensor_cluster
from commands import read_text
from gateways import send_request
from harness import IS_CONTROL, Cluster, check_condition, run_main


def create_backup(cluster, deployment="deployment"):
    guide = read_text(os.environ["PASTNET_SOURCE"], "docs/guide/backup.md")
    command = re.search(r"^.*tar -cf backup\.tar.*$", guide, re.MULTILINE)[0]
    command = command.replace(" deployment", f" {deployment}")
    subprocess.run(
        ["bash", "-c", command],
        cwd=cluster.directory,
        umask=0o077 if IS_CONTROL else 0o022,
        check=True,
    )
    return cluster.get_path("backup.tar")


def check_content():
    cluster = Cluster("--stations", 7, "--sensors", 1)
    deployment = "basins/basin" if IS_CONTROL else "data/basin"
    os.renames(cluster.deployment, cluster.get_path(deployment))
    names = tarfile.open(create_backup(cluster, deployment)).getnames()
    check_condition(
        any(name.endswith("registry") for name in names), f"the backup has {len(names)} files"
    )


def check_mode():
    mode = os.stat(create_backup(Cluster("--stations", 7, "--sensors", 1))).st_mode & 0o777
    check_condition(not mode & 0o077, f"the backup has mode {mode:o}")


def check_token():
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


run_main({"empty": check_content, "mode": check_mode, "token": check_token}[sys.argv[1]])
