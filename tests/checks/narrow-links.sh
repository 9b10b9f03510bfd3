#!/usr/bin/env bash
# Runs a cell at the basin's load on narrow links, while one station is off and returns with an empty disk.
set -euo pipefail
source "$(dirname "$0")/../environment.sh"
require_debian_packages ip iproute2
python3 "$REPOSITORY/tests/field/measure.py" --binary "$PASTNET" --profile narrow --stations 7 --sensors 933 \
    --polled-sensors 180 --duration-s 120 --warm-up-s 20 --outage 20 30 \
    --min timely_percent 99.9 --max unacked 0 --max query_all_missing 0 --max altered 0 --max empty_disk_catch_up_s 120
