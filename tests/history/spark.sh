#!/usr/bin/env bash
# Compares the history table with `query`, through Spark.
source "$(dirname "$0")/environment.sh"
require_debian_packages java openjdk-17-jre-headless
activate_python_environment tests/history/spark.txt
HISTORY_ENGINES=spark pytest
