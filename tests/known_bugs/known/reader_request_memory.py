"""One request of a reader must not take a multiple of its size in a station's memory (D13; J24, L17).

The script connects with the deployment's own reader key, and sends one `WriteBack` of 16 MiB whose key table has short entries.
control: a request of the same size whose key table has long entries. Needs `pip install cryptography`.
"""

import hashlib
import hmac
import os
import re
import socket
import struct
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from harness import Cluster, check_condition, run_main
from known_helpers import IS_CONTROL

MAX_GROWTH_MB = 100


def add_length(width, data):
    return len(data).to_bytes(width, "big") + data


def extract_secret(salt, key):
    return hmac.digest(salt, key, "sha256")


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def expand_label(secret, label, context=b"", length=32):
    return hmac.digest(
        secret,
        struct.pack(">H", length)
        + add_length(1, b"tls13 " + label)
        + add_length(1, context)
        + b"\1",
        "sha256",
    )[:length]


class RecordCipher:
    def __init__(self, secret):
        self.cipher, self.iv, self.sequence = (
            AESGCM(expand_label(secret, b"key", length=16)),
            int.from_bytes(expand_label(secret, b"iv", length=12), "big"),
            -1,
        )

    def create_nonce(self):
        self.sequence += 1
        return (self.iv ^ self.sequence).to_bytes(12, "big")

    def encrypt_record(self, content_type, data):
        header = b"\x17\3\3" + struct.pack(">H", len(data) + 17)
        return header + self.cipher.encrypt(
            self.create_nonce(), data + bytes([content_type]), header
        )


def open_connection(address, seed):
    """Returns the socket and the sending cipher after a TLS 1.3 handshake with raw public keys. It does not authenticate the station."""
    connection, exchange_key, key = (
        socket.create_connection(address, 30),
        X25519PrivateKey.generate(),
        Ed25519PrivateKey.from_private_bytes(seed),
    )
    stream = connection.makefile("rb")
    extensions = {
        43: b"\2\3\4",
        10: b"\0\2\0\x1d",
        13: b"\0\2\x08\7",
        19: b"\1\2",
        20: b"\1\2",
        16: add_length(2, add_length(1, b"pastnet/3")),
        51: add_length(2, b"\0\x1d" + add_length(2, exchange_key.public_key().public_bytes_raw())),
    }
    transcript = b"\1" + add_length(
        3,
        b"\3\3"
        + os.urandom(32)
        + b"\0\0\2\x13\1\1\0"
        + add_length(
            2,
            b"".join(
                struct.pack(">H", number) + add_length(2, data)
                for number, data in extensions.items()
            ),
        ),
    )
    connection.sendall(b"\x16\3\1" + add_length(2, transcript))

    def read_record():
        return (header := stream.read(5), stream.read(int.from_bytes(header[3:], "big")))

    def hash_transcript():
        return hashlib.sha256(transcript).digest()

    def derive_salt(secret):
        return expand_label(secret, b"derived", hashlib.sha256().digest())

    hello = read_record()[1]
    transcript += hello
    share_offset = hello.index(b"\0\x33\0\x24\0\x1d\0\x20") + 8
    secret = extract_secret(
        derive_salt(extract_secret(bytes(32), bytes(32))),
        exchange_key.exchange(
            X25519PublicKey.from_public_bytes(hello[share_offset : share_offset + 32])
        ),
    )
    client_secret, receiver = (
        expand_label(secret, b"c hs traffic", hash_transcript()),
        RecordCipher(expand_label(secret, b"s hs traffic", hash_transcript())),
    )
    while transcript[-36:-32] != b"\x14\0\0\x20":
        header, data = read_record()
        if header[0] == 0x17:
            transcript += receiver.cipher.decrypt(receiver.create_nonce(), data, header).rstrip(
                b"\0"
            )[:-1]
    sender = RecordCipher(
        expand_label(
            extract_secret(derive_salt(secret), bytes(32)), b"c ap traffic", hash_transcript()
        )
    )
    flight_offset = len(transcript)
    transcript += b"\x0b" + add_length(
        3,
        b"\0"
        + add_length(
            3,
            add_length(
                3, bytes.fromhex("302a300506032b6570032100") + key.public_key().public_bytes_raw()
            )
            + b"\0\0",
        ),
    )
    transcript += b"\x0f" + add_length(
        3,
        b"\x08\7"
        + add_length(
            2, key.sign(b" " * 64 + b"TLS 1.3, client CertificateVerify\0" + hash_transcript())
        ),
    )
    transcript += b"\x14" + add_length(
        3, hmac.digest(expand_label(client_secret, b"finished"), hash_transcript(), "sha256")
    )
    connection.sendall(RecordCipher(client_secret).encrypt_record(0x16, transcript[flight_offset:]))
    return connection, sender


def get_peak_mb(pid):
    return int(re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{pid}/status").read())[1]) // 1024


def main():
    cluster = Cluster("--stations", 7, "--sensors", 3)
    cluster.run_command("up", "--no-gateway")
    pid = cluster.get_station_pids()["station-0"]
    host, port = next(
        record["stations"] for record in cluster.read_records() if "stations" in record
    )[0]["radio_address"].split(":")
    data = open(os.path.join(cluster.deployment, "reader.key"), "rb").read()
    connection, sender = open_connection(
        (host, int(port)),
        data[1:]
        if len(data) == 33
        else bytes.fromhex(re.search(rb"[0-9a-f]{64}", data)[0].decode()),
    )
    proof_bytes = 4000 if IS_CONTROL else 1
    entry = b"\0\0" + encode_varint(proof_bytes) + b"\1" * proof_bytes
    entry_count = ((16 << 20) - 64) // len(entry)
    # The request number, the version, the variant `WriteBack`, the cell, the key table, and no parts.
    request = bytes(4) + b"\4\3\0" + encode_varint(entry_count) + entry * entry_count + b"\0"
    frame, peak_mb = encode_varint(len(request) << 4) + request, get_peak_mb(pid)
    for offset in range(0, len(frame), 16384):
        connection.sendall(sender.encrypt_record(0x17, frame[offset : offset + 16384]))
    time.sleep(5)
    check_condition(
        get_peak_mb(pid) < peak_mb + MAX_GROWTH_MB,
        f"peak memory of station-0 went from {peak_mb} to {get_peak_mb(pid)} MB",
    )


run_main(main)
