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
