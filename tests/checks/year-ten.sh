#!/usr/bin/env bash
# Runs every event of benchmarks/year_ten on a small aged deployment. It checks the answers, and no time or size.
set -euo pipefail
source "$(dirname "$0")/../environment.sh"
require_debian_packages ip iproute2
cd "$REPOSITORY"
# A release build of the example would replace the programs that the other checks are running.
builder=${HISTORY_BUILDER:-$(build_example build_history)}
python3 -B -m unittest discover --start-directory benchmarks/year_ten
table=$(timeout 15m python3 -B benchmarks/year_ten --binary "$PASTNET" --builder "$builder" --profile unlimited --window-s 2 \
    --ages 400 --max-days 6 --basins 200 --builder-options '--cells 2 --sample-period-ms 60000 --live-sensors 4')
echo "$table"
! grep -w timeout <<<"$table"
