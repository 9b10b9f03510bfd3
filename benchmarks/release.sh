#!/usr/bin/env bash
# Usage: benchmarks/release.sh BINARY
#
# Prints one line each for the basin on faulty field links, the basin on loopback, and a saturated cell. To compare two releases, run it
# with their programs alternately on an idle machine with 32 cores. A run takes about seven minutes.
set -uo pipefail
binary=$1 directory=$(dirname "$0")
"$binary" scenario "$directory/../scenarios/basin-field.toml" --json 2> /dev/null | python3 "$directory/summarize.py" field
"$binary" bench --stations 300 --duration 60s --seal-interval 1h --json 2> /dev/null | python3 "$directory/summarize.py" basin
"$binary" bench --saturate --stations 7 --sensors 2000 --duration 15s --seal-interval 5s --observed-sensors 0 --json 2> /dev/null |
    python3 "$directory/summarize.py" saturated
