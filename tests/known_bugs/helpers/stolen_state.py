"""A sensor's thief, who has only the exported state and a radio. It follows docs/spec/radio-protocol.md.

The state must have an empty buffer, seven slots and a window length of 1.
"""

import socket
import struct
import time

import blake3
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

from scripted_sensor import KeyChain, ScriptedSensor, compute_hash, encode_varint

SLOT_COUNT, REKEY_MESSAGE = 7, 0x73
FIELD_COUNTS = {3: 30, 5: 37}


def read_varint(data, offset):
    """Returns the value at `offset`, and the offset after it."""
    if data[offset] < 128:
        return data[offset], offset + 1
    high_bits, end = read_varint(data, offset + 1)
    return data[offset] & 127 | high_bits << 7, end


def restore_chain(chain_state, chain_index):
    """Returns the chain whose 64-byte `chain_state` is at `chain_index`."""
    chain = KeyChain(None)
    chain.keys = {(0, chain_index): chain_state[:16]}
    for level in range(1, 4):
        if (node := (chain_index >> 8 * level) + 1) % 256:
            chain.keys[level, node] = chain_state[16 * level : 16 * level + 16]
    return chain


class Thief(ScriptedSensor):
    def __init__(self, state, radio_address):
        fields, offset = [], 1
        for _ in range(FIELD_COUNTS[state[0]]):
            value, offset = read_varint(state, offset)
            fields.append(value)
        self.sensor, self.next_index, self.key_epoch = (
            struct.pack("<I", fields[0]),
            fields[17],
            fields[26],
        )
        self.rekey_key, self.chains, self.link_keys = state[offset : offset + 16], {}, {}
        has_value_key = len(fields) > 36 and fields[36]
        memory = state[offset + (32 if has_value_key else 16) :]
        for slot in range(SLOT_COUNT):
            index_chain = restore_chain(memory[64 * slot :], self.next_index)
            self.chains[slot] = (
                index_chain,
                restore_chain(memory[64 * (SLOT_COUNT + slot) :], fields[21]),
            )
            self.link_keys[slot] = memory[128 * SLOT_COUNT + 16 * slot :][:16]
        self.radio, self.radio_address = (
            socket.socket(socket.AF_INET, socket.SOCK_DGRAM),
            radio_address,
        )
        self.radio.settimeout(0.5)
        self.attempt = 0

    def send_request(self, blocks, origin):
        """Sends up to one block in a general frame of version 2, with the key epoch and an attempt counter."""
        self.attempt += 1
        flags = b"\x0c" + encode_varint(self.key_epoch) if self.key_epoch else b"\x08"
        body = bytes([0xA0 | origin]) + self.sensor + flags + encode_varint(self.attempt)
        for index, timestamp_ms, payload, witnesses in blocks:
            body += (
                encode_varint(index)
                + encode_varint(timestamp_ms)
                + encode_varint(len(payload) << 1)
                + payload
                + witnesses
            )
        is_short = len(body) < 64
        short_body = body.ljust(63, b"\0") + bytes([len(body) % 256])
        hasher = (
            blake3.blake3(short_body, key=b"pastnet short frame digest, v. 1")
            if is_short
            else blake3.blake3(body)
        )
        link_tag = compute_hash(self.link_keys[origin], 3, hasher.digest()[:16])[:4]
        self.radio.sendto(body + link_tag, self.radio_address)

    def open_rekey_message(self, message):
        cipher = ChaCha20Poly1305(compute_hash(self.rekey_key, 9, b""))
        plaintext = cipher.decrypt(message[7:15].ljust(12, b"\0"), message[15:], message[:15])
        slot, key_period = plaintext[0], int.from_bytes(plaintext[33:37], "little")
        self.link_keys[slot] = plaintext[1:17]
        self.chains[slot] = KeyChain(plaintext[17:33]), restore_chain(plaintext[37:], key_period)
        self.rekey_key, self.key_epoch = (
            compute_hash(self.rekey_key, 8, b"")[:16],
            self.key_epoch + 1,
        )

    def fetch_rekey_messages(self, expected_epoch, timeout_s):
        """Returns true once the origins have sent all messages up to `expected_epoch`."""
        deadline = time.time() + timeout_s
        while self.key_epoch < expected_epoch and time.time() < deadline:
            self.send_request([], self.attempt % SLOT_COUNT)
            try:
                reply = self.radio.recv(1200)
            except (TimeoutError, ConnectionRefusedError):
                continue
            if reply[0] == REKEY_MESSAGE and int.from_bytes(reply[5:7], "little") == self.key_epoch:
                self.open_rekey_message(reply)
        return self.key_epoch >= expected_epoch

    def send_value(self, index, value, origin=0, timestamp_ms=None, valid_slots=range(SLOT_COUNT)):
        """Sends one reading, by default with the present time. Only `valid_slots` get a valid witness."""
        self.next_index = index
        *reading, tags = self.create_block(timestamp_ms or round(time.time() * 1000), [value])
        witnesses = [
            tags[8 * slot :][:8] if slot in valid_slots else b"\1" * 8 for slot in range(SLOT_COUNT)
        ]
        self.send_request([(*reading, b"".join(witnesses))], origin)
