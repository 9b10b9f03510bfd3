#!/usr/bin/env bash
# Times the totals, the exhibit and its verification for 20 sites over a season, with gaps, a replacement
# and a declaration, and compares the totals with an independent calculation.
# Usage: benchmarks/season.sh DAYS. Needs GNU time, jq and 5 GB of disk for 183 days.
set -euo pipefail
cd "$(dirname "$0")/.."
source benchmarks/history-environment.sh
days=${1:?usage: season.sh DAYS}

root=$(build_history --days "$days" --full-sensors 20 --season)
"$pastnet" up >/dev/null 2>&1
"$pastnet" publish >/dev/null
compromise=$(date -u -d "-$((days / 3)) days" +%FT%TZ)
"$pastnet" declare --sensor sensor-7 --at "$compromise" --reason stolen --yes >/dev/null 2>&1
archive=$PASTNET_DEPLOYMENT/gateway/archive
until [ "$(find "$archive" -name '*.checkpoint' 2>/dev/null | wc -l)" -ge $((24 * days - 3)) ]; do sleep 5; done

seq -f site-%g 0 19 >"$directory/sites.txt"
options=(--sites-file "$directory/sites.txt" --time-zone America/Denver --interval month --unit acre-ft
    --from "$(date -u -d "-$((days - 1)) days" +%F)" --to "$(date -u -d '-1 day' +%F)")
for source in stations archive; do
    echo "From the $source:"
    [ $source = stations ] || options+=(--archive "$archive")
    measure_command total --variable discharge "${options[@]}"
    cp "$directory/output" "$directory/totals.csv"
    rm -rf "$directory/exhibit"
    measure_command exhibit --total discharge "${options[@]}" --output "$directory/exhibit"
    measure_command verify "$directory/exhibit" --root "$root"
    cmp "$directory/totals.csv" "$directory/exhibit/totals.csv"
done
du -h "$directory"/exhibit/{readings.csv,evidence.jsonl}
python3 benchmarks/check_totals.py "$directory/exhibit" "$compromise"
