"""One flash bit that no longer erases must not stop `store_save_state` while other segments work.

The unchanged firmware/state_store.c and C library run on this host, on a 2 MiB NOR model like the W25Q16JV. One bit of
the first record of segment 3 stays 0. With `control`, every bit works.
"""

import subprocess
import sys

from device import SOURCE, build_static_library
from harness import Cluster, check_condition, run_main

DRIVER = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include "flash.h"
#include "state_store.h"

const uint32_t flash_segment_count = 128;
static uint8_t flash[128 * FLASH_SEGMENT_BYTES];
static int has_worn_bit, save_count, erase_count;

void flash_read(uint32_t address, uint32_t *words, size_t length) { memcpy(words, flash + address, length); }

void flash_program(uint32_t address, const uint32_t *words, size_t length) {
    for (size_t offset = 0; offset < length; offset++) flash[address + offset] &= ((const uint8_t *)words)[offset];
}

void flash_erase_segment(uint32_t segment) {
    memset(flash + segment * FLASH_SEGMENT_BYTES, 0xff, FLASH_SEGMENT_BYTES);
    if (has_worn_bit) flash[3 * FLASH_SEGMENT_BYTES + 3] &= 0x7f;
    if (++erase_count > 10000) {
        printf("save %d has erased segment %u 10,000 times, and no other\n", save_count, segment);
        exit(1);
    }
}

int main(int argument_count, char **arguments) {
    static pastnet_sensor sensor;
    has_worn_bit = argument_count == 2;
    for (uint32_t segment = 0; segment < flash_segment_count; segment++) flash_erase_segment(segment);
    FILE *file = fopen(arguments[1], "rb");
    if (store_load_state(&sensor)) return 2;
    store_begin_copy();
    for (int byte; (byte = fgetc(file)) != EOF;) store_append_byte((uint8_t)byte);
    if (!store_commit_copy() || !store_load_state(&sensor)) return 2;
    uint8_t frame[PASTNET_MAX_FRAME_BYTES], relay;
    /* Without a radio the sensor takes readings of unknown time, and erases a time key every 10 s. */
    for (uint64_t now = 0; save_count < 20000; now += 1000) {
        pastnet_value value = {.mantissa = 1};
        if (now >= pastnet_get_next_sample_time(&sensor)) pastnet_take_sample(&sensor, now, &value, 1);
        pastnet_handle_timeout(&sensor, now);
        if (pastnet_needs_persist(&sensor)) erase_count = 0, save_count++, store_save_state(&sensor);
        pastnet_poll_transmit(&sensor, now, frame, &relay);
    }
    printf("%d saves succeeded\n", save_count);
    return 0;
}
"""


def main():
    cluster = Cluster("--stations", 7, "--sensors", 1)
    cluster.run_command("sensor", "--id", "sensor-0", "--export", "sensor.state")
    with open(cluster.get_path("driver.c"), "w") as file:
        file.write(DRIVER)
    subprocess.run(
        [
            "cc",
            "-O1",
            "-o",
            "driver",
            "driver.c",
            f"{SOURCE}/firmware/state_store.c",
            build_static_library(),
            f"-I{SOURCE}/firmware",
            f"-I{SOURCE}/crates/sensor-c/include",
        ],
        cwd=cluster.directory,
        check=True,
    )
    result = subprocess.run(
        ["./driver", "sensor.state", *sys.argv[1:]],
        cwd=cluster.directory,
        capture_output=True,
        text=True,
        timeout=120,
    )
    if result.returncode not in (0, 1):
        raise RuntimeError(f"the driver exited with {result.returncode}")
    check_condition(result.returncode == 0, result.stdout.strip())


run_main(main)
