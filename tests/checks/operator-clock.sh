#!/usr/bin/env bash
# Runs each command that signs on a machine whose clock is an hour off. All but `declare` must refuse
# and sign nothing, and `declare --at now` must use the earlier of the cell's time and the machine's.
set -euo pipefail
source "$(dirname "$0")/../environment.sh"
require_debian_packages faketime faketime
work_directory=$(mktemp -d)
cd "$work_directory"
trap '"$PASTNET" down > /dev/null 2>&1 || true; rm -rf "$work_directory"' EXIT
unset PASTNET_DEPLOYMENT

# Arguments: a clock offset and those of the command.
run_with_offset() {
    LD_PRELOAD='/usr/$LIB/faketime/libfaketimeMT.so.1' FAKETIME=$1 FAKETIME_DONT_FAKE_MONOTONIC=1 \
        "$PASTNET" "${@:2}"
}

# Arguments: those of the command.
expect_refusal() {
    for offset in +1h -1h; do
        cp deployment/registry registry.before
        if run_with_offset $offset "$@" > output 2>&1 || ! grep -q "this machine's clock is" output ||
            ! cmp -s deployment/registry registry.before; then
            echo "'$*' with the clock offset $offset was not refused before it signed:" >&2
            cat output >&2
            exit 1
        fi
    done
}

printf 'id,site,variables,units\nweir,weir,stage,m\n' > sensors.csv
"$PASTNET" init --stations 8 --sensors-file sensors.csv > /dev/null
"$PASTNET" up --no-gateway --timeout 120s
"$PASTNET" key issue --role operator --name field --output field.key
read -r -a members < <("$PASTNET" status --json |
    python3 -c 'import json, sys; print(*json.load(sys.stdin)["cells"][0]["stations"])')

for offset in +1h -1h; do
    lag_s=$([ $offset = -1h ] && echo 3600 || echo 0)
    earliest_s=$(($(date +%s) - lag_s - 60))
    declaration=$(run_with_offset $offset declare --sensor weir --at now --reason test --yes 2> output)
    declared_s=$(date --date "$(sed -n 's/^Declaring .* from //p' output)" +%s)
    if [ "$declared_s" -lt $earliest_s ] || [ "$declared_s" -gt $(($(date +%s) - lag_s)) ]; then
        echo "'declare --at now' with the clock offset $offset used the wrong time: $(cat output)" >&2
        exit 1
    fi
    if [ $offset = -1h ] && ! grep -q "behind the stations' clocks" output; then
        echo "'declare --at now' did not report the clock offset: $(cat output)" >&2
        exit 1
    fi
done

expect_refusal withdraw "$declaration" --reason test --yes
expect_refusal replace-station --id "${members[0]}" --reason test --yes
expect_refusal replace-sensor --id weir --new-id weir-2
expect_refusal retire --sensor weir --reason test --yes
expect_refusal add --sensors 1
expect_refusal add --stations 1 --relay-only
expect_refusal move-station --id "${members[0]}" --host 127.0.0.1:9
expect_refusal configure --time-zone UTC
expect_refusal configure --max-delivery-delay 14d
expect_refusal key issue --role reader --name office --output office.key
expect_refusal key revoke --name field --reason test --yes
expect_refusal annotate --site weir --variable stage --from 2026-01-01T00:00:00Z --to 2026-01-02T00:00:00Z \
    --flag ice --reason test --yes

# An offline addition is dated when it is published.
printf 'id\nspring\n' > new.csv
run_with_offset +1h add --sensors-file new.csv --offline
expect_refusal publish
"$PASTNET" publish
installed_at=$("$PASTNET" list sensors --format jsonl | sed -n '/"spring"/s/.*"installed_at":"\([^"]*\)".*/\1/p')
[ -n "$installed_at" ]
[ "$(date --date "$installed_at" +%s)" -le "$(date +%s)" ]

# The relay is the only reference that is left.
"$PASTNET" down "${members[@]/#/--station=}"
expect_refusal recover-cell --lost "${members[@]}" --reason test --yes

# Without any reference, completeness must stay unproven until after the true time.
"$PASTNET" down
# A clock that is behind by more than the margin of a day contradicts the operator's --last-running.
for option in --archive=none "--last-running=$(date --utc +%FT%TZ)"; do
    if run_with_offset -2d recover-cell --lost "${members[@]}" --reason test --yes "$option" 2> output; then exit 1; fi
    grep -q "this machine's clock" output
done
run_with_offset -1h recover-cell --lost "${members[@]}" --reason test --yes --trust-local-clock
recovered_ms=$(sed -n 's/.*"recovery":{"cell":0,"at_ms":\([0-9]*\).*/\1/p' deployment/registry)
[ "$recovered_ms" -gt "$(date +%s)000" ]

# A single relay that contradicts this machine's clock stops a recovery only until the operator overrules it.
for offset in +30s +20m; do
    "$PASTNET" down
    mkdir "$work_directory/$offset"
    cd "$work_directory/$offset"
    "$PASTNET" init --stations 8 --sensors 1 > /dev/null
    "$PASTNET" up --no-gateway --timeout 120s
    read -r -a members < <("$PASTNET" status --json |
        python3 -c 'import json, sys; print(*json.load(sys.stdin)["cells"][0]["stations"])')
    "$PASTNET" down "${members[@]/#/--station=}"
    if run_with_offset "$offset" recover-cell --lost "${members[@]}" --reason test --yes 2> output; then exit 1; fi
    grep -q -- --trust-local-clock output
    run_with_offset "$offset" recover-cell --lost "${members[@]}" --reason test --yes --trust-local-clock
done
