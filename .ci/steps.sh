# Sourced by the scripts of this directory. Steps run side by side, and each prints its output in one piece.
set -euo pipefail
source "$(dirname "${BASH_SOURCE[0]}")/../tests/environment.sh"
cd "$REPOSITORY"
log_directory=$REPOSITORY/target/ci-logs
rm -rf "$log_directory"
mkdir -p "$log_directory"

# Arguments: a name and a command.
run_step() {
    local result=passed log=$log_directory/$1.log start_s=$SECONDS TIMEFORMAT='%0U + %0S CPU-seconds'
    { time "${@:2}"; } > "$log" 2>&1 < /dev/null || result=FAILED
    local summary="$1 $result, from $start_s s to $SECONDS s, $(tail -n 1 "$log")"
    flock "$log_directory" sh -c 'echo "== $1"; head -n -1 "$2"; echo "$1" >> "$3"' - "$summary" "$log" "$log_directory/summary"
    [ $result = passed ]
}

# Like run_step, in the background. A machine with few cores runs fewer steps at once, which would otherwise starve each other's clusters.
start_step() {
    while [ "$(jobs -pr | wc -l)" -ge $(($(nproc) >= 16 ? $(nproc) : ($(nproc) + 3) / 4)) ]; do wait -n || true; done
    run_step "$@" &
}

# Arguments: names of scripts in tests/checks.
start_checks() {
    local name
    for name in "$@"; do start_step "$name" bash "tests/checks/$name.sh"; done
}

# Waits for all steps, and exits with 1 if one has failed.
finish_steps() {
    wait
    sort "$log_directory/summary"
    ! grep -q '^[^ ]* FAILED' "$log_directory/summary"
}

require_nextest() { cargo nextest --version > /dev/null 2>&1 || require_conda_package cargo-nextest; }

# Its own target directory lets it run beside the build of the tests.
run_clippy() { nice cargo clippy --locked --workspace --all-targets --target-dir target/clippy -- -D warnings; }
