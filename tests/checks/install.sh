#!/usr/bin/env bash
# Installs pastnet from a path and from a git URL, and runs each binary outside the checkout.
set -euo pipefail
cd "$(dirname "$0")/../.."
repository=$PWD
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# An installation from git moves the binary out of its target directory, so it needs its own.
# A copy of the release build saves compiling the dependencies again.
if [ -d "$repository/target/release" ] && [ ! -d "$repository/target/install" ]; then
    mkdir "$repository/target/install"
    cp -a "$repository/target/release" "$repository/target/install"
fi
install_options=(--quiet --locked --target-dir "$repository/target/install")
nice cargo install "${install_options[@]}" --root from-path --path "$repository/crates/pastnet"
nice cargo install "${install_options[@]}" --root from-git --git "file://$repository" pastnet
for root in from-path from-git; do
    "$root/bin/pastnet" demo > "$root.txt"
    grep -q tainted "$root.txt"
done

from-git/bin/pastnet completions bash > completions.bash
bash -n completions.bash
grep -q replace-station completions.bash
