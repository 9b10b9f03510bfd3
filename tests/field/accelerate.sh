#!/usr/bin/env bash
# Usage: accelerate.sh BINARY DIRECTORY SENSOR_COUNT HOURS SPEED [OFFLINE_STATION]
#
# Provisions the stations of DIRECTORY/stations.csv and runs them for HOURS on a clock that is SPEED
# times as fast and ends at the present. OFFLINE_STATION stops after two minutes. Prints each
# station's peak resident size. Needs root, iproute2, faketime, and a BINARY whose sensors read their
# clock through libc: cargo build --release -p pastnet -p pastnet-station --features rustix/use-libc
set -euo pipefail
binary=$1 directory=$2 sensor_count=$3 hours=$4 speed=$5 offline_station=${6:-}
if [[ -z ${FAKETIME:-} ]]; then
    start=$(date -u -d "-$(((hours * 3600 + 900) * (speed - 1) / speed)) seconds" '+%F %T')
    TZ=UTC FAKETIME_DONT_RESET=1 exec unshare --net faketime -f "@$start x$speed" "$0" "$@"
fi
ip link set lo up
ip address add 10.72.0.0/15 dev lo
export PASTNET_DEPLOYMENT=$directory/deployment
"$binary" init --stations-file "$directory/stations.csv" --sensors "$sensor_count" >/dev/null
declare -A pids
trap 'kill "${pids[@]}"; wait' EXIT
for station in $(tail -n +2 "$directory/stations.csv" | cut -d, -f1); do
    "$binary" export-station --id "$station" --output "$directory/$station" >/dev/null
    "$binary-station" --directory "$directory/$station" 2>"$directory/$station.log" &
    pids[$station]=$!
done
"$binary" fleet --duration "$((hours * 3600 + 120))s" >&2 &
fleet_pid=$!
sleep 120
if [[ -n $offline_station ]]; then
    kill "${pids[$offline_station]}"
    unset "pids[$offline_station]"
fi
wait $fleet_pid
for pid in "${pids[@]}"; do
    grep VmHWM "/proc/$pid/status"
done
