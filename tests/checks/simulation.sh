#!/usr/bin/env bash
# Runs fixed seeds of the deterministic simulator, beyond those that `cargo test` runs.
set -euo pipefail
renice --priority 19 $$ > /dev/null
cd "$(dirname "$0")/../.."

cargo run --locked --profile simulation --package pastnet-sim -- --seed 100 --count "${SEED_COUNT:-1000}" \
    --expected-failures tests/expected-failures.toml
