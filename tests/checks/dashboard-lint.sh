#!/usr/bin/env bash
# Checks the dashboard's format, lints and types, and that the committed bundle is built from its source.
set -euo pipefail
source "$(dirname "$0")/../environment.sh"
cd "$REPOSITORY/crates/gateway/dashboard"
require_dashboard_packages
npm run --silent types
npx prettier --check .
npx eslint --max-warnings 0 .
npx tsc
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cp -a package.json tsconfig.json src node_modules "$work_directory"
(cd "$work_directory" && npm run --silent build)
diff --brief --recursive bundle "$work_directory/bundle"
