#!/usr/bin/env bash
# Simulates every scenario but those of the whole basin, the small ones with faults on three seeds, and checks each history with both checkers.
set -euo pipefail
# The longest scenarios run on one core for minutes, so they go before the checks that can use every core.
renice --priority 5 $$ > /dev/null
source "$(dirname "$0")/../environment.sh"
cd "$REPOSITORY"
shopt -s extglob

python3 tests/promises/scenarios.py --binary "$PASTNET" --jobs "${JOBS:-$((($(nproc) + 1) / 2))}" --seed-count 3 \
    scenarios/!(basin-*).toml crates/sim/tests/regressions/*.toml
