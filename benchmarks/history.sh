#!/usr/bin/env bash
# Times a restart, and the exhibit and its verification for one sensor's whole sealed history.
# Usage: benchmarks/history.sh DAYS. Needs GNU time, jq and 0.8 GB of disk per year.
set -euo pipefail
cd "$(dirname "$0")/.."
days=${1:?usage: history.sh DAYS}
cargo build --quiet --release -p pastnet --bin pastnet --example build_history
pastnet=$PWD/target/release/pastnet
directory=$(mktemp -d)
export PASTNET_DEPLOYMENT=$directory/deployment
trap '"$pastnet" down >/dev/null 2>&1; rm -rf "$directory"' EXIT

# Runs pastnet, and prints its time and peak memory.
measure_command() {
    /usr/bin/time -o "$directory/time" -f "$1: %e s, %U s CPU, %M KB" "$pastnet" "$@" >"$directory/output" 2>&1 ||
        { tail "$directory/output"; return 1; }
    cat "$directory/time"
}

root=$(target/release/examples/build_history "$PASTNET_DEPLOYMENT" --days "$days" | awk '{ print $NF }')
"$pastnet" up --no-gateway >/dev/null 2>&1
"$pastnet" down >/dev/null 2>&1
measure_command up --no-gateway
measure_command exhibit --sensor sensor-3 --output "$directory/exhibit"
measure_command verify "$directory/exhibit" --root "$root"
tail -1 "$directory/output"
pid=$("$pastnet" status --json | jq '.stations[0].pid' || true)
echo "station $(grep VmHWM "/proc/$pid/status")"
