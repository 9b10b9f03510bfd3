#!/usr/bin/env bash
# Records the aged basin on field links under faults, and checks the record against the promises.
# Usage: promises.sh NEW_DIRECTORY [OPTIONS of tests/promises/record_field.py]. It needs root.
# $PASTNET and $HISTORY_BUILDER default to those of `cargo build --release --bins --example build_history`.
set -euo pipefail
source "$(dirname "$0")/../environment.sh"
directory=${1:?usage: promises.sh NEW_DIRECTORY [OPTIONS]}
require_debian_packages faketime faketime
require_debian_packages ip iproute2
require_conda_package seaweedfs
require_litewitness
activate_python_environment verifier/requirements.txt
ulimit -n "$(ulimit -Hn)"

python3 -u "$REPOSITORY/tests/promises/record_field.py" "$directory" --binary "$PASTNET" \
    --builder "${HISTORY_BUILDER:-$REPOSITORY/target/release/examples/build_history}" "${@:2}"
python3 "$REPOSITORY/tests/promises/check.py" "$directory" --mutations --jobs 8
