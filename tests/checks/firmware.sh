#!/usr/bin/env bash
# Builds the Cortex-M0 firmware, runs it under QEMU against a real cluster, with random resets and
# through packet forwarders of each region, and checks that every reading verifies with its exact value.
# Prints the firmware's footprint.
set -euo pipefail
source "$(dirname "$0")/../environment.sh"
cd "$REPOSITORY"
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
target=thumbv6m-none-eabi

if ! command -v arm-none-eabi-gcc > /dev/null || ! command -v qemu-system-arm > /dev/null; then
    apt_options=()
    # Debian 12's own QEMU conflicts with an installed qemu-utils from backports.
    if dpkg-query --show qemu-utils 2> /dev/null | grep -q bpo12; then
        echo 'deb http://deb.debian.org/debian bookworm-backports main' \
            > /etc/apt/sources.list.d/bookworm-backports.list
        apt_options=(--target-release bookworm-backports)
    fi
    require_debian_packages arm-none-eabi-gcc gcc-arm-none-eabi make
    require_debian_packages qemu-system-arm "${apt_options[@]}" qemu-system-arm
fi

require_rust_target $target core
make -C firmware FLASH=spi CARGO_FLAGS="--locked $STANDARD_LIBRARY_OPTION"
make -C firmware CARGO_FLAGS="--locked $STANDARD_LIBRARY_OPTION"

cc -std=c11 -O2 -Wall -Wextra -Werror -Ifirmware -Icrates/sensor-c/include \
    tests/radio/state_store_test.c firmware/{state_store,spi_flash}.c -o "$work_directory/store_test"
"$work_directory/store_test"

# Arguments: the options of `init`, and those of the bridge.
check_firmware() (
    work_directory=$(mktemp -d --tmpdir="$work_directory")
    export PASTNET_DEPLOYMENT=$work_directory/deployment
    trap '"$PASTNET" down > /dev/null 2>&1 || true' EXIT
    "$PASTNET" init --stations 7 --sensors 1 $1 > /dev/null
    "$PASTNET" up --no-gateway --timeout 120s
    mapfile -t relays < <("$PASTNET" sensor --id sensor-0 --export "$work_directory/state")
    python3 firmware/bridge.py "${CARGO_TARGET_DIR:-target}/$target/firmware/example.elf" \
        "$work_directory/state" "${relays[@]}" $2 | tee "$work_directory/report.json"

    # The firmware's value of reading i is (1000 + i % 1000) / 100.
    python3 - "$work_directory/report.json" > "$work_directory/expected" << 'PYTHON'
import json, sys
report = json.load(open(sys.argv[1]))
assert report["stack_bytes"] < 8192, "the stack must leave a margin in 16 KiB of RAM"
for index in range(max(report["acked"]) + 1):
    print(f"{index},{(1000 + index % 1000) / 100:.2f},verified")
PYTHON
    for _ in $(seq 120); do
        "$PASTNET" query --sensor sensor-0 | tail -n +2 | cut -d , -f 3,6,8 > "$work_directory/actual" || true
        cmp -s "$work_directory/expected" "$work_directory/actual" && break
        sleep 1
    done
    diff "$work_directory/expected" "$work_directory/actual"
    echo "All $(wc -l < "$work_directory/actual") readings of the firmware are verified."
)

check_firmware "--sample-period ${SAMPLE_PERIOD:-500ms}" "--resets 30"
# With a window of 1, each frame takes two fragments.
pids=()
for radio in 'EU868 16' 'US915 26' 'AU915 20'; do
    read -r region power_dbm <<< "$radio"
    check_firmware "--sample-period 20s --window-length 1 --radio lora-sf7 --radio-region $region --radio-power $power_dbm" \
        "--lora $region --antenna-gain 6 --readings 2" &
    pids+=($!)
done
for pid in "${pids[@]}"; do wait "$pid"; done
