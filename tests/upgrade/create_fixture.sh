#!/usr/bin/env bash
# Stores a deployment that a released binary has made, for tests/checks/upgrade.sh. It has sealed
# and unsealed readings, a replaced station and sensor, declarations, an archive,
# exhibits and both kinds of sensor state. From 0.2.0 on it also has an amendment, a retirement, a
# cell's declaration, a total, a replica and a radio plan. From 0.4.0 on it has a rating, a shift,
# annotations, a counter, a revocation and a copy of the feed with its cursor. From 0.5.0 on it has
# a second cell, a renamed site with devices in both cells, a voided and a withdrawn record, a meter
# change and timestamp tokens. From 0.6.0 on it has a history table, a cosigned log with an audit's
# state, access tokens and spools; that needs the Python package `cryptography`. Its keys are public.
#
# Usage: tests/upgrade/create_fixture.sh RELEASED_BINARY
set -euo pipefail
export PASTNET_ALLOW_SYNTHETIC_VALUES=1
binary=$(realpath "$1")
script_directory=$(realpath "$(dirname "$0")")
output=$script_directory/$("$binary" --version | tr ' ' -).tar.xz
cd "$(mktemp -d)"
export PASTNET_DEPLOYMENT=deployment
trap '"$binary" down > /dev/null 2>&1; kill $(jobs -p) 2> /dev/null; rm -rf "$PWD"' EXIT
is_release_at_least() { printf '%s\n' "pastnet $1" "$("$binary" --version)" | sort --version-sort --check=quiet; }
get_time() { date -u +%FT%T.%3NZ; }
wait_for_seal() {
    until { "$binary" status --json || true; } | grep -Eq '"unsealed_readings": ?0\b'; do sleep 1; done
}

"$binary" init --stations 7 --sensors 6 --sample-period 500ms --testimony-interval 1s --seal-interval 30s
if is_release_at_least 0.5.0; then
    PYTHONPATH=$script_directory/../gateway python3 -B -c '
import pathlib, signal, timestamp_authority
print(timestamp_authority.TimestampAuthority(pathlib.Path("authority")).start_server(), flush=True)
signal.pause()' > authority_url.txt &
    until [ -s authority_url.txt ]; do sleep 1; done
    mkdir -p deployment/gateway
    printf '[[timestamp_authorities]]\nname = "test"\nurl = "%s"\nroot_certificates = "%s"\n' \
        "$(< authority_url.txt)" "$PWD/authority/root.pem" > deployment/gateway/gateway.toml
fi
if is_release_at_least 0.6.0; then
    python3 -B "$script_directory/../known_bugs/helpers/serve_cosigner.py" 0 0 > cosigner.toml &
    until [ -s cosigner.toml ]; do sleep 1; done
    cat cosigner.toml >> deployment/gateway/gateway.toml
fi
"$binary" up | grep -o 'http://[0-9.:]*' > gateway_url.txt
"$binary" fleet --duration 5s
compromise_time=$(get_time)
sleep 2
"$binary" fleet --duration 5s
wait_for_seal
"$binary" replace-station --id station-2 --new-id station-2b --reason 'lightning strike' --yes
"$binary" replace-sensor --id sensor-4 --new-id sensor-4b
"$binary" declare --sensor sensor-0 --at "$compromise_time" --reason 'enclosure open' --yes
mistake=$("$binary" declare --sensor sensor-1 --at "$compromise_time" --reason 'cable cut' --yes | tail -n 1)
"$binary" withdraw "${mistake##* }" --reason 'rodents' --yes
"$binary" declare --station station-2 --at now --reason 'missing' --yes
"$binary" fleet --duration 5s
wait_for_seal
"$binary" exhibit --sensor sensor-0 --sensor sensor-1 --output exhibit-sealed
until [ "$(find deployment/gateway/archive -name '*.checkpoint' | wc -l)" -ge 1 ]; do sleep 1; done

if is_release_at_least 0.2.0; then
    printf 'id,variables,units\nsensor-2,flow,cfs\n' > amended.csv
    "$binary" add --sensors-file amended.csv --update --yes
    printf 'id,sample period\nspare,500ms\nstolen,500ms\n' > added.csv
    "$binary" add --sensors-file added.csv
    amendment_time=$(get_time)
    "$binary" fleet --duration 5s
    "$binary" retire --sensor spare --reason removed --yes
    tar -c --exclude stations --exclude gateway --exclude run deployment | tar -x --transform 's/^deployment/clone/'
    for directory in clone deployment; do
        { echo value; seq 20 | sed "s/^/${#directory}./"; } > values.csv
        "$binary" replay values.csv --column value --sensor stolen --deployment $directory --timeout 5s || true
    done
    until "$binary" log | grep -q stolen; do sleep 1; done
    sleep 12
    "$binary" retire --sensor stolen --reason cloned --yes
    "$binary" exhibit --site site-2 --total flow --unit m3 --from "$amendment_time" --to now --output exhibit-total
    radio_options=(--radio lora-sf7)
    [ "$("$binary" --version)" = 'pastnet 0.2.0' ] || radio_options+=(--radio-region US915)
    "$binary" init --deployment radio --stations 7 --sensors 1 --sample-period 5m "${radio_options[@]}"
    rm -r clone ./*.csv radio/stations/station-[1-6]
fi

if is_release_at_least 0.4.0; then
    printf 'id,site,variable,unit,sample period,counter rollover\ngauge,weir,stage,m,500ms,\nmeter,pump,volume,m3,500ms,1000\n' > added.csv
    "$binary" add --sensors-file added.csv
    # Arguments: a sensor and its values. Prints a time after them.
    replay_values() {
        printf '%s\n' value "${@:2}" > values.csv
        "$binary" replay values.csv --column value --sensor "$1" --yes >&2
        get_time
    }
    series_start=$(get_time)
    shift_start=$(replay_values gauge 1.0 1.5 2.0)
    exclusion_start=$(replay_values gauge 2.5 2.0 1.5)
    offset_start=$(replay_values gauge 9.0 9.0)
    gauge_end=$(replay_values gauge 1.2 1.1 1.0)
    for value in 970 980 990 0 10 20; do series_end=$(replay_values meter $value); done
    # The synthetic readings that follow must not border on the range of the total.
    replay_values meter 30
    weir=(--site weir --variable stage --yes)
    "$binary" rating add "${weir[@]}" --coefficient 2 --exponent 1.5 --max-stage 5 --unit m3/s --from "$series_start" --to "$gauge_end" --reason survey
    "$binary" rating shift "${weir[@]}" --shift -0.05 --from "$shift_start" --to "$exclusion_start" --reason silt
    "$binary" annotate "${weir[@]}" --exclude --from "$exclusion_start" --to "$offset_start" --reason ice
    "$binary" annotate "${weir[@]}" --offset 0.25 --from "$offset_start" --to "$gauge_end" --reason datum
    "$binary" key issue --role operator --name field-team --output field-team.key
    PASTNET_OPERATOR_KEY=field-team.key "$binary" annotate "${weir[@]}" --flag estimated --from "$series_start" --to "$shift_start" --reason debris
    "$binary" key revoke --name field-team --reason 'left the observatory' --yes
    sleep 6
    range=(--from "$series_start" --to "$series_end")
    "$binary" exhibit --site weir --total discharge "${range[@]}" --output exhibit-rating
    "$binary" exhibit --site pump --total volume --kind counter "${range[@]}" --output exhibit-counter
    echo "total --site weir --variable discharge ${range[*]}" > total-rating.arguments
    echo "total --site pump --variable volume --kind counter ${range[*]}" > total-counter.arguments
    python3 "$script_directory/update_feed_copy.py" "$(< gateway_url.txt)" feed.json
    rm added.csv values.csv field-team.key
fi

if is_release_at_least 0.5.0; then
    # Arguments: the id, site, variable and unit of a sensor, then further options of `add`.
    add_sensor() {
        printf 'id,site,variable,unit,sample period\n%s,%s,%s,%s,500ms\n' "${@:1:4}" > added.csv
        "$binary" add --sensors-file added.csv "${@:5}"
    }
    add_sensor river-a rivver stage m
    add_sensor well-a well volume gal
    river=(--site rivver --variable stage --yes)
    river_start=$(get_time)
    next_day=(--from "$river_start" --to "$(date -u -d tomorrow +%FT%TZ)")
    "$binary" rating add "${river[@]}" --coefficient 3 --exponent 2 --max-stage 5 --unit m3/s --from "$river_start" --reason 'first survey'
    "$binary" annotate "${river[@]}" --offset 0.5 "${next_day[@]}" --reason datum
    replay_values river-a 1.0 1.25 1.5 1.75
    "$binary" replace-sensor --id river-a --new-id river-b
    second_rating_start=$(replay_values river-b 2.0 2.25 2.0)
    "$binary" rating add "${river[@]}" --coefficient 4 --exponent 2 --max-stage 5 --unit m3/s --from "$second_rating_start" --reason 'second survey'
    replay_values river-b 1.5 1.5 1.25
    "$binary" retire --sensor river-b --reason flood --yes
    "$binary" add --stations 7 || true
    "$binary" up
    "$binary" publish
    add_sensor river-c rivver stage m
    [ "$("$binary" list sensors --format csv | grep '^river-' | cut -d , -f "$("$binary" list sensors --format csv |
        head -n 1 | tr , '\n' | grep -nx cell | cut -d : -f 1)" | sort -u | wc -l)" = 2 ]
    replay_values river-c 1.0 0.75 0.5
    mistake=$("$binary" rating shift "${river[@]}" --shift 0.3 --from "$second_rating_start" --reason mistake | tail -n 1)
    "$binary" withdraw "${mistake##* }" --reason 'wrong site' --yes
    "$binary" key issue --role operator --name laptop --output laptop.key
    laptop_theft=$(get_time)
    PASTNET_OPERATOR_KEY=laptop.key "$binary" annotate "${river[@]}" --exclude "${next_day[@]}" --reason forged
    "$binary" key revoke --name laptop --void-from "$laptop_theft" --reason stolen --yes
    printf 'id,site\nriver-a,river\nriver-b,river\nriver-c,river\n' > added.csv
    "$binary" add --sensors-file added.csv --update --correct-past --reason 'mistyped name' --yes
    for value in 5000 5010 5020; do meter_change=$(replay_values well-a $value); done
    "$binary" annotate --site well --variable volume --meter-change --last 5025 --first 100 --from "$meter_change" --reason 'new register' --yes
    for value in 105 115 125; do river_end=$(replay_values well-a $value); done
    replay_values well-a 135
    replay_values river-c 0.5
    wait_for_seal
    range=(--from "$river_start" --to "$river_end")
    "$binary" exhibit --site river --total discharge "${range[@]}" --output exhibit-two-cells
    "$binary" exhibit --site well --total volume --kind counter "${range[@]}" --output exhibit-meter-change
    echo "total --site river --variable discharge ${range[*]}" > total-two-cells.arguments
    echo "total --site well --variable volume --kind counter ${range[*]}" > total-meter-change.arguments
    cp authority/root.pem timestamp-roots.pem
    until "$binary" exhibit --sensor sensor-1 --to "$compromise_time" --output exhibit-timestamped &&
        "$binary" verify exhibit-timestamped --timestamp-roots timestamp-roots.pem \
            --root "$(grep -oP 'root_fingerprint = "\K\w+' deployment/deployment.toml)"; do
        rm -rf exhibit-timestamped
        sleep 10
    done
    python3 "$script_directory/update_feed_copy.py" "$(< gateway_url.txt)" feed.json
    rm added.csv values.csv laptop.key
fi

if is_release_at_least 0.6.0; then
    root=$(grep -oP 'root_fingerprint = "\K\w+' deployment/deployment.toml)
    "$binary" cosigning --policy > policy.txt
    until "$binary" exhibit --site weir --total discharge --from "$series_start" --to "$series_end" --output exhibit-cosigned &&
        "$binary" verify exhibit-cosigned --root "$root" --policy policy.txt; do
        rm -rf exhibit-cosigned
        sleep 10
    done
    until "$binary" audit --archive deployment/gateway/archive | grep -E 'with [1-9][0-9]* facts'; do sleep 10; done
    "$binary" exhibit --sensor sensor-0 --archive deployment/gateway/archive --root "$root" --output exhibit-archived
    "$binary" audit --log "deployment/gateway/archive/v1/$root/log" --policy policy.txt --exhibit exhibit-cosigned
    "$binary" token issue --name observatory > observatory.token
    "$binary" token issue --name counsel --site weir > counsel.token
    "$binary" token issue --name former > former.token
    "$binary" token revoke --name former
    python3 "$script_directory/update_feed_copy.py" "$(< gateway_url.txt)" feed.json observatory.token > /dev/null
fi

"$binary" fleet --duration 3s
"$binary" sensor --id sensor-3 --duration 2s
# A sensor that is killed leaves readings whose witnesses never arrive.
timeout --signal KILL 3.2 "$binary" sensor --id sensor-5 || true
sleep 4
"$binary" exhibit --sensor sensor-4 --sensor sensor-4b --output exhibit-unsealed
"$binary" query --all > rows.csv
for arguments in total-*.arguments; do
    if [ -f "$arguments" ]; then xargs "$binary" < "$arguments" > "${arguments%.*}.csv"; fi
done
"$binary" status --json > status.json || true
if is_release_at_least 0.6.0; then
    # These readings follow created_at.txt. The cell loses its quorum, so only spools have the later ones.
    date +%s > created_at.txt
    sleep 2
    "$binary" sensor --id sensor-3 --duration 25s --drain-timeout 10s --history spooled.jsonl &
    until grep -qs acked spooled.jsonl; do sleep 0.2; done
    "$binary" down --station station-4 --station station-5 --station station-6
    wait $! || true
    { "$binary" status --json --timeout 2s || true; } | grep -E '"spooled_frames": ?[1-9]' > /dev/null
fi
"$binary" down
grep -q ,tainted, rows.csv
grep -q ,pending, rows.csv
grep -Eq '"unsealed_readings": ?[1-9][0-9]' status.json
grep -oP '"root_fingerprint": ?"\K\w+' status.json > root.txt
[ -f created_at.txt ] || date +%s > created_at.txt
# The timestamp authority and the cosigner end with this script.
rm -rf authority authority_url.txt cosigner.toml deployment/gateway/gateway.toml
rm -r deployment/run status.json gateway_url.txt
# A station fills its reserves again, and their random bytes do not compress.
tar --create --xz --file "$output" --exclude reserve --owner 0 --group 0 -- *
