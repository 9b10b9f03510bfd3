#!/usr/bin/env bash
# Tests the archive on a local SeaweedFS S3 server, with tokens from a local `openssl ts` authority.
source "$(dirname "$0")/../gateway/environment.sh"
require_conda_package seaweedfs
pytest --numprocesses $((($(nproc) + 7) / 8)) --maxschedchunk 1 test_archive.py
