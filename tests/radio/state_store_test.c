/* Runs the firmware's store and SPI driver on a model of a W25Q16JV that loses power at any command,
 * leaving it partly done, whose supply sags so that writes fail silently, or that has worn bits.
 * The sensor library is replaced by states that are easy to find. */
#include <assert.h>
#include <setjmp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "board.h"
#include "flash.h"
#include "state_store.h"

enum { CHIP_BYTES = 2 << 20, SECTOR_BYTES = 4096, PAGE_BYTES = 256, RATED_ERASURES = 100000 };
/* A thousandth of ten years at 10 s. */
enum { WEAR_SAVES = 31558, WEAR_SCALE = 1000 };
#define KEY_MARK 0x5EC2E7u

static uint8_t chip[CHIP_BYTES], command[4 + PAGE_BYTES];
static unsigned erase_counts[CHIP_BYTES / SECTOR_BYTES], command_length;
static bool is_write_enabled;
/* Power fails during the write after this many more. Negative means never. */
static long writes_until_failure = -1;
/* Programming fails silently from the write after this many more. Negative means never. */
static long writes_until_sag = -1;
/* The number of writes for which a sag lasts. */
static long sag_length;
/* Whether programming and erasing have no effect at all during a sag. */
static bool is_sag_total;
/* A bitmap of the segments in which the highest bit of the first word does not erase. */
static uint32_t worn_segments;
static jmp_buf reset;
static size_t state_length;

static uint32_t get_command_address(void) {
    return (uint32_t)command[1] << 16 | (uint32_t)command[2] << 8 | command[3];
}

uint8_t board_transfer_byte(uint8_t byte) {
    unsigned index = command_length++;
    if (index >= 4 && command[0] == 0x03) return chip[get_command_address() + index - 4];
    if (index >= 1 && command[0] == 0x05) return 0;
    assert(index < sizeof command);
    command[index] = byte;
    return 0;
}

/* The bits of one byte that an operation reaches. */
static uint8_t get_reached_bits(bool is_interrupted, int density) {
    return !is_interrupted || rand() % 8 < density ? 0xFF : (uint8_t)rand();
}

void board_select_flash(bool is_selected) {
    unsigned length = command_length;
    command_length = 0;
    if (is_selected || command[0] == 0x03 || command[0] == 0x05) return;
    assert(command[0] == 0x06 || is_write_enabled);
    is_write_enabled = command[0] == 0x06;
    if (is_write_enabled) return;
    bool is_interrupted = writes_until_failure-- == 0;
    writes_until_sag -= writes_until_sag > 0;
    bool is_sagging = writes_until_sag == 0 && sag_length-- > 0;
    if (is_sagging && is_sag_total) return;
    int density = rand() % 9;
    uint32_t address = get_command_address();
    if (command[0] == 0x20) {
        erase_counts[address / SECTOR_BYTES]++;
        for (unsigned offset = 0; offset < SECTOR_BYTES; offset++) {
            chip[address + offset] |= get_reached_bits(is_interrupted, density);
        }
        uint32_t segment = address / FLASH_SEGMENT_BYTES;
        if (segment < 32 && worn_segments >> segment & 1) {
            chip[segment * FLASH_SEGMENT_BYTES + 3] &= 0x7F;
        }
        assert(erase_counts[address / SECTOR_BYTES] <= RATED_ERASURES);
    } else {
        assert(command[0] == 0x02);
        for (unsigned index = 4; index < length; index++) {
            uint32_t target = address - address % PAGE_BYTES + (address + index - 4) % PAGE_BYTES;
            uint8_t reached_bits = get_reached_bits(is_interrupted || is_sagging, density);
            chip[target] &= command[index] | (uint8_t)~reached_bits;
        }
    }
    if (is_interrupted) longjmp(reset, 1);
}

/* A state is one 8-byte key, which holds the save count, repeated. */
static uint64_t get_key(uint64_t save_count) { return (uint64_t)KEY_MARK << 40 | save_count; }

uint64_t pastnet_get_save_count(const pastnet_sensor *sensor) { return sensor->opaque[0]; }

void pastnet_save_state(pastnet_sensor *sensor, pastnet_write_callback write, void *context) {
    uint64_t key = get_key(++sensor->opaque[0]);
    for (size_t offset = 0; offset < state_length; offset++) {
        write(context, (uint8_t *)&key + offset % 8, 1);
    }
}

pastnet_status pastnet_load_state(pastnet_sensor *sensor, const uint8_t *bytes, size_t length) {
    uint64_t key;
    if (length < 16 || memcmp(bytes, bytes + 8, length - 8) != 0) return PASTNET_INVALID_STATE;
    memcpy(&key, bytes, 8);
    sensor->opaque[0] = key & UINT32_MAX;
    return key == get_key(sensor->opaque[0]) ? PASTNET_OK : PASTNET_INVALID_STATE;
}

static void assert_only_key_in_flash(uint64_t save_count) {
    for (size_t offset = 0; offset + 8 <= CHIP_BYTES; offset += 4) {
        uint64_t key;
        memcpy(&key, chip + offset, 8);
        assert(key >> 40 != KEY_MARK || key == get_key(save_count));
    }
}

static pastnet_sensor sensor;

static void provision_sensor(uint8_t initial_byte) {
    memset(chip, initial_byte, sizeof chip);
    assert(!store_load_state(&sensor));
    sensor.opaque[0] = 0;
    store_save_state(&sensor);
}

static void test_power_failures(void) {
    static uint64_t saved_count;
    static int failure_count;
    state_length = 1100;
    provision_sensor(0);
    saved_count = 1;
    failure_count = 0;
    setjmp(reset);
    bool is_last_run = ++failure_count > 4000;
    /* Half of the failures hit the recovery from the previous one. */
    writes_until_failure = is_last_run ? -1 : rand() % (rand() % 2 ? 60 : 1500);
    assert(store_load_state(&sensor));
    assert(sensor.opaque[0] > saved_count);
    assert_only_key_in_flash(sensor.opaque[0]);
    for (int save = 1; !is_last_run; save++) {
        saved_count = sensor.opaque[0];
        state_length = 1100 + (size_t)rand() % (PASTNET_MAX_STATE_BYTES - 1099);
        store_save_state(&sensor);
        if (save == 1 + failure_count % 8) assert_only_key_in_flash(sensor.opaque[0]);
    }
}

/* The supply sags during a save, and then recovers or fails. No completed save may be lost. */
static void test_sagging_supply(void) {
    static uint64_t saved_count;
    static int round;
    state_length = 1100;
    provision_sensor(0xFF);
    for (round = 0; round < 2000; round++) {
        for (int save = 0; save < round % 14; save++) store_save_state(&sensor);
        saved_count = sensor.opaque[0];
        writes_until_sag = rand() % 30;
        sag_length = 1 + rand() % 40;
        writes_until_failure = round % 2 ? -1 : rand() % 100;
        if (setjmp(reset) == 0) {
            store_save_state(&sensor);
            saved_count = sensor.opaque[0];
        }
        writes_until_sag = writes_until_failure = -1;
        assert(store_load_state(&sensor));
        assert(sensor.opaque[0] > saved_count);
        assert_only_key_in_flash(sensor.opaque[0]);
    }
}

/* The first save after a sag must leave no earlier key, without a reset. */
static void test_failed_key_erasure(void) {
    state_length = 1100;
    provision_sensor(0xFF);
    is_sag_total = true;
    for (int round = 0; round < 500; round++) {
        for (int save = 0; save < round % 14; save++) store_save_state(&sensor);
        writes_until_sag = rand() % 30;
        sag_length = 1 + rand() % 400;
        store_save_state(&sensor);
        writes_until_sag = -1;
        store_save_state(&sensor);
        assert_only_key_in_flash(sensor.opaque[0]);
    }
    is_sag_total = false;
}

static void test_wear(size_t length) {
    state_length = length;
    provision_sensor(0xFF);
    memset(erase_counts, 0, sizeof erase_counts);
    for (int save = 0; save < WEAR_SAVES; save++) store_save_state(&sensor);
    unsigned max_count = 0;
    for (size_t sector = 0; sector < CHIP_BYTES / SECTOR_BYTES; sector++) {
        if (erase_counts[sector] > max_count) max_count = erase_counts[sector];
    }
    printf("%zu-byte states: %u erasures of a sector in ten years\n", length, max_count * WEAR_SCALE);
    assert(max_count * WEAR_SCALE <= RATED_ERASURES);
}

int main(void) {
    test_power_failures();
    test_sagging_supply();
    test_failed_key_erasure();
    worn_segments = 0x10F0008;
    test_power_failures();
    worn_segments = 0;
    test_wear(1350);
    test_wear(3800);
}
