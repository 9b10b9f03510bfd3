#!/usr/bin/env bash
# Checks a short season of rates, stages and counters against an independent calculation and both verifiers.
set -euo pipefail
source "$(dirname "$0")/../environment.sh"
cd "$REPOSITORY"
activate_python_environment verifier/requirements.txt
require_debian_packages /usr/bin/time time
# A release build of the example would replace the programs that the other checks are running.
HISTORY_BUILDER=${HISTORY_BUILDER:-$(build_example build_history)}
export HISTORY_BUILDER
SECOND_VERIFIER="python verifier/verify_exhibit.py" timeout 30m benchmarks/season.sh 8 600000 1
