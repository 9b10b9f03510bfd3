#!/usr/bin/env bash
# Runs a cell whose stations each have a small file system of their own, and fills those to the last byte.
set -euo pipefail
source "$(dirname "$0")/../environment.sh"
require_debian_packages faketime faketime
unshare --mount python3 "$REPOSITORY/tests/field/full_disk.py" "$PASTNET"
