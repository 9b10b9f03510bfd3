#!/usr/bin/env python3
"""Serves a cosigner whose key is public, and prints its settings for gateway.toml. The upgrade fixtures use it.

Usage: serve_cosigner.py CLOCK_OFFSET_S COSIGNED_SIZE
"""

import signal
import sys
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from http_mocks import MockCosigner

private_key = Ed25519PrivateKey.from_private_bytes(bytes(32))
cosigner = MockCosigner(lambda _: time.time() + int(sys.argv[1]), private_key)
cosigner.size = int(sys.argv[2])
print(cosigner.settings, flush=True)
signal.pause()
