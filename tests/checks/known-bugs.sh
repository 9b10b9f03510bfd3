#!/usr/bin/env bash
# Runs the expected failures of known-issues/. The arguments select some by id.
set -euo pipefail
source "$(dirname "$0")/../environment.sh"
require_debian_packages faketime faketime
require_debian_packages strace strace
require_debian_packages nft nftables
require_debian_packages ip iproute2
require_debian_packages openssl openssl
require_debian_packages chromium chromium
activate_python_environment verifier/requirements.txt tests/known_bugs/requirements.txt
# The cases mostly wait. The low priority leaves the processor to the tests that must pass.
nice python "$REPOSITORY/tests/known_bugs/run_cases.py" --jobs $(($(nproc) / 2 + 1)) "$@"
