"""Shared steps of the scripts in this directory. Needs `pip install blake3 cryptography`."""

import hashlib
import json
import os
import shutil
import sys
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from harness import STATIONS, Cluster

IS_CONTROL = "control" in sys.argv


def create_cluster(*init_arguments, station_binary=None, **options):
    """Starts one cell with two sensors that sample every second and have a witness in every block."""
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        2,
        "--sample-period",
        "1s",
        "--window-length",
        1,
        "--testimony-interval",
        "1s",
        *init_arguments,
        **options,
    )
    cluster.binary = station_binary or cluster.binary
    cluster.run_command("up")
    return cluster


def copy_machine(cluster, name, operator_key=None):
    """Returns the deployment directory of a second machine, with `operator_key` if it is not None."""
    directory = cluster.get_path(name)
    os.makedirs(os.path.join(directory, "operator"))
    for file_name in ("deployment.toml", "registry", "reader.key", "coverage"):
        shutil.copy(os.path.join(cluster.deployment, file_name), directory)
    if operator_key:
        shutil.copy(operator_key, os.path.join(directory, "operator", "operator.key"))
    return directory


def issue_key(cluster, role, name, deployment=None):
    """Returns the path of the new key file."""
    path = cluster.get_path(name[:16] + ".key")
    cluster.run_command(
        "key", "issue", "--role", role, "--name", name, "--output", path, deployment=deployment
    )
    return path


def load_key(path):
    return Ed25519PrivateKey.from_private_bytes(open(path, "rb").read()[1:])


def get_public_key(path):
    return load_key(path).public_key().public_bytes_raw().hex()


def compute_digest(*parts):
    return hashlib.sha256(b"".join(parts)).digest()


def sign_record(cluster, key_path, kind, header, values=(), issued_at_ms=None, version=2):
    """Returns the id and the line of a record, as docs/spec/evidence-format.md specifies."""
    key, encode = load_key(key_path), lambda value: json.dumps(value, separators=(",", ":"))
    signer = key.public_key().public_bytes_raw()
    issued_at_ms = int(time.time() * 1000) if issued_at_ms is None else issued_at_ms
    skeleton = encode(
        {
            "version": version,
            "issued_at_ms": issued_at_ms,
            "header": {kind: header},
            "body": {kind: []},
        }
    )
    entries = [encode({"salt": os.urandom(16).hex(), "value": value}) for value in values]
    content = skeleton[:-3] + "\t" + ",\t".join(entries) + "]}}" if entries else skeleton
    record_id = compute_digest(
        b"pastnet/record-id/v2",
        signer,
        compute_digest(skeleton.encode()),
        *(compute_digest(b"pastnet/entry/v2", entry.encode()) for entry in entries),
    )
    signature = key.sign(
        compute_digest(b"pastnet/record/v1", bytes.fromhex(cluster.fingerprint), record_id)
    )
    return record_id.hex(), f"{signer.hex()} {signature.hex()} {content}\n"


def publish_records(cluster, deployment, lines, check=True):
    """Queues `lines` in the outbox of `deployment` and runs `publish`."""
    os.makedirs(os.path.join(deployment, "outbox"), exist_ok=True)
    with open(os.path.join(deployment, "outbox", "000000000000"), "w") as change:
        change.writelines(lines)
    return cluster.run_command("publish", deployment=deployment, check=check)


def run_with_clock_offset(cluster, offset_s, *arguments, **options):
    """Runs one command whose wall clock is shifted by `offset_s`."""
    cluster.clock_offset_s = offset_s
    try:
        return cluster.run_command(*arguments, **options)
    finally:
        cluster.clock_offset_s = 0


def list_cell_declarations(cluster, deployment=None):
    lines = cluster.run_command("log", "--json", deployment=deployment).stdout.splitlines()
    return [
        entry
        for entry in map(json.loads, lines)
        if entry["signer"] == "cell" and entry["kind"] == "declaration"
    ]


def send_fork(sensor, reading_count=3):
    """Sends `reading_count` readings of the MockSensor `sensor`, and then others at the same indices."""
    first_index = sensor.next_index
    for value in (1, 2):
        sensor.next_index = first_index
        for _ in range(reading_count):
            sensor.send_reading(STATIONS[(sensor.next_index + value) % 7], time.time(), value)
            time.sleep(1)
        time.sleep(2)


def send_readings(sensor, reading_count, value):
    for _ in range(reading_count):
        sensor.send_reading(STATIONS[sensor.next_index % 7], time.time(), value)
        time.sleep(0.5)


def describe_result(result):
    return f"exit code {result.returncode}: {(result.stdout + result.stderr).strip()[-400:]!r}"
