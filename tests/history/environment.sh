# Sourced by the checks of the history table: installs the engines and enters this directory.
source "$(dirname "${BASH_SOURCE[0]}")/../gateway/environment.sh"
activate_python_environment tests/history/engines.txt
GENERATE_SNAPSHOTS=$(build_example generate_snapshots)
export GENERATE_SNAPSHOTS PYTHONPATH=$REPOSITORY/tests/gateway
cd "$REPOSITORY/tests/history"
