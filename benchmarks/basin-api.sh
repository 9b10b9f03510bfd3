#!/usr/bin/env bash
# Measures the gateway's replica and its basin-wide API. Usage:
#   benchmarks/basin-api.sh live [STATIONS]           133 sensors a station, each read every 10 s
#   benchmarks/basin-api.sh history [SENSORS [FULL]]  30 sealed days; FULL sensors read every 10 s, the others hourly
#   benchmarks/basin-api.sh export [CELLS]            2 sealed days of 952 sensors a cell, all read every 10 s
set -euo pipefail
cd "$(dirname "$0")/.."
source benchmarks/history-environment.sh
export PASTNET=$pastnet PASTNET_LOG=warn

case ${1:-} in
live)
    station_count=${2:-300}
    "$pastnet" init --stations "$station_count" --sensors $((station_count * 400 / 3)) >/dev/null
    "$pastnet" up >/dev/null
    "$pastnet" fleet --duration 260s &
    sleep 70
    python3 benchmarks/basin_api.py live
    wait $!
    ;;
history)
    build_history --days 30 --sensors "${2:-10000}" --full-sensors "${3:-4}" --live-sensors 0 >/dev/null
    "$pastnet" up >/dev/null
    python3 benchmarks/basin_api.py history
    du -sh "$PASTNET_DEPLOYMENT/gateway/replica"
    ;;
export)
    cell_count=${2:-42}
    sensor_count=$((cell_count * 40000 / 42))
    build_history --days 2 --cells "$cell_count" --sensors $sensor_count --full-sensors $sensor_count --live-sensors 0 >/dev/null
    "$pastnet" up >/dev/null
    python3 benchmarks/basin_api.py export
    ;;
*)
    echo "usage: $0 live [STATIONS] | history [SENSORS [FULL]] | export [CELLS]" >&2
    exit 2
    ;;
esac
