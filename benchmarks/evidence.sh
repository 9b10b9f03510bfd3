#!/usr/bin/env bash
# Measures the evidence of one site's whole history in an aged deployment: its totals, and its exhibit from the archive.
# Usage: benchmarks/evidence.sh DEPLOYMENT SITE FROM TO, while the stations run and once the gateway has finished the closed months.
# The site must have a discharge. With PASTNET, it measures another release. Needs GNU time and zip.
set -euo pipefail
export PASTNET_DEPLOYMENT=${1:?usage: evidence.sh DEPLOYMENT SITE FROM TO}
pastnet=${PASTNET:-$(dirname "$0")/../target/release/pastnet}
archive=$PASTNET_DEPLOYMENT/gateway/archive
root=$(basename "$archive"/v1/*)
selection=(--site "$2" --from "$3" --to "$4")
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

# Arguments: a label, then those of pastnet. Prints the time, the peak memory, and the bytes read from files.
measure_command() (
    /usr/bin/time -o "$directory/time" -f "%e s, %U + %S s CPU, %M KB" "$pastnet" "${@:2}" >"$directory/$1" 2>"$directory/errors" ||
        { tail "$directory/errors"; exit 1; }
    read -r _ byte_count </proc/$BASHPID/io
    echo "$1: $(cat "$directory/time"), $((byte_count / 1000)) kB read"
)

total=(total "${selection[@]}" --variable discharge --unit ft3 --interval day --time-zone UTC)
measure_command total "${total[@]}"
measure_command archived-total "${total[@]}" --archive "$archive" --as-of "$4"
cmp "$directory/total" "$directory/archived-total"
measure_command make exhibit "${selection[@]}" --archive "$archive" --output "$directory/exhibit"
(cd "$directory" && stat --format '%n: %s bytes' exhibit/{evidence.*,readings.csv,registry.txt} && zip -qr1 exhibit.zip exhibit)
measure_command verify verify "$directory/exhibit" --root "$root"
measure_command verify-zip verify "$directory/exhibit.zip" --root "$root"
