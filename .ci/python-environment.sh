# Sourced by the checks that need Python packages. They share one virtual environment, under
# $TOOLS_DIRECTORY.
REPOSITORY=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
TOOLS_DIRECTORY=$(realpath -m "${TOOLS_DIRECTORY:-$REPOSITORY/target/tools}")

# Activates the environment and installs each requirements file, relative to the repository.
activate_python_environment() {
    [ -d "$TOOLS_DIRECTORY/venv" ] || python3 -m venv "$TOOLS_DIRECTORY/venv"
    export PATH=$TOOLS_DIRECTORY/venv/bin:$PATH PYTHONDONTWRITEBYTECODE=1
    local requirements
    for requirements in "$@"; do
        pip install --quiet --disable-pip-version-check --requirement "$REPOSITORY/$requirements"
    done
}
