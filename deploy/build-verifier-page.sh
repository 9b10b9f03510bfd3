#!/usr/bin/env bash
# Builds the verifier page, and prints its SHA-256 hash and path. Every checkout of one commit gives the same bytes
# with the compilers that the page names in its last line.
#
# Usage: deploy/build-verifier-page.sh
# Needs clang, llvm-ar, openssl, npm, and the compiler's source: rustup's component rust-src, or else micromamba.
set -euo pipefail
source "$(dirname "$0")/../tests/environment.sh"
cd "$REPOSITORY"
target=wasm32-unknown-unknown web_directory=crates/verify-page/web output_directory=$REPOSITORY/target/verifier-page
mkdir -p "$output_directory"
require_dashboard_packages

# A prebuilt standard library would give other bytes. Cargo hashes its source's path relative to the sysroot,
# also for its build scripts, so the output directory is the sysroot of both the target and the host.
require_rust_source
ln -sfn "$RUST_SOURCE_DIRECTORY" "$output_directory/library"
ln -sfn "$(rustc --print sysroot)/lib" "$output_directory/lib"
compiler_flags=(
    "--sysroot=$output_directory"
    "--remap-path-prefix=${CARGO_HOME:-$HOME/.cargo}/registry/src=registry"
    "--remap-path-prefix=$REPOSITORY=."
)
flag_list=$(printf "'%s'," "${compiler_flags[@]}")
unset RUSTFLAGS CARGO_ENCODED_RUSTFLAGS
RUSTC_BOOTSTRAP=1 CC_wasm32_unknown_unknown=clang __CARGO_TESTS_ONLY_SRC_ROOT=$output_directory/library \
    cargo build --quiet --locked --package pastnet-verify-page --target $target --target-dir "$output_directory" \
    --profile dist --config profile.dist.strip=true -Zbuild-std=std,panic_abort -Ztarget-applies-to-host -Zhost-config \
    --config "host.rustflags=[$flag_list]" --config "target.$target.rustflags=[$flag_list '-Ctarget-feature=+simd128']"

bundle_script() {
    crates/gateway/dashboard/node_modules/.bin/esbuild --bundle --log-level=warning "$web_directory/$1"
}

page_script=$(bundle_script page.ts)
worker_script=$(bundle_script worker.ts)
script_hash=$(printf %s "$page_script" | openssl dgst -sha256 -binary | base64)
version=$(cargo pkgid --package pastnet-verify-page | sed 's/.*[@#]//')
description="pastnet-verify $version, built with $(rustc --version | cut -d ' ' -f 1,2) and clang $(clang -dumpversion) on $(uname -sm)."
printf '<style>\n%s\n</style>\n' "$(cat $web_directory/style.css)" > "$output_directory/style.html"
{
    printf '<script id="worker-source" type="text/plain">%s</script>\n' "$worker_script"
    printf '<script id="module-base64" type="text/plain">'
    base64 --wrap 0 "$output_directory/$target/dist/pastnet_verify_page.wasm"
    printf '</script>\n<script>%s</script>\n' "$page_script"
} > "$output_directory/scripts.html"
sed -e "s|@SCRIPT_HASH@|$script_hash|; s|@BUILD_DESCRIPTION@|$description|" \
    -e "/<!-- include style -->/r $output_directory/style.html" \
    -e "/<!-- include scripts -->/r $output_directory/scripts.html" \
    $web_directory/index.html > "$output_directory/pastnet-verify.html"
sha256sum "$output_directory/pastnet-verify.html"
