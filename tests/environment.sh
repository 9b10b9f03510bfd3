# Sourced by the checks. They run concurrently, so every installation takes one lock.
REPOSITORY=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
TOOLS_DIRECTORY=$(realpath -m "${TOOLS_DIRECTORY:-$REPOSITORY/target/tools}")
export PASTNET=${PASTNET:-$REPOSITORY/target/release/pastnet} PYTHONDONTWRITEBYTECODE=1
export PASTNET_ALLOW_SYNTHETIC_VALUES=1
mkdir -p "$TOOLS_DIRECTORY"

run_installer() { flock --close "$TOOLS_DIRECTORY/install.lock" "$@"; }

# Arguments: a command, then the options and packages for apt-get that provide it.
require_debian_packages() {
    command -v "$1" > /dev/null && return
    run_installer apt-get update -qq || true
    run_installer apt-get install -y -qq --no-install-recommends "${@:2}" > /dev/null
}

# Installs a conda-forge package, such as `name` or `name=version`, under $TOOLS_DIRECTORY/name.
require_conda_package() {
    local prefix=$TOOLS_DIRECTORY/${1/=/-}
    export PATH=$PATH:$prefix/bin
    run_installer sh -c '[ -d "$1/conda-meta" ] ||
        micromamba create --yes --quiet --prefix "$1" -c conda-forge "$2"' - "$prefix" "$1"
}

# Sets RUST_SOURCE_DIRECTORY, unless it is set, to the source of the compiler's standard library.
require_rust_source() {
    RUST_SOURCE_DIRECTORY=${RUST_SOURCE_DIRECTORY:-$(rustc --print sysroot)/lib/rustlib/src/rust/library}
    [ -d "$RUST_SOURCE_DIRECTORY" ] && return
    local version
    version=$(rustc --version | cut -d ' ' -f 2)
    require_conda_package "rust-src=$version"
    RUST_SOURCE_DIRECTORY=$TOOLS_DIRECTORY/rust-src-$version/lib/rustlib/src/rust/library
}

# Sets STANDARD_LIBRARY_OPTION to what cargo needs for the target $1. Without a prebuilt standard
# library, it builds the crates $2 from the compiler's source package.
require_rust_target() {
    STANDARD_LIBRARY_OPTION=
    [ -d "$(rustc --print target-libdir --target "$1")" ] && return
    require_rust_source
    export RUSTC_BOOTSTRAP=1 __CARGO_TESTS_ONLY_SRC_ROOT=$RUST_SOURCE_DIRECTORY
    STANDARD_LIBRARY_OPTION=-Zbuild-std=$2
}

# Activates the shared virtual environment and installs each requirements file, relative to the repository.
activate_python_environment() {
    run_installer sh -c '[ -d "$1" ] || python3 -m venv "$1"' - "$TOOLS_DIRECTORY/venv"
    export PATH=$TOOLS_DIRECTORY/venv/bin:$PATH
    local requirements
    for requirements in "$@"; do
        run_installer pip install --quiet --disable-pip-version-check --requirement "$REPOSITORY/$requirements"
    done
}

# Prints the path of the example $1. Building those of the whole workspace shares the build of the tests.
build_example() {
    (cd "$REPOSITORY" && cargo build --quiet --locked --workspace --examples) && echo "$REPOSITORY/target/debug/examples/$1"
}

# Installs the dashboard's npm packages, unless they are newer than its lock file.
require_dashboard_packages() {
    (cd "$REPOSITORY/crates/gateway/dashboard" && run_installer sh -c \
        '[ node_modules/.package-lock.json -nt package-lock.json ] || npm ci --silent --no-audit --no-fund')
}

# Puts litewitness and witnessctl on the path. It unpacks their package of Debian 14, which also runs on
# Debian 12. The litewitness in Debian 13's litetlog 0.4.3 fails every request.
require_litewitness() {
    require_debian_packages ssh-agent openssh-client
    export PATH=$TOOLS_DIRECTORY/torchwood/usr/bin:$PATH
    run_installer bash -ec '[ -d "$1" ] && exit
        mkdir -p "$1.download/lists/partial" && cd "$1.download"
        echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] http://deb.debian.org/debian forky main" > sources.list
        options=(-qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=- -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD")
        apt-get "${options[@]}" update
        apt-get "${options[@]}" download torchwood
        dpkg-deb --extract torchwood_*.deb package && mv package "$1" && rm -r "$1.download"' - "$TOOLS_DIRECTORY/torchwood"
}
