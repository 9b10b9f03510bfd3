#!/usr/bin/env bash
# Upgrades each deployment in tests/upgrade, which an earlier release made, by the changelog's steps
# for all cells at once. tests/upgrade/rolling-upgrade.sh takes the steps for one cell at a time.
# Every row and verdict must survive, its exhibits must verify, and its sensors must go on.
# An argument, such as 0.5.0, selects one release.
set -euo pipefail
source "$(dirname "$0")/../environment.sh"
require_debian_packages faketime faketime
require_debian_packages xz xz-utils
require_debian_packages curl curl
activate_python_environment verifier/requirements.txt
if [ $# = 0 ]; then
    basename --suffix .tar.xz "$REPOSITORY"/tests/upgrade/*.tar.xz | cut -d - -f 2 | xargs --max-procs 0 -n 1 bash "$0"
    exit
fi
fixture=$REPOSITORY/tests/upgrade/pastnet-$1.tar.xz
work_directory=$(mktemp -d)
export PASTNET_DEPLOYMENT=deployment
trap '"$PASTNET" down > /dev/null 2>&1 || true; kill $(jobs -p) 2> /dev/null || true; rm -rf "$work_directory"' EXIT

# The clock continues a minute after the deployment was stopped.
faketime_library='/usr/$LIB/faketime/libfaketime.so.1'
run_pastnet() { LD_PRELOAD=$faketime_library FAKETIME=$clock_offset FAKETIME_DONT_FAKE_MONOTONIC=1 "$PASTNET" "$@"; }
wait_until() {
    for _ in $(seq 180); do "$@" && return; sleep 1; done
    echo "timed out waiting for $*" >&2
    exit 1
}
# The columns of the fixture. In 0.1.0, a row without a certificate had its number in `value`.
list_rows() {
    run_pastnet query --all --to "$boundary" |
        awk -F , -v OFS=, -v count="$(head -n 1 rows.csv | tr , '\n' | wc -l)" 'count == 11 && NR > 1 && $6 == "" { $6 = $12 } { NF = count } 1'
}
require_rows() { list_rows | diff "$1" - || { echo "rows changed $2" >&2; exit 1; }; }
is_sealed() { { run_pastnet status --json || true; } | grep -Eq '"unsealed_readings": ?0\b'; }
count_new_verified() { run_pastnet query --all --from "$boundary" | grep ,verified, | cut -d , -f 2,3 | sort -u | wc -l; }
has_new_verified() { [ "$(count_new_verified)" = "$1" ]; }
require_totals() {
    for arguments in total-*.arguments; do
        [ -f "$arguments" ] || continue
        read -ra words < "$arguments"
        run_pastnet "${words[@]}" | cut -d , -f "1-$(head -n 1 "${arguments%.*}.csv" | tr , "\n" | wc -l)" |
            diff "${arguments%.*}.csv" - || { echo "totals changed $1" >&2; exit 1; }
    done
}
get_gateway_url() { { run_pastnet status --json || true; } | grep -oP '"gateway_url": ?"\K[^"]*[^"/]'; }
# Arguments: a token's name, an API path, and the expected HTTP status.
has_status() {
    [ "$(curl --silent --noproxy '*' --output /dev/null --write-out '%{http_code}' --oauth2-bearer "$(< "$1.token")" "$(get_gateway_url)/api/v1/$2")" = "$3" ]
}
has_spooled_readings() {
    [ "$(run_pastnet query --sensor sensor-3 --from "$boundary" | tail -n +2 | cut -d , -f 3 | sort -u | wc -l)" = "$(grep -c '"taken"' spooled.jsonl)" ]
}
# A client continues its copy of the feed from the earlier release's cursor.
is_feed_copy_current() {
    python3 "$REPOSITORY/tests/upgrade/update_feed_copy.py" "$(get_gateway_url)" feed.json $(compgen -G observatory.token) | sort > copy.csv
    run_pastnet query --all | awk -F , -v OFS=, 'NR > 1 { print $2, $3, $4, $5, $8 }' | sort | cmp --quiet - copy.csv
}
is_archived() { run_pastnet exhibit --sensor sensor-2 --archive deployment/gateway/archive --root "$root" --output "$(mktemp -du -p .)" 2>&1 | grep -q "Wrote $1 rows"; }

cd "$work_directory"
tar --extract --no-same-owner --file "$fixture"
clock_offset=$(printf %+d $(($(< created_at.txt) + 60 - $(date +%s))))
boundary=$(date -u -d "@$(($(< created_at.txt) + 1))" +%FT%TZ) root=$(< root.txt)
for exhibit in exhibit-*; do
    exit_code=0
    run_pastnet verify "$exhibit" --root "$root" > findings.txt || exit_code=$?
    case $1/$exhibit in
        # Their periods end inside a silence, whose share by time is a corrected answer.
        0.5.0/exhibit-counter | 0.5.0/exhibit-meter-change)
            [ $exit_code = 3 ] && grep -q 'under a corrected rule, the total .* a lower bound with 1 exceptions' findings.txt || exit 1 ;;
        *) [ $exit_code = 0 ] ;;
    esac
done
if [ -f timestamp-roots.pem ]; then
    run_pastnet verify exhibit-timestamped --root "$root" --timestamp-roots timestamp-roots.pem > /dev/null
fi
archive=deployment/gateway/archive/v1/$root
snapshot_count=$({ compgen -G "$archive/history/snapshots/*" || true; } | wc -l)
if [ -f policy.txt ]; then
    run_pastnet verify exhibit-cosigned --root "$root" --policy policy.txt > /dev/null
    python3 "$REPOSITORY/tests/known_bugs/helpers/serve_cosigner.py" "$clock_offset" "$(sed -n 2p "$archive/log/checkpoint")" > deployment/gateway/gateway.toml &
    wait_until test -s deployment/gateway/gateway.toml
fi

# The one verdict that the changelog corrects.
sed -i s/,tainted,received_after_compromise,/,unverifiable,received_after_compromise,/ rows.csv
# Since 0.5.0, `excluded_ms` (column 14) also has the rest of a cut hold.
if [[ $fixture == *-0.4.0.tar.xz ]]; then sed -Ei 's/^(weir,([^,]*,){12})2030,/\12753,/' total-*.csv; fi
# Since 0.6.0, a reading of 0 at a rollover is a decrease, and a glitch after the range is left out.
if [ -f total-counter.csv ]; then sed -i '2s/,0$/,1/; 2s/60.004992/60.004903/g' total-counter.csv; fi
# The rises of a new register count without its meter change too.
if [ -f total-meter-change.csv ]; then sed -i s/,0.113487,/,0.189195,/ total-meter-change.csv; fi
# Since 0.7.0, a period that ends inside a counter's silence has only the least volume of that part, which is not covered.
if [ -f total-counter.csv ]; then
    sed -i -e 's/60.004903/59.980000/g; s/0.606339,12014,7800/0.605632,12000,7814/' \
        -e 's/59.761111/50.000000/g; s/0.588271,11756,8228/0.500350,9999,9985/' total-counter.csv
fi
if [ -f total-meter-change.csv ]; then
    sed -i 's/0.227049,m3,0.170544,21297,103580/0.189271,m3,0.154552,19300,105577/; s/,0.189195,/,0.151416,/' total-meter-change.csv
fi
if [[ $fixture == *-0.6.0.tar.xz ]]; then
    sed -i 's/60.004060/59.980000/g; s/0.613770,11054,6956/0.610772,11000,7010/; 2s/,,0,\([0-9.]*\)$/,,1,\1/' total-counter.csv
    sed -i 's/0.227210,m3,0.156752,20945,112674/0.227125,m3,0.156422,20901,112718/; s/0.189356/0.189271/; 2s/,,0,\([0-9.]*\)$/,,1,\1/' total-meter-change.csv
    # Since 0.7.0, a period with a gap has no `total_max` (column 17).
    sed -Ei '2s/^(([^,]*,){16})[^,]*/\1/' total-*.csv
fi
if [ -d radio ]; then run_pastnet sensor --deployment radio --id sensor-0 --plain-values --export radio.state > /dev/null; fi

run_pastnet up --timeout 120s
require_rows rows.csv 'at the first start'
# No sensor has run yet, so these come from the spools.
if [ -f spooled.jsonl ]; then wait_until has_spooled_readings; fi
if [ -f observatory.token ]; then
    has_status observatory stations 200
    has_status counsel 'readings?site=weir' 200
    has_status counsel stations 403
    has_status former 'readings?site=weir' 401
fi
run_pastnet migrate
# The rows of a later device then name the original of each rating instead of its copy.
sed -i -e s/,17fd30e55965769c9916a1020b1637a54aa7835d04b12e108dcab0d067afed79/,f544ee0cb0f34605591270b2ba00eb592625b0cc054c45ace3cfc6d05d084ca0/ \
    -e s/,1b735e2e813eaa86dbe1a907f18ad72ddffdcd5e71263e71d51e918646fdda9d/,028c71b12e47fe073dc3b08d10a64b9735e24ef955d255287e14ab449997a857/ rows.csv
if [[ $fixture == *-0.1.0.tar.xz ]]; then
    run_pastnet configure --max-delivery-delay 7d
    run_pastnet retire --sensor sensor-4 --reason replaced --yes
fi
run_pastnet publish
require_rows rows.csv 'by the upgrade steps'
require_totals 'by the upgrade steps'
run_pastnet log | grep value_secrets > /dev/null

run_pastnet fleet --duration 5s --history history.jsonl
# sensor-0 is declared compromised.
wait_until has_new_verified "$(grep -h '"taken"' ./*.jsonl | grep -Evc '"sensor-0"|is_repeated')"
wait_until is_sealed
# The killed sensor has now sent the witnesses of its last readings.
list_rows > completed.csv
diff <(grep -v ,pending, rows.csv) <(grep -Fxf rows.csv completed.csv)
if grep ,pending, completed.csv; then exit 1; fi
if [ -f feed.json ]; then wait_until is_feed_copy_current; fi

run_pastnet down
rm -r deployment/stations/station-0/data
run_pastnet up --timeout 120s
require_rows completed.csv 'by a restart with one empty disk'
run_pastnet exhibit --sensor sensor-0 --sensor sensor-2 --sensor sensor-4 --output new-exhibit > /dev/null
run_pastnet verify new-exhibit --root "$root" > /dev/null
wait_until is_archived "$(run_pastnet query --sensor sensor-2 | grep -c ,verified,)"
has_new_snapshot() { [ "$(compgen -G "$archive/history/snapshots/*" | wc -l)" -gt "$snapshot_count" ]; }
wait_until has_new_snapshot
wait_until test -f "$archive/log/checkpoint"
run_pastnet audit --archive deployment/gateway/archive
if [ -f policy.txt ]; then
    # It continues the earlier release's audit, so the log must extend that tree head.
    run_pastnet audit --log "$archive/log" --root "$root" --policy policy.txt --full | grep -E '[1-9][0-9]* of them new, and extends'
    run_pastnet exhibit --site weir --total discharge $(grep -o -- '--from .*' total-rating.arguments) --output new-cosigned > /dev/null
    run_pastnet verify new-cosigned --root "$root" --policy policy.txt --log "$archive/log" > /dev/null
else
    run_pastnet audit --log "$archive/log" --root "$root"
fi
run_pastnet down
echo "$(basename "$fixture"): $(($(wc -l < rows.csv) - 1)) rows survived the upgrade"
