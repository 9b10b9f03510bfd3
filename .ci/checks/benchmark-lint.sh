#!/usr/bin/env bash
# Checks the format, lints and types of the benchmark scripts.
set -euo pipefail
cd "$(dirname "$0")/../../benchmarks"
environment=$(mktemp -d)
trap 'rm -rf "$environment"' EXIT
python3 -m venv "$environment"
export PATH=$environment/bin:$PATH
pip install --quiet -r peers/requirements.txt ruff==0.17.8 mypy==2.5.0 asyncpg-stubs types-grpcio types-psutil
ruff format --no-cache --check .
ruff check --no-cache .
mypy --cache-dir "$environment/mypy" .
