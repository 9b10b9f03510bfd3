"""Functions that the scripts of this directory share. They use only the commands of $PASTNET_BINARY."""

import atexit
import csv
import glob
import hashlib
import io
import os
import re
import sys
import tempfile
import time
from decimal import Decimal

from harness import Cluster, format_time, parse_time_ms, wait_until

IS_CONTROL = sys.argv[1:] == ["control"]


def create_cluster(sensor_table, *init_arguments):
    """Provisions and starts a deployment with the CSV text sensor_table, fast testimony and fast seals."""
    descriptor, path = tempfile.mkstemp(suffix=".csv", dir=os.environ.get("PROMISE_WORK_DIRECTORY"))
    with os.fdopen(descriptor, "w") as table:
        table.write(sensor_table)
    atexit.register(os.remove, path)
    cluster = Cluster(
        *(init_arguments or ["--stations", 7]),
        "--sensors-file",
        path,
        "--window-length",
        1,
        "--testimony-interval",
        "500ms",
        "--seal-interval",
        "3s",
    )
    cluster.run_command("up")
    return cluster


def write_file(cluster, name, text):
    with open(cluster.get_path(name), "w") as file:
        file.write(text)
    return name


def replay_values(cluster, sensor, values):
    """Feeds values through sensor in a new second, and returns their timestamps in milliseconds once they are verified."""
    time.sleep(1.1)
    name = write_file(
        cluster, f"values-{sensor}.csv", "value\n" + "".join(f"{value}\n" for value in values)
    )
    cluster.run_command("replay", name, "--sensor", sensor, "--column", "value")
    rows = [row for row in cluster.query_rows("--sensor", sensor)[1] if not row["rating"]][
        -len(values) :
    ]
    if [(Decimal(row["value"]), row["verdict"]) for row in rows] != [
        (Decimal(value), "verified") for value in values
    ]:
        raise RuntimeError(f"expected {values} as the last verified values of {sensor}, got {rows}")
    return [parse_time_ms(row["timestamp"]) for row in rows]


def replay_slowly(cluster, sensor, values):
    """Like replay_values, with a distinct timestamp for each value."""
    return [replay_values(cluster, sensor, [value])[0] for value in values]


def parse_csv(text):
    return list(csv.DictReader(io.StringIO(text)))


def get_total(cluster, *arguments):
    """Returns the first row of `total`."""
    return parse_csv(cluster.run_command("total", *arguments).stdout)[0]


def get_last_line(result):
    return (result.stdout + result.stderr).strip().splitlines()[-1][:400]


def run_verifier(cluster, exhibit, *arguments):
    return cluster.run_command(
        "verify", exhibit, "--root", cluster.fingerprint, *arguments, check=False
    )


def run_python_verifier(cluster, exhibit, *arguments):
    script = os.path.join(os.environ["PASTNET_SOURCE"], "verifier", "verify_exhibit.py")
    return cluster.run_command(
        script,
        exhibit,
        "--root",
        cluster.fingerprint,
        *arguments,
        check=False,
        binary=sys.executable,
    )


def get_archive_path(cluster):
    return os.path.join(cluster.deployment, "gateway", "archive")


def list_checkpoints(archive_path, cell="*"):
    """Returns (first_ms, last_ms, as_of_ms, path) of each checkpoint, ascending."""
    checkpoints = []
    for path in glob.glob(
        os.path.join(archive_path, f"v1/*/cell-{cell}/checkpoints/*/*.checkpoint")
    ):
        times = re.match(r"(\d+)-(\d+)-\w+\.(\d+)\.checkpoint", os.path.basename(path))
        checkpoints.append((*map(int, times.groups()), path))
    return sorted(checkpoints)


def wait_until_archived(cluster, time_s, cell="*"):
    """Returns once a checkpoint of the gateway's archive covers a time after time_s."""

    def is_archived():
        return any(
            last_ms > time_s * 1000
            for _, last_ms, _, _ in list_checkpoints(get_archive_path(cluster), cell)
        )

    if not wait_until(is_archived, 90):
        raise RuntimeError(f"no checkpoint covers {format_time(time_s)} after 90 s")


def sign_content(cluster, content):
    """Returns the record line of content under the operator key, as docs/spec/evidence-format.md specifies it."""
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

    def compute_hash(*parts):
        return hashlib.sha256(b"".join(parts)).digest()

    data = open(os.path.join(cluster.deployment, "operator", "operator.key"), "rb").read()
    key = Ed25519PrivateKey.from_private_bytes(
        data[1:]
        if len(data) == 33
        else bytes.fromhex(re.search(rb"[0-9a-f]{64}", data)[0].decode())
    )
    signer = key.public_key().public_bytes_raw()
    head, entries = content.encode()[:-3].split(b"\t", 1)
    digests = [compute_hash(b"pastnet/entry/v2", entry) for entry in entries.split(b",\t")]
    record_id = compute_hash(b"pastnet/record-id/v2", signer, compute_hash(head + b"]}}"), *digests)
    signature = key.sign(
        compute_hash(b"pastnet/record/v1", bytes.fromhex(cluster.fingerprint), record_id)
    )
    return f"{signer.hex()} {signature.hex()} {content}\n"
