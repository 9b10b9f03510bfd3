#!/usr/bin/env bash
# Checks the format and lints of all Python in the repository, and the types of all but its tests.
set -euo pipefail
source "$(dirname "$0")/../environment.sh"
cd "$REPOSITORY"
mapfile -t requirements_files < <(git ls-files '*requirements.txt')
activate_python_environment "${requirements_files[@]}"

mapfile -t python_files < <(git ls-files '*.py')
mapfile -t source_files < <(git ls-files '*.py' ':!*/test_*.py' ':!tests/known_bugs' && echo tests/known_bugs/run_cases.py)
ruff format --no-cache --check "${python_files[@]}"
ruff check --no-cache "${python_files[@]}"
mypy --cache-dir "$TOOLS_DIRECTORY/mypy" "${source_files[@]}"
python -B -m unittest discover --start-directory tests/promises
