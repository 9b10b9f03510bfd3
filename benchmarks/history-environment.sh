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

# Waits until the archive $1 proves a history of $2 days of one cell: each closed month, and the hours after them.
wait_until_archived() {
    local month_s=$((30 * 86400)) now_s
    now_s=$(date +%s)
    local start_s=$((now_s - $2 * 86400)) closed_s=$(((now_s - 7 * 86400) / month_s * month_s))
    local month_count=$((closed_s / month_s - start_s / month_s))
    [ "$month_count" -le 0 ] || start_s=$closed_s
    until [ "$(find "$1" -name '*.checkpoint' 2>/dev/null | wc -l)" -ge $(((now_s - start_s) / 3600 - 3)) ] &&
        [ "$(find "$1" -name '*.0.month' | wc -l)" -ge "$month_count" ]; do sleep 1; done
}
