#!/usr/bin/env bash
# Runs each fuzz target for $FUZZ_SECONDS, starting from the golden files and fuzz/seeds. Arguments select targets.
set -euo pipefail
renice --priority 19 $$ > /dev/null
cd "$(dirname "$0")/../.."
tools_directory=$(realpath -m "${TOOLS_DIRECTORY:-target/tools}")
export PATH=$PATH:$tools_directory/bin
command -v cargo-fuzz > /dev/null ||
    cargo install --quiet --locked --debug --root "$tools_directory" cargo-fuzz@0.13.2

cargo fmt --manifest-path fuzz/Cargo.toml --check
mkdir -p fuzz/corpus/{exhibit,secret_state}
cp -r fuzz/seeds/* fuzz/corpus
cp crates/exhibit/tests/golden/{v1/{evidence.jsonl,registry.txt},evidence-v1.bin} fuzz/corpus/exhibit
cp crates/evidence/tests/golden/signer-v1.bin crates/sensor/tests/state_machine/state-v1.bin \
    fuzz/corpus/secret_state
openssl ts -reply -in crates/anchor/tests/data/ecdsa.tsr -token_out -out fuzz/corpus/exhibit/token 2> /dev/null

# Sanitizers need a nightly compiler. Debug assertions and overflow checks are on.
options=(--sanitizer none --debug-assertions --codegen-units 16)
cargo fuzz build "${options[@]}"
log=$(mktemp)
trap 'rm -f "$log"' EXIT
# Inputs have their full length at once, since `node` runs too few to grow them gradually.
for target in ${*:-$(cargo fuzz list)}; do
    cargo fuzz run "${options[@]}" "$target" -- -max_total_time="${FUZZ_SECONDS:-10}" -timeout=120 \
        -len_control=0 > "$log" 2>&1 || { tail -n 80 "$log" >&2; exit 1; }
    echo "$target: $(tail -n 1 "$log")"
done
