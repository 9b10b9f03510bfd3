#!/usr/bin/env bash
# Records what clients see while a small cluster fails under load, checks the record against the
# promises, and checks that the checker detects altered records.
set -euo pipefail
source "$(dirname "$0")/../environment.sh"
require_debian_packages faketime faketime
cd "$REPOSITORY"
work_directory=$(mktemp -d)
trap 'echo "The record is kept in $work_directory" >&2' ERR

# The sensors' clocks step back with an even seed, and forward with an odd one.
for seed in 0 1; do
    python3 tests/promises/record.py "$work_directory/$seed" --binary "$PASTNET" --seed $seed --stations 21 \
        --sensors 600 --duration 60 --fault-duration 5 --seal-interval 8s --readers 2
    python3 tests/promises/check.py "$work_directory/$seed" --mutations
done
rm -rf "$work_directory"
