/* States are appended to the current segment. A record is a header, which is programmed last, and
 * the state. Once both read back, the previous state is programmed to zeros, or its segment is erased
 * if the new record began another one. A segment whose first record does not read back is skipped.
 * A reset, or a write that fails, can leave keys in another segment, which a sweep then destroys. */
#include "state_store.h"

#include "flash.h"

#define HEADER_BYTES 4u
#define CHUNK_WORDS 16u
#define CHUNK_BYTES (4u * CHUNK_WORDS)
/* Limits the energy spent on a segment that can be neither erased nor programmed. */
#define MAX_SWEEP_ATTEMPTS 16u

typedef struct {
    uint32_t segment;
    uint32_t offset;
    /* Of the state. 0 means no record. */
    uint32_t length;
} record;

static record current, pending;
/* Whether the current segment may hold an interrupted record after the current one. */
static bool is_segment_closed;
/* Whether every word of the pending record has read back correctly so far. */
static bool is_pending_intact;
/* The segments after the current one that have failed since the last commit. */
static uint32_t failed_segment_count;
/* While this is positive, a segment other than the current one may hold keys. */
static uint32_t remaining_sweep_count;
static uint32_t chunk[CHUNK_WORDS];

static uint32_t round_up_to_word(uint32_t length) { return (length + 3) & ~3u; }

static uint32_t encode_header(uint32_t length) { return length | ~length << 16; }

static uint32_t get_state_address(record state) {
    return state.segment * FLASH_SEGMENT_BYTES + state.offset + HEADER_BYTES;
}

static uint32_t get_end_offset(record state) {
    return state.offset + HEADER_BYTES + round_up_to_word(state.length);
}

static uint32_t get_later_segment(uint32_t distance) {
    return (current.segment + distance) % flash_segment_count;
}

/* Volatile, so that the compiler keeps the stores to memory that is not read again. */
static void clear_words(volatile uint32_t *words, size_t count) {
    while (count-- > 0) *words++ = 0;
}

static record find_last_record(uint32_t segment) {
    record last = {segment, 0, 0};
    for (uint32_t offset = 0; offset < FLASH_SEGMENT_BYTES; offset = get_end_offset(last)) {
        uint32_t header;
        flash_read(segment * FLASH_SEGMENT_BYTES + offset, &header, HEADER_BYTES);
        record next = {segment, offset, header & 0xFFFF};
        if (header != encode_header(next.length) || next.length > PASTNET_MAX_STATE_BYTES ||
            get_end_offset(next) > FLASH_SEGMENT_BYTES) {
            break;
        }
        last = next;
    }
    return last;
}

static __attribute__((noinline)) bool load_record(pastnet_sensor *sensor, record state) {
    uint32_t words[PASTNET_MAX_STATE_BYTES / 4];
    if (state.length == 0) return false;
    flash_read(get_state_address(state), words, round_up_to_word(state.length));
    bool is_loaded = pastnet_load_state(sensor, (uint8_t *)words, state.length) == PASTNET_OK;
    clear_words(words, sizeof words / 4);
    return is_loaded;
}

/* Whether each word of the `length` bytes at `address` equals `expected_word`. */
static bool is_range_filled(uint32_t address, uint32_t length, uint32_t expected_word) {
    bool is_filled = true;
    for (uint32_t offset = 0; offset < length && is_filled; offset += CHUNK_BYTES) {
        uint32_t chunk_length = length - offset < CHUNK_BYTES ? length - offset : CHUNK_BYTES;
        flash_read(address + offset, chunk, chunk_length);
        for (uint32_t word = 0; word < chunk_length / 4; word++) {
            is_filled &= chunk[word] == expected_word;
        }
    }
    clear_words(chunk, CHUNK_WORDS);
    return is_filled;
}

static bool is_segment_filled(uint32_t segment, uint32_t expected_word) {
    return is_range_filled(segment * FLASH_SEGMENT_BYTES, FLASH_SEGMENT_BYTES, expected_word);
}

/* Programs the `length` bytes at `address` to zeros. Returns whether they read back as such. */
static bool zero_range(uint32_t address, uint32_t length) {
    clear_words(chunk, CHUNK_WORDS);
    for (uint32_t offset = 0; offset < length; offset += CHUNK_BYTES) {
        uint32_t chunk_length = length - offset < CHUNK_BYTES ? length - offset : CHUNK_BYTES;
        flash_program(address + offset, chunk, chunk_length);
    }
    return is_range_filled(address, length, 0);
}

/* Erases `segment`, or zeroes it if a bit does not erase. Returns whether either reads back. */
static bool destroy_segment(uint32_t segment) {
    flash_erase_segment(segment);
    return is_segment_filled(segment, UINT32_MAX) ||
           zero_range(segment * FLASH_SEGMENT_BYTES, FLASH_SEGMENT_BYTES);
}

/* Destroys the data in all segments but the current one. */
static void sweep_segments(void) {
    bool is_complete = true;
    for (uint32_t distance = 1; distance < flash_segment_count; distance++) {
        uint32_t segment = get_later_segment(distance);
        is_complete &= is_segment_filled(segment, UINT32_MAX) || is_segment_filled(segment, 0) ||
                       destroy_segment(segment);
    }
    remaining_sweep_count = is_complete ? 0 : remaining_sweep_count - 1;
}

bool store_load_state(pastnet_sensor *sensor) {
    uint64_t save_count = 0;
    current = (record){0, 0, 0};
    is_segment_closed = true;
    remaining_sweep_count = MAX_SWEEP_ATTEMPTS;
    for (uint32_t segment = 0; segment < flash_segment_count; segment++) {
        record last = find_last_record(segment);
        if (load_record(sensor, last) && pastnet_get_save_count(sensor) >= save_count) {
            save_count = pastnet_get_save_count(sensor);
            current = last;
        }
    }
    if (!load_record(sensor, current)) return false;
    /* An interrupted erasure can read as complete, so these are erased without a check. */
    flash_erase_segment(get_later_segment(flash_segment_count - 1));
    flash_erase_segment(get_later_segment(1));
    store_save_state(sensor);
    return true;
}

void store_begin_copy(void) {
    pending = (record){current.segment, get_end_offset(current), 0};
    if (is_segment_closed ||
        pending.offset + HEADER_BYTES + PASTNET_MAX_STATE_BYTES > FLASH_SEGMENT_BYTES) {
        pending = (record){get_later_segment(1 + failed_segment_count), 0, 0};
        if (!is_segment_filled(pending.segment, UINT32_MAX)) flash_erase_segment(pending.segment);
    }
    clear_words(chunk, CHUNK_WORDS);
    is_pending_intact = true;
}

/* Programs at most CHUNK_BYTES of the pending record and reads them back, unless it is damaged. */
static void program_and_verify(uint32_t address, const uint32_t *words, uint32_t length) {
    uint32_t stored_words[CHUNK_WORDS];
    if (!is_pending_intact) return;
    flash_program(address, words, length);
    flash_read(address, stored_words, length);
    for (uint32_t word = 0; word < length / 4; word++) {
        is_pending_intact &= stored_words[word] == words[word];
    }
    clear_words(stored_words, CHUNK_WORDS);
}

/* Programs the `length` bytes in `chunk`, which end the pending state so far. */
static void program_chunk(uint32_t length) {
    uint32_t address = get_state_address(pending) + pending.length - length;
    program_and_verify(address, chunk, round_up_to_word(length));
    clear_words(chunk, CHUNK_WORDS);
}

void store_append_byte(uint8_t byte) {
    if (pending.length == PASTNET_MAX_STATE_BYTES) return;
    ((uint8_t *)chunk)[pending.length++ % CHUNK_BYTES] = byte;
    if (pending.length % CHUNK_BYTES == 0) program_chunk(CHUNK_BYTES);
}

bool store_commit_copy(void) {
    program_chunk(pending.length % CHUNK_BYTES);
    uint32_t header = encode_header(pending.length);
    program_and_verify(get_state_address(pending) - HEADER_BYTES, &header, HEADER_BYTES);
    is_segment_closed = !is_pending_intact;
    bool is_new_segment = pending.segment != current.segment;
    if (!is_pending_intact) {
        if (is_new_segment) {
            if (!destroy_segment(pending.segment)) remaining_sweep_count = MAX_SWEEP_ATTEMPTS;
            failed_segment_count = (failed_segment_count + 1) % (flash_segment_count - 1);
        }
        return false;
    }
    record previous = current;
    current = pending;
    failed_segment_count = 0;
    if (!is_new_segment) {
        is_segment_closed =
            !zero_range(get_state_address(previous), round_up_to_word(previous.length));
    } else if (!destroy_segment(previous.segment)) {
        remaining_sweep_count = MAX_SWEEP_ATTEMPTS;
    }
    if (remaining_sweep_count > 0) sweep_segments();
    return true;
}

static void append_bytes(void *context, const uint8_t *bytes, size_t length) {
    (void)context;
    while (length-- > 0) store_append_byte(*bytes++);
}

void store_save_state(pastnet_sensor *sensor) {
    /* A closed segment may still hold the previous state. The next copy erases that segment. */
    do {
        store_begin_copy();
        pastnet_save_state(sensor, append_bytes, NULL);
    } while (!store_commit_copy() || is_segment_closed);
}
