# Sourced by the gateway checks: enters this directory and activates a virtual environment with
# requirements.txt. $PASTNET is the binary under test.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")"
TOOLS_DIRECTORY=$(realpath -m "${TOOLS_DIRECTORY:-../../target/gateway-tools}")
[ -d "$TOOLS_DIRECTORY/venv" ] || python3 -m venv "$TOOLS_DIRECTORY/venv"
export PATH=$TOOLS_DIRECTORY/venv/bin:$PATH PYTHONDONTWRITEBYTECODE=1
pip install --quiet --disable-pip-version-check --requirement requirements.txt
