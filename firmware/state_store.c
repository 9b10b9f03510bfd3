#include "state_store.h"

#include "board.h"

#define ERASED_WORD UINT32_MAX
#define PAGE_WORDS (FLASH_PAGE_BYTES / 4)
#define COPY_WORDS (PASTNET_MAX_STATE_BYTES / 4 + PAGE_WORDS)

/* Defined by link.ld. Each copy is a length, which is written last, and the state. */
extern volatile uint32_t state_copies[2][COPY_WORDS];

static unsigned current_copy;
static uint32_t written_length;
static uint32_t pending_word;

/* Skips erased pages, so a short state wears only the pages that it occupies. */
static void erase_copy(unsigned copy) {
    for (unsigned word = 0; word < COPY_WORDS; word++) {
        if (state_copies[copy][word] != ERASED_WORD) {
            board_erase_page(&state_copies[copy][word - word % PAGE_WORDS]);
        }
    }
}

static bool load_copy(pastnet_sensor *sensor, unsigned copy) {
    uint32_t length = state_copies[copy][0];
    const uint8_t *bytes = (const uint8_t *)&state_copies[copy][1];
    return length <= PASTNET_MAX_STATE_BYTES &&
           pastnet_load_state(sensor, bytes, length) == PASTNET_OK;
}

bool store_load_state(pastnet_sensor *sensor) {
    uint64_t save_counts[2];
    for (unsigned copy = 0; copy < 2; copy++) {
        save_counts[copy] = load_copy(sensor, copy) ? pastnet_get_save_count(sensor) : 0;
    }
    current_copy = save_counts[1] > save_counts[0];
    return load_copy(sensor, current_copy);
}

void store_begin_copy(void) {
    erase_copy(!current_copy);
    written_length = 0;
    pending_word = 0;
}

static void write_pending_word(void) {
    board_write_word(&state_copies[!current_copy][(written_length + 3) / 4], pending_word);
    pending_word = 0;
}

void store_append_byte(uint8_t byte) {
    if (written_length == PASTNET_MAX_STATE_BYTES) return;
    pending_word |= (uint32_t)byte << 8 * (written_length++ % 4);
    if (written_length % 4 == 0) write_pending_word();
}

void store_commit_copy(void) {
    if (written_length % 4 != 0) write_pending_word();
    board_write_word(&state_copies[!current_copy][0], written_length);
    erase_copy(current_copy);
    current_copy = !current_copy;
}

static void append_bytes(void *context, const uint8_t *bytes, size_t length) {
    (void)context;
    while (length-- > 0) store_append_byte(*bytes++);
}

void store_save_state(pastnet_sensor *sensor) {
    store_begin_copy();
    pastnet_save_state(sensor, append_bytes, NULL);
    store_commit_copy();
}
