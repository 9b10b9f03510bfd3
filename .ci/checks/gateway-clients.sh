#!/usr/bin/env bash
# Tests the gateway with pandas, DuckDB, frost-sta-client, schemathesis and a TLS client.
source "$(dirname "$0")/../gateway/environment.sh"
ruff format --no-cache --check .
ruff check --no-cache .
mypy --cache-dir "$TOOLS_DIRECTORY/mypy" .
pytest test_clients.py test_access.py
