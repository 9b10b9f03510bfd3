#!/usr/bin/env bash
# Tests the public log, its audit and both verifiers with four `litewitness` processes, in a directory and on a local S3 server.
source "$(dirname "$0")/../gateway/environment.sh"
require_conda_package seaweedfs
activate_python_environment verifier/requirements.txt
require_litewitness
HISTORY_BUILDER=${HISTORY_BUILDER:-$(build_example build_history)} pytest --numprocesses $((($(nproc) + 7) / 8)) --maxschedchunk 1 test_public_log.py test_policy.py "$@"
