#!/usr/bin/env bash
# Times reads and declarations against a sealed history of DAYS days, on 7 local stations.
# Usage: benchmarks/history.sh DAYS [DIRECTORY]. Needs GNU time, jq and 0.8 GB of disk per year.
set -euo pipefail
cd "$(dirname "$0")/.."
days=${1:?usage: history.sh DAYS [DIRECTORY]}
cargo build --quiet --release -p pastnet --bin pastnet --example build_history
pastnet=$PWD/target/release/pastnet
directory=$(mktemp -d -p "${2:-${TMPDIR:-/tmp}}")
export PASTNET_DEPLOYMENT=$directory/deployment
trap '"$pastnet" down >/dev/null 2>&1; rm -rf "$directory"' EXIT

# Runs pastnet with the arguments after the label, and prints its time and peak memory.
measure() {
    /usr/bin/time -o "$directory/time" -f "$1: %e s, %U s CPU, %M KB" "$pastnet" "${@:2}" 2>"$directory/stderr" ||
        { cat "$directory/stderr" >&2; return 1; }
    cat "$directory/time" >&2
}

count_verdicts() {
    cut -d, -f8 | awk 'NR > 1 { count[$0]++ } END { for (verdict in count) print "  " count[verdict], verdict }'
}

target/release/examples/build_history "$PASTNET_DEPLOYMENT" --days "$days"
measure "start" up --no-gateway >/dev/null
root=$("$pastnet" status --json | jq -r .root_fingerprint || true)
"$pastnet" query --sensor sensor-0 | count_verdicts
for _ in 1 2 3; do
    measure "query" query --sensor sensor-0 >/dev/null
    measure "exhibit" exhibit --sensor sensor-0 --output "$directory/exhibit" >/dev/null
    measure "verify" verify "$directory/exhibit" --root "$root" >/dev/null
    rm -r "$directory/exhibit"
    "$pastnet" down >/dev/null 2>&1
    measure "restart" up --no-gateway >/dev/null
done

# Ten live sensors take 100 readings/s; their ack latency is compared before and during declarations.
for number in $(seq 1000 1009); do
    "$pastnet" sensor --id "sensor-$number" --duration 60s --history "$directory/history-$number" >/dev/null 2>&1 &
done
sleep 20
start_ms=$(date +%s%3N)
measure "declare one sensor's whole history" declare --sensor sensor-0 --at 2000-01-01T00:00:00Z --reason test --yes >/dev/null
seq -f 'sensor-%g' 0 999 >"$directory/sensors"
measure "declare 1,000 sensors" declare --sensors-file "$directory/sensors" --at 2000-01-01T00:00:00Z --reason test --yes >/dev/null
end_ms=$(date +%s%3N)
measure "query the last day" query --sensor sensor-1 --from "$(date -u -d yesterday +%FT%TZ)" | count_verdicts
wait
cat "$directory"/history-* | jq -rs --argjson from "$start_ms" --argjson until "$end_ms" '
    group_by([.sensor, .index]) | map({taken: .[0].at_ms, latency: (.[1].at_ms - .[0].at_ms)})
    | (map(select(.taken < $from - 1000)) | ["before", .]), (map(select(.taken >= $from and .taken <= $until)) | ["during", .])
    | (.[1] | map(.latency) | sort) as $sorted
    | "ack latency \(.[0]) declarations: \($sorted | length) readings, p50 \($sorted[($sorted | length) / 2 | floor]) ms, max \($sorted[-1]) ms"'
"$pastnet" query --sensor sensor-0 | count_verdicts
pid=$("$pastnet" status --json | jq '.stations[0].pid' || true)
echo "station $(grep VmHWM "/proc/$pid/status")"
