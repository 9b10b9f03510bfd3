#!/usr/bin/env bash
# Times the totals, the exhibit and its verification for a season of 20 sites with plain rates, 20 with
# stages and 20 with counters, and compares the totals with an independent calculation. Each group has
# gaps, a replacement and a declaration. season_records.py has the ratings and annotations.
# Usage: benchmarks/season.sh DAYS [SAMPLE_PERIOD_MS [ROUNDS]]. Needs GNU time, and 20 GB of disk for 183 days.
# SECOND_VERIFIER is a further command that must accept each exhibit.
set -euo pipefail
cd "$(dirname "$0")/.."
source benchmarks/history-environment.sh
days=${1:?usage: season.sh DAYS [SAMPLE_PERIOD_MS [ROUNDS]]}
sample_period_ms=${2:-10000}
round_count=${3:-3}
export PYTHONDONTWRITEBYTECODE=1

root=$(build_history --days "$days" --sample-period-ms "$sample_period_ms" --season "$directory/raw")
python3 benchmarks/season_records.py "$directory/raw" "$days" | build_history --add-series-records
"$pastnet" up --no-gateway >/dev/null 2>&1
"$pastnet" publish >/dev/null
compromise=$(date -u -d "-$((days / 3)) days -12 hours" +%FT%TZ)
for number in 7 27 47; do
    "$pastnet" declare --sensor sensor-$number --at "$compromise" --reason stolen --yes >/dev/null 2>&1
done
"$pastnet" up >/dev/null 2>&1
# The archive must reach a day beyond the range, which ends at midnight in Denver, whatever the time of day.
range=(--from "$(date -u -d "-$((days - 1)) days" +%F)" --to "$(date -u -d '-36 hours' +%F)")

archive=$PASTNET_DEPLOYMENT/gateway/archive
wait_until_archived "$archive" "$days"

declare -A first_sites=([rate]=0 [stage]=20 [counter]=40)

# Sets `variable` and `options` for the group $1.
select_group() {
    seq -f site-%g "${first_sites[$1]}" $((first_sites[$1] + 19)) >"$directory/sites.txt"
    options=(--sites-file "$directory/sites.txt" --time-zone America/Denver --unit acre-ft "${range[@]}")
    variable=discharge
    [ "$1" != counter ] || { variable=volume; options+=(--kind counter); }
}

# Arguments: the group, then the options that select the source.
measure_total() {
    select_group "$1"
    local as_of=()
    [ $# = 1 ] || as_of=(--as-of "${range[-1]}")
    measure_command total --variable $variable "${options[@]}" --interval month "${@:2}" "${as_of[@]}"
    cmp "$directory/output" "$directory/$1-month.csv"
}

# Takes the same arguments.
measure_group() {
    measure_total "$@"
    measure_command exhibit --total $variable "${options[@]}" --interval month "${@:2}" --output "$directory/exhibit"
    measure_command verify "$directory/exhibit" --root "$root"
    cmp "$directory/exhibit/totals.csv" "$directory/$1-month.csv"
    [ -z "${SECOND_VERIFIER:-}" ] || $SECOND_VERIFIER "$directory/exhibit" --root "$root" | tail -n 1
    (cd "$directory/exhibit" && du -h readings.csv evidence.bin report.html | xargs)
    rm -r "$directory/exhibit"
}

for group in rate stage counter; do
    select_group $group
    for interval in day month; do
        "$pastnet" total --variable $variable "${options[@]}" --interval $interval >"$directory/$group-$interval.csv"
    done
done
python3 benchmarks/check_totals.py "$directory/raw" "$days" "$sample_period_ms" "$compromise" "$directory"/*.csv

for round in $(seq "$round_count"); do
    for group in rate stage counter; do
        echo "Round $round, $group, from the stations:"
        measure_group $group
    done
done
for group in rate stage counter; do
    echo "Round 1, $group, from the archive:"
    measure_group $group --archive "$archive"
done
for round in $(seq 2 "$round_count"); do
    for group in rate stage counter; do
        echo "Round $round, $group, from the archive:"
        measure_total $group --archive "$archive"
    done
done
