#!/usr/bin/env bash
# Shows that the checks can fail. It builds a copy of the source in which $MUTATION selects a safeguard to break, and requires
# a violation of the expected rule within the first seeds, or a failed test of the replica, that does not occur without it.
#
# Usage: tests/checks/mutations.sh [NAME...]    Environment: SEED_COUNT (default 2000), JOBS
set -euo pipefail
renice --priority 19 $$ > /dev/null
cd "$(dirname "$0")/../.."

work_directory=$PWD/target/mutations
export CARGO_TARGET_DIR=$work_directory/target
simulate=$CARGO_TARGET_DIR/simulation/simulate
batch_size=50
declare -A expected_rules

# Arguments: NAME RULES FILE SED_SCRIPT. In the script, IS_MUTATED stands for a Rust expression that is true under NAME.
add_mutation() {
    local condition="bool::from({ extern crate std; static IS_SET: std::sync::LazyLock<bool> = std::sync::LazyLock::new(\
        || std::env::var(\"MUTATION\").as_deref() == Ok(\"$1\")); *IS_SET })"
    sed -E --in-place=.original "${4//IS_MUTATED/$condition}" "$3"
    if cmp --silent "$3" "$3.original"; then
        echo "$1: the mutation no longer matches $3" >&2
        exit 2
    fi
    expected_rules[$1]=$2
}

run_replica_tests() { cargo test --quiet --profile simulation --package pastnet-replica --lib 2>&1; }

# Prints how the mutation $1 is caught, or returns 1.
find_violation() {
    local seed finding
    if [ "${expected_rules[$1]}" = replica ]; then
        { MUTATION=$1 run_replica_tests || true; } | grep -E '^    [a-z_]+::tests::'
        return
    fi
    for ((seed = 0; seed < ${SEED_COUNT:-2000}; seed += batch_size)); do
        while read -r finding; do
            "$simulate" --seed "$(grep -Eo '[0-9]+' <<< "${finding%%:*}")" > /dev/null && echo "$finding" && return
        done < <(MUTATION=$1 "$simulate" --seed "$seed" --count "$batch_size" --max-failures "$batch_size" \
            --jobs "${JOBS:-$(nproc)}" 2> /dev/null | grep -E "^seed [0-9]+: .*[{ ](${expected_rules[$1]}): [0-9]")
    done
    return 1
}

rm -rf "$work_directory/source"
mkdir -p "$work_directory/source"
git ls-files -z | tar --create --null --files-from - | tar --extract --touch --directory "$work_directory/source"
cd "$work_directory/source"

add_mutation lower-quorum 'Durability|Ordering|Taint|Stability' crates/protocol/src/quorum.rs \
    's/^( +self\.f as usize \+ self\.k as usize)$/\1 - IS_MUTATED as usize/; s/const fn size/fn size/'
add_mutation skip-fsync 'Durability|Stability|Ordering' crates/storage/src/log/mod.rs \
    's/^ +(file\.sync\(\)\?;)$/if !IS_MUTATED { \1 }/'
add_mutation keep-sensor-key SensorForwardSecurity crates/sensor/src/sampling.rs \
    's/(fn erase_time_keys\(.*\{)$/\1 if IS_MUTATED { return; }/'
add_mutation keep-station-key StationForwardSecurity crates/notary/src/keys.rs \
    's/replace_secret_file\(SIGNER_FILE,/replace_secret_file(\&if IS_MUTATED { format!("signer-{period}") } else { SIGNER_FILE.into() },/'
add_mutation ignore-declaration Taint crates/evidence/src/registry/sensors.rs \
    's/(fn get_compromise_time_ms\(.*\{)$/\1 if IS_MUTATED { return None; }/'
add_mutation skip-catch-up 'Durability|Stability|Ordering|Taint' crates/notary/src/notary/mod.rs \
    's/(fn is_caught_up\(.*\{)$/\1 if IS_MUTATED { return true; }/'
add_mutation never-declare-a-fork MissedAlarm crates/notary/src/alarm/mod.rs \
    's/(fn assemble_record\(.*\{)$/\1 if IS_MUTATED { return None; }/'
add_mutation replace-without-statements Stability crates/admin/src/replacement/collection.rs \
    's/^ +(\(statement\.cell, signature\.station\) == .*)$/!IS_MUTATED \&\& \1/'
add_mutation replace-without-cell-records 'Taint|Stability' crates/deployment/src/succession.rs \
    's/(let listed_records = endorsed)\./\1.filter(|_| !IS_MUTATED)./'
add_mutation drop-uncertified-seal Durability crates/notary/src/store/seals.rs \
    's/^( +let attached = attach_testimony\(.*;)$/if IS_MUTATED \&\& !id.is_signed { let count = apply_leaves(io, false, segment.list_leaves()); checkpoint::compact_log(io, count)?; return Ok(count); } \1/'
add_mutation omit-revised-changes Liveness crates/notary/src/read/session.rs \
    's/^( +let mut changes = change_log\.list_changes\(.*;)$/\1 changes.retain(|change| !IS_MUTATED || change.kind.generalize() != ChangeKind::Revised);/'
add_mutation ignore-changes-in-gaps 'Liveness|Stability' crates/client/src/follower/change_logs.rs \
    's/(ChangeKind::Added \|\| self\.has_gap\(change\.range\))\)$/\1 \&\& !IS_MUTATED)/'
add_mutation replica-skips-mac replica crates/replica/src/database.rs \
    's/(self\.compute_mac\(.*\) == \*mac)$/(IS_MUTATED || \1)/'
add_mutation replica-ignores-records replica crates/replica/src/dependencies.rs \
    's/^( +let mut dependencies = Self::from_declarations\(registry, sensor\);)$/if IS_MUTATED { return self.clone(); } \1/'

cargo build --quiet --profile simulation --package pastnet-sim
run_replica_tests
survivor_count=0
for name in ${*:-${!expected_rules[*]}}; do
    if finding=$(find_violation "$name"); then
        printf '%s: caught\n  %s\n' "$name" "$finding"
    else
        echo "$name: NOT CAUGHT, expected ${expected_rules[$name]}"
        survivor_count=$((survivor_count + 1))
    fi
done
exit $((survivor_count > 0))
