#!/usr/bin/env bash
# Upgrades a deployment of release 0.5.0 cell by cell under load, with outages and dead stations, and checks
# what its clients got. It builds that release from git, unless $PASTNET_0_5_BINARY is its program.
# The arguments go to tests/upgrade/rolling_upgrade.py.
set -euo pipefail
source "$(dirname "$0")/../environment.sh"
require_debian_packages ip iproute2
require_debian_packages faketime faketime
cd "$REPOSITORY"

release_0_5_commit=14f16f8d
previous_binary=${PASTNET_0_5_BINARY:-$(.ci/build-release $release_0_5_commit)}

work_directory=$(mktemp -d)
trap 'echo "The record and the logs are kept in $work_directory" >&2' ERR
PYTHONPATH=tests/field python3 tests/upgrade/rolling_upgrade.py "$work_directory" \
    --binary "$(realpath "$PASTNET")" --previous-binary "$(realpath "$previous_binary")" "$@"
python3 tests/upgrade/check_rolling_upgrade.py "$work_directory/record"
rm -rf "$work_directory"
