#!/usr/bin/env bash
# Prints one station's peak memory and unsealed storage for each sixth of a run of 66 seal
# intervals, at 950 readings/s in one cell. Usage: benchmarks/sealing.sh [ABSENT_STATION]. Needs jq.
set -euo pipefail
cd "$(dirname "$0")/.."
cargo build --quiet --release -p pastnet
pastnet=$PWD/target/release/pastnet
directory=$(mktemp -d)
export PASTNET_DEPLOYMENT=$directory/deployment
trap '"$pastnet" down >/dev/null 2>&1; rm -rf "$directory"' EXIT

"$pastnet" init --stations 7 --sensors 950 --sample-period 1s --seal-interval 5s >/dev/null
"$pastnet" up --no-gateway
[[ $# == 0 ]] || "$pastnet" down --station "$1"
read -r pid data_directory < <("$pastnet" status --json | jq -r '.stations[0] | "\(.pid) \(.data_directory)"')
"$pastnet" fleet --duration 330s &
for _ in 1 2 3 4 5 6; do
    peak_resident_kb=0 peak_unsealed_kb=0 end_s=$((SECONDS + 55))
    while ((SECONDS < end_s)); do
        resident_kb=$(awk '/VmRSS/ { print $2 }' "/proc/$pid/status")
        # A file can be removed while du runs.
        unsealed_kb=$(du -sk --apparent-size --exclude segments "$data_directory" 2>/dev/null | cut -f1 || true)
        peak_resident_kb=$((resident_kb > peak_resident_kb ? resident_kb : peak_resident_kb))
        peak_unsealed_kb=$((unsealed_kb > peak_unsealed_kb ? unsealed_kb : peak_unsealed_kb))
        sleep 0.5
    done
    echo "$(find "$data_directory" -name '*.seal' | wc -l) seals: resident $peak_resident_kb KB, unsealed $peak_unsealed_kb KB"
done
wait
sleep 10
echo "$("$pastnet" query --all | grep -c ,verified,) verified"
