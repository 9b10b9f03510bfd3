#!/usr/bin/env bash
# Checks that `pastnet-verify` has no network code, and that it and verifier/verify_exhibit.py both give
# the expected exit code, on generated good and bad exhibits and on exhibits from a real cluster.
set -euo pipefail
source "$(dirname "$0")/../environment.sh"
cd "$REPOSITORY"
activate_python_environment verifier/requirements.txt
require_debian_packages nm binutils
verifier=$(dirname "$PASTNET")/pastnet-verify
imported_symbols=$(nm --dynamic --undefined-only "$verifier")
grep -qw read <<< "$imported_symbols"
if grep -Ew 'socket|connect|getaddrinfo' <<< "$imported_symbols"; then exit 1; fi

python -B -m unittest discover --start-directory verifier

work_directory=$(mktemp -d)
export PASTNET_DEPLOYMENT=$work_directory/deployment
trap '"$PASTNET" down > /dev/null 2>&1 || true; rm -rf "$work_directory"' EXIT
"$(build_example generate_cases)" "$work_directory"
cd "$work_directory"

# Prints the kind, the id and the start of the cause of each record without effect in the output $1.
list_inactive_records() {
    sed -nE 's/^Without effect:? +([a-z ]+ [0-9a-f]{12}) .*: (\w+ \w+ \w+).*/\1 \2/p' "$1" | sort -u
}

# Prints the times that the cosignatures prove in the output $1, and the kinds of the policy's objections.
list_policy_findings() {
    {
        grep -Eo '[0-9]+ verified rows, dated .* by [0-9TZ:.-]+' "$1" || true
        sed -nE 's/^Later record:? +//p' "$1"
        grep -E '^(Fails the policy|Not accepted:) ' "$1" | grep -v 'rows match the exhibit' | grep -Eo \
            -e 'the [a-z_]+ [0-9a-f]{12} (is not cosigned|claims to date .*)' -e 'omits the logged [a-z_]+ [0-9a-f]+' \
            -e 'dated [^,]*, (are verified (only )?by|were cosigned in time)' -e 'omits its readings in the logged seal [0-9]+' \
            -e 'existed before [0-9TZ:.-]+' -e 'log is stale' -e 'use a current copy' || true
    } | sort -u
}

exhibit_count=0
mismatch_count=0
# The prefix of the output files of one of several concurrent loops.
shard=
# Arguments: the expected exit code, then the arguments of both verifiers.
check_exit_codes() {
    local rust_code=0 python_code=0
    "$verifier" "${@:2}" > "${shard}rust.txt" 2>&1 || rust_code=$?
    python "$REPOSITORY/verifier/verify_exhibit.py" "${@:2}" --skip-old-report > "${shard}python.txt" 2>&1 || python_code=$?
    cat "${shard}rust.txt" "${shard}python.txt" > "${shard}output.txt"
    if { [ "$1" = 0 ] || grep -q 'have different ratings' "${shard}rust.txt"; } &&
        ! diff <(list_inactive_records "${shard}rust.txt") <(list_inactive_records "${shard}python.txt") >&2; then
        echo "${*:2}: the verifiers print different records without effect" >&2
        mismatch_count=$((mismatch_count + 1))
    fi
    if [[ $* == *--policy* && $1 == [03] ]] && ! grep -q 'has no tree head of the log' "${shard}rust.txt" &&
        ! diff <(list_policy_findings "${shard}rust.txt") <(list_policy_findings "${shard}python.txt") >&2; then
        echo "${*:2}: the verifiers print different findings under the policy" >&2
        mismatch_count=$((mismatch_count + 1))
    fi
    exhibit_count=$((exhibit_count + 1))
    if [ "$rust_code $python_code" != "$1 $1" ] || grep -q '^Traceback' "${shard}output.txt"; then
        echo "${*:2}: expected $1, Rust gave $rust_code, Python gave $python_code" >&2
        tail -n 3 "${shard}output.txt" >&2
        mismatch_count=$((mismatch_count + 1))
    fi
}

python - > cases.txt << 'PYTHON'
import json
for case in json.load(open("cases.json")):
    options = [f"--{name}={case[name]}" for name in ("records", "site", "policy", "log") if case[name]]
    print(case["expected_exit_code"], case["directory"], "--root", case["root"], *options)
PYTHON
[ -s cases.txt ]
split --number=r/4 cases.txt shard-
for cases_file in shard-??; do
    (
        shard=$cases_file-
        while read -r -a arguments; do check_exit_codes "${arguments[@]}"; done < "$cases_file"
        echo "$exhibit_count $mismatch_count" > "${shard}counts.txt"
    ) &
done
wait
for cases_file in shard-??; do
    read -r shard_exhibit_count shard_mismatch_count < "$cases_file-counts.txt"
    exhibit_count=$((exhibit_count + shard_exhibit_count))
    mismatch_count=$((mismatch_count + shard_mismatch_count))
done
read -r -a arguments < <(grep unconfirmed-rating cases.txt)
check_exit_codes "${arguments[@]}"
[ "$(grep -c "summaries do not confirm" output.txt)" = 2 ]
[ -n "$(list_inactive_records python.txt)" ]

# Both verifiers state the same volume of a voided device, and the same time of the golden token.
read -r -a arguments < <(grep ' voided-meter ' cases.txt)
check_exit_codes "${arguments[@]}"
[ "$(grep -c 'pump-b.*volume 518400.000000 m3' output.txt)" = 2 ]
golden=$REPOSITORY/crates/exhibit/tests/golden
check_exit_codes 3 "$golden/v1" --root "$(cat "$golden/root.txt")" --timestamp-roots "$golden/authority-root.pem"
[ "$(grep -c '2 verified rows existed by 2027-01-07T23:58:41.154Z' output.txt)" = 2 ]
check_exit_codes 3 "$golden/v1" --root "$(cat "$golden/root.txt")" --timestamp-roots "$golden/other-root.pem"
for output in rust.txt python.txt; do grep -q 'only 0 of 4 verified rows' "$output"; done

# By default, neither verifier accepts an exhibit of version 5 whose report states another total.
python -m zipfile --extract "$golden/v5-gauge.zip" old-report
report=$(find old-report -name report.html)
old_hash=$(sha256sum < "$report")
sed -i 's/totals <b class="whole">/&9/' "$report"
new_hash=$(sha256sum < "$report")
sed -i "s/${old_hash:0:64}/${new_hash:0:64}/" "$(dirname "$report")/SHA256SUMS"
arguments=(old-report --root "$(cat "$golden/root.txt")")
if "$verifier" "${arguments[@]}" > rust.txt 2>&1; then exit 1; fi
grep -q 'report.html does not match' rust.txt
if python "$REPOSITORY/verifier/verify_exhibit.py" "${arguments[@]}" > python.txt; then exit 1; fi
grep -q '^Not accepted: report.html was not checked' python.txt

# The command that a report prints must accept its exhibit.
read -r -a arguments < <(grep ' counter-with-faults ' cases.txt)
command=$(grep -o 'python3 verify_exhibit.py EXHIBIT [^<]*' counter-with-faults/report.html)
command=${command/EXHIBIT/.}
read -r -a arguments <<< "${command/FINGERPRINT/${arguments[3]}}"
(cd counter-with-faults && "${arguments[@]}" > /dev/null)

# The first run of the fleet is sealed before the second, so the exhibit has both kinds of proof.
echo id,site,variable,unit,sample_period > sensors.csv
for number in 0 1 2 3; do echo "sensor-$number,site-$number,flow,cfs,200ms"; done >> sensors.csv
"$PASTNET" init --stations 7 --sensors-file sensors.csv --testimony-interval 500ms \
    --seal-interval 10s > /dev/null
"$PASTNET" up --timeout 120s
"$PASTNET" fleet --duration 3s
for _ in $(seq 180); do
    "$PASTNET" exhibit --sensor sensor-0 --output sealed-cluster > /dev/null
    (cd sealed-cluster && python -B -c 'from exhibit_pages import decode_pages
print(*decode_pages(open("evidence.bin", "rb")))' | grep "'kind': 'seal'" > /dev/null) && break
    rm -r sealed-cluster
    sleep 1
done
boundary=$(date -u +%FT%TZ)
"$PASTNET" replace-sensor --id sensor-2 --new-id sensor-2b > /dev/null
"$PASTNET" fleet --duration 3s
"$PASTNET" exhibit --sensor sensor-0 --site site-2 --total flow --unit l --output cluster > /dev/null
"$PASTNET" records cluster --output earlier.json
"$PASTNET" declare --sensor sensor-0 --at "$boundary" --reason check --yes > /dev/null
"$PASTNET" exhibit --sensor sensor-0 --output declared-cluster > /dev/null
"$PASTNET" declare --sensor sensor-0 --at 2020-01-01T00:00:00Z --reason check --yes > /dev/null
"$PASTNET" records cluster --output later.json
grep -q ,verified, sealed-cluster/readings.csv
grep -q ,tainted, declared-cluster/readings.csv
get_status_field() {
    { "$PASTNET" status --json || true; } | python -c "import json, sys; print(json.load(sys.stdin)['$1'])"
}
root=$(get_status_field root_fingerprint)
no_proxy='*' python -c 'import sys, urllib.request; urllib.request.urlretrieve(sys.argv[1], "download.zip")' \
    "$(get_status_field gateway_url)/api/v1/exhibit?site=site-2&total=flow&interval=day"
python -m zipfile --extract download.zip unpacked-download

for exhibit in sealed-cluster cluster declared-cluster download.zip unpacked-download; do
    check_exit_codes 0 "$exhibit" --root "$root"
done
check_exit_codes 0 cluster --root "$root" --site site-2 --records earlier.json
check_exit_codes 3 cluster --root "$root" --records later.json
check_exit_codes 1 cluster --root "$root" --site site-1
check_exit_codes 4 cluster --root "$root" --records sensors.csv
read -r -a arguments < <(grep channels-and-formulas cases.txt)
PYTHONIOENCODING=ascii check_exit_codes "${arguments[@]}"
sed -i 3d cluster/readings.csv
(cd cluster && sha256sum ./[a-z]*.* | sed 's|\./||' > SHA256SUMS)
check_exit_codes 1 cluster --root "$root"

echo "$exhibit_count exhibits, $mismatch_count with an unexpected result"
[ "$mismatch_count" = 0 ]
