#!/usr/bin/env bash
# Checks the dependencies' licences and sources against deny.toml. Security advisories need a
# database from github.com: run `cargo deny --workspace check advisories` where that is reachable.
set -euo pipefail
cd "$(dirname "$0")/../.."
prefix=$(realpath -m "${TOOLS_DIRECTORY:-target/tools}")/cargo-deny
export PATH=$PATH:$prefix/bin
command -v cargo-deny > /dev/null || micromamba create --yes --quiet --prefix "$prefix" -c conda-forge cargo-deny
cargo deny --locked --workspace check --deny warnings bans licenses sources
