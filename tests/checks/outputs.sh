#!/usr/bin/env bash
# Compares query, totals, exhibits, both verifiers, the API, SensorThings, the plot and copies from the
# change feed after a random history. HISTORY_SEEDS and HISTORY_ROUNDS make the run longer.
source "$(dirname "$0")/../gateway/environment.sh"
activate_python_environment verifier/requirements.txt
pytest --numprocesses $((($(nproc) + 7) / 8)) --maxschedchunk 1 test_outputs.py test_outputs_under_faults.py
