#!/usr/bin/env bash
# Tests the archive on a local SeaweedFS S3 server, with tokens from a local `openssl ts` authority.
source "$(dirname "$0")/../gateway/environment.sh"
export PATH=$PATH:$TOOLS_DIRECTORY/seaweedfs/bin
command -v weed >/dev/null || micromamba create --yes --quiet --prefix "$TOOLS_DIRECTORY/seaweedfs" -c conda-forge seaweedfs
pytest test_archive.py
