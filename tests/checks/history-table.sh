#!/usr/bin/env bash
# Compares the history table with `query`, through DuckDB, ClickHouse, polars and deltalake, in a directory and on a
# local SeaweedFS S3 server. HISTORY_SEEDS makes the run longer.
source "$(dirname "$0")/../history/environment.sh"
require_conda_package seaweedfs
pytest --numprocesses 2 --dist loadfile
