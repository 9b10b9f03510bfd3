#!/usr/bin/env bash
# Lints and builds the verifier page, checks that a copy of the source gives the same bytes, and tests it in headless
# Chromium from a `file:` address. Arguments go to pytest. Set SCREENSHOT_DIRECTORY to keep screenshots.
set -euo pipefail
source "$(dirname "$0")/../environment.sh"
cd "$REPOSITORY"
require_debian_packages chromium chromium
require_debian_packages clang clang
require_debian_packages llvm-ar llvm
require_debian_packages openssl openssl
require_dashboard_packages
require_rust_source
activate_python_environment tests/gateway/requirements.txt
work_directory=$(mktemp -d)
trap 'wait; rm -rf "$work_directory"' EXIT

dashboard=$REPOSITORY/crates/gateway/dashboard
(
    cd crates/verify-page/web
    export PATH=$dashboard/node_modules/.bin:$PATH
    prettier --check .
    eslint --max-warnings 0 --config "$dashboard/eslint.config.js" .
    tsc
)

# The copy also has other paths for the dependencies and for the standard library.
mkdir "$work_directory"/{copy,cargo,cases}
git ls-files -z | tar --create --null --files-from - | tar --extract --directory "$work_directory/copy"
ln -s "$dashboard/node_modules" "$work_directory/copy/crates/gateway/dashboard/"
ln -s "${CARGO_HOME:-$HOME/.cargo}"/* "$work_directory/cargo"
cp -a "$RUST_SOURCE_DIRECTORY" "$work_directory/library"
(
    cd "$work_directory/copy"
    CARGO_HOME=$work_directory/cargo RUST_SOURCE_DIRECTORY=$work_directory/library \
        deploy/build-verifier-page.sh > "$work_directory/copy.sha256"
) &
copy_pid=$!

hash_line=$(deploy/build-verifier-page.sh)
echo "$hash_line"
export VERIFIER_PAGE=${hash_line#*  } CASES_DIRECTORY=$work_directory/cases
"$(build_example generate_cases)" "$CASES_DIRECTORY"
pytest tests/page --numprocesses 4 --basetemp "$work_directory/pytest" "$@"

wait $copy_pid
diff <(cut -d ' ' -f 1 <<< "$hash_line") <(cut -d ' ' -f 1 "$work_directory/copy.sha256")
