#!/usr/bin/env bash
# Fills a new archive from an aged cell, and checks `query`, `total` and `exhibit` on its closed months.
set -euo pipefail
source "$(dirname "$0")/../environment.sh"
cd "$REPOSITORY"
activate_python_environment verifier/requirements.txt
python -B benchmarks/year_ten/archived_history.py "$PASTNET" "${HISTORY_BUILDER:-$(build_example build_history)}"
