# Sourced by the checks of the history table: installs the engines and enters this directory.
source "$(dirname "${BASH_SOURCE[0]}")/../gateway/environment.sh"
activate_python_environment tests/history/engines.txt
GENERATE_SNAPSHOTS=$(build_example generate_snapshots)
BUILD_HISTORY=$(build_example build_history)
export BUILD_HISTORY GENERATE_SNAPSHOTS PYTHONPATH=$REPOSITORY/tests/gateway:$REPOSITORY/benchmarks/year_ten
cd "$REPOSITORY/tests/history"
