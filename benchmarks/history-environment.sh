# Sourced, from the repository's root, by the benchmarks that need a deployment with a long history.
# With HISTORY_BUILDER, the command that runs the example `build_history`, it builds nothing.
[ -n "${HISTORY_BUILDER:-}" ] || cargo build --quiet --release -p pastnet --bin pastnet --example build_history
pastnet=${PASTNET:-$PWD/target/release/pastnet}
directory=$(mktemp -d)
export PASTNET_DEPLOYMENT=$directory/deployment
trap '"$pastnet" down >/dev/null 2>&1; rm -rf "$directory"' EXIT

# Runs pastnet, and prints its time and peak memory.
measure_command() {
    /usr/bin/time -o "$directory/time" -f "$1: %e s, %U s CPU and %S s in the kernel, %M KB" "$pastnet" "$@" >"$directory/output" 2>"$directory/errors" ||
        { tail "$directory/output" "$directory/errors"; return 1; }
    cat "$directory/time"
}

# Creates the deployment, and prints its root fingerprint.
build_history() {
    ${HISTORY_BUILDER:-target/release/examples/build_history} "$PASTNET_DEPLOYMENT" "$@" | awk '{ print $NF }'
}

# Waits until the finished months and the checkpoints of the archive $1 cover the last $2 days of one cell, but for three hours.
wait_until_archived() {
    local now_s
    now_s=$(date +%s)
    until { find "$1" \( -name '*.checkpoint' -o -name '*.0.month' \) -printf '%f\n' 2>/dev/null || true; } | sort -n |
        awk -F - -v covered_ms=$(((now_s - $2 * 86400) * 1000)) -v end_ms=$(((now_s - 3 * 3600) * 1000)) \
            '$1 <= covered_ms && covered_ms <= $2 { covered_ms = $2 + 1 } END { exit covered_ms < end_ms }'; do sleep 1; done
}
