#!/usr/bin/env bash
# Checks the format, lints and types of the firmware's bridge and of the sensor process experiment.
set -euo pipefail
cd "$(dirname "$0")/../.."
environment=$(mktemp -d)
trap 'rm -rf "$environment"' EXIT
python3 -m venv "$environment"
export PATH=$environment/bin:$PATH
pip install --quiet ruff==0.17.8 mypy==2.5.0
sources=(firmware/bridge.py experiments/sensor-processes/run.py)
ruff format --no-cache --config firmware/pyproject.toml --check "${sources[@]}"
ruff check --no-cache --config firmware/pyproject.toml "${sources[@]}"
mypy --cache-dir "$environment/mypy" --config-file firmware/pyproject.toml "${sources[@]}"
