"""Issues keys, and signs records as a thief of a key would."""

import hashlib
import json
import os
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey


def issue_key(cluster, role, name, deployment=None):
    """Returns the path of the new key file."""
    path = cluster.get_path(name[:16] + ".key")
    cluster.run_command(
        "key", "issue", "--role", role, "--name", name, "--output", path, deployment=deployment
    )
    return path


def load_key(path):
    return Ed25519PrivateKey.from_private_bytes(open(path, "rb").read()[1:])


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
