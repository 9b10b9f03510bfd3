#!/usr/bin/env bash
# Runs `pastnet bench` on three witness layouts, alternating, and prints one line per run.
# Usage: compare-on-cluster.sh PASTNET BENCH_ARGUMENT...
set -euo pipefail
pastnet=$1
shift
for _ in 1 2 3; do
    for layout in 5:8 4:6 1:4; do
        PASTNET_LOG=warn "$pastnet" bench --json "$@" \
            --window-length "${layout%:*}" --witness-length "${layout#*:}" |
            jq -c --arg layout "$layout" '{$layout, unverified: .audit.unverified,
                readings_per_station_cpu_second, generator_cores, readings_per_second,
                radio_uplink_bytes_per_reading, backhaul_bytes_per_reading,
                verification_p99_ms: .verification_latency_ms.p99}'
    done
done
