#!/usr/bin/env bash
# Times the operator's paths on 300 stations under 4,000 readings/s, and prints seconds.
# Usage: benchmarks/operations.sh [INGEST_SECONDS]; $PASTNET is the binary.
set -euo pipefail
pastnet=${PASTNET:-target/release/pastnet}
ingest_seconds=${1:-120}
work_directory=$(mktemp -d)
export PASTNET_DEPLOYMENT=$work_directory/deployment
fleet_pid=
clean_up() {
    [ -z "$fleet_pid" ] || kill -9 "$fleet_pid" 2> /dev/null || true
    "$pastnet" down > /dev/null 2>&1 || true
    rm -rf "$work_directory"
}
trap clean_up EXIT

time_command() {
    local TIMEFORMAT="%R $1"
    time "$pastnet" "${@:2}" > "$work_directory/output" 2>&1 || { tail "$work_directory/output"; exit 1; }
}

time_command "init, 1,000,000 sensors" init --stations 1000 --sensors 1000000 --deployment "$work_directory/large"
rm -rf "$work_directory/large"
time_command "init, 40,000 sensors" init --stations 300 --sensors 40000
time_command "up" up
"$pastnet" fleet 2> /dev/null &
fleet_pid=$!
sleep "$ingest_seconds"
time_command "status" status
time_command "query of one sensor" query --sensor sensor-17
time_command "query of all sensors" query --all
echo "      $(wc -l < "$work_directory/output") rows"
"$pastnet" down --station station-5 > /dev/null
time_command "restart of one station" up --station station-5
"$pastnet" down --station station-5 > /dev/null
rm -rf "$PASTNET_DEPLOYMENT/stations/station-5/data"
time_command "catch-up from an empty disk" up --station station-5
time_command "down" down
time_command "up with data" up
