#!/bin/bash
# Prints when the backlog was seen, and when fresh readings were timely again, for each scenario and seed.
# Usage: [SEEDS="0 1 2"] [JOBS=5] compare.sh PASTNET SCENARIO...
set -euo pipefail

run_seed() {
  { "$1" scenario "$2" --simulate --seed "$3" --json 2>/dev/null || true; } | jq -r --arg name "$(basename "$2" .toml) $3" \
    '"\($name): backlog \(.backlog_delay_ms) ms, timely \(.timely_again_ms) ms, \(.violations | length) violations, \(.all_sensors
      | "\(.taken - .verified) unverified, \(.skipped) skipped")"'
}
export -f run_seed

for scenario in "${@:2}"; do
  for seed in ${SEEDS:-0 1 2}; do echo "$1 $scenario $seed"; done
done | xargs -P "${JOBS:-5}" -L 1 bash -c 'run_seed "$@"' _ | sort
