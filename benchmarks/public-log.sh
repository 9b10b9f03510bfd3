#!/usr/bin/env bash
# Times the first audit of a generated log of the basin, and then that of one further day. Argument: the days, by default 3650.
set -euo pipefail
source "$(dirname "$0")/../tests/environment.sh"
day_count=${1:-3650}
builder=${LOG_BUILDER:-$(build_example build_log)}
directory=$(mktemp --directory)
trap 'rm -rf "$directory"' EXIT
cd "$directory"

for days in "$day_count" $((day_count + 1)); do
    "$builder" . "$days"
    command time --format "$days days: %e s, %U + %S s of CPU, %M KB" \
        "$PASTNET" audit --log log --policy policy.txt --sensor-numbers 1,2,1048577 | tail -n 4
done
du --summarize --apparent-size --block-size MB log/*
