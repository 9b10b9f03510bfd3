/* An example sensor whose radio is a serial line to bridge.py.
 *
 * Messages are SLIP frames (RFC 1055) that start with a type byte. */
#include "board.h"
#include "pastnet_sensor.h"
#include "state_store.h"

enum {
    /* To the bridge. */
    MESSAGE_FRAME = 'F',         /* a packet to broadcast */
    MESSAGE_STATE_REQUEST = 'P', /* the flash holds no state */
    MESSAGE_ACKED = 'A',         /* a 32-bit index */
    MESSAGE_DRAINED = 'D',       /* the stack bytes used, 32 bits */
    MESSAGE_PANIC = '!',
    /* From the bridge. */
    MESSAGE_REPLY = 'R',
    MESSAGE_STATE = 'S',
    MESSAGE_SHUT_DOWN = 'Q',
};
enum { SLIP_END = 0xC0, SLIP_ESCAPE = 0xDB, SLIP_ESCAPED_END = 0xDC, SLIP_ESCAPED_ESCAPE = 0xDD };
enum { END_OF_MESSAGE = -1, NO_INPUT = -2 };

static pastnet_sensor sensor;
static bool is_shutting_down;

static void send_message(uint8_t type, const void *body, size_t length) {
    board_write_byte(SLIP_END);
    board_write_byte(type);
    for (const uint8_t *byte = body; length > 0; length--, byte++) {
        if (*byte == SLIP_END || *byte == SLIP_ESCAPE) {
            board_write_byte(SLIP_ESCAPE);
            board_write_byte(*byte == SLIP_END ? SLIP_ESCAPED_END : SLIP_ESCAPED_ESCAPE);
        } else {
            board_write_byte(*byte);
        }
    }
    board_write_byte(SLIP_END);
}

/* Returns the next message byte, END_OF_MESSAGE or NO_INPUT. */
static int read_symbol(void) {
    static bool is_escaped;
    uint8_t byte;
    while (board_read_byte(&byte)) {
        bool was_escaped = is_escaped;
        is_escaped = byte == SLIP_ESCAPE;
        if (byte == SLIP_END) return END_OF_MESSAGE;
        if (was_escaped) return byte == SLIP_ESCAPED_END ? SLIP_END : SLIP_ESCAPE;
        if (!is_escaped) return byte;
    }
    return NO_INPUT;
}

static int wait_for_symbol(void) {
    int symbol;
    while ((symbol = read_symbol()) == NO_INPUT) board_sleep_until(PASTNET_NEVER);
    return symbol;
}

void pastnet_handle_panic(void) {
    send_message(MESSAGE_PANIC, NULL, 0);
    board_reset();
}

/* The factory step: copies the exported state from the serial line to flash. */
static void receive_state(void) {
    send_message(MESSAGE_STATE_REQUEST, NULL, 0);
    while (wait_for_symbol() != MESSAGE_STATE) {}
    store_begin_copy();
    for (int symbol; (symbol = wait_for_symbol()) != END_OF_MESSAGE;) {
        store_append_byte((uint8_t)symbol);
    }
    /* After a failure the caller finds no state, and asks again. */
    (void)store_commit_copy();
}

static void report_ack(void *context, uint32_t index) {
    (void)context;
    send_message(MESSAGE_ACKED, &index, sizeof index);
}

static void receive_messages(void) {
    static uint8_t message[1 + PASTNET_MAX_REPLY_BYTES];
    static size_t length;
    for (int symbol; (symbol = read_symbol()) != NO_INPUT;) {
        if (symbol != END_OF_MESSAGE) {
            if (length < sizeof message) message[length++] = (uint8_t)symbol;
            continue;
        }
        if (length > 0 && message[0] == MESSAGE_REPLY) {
            pastnet_handle_datagram(&sensor, board_get_time_ms(), message + 1, length - 1,
                                    report_ack, NULL);
        } else if (length == 1 && message[0] == MESSAGE_SHUT_DOWN) {
            is_shutting_down = true;
            pastnet_close_windows(&sensor, board_get_time_ms());
        }
        length = 0;
    }
}

/* Replace this with the probe's driver. The ramp lets a test recompute every value. */
static pastnet_value read_probe(void) {
    return (pastnet_value){.mantissa = 1000 + pastnet_get_next_index(&sensor) % 1000, .scale = 2};
}

/* Replace this with the radio's driver. */
static void send_packet(void *context, const uint8_t *packet, size_t length) {
    (void)context;
    send_message(MESSAGE_FRAME, packet, length);
}

static void persist_and_transmit(void) {
    static uint8_t frame[PASTNET_MAX_FRAME_BYTES];
    uint8_t unused_relay;
    size_t length;
    do {
        if (pastnet_needs_persist(&sensor)) store_save_state(&sensor);
        length = pastnet_poll_transmit(&sensor, board_get_time_ms(), frame, &unused_relay);
        if (length > 0) pastnet_split_frame(&sensor, frame, length, send_packet, NULL);
    } while (length > 0);
}

static uint64_t get_next_sample_time(void) {
    return is_shutting_down ? PASTNET_NEVER : pastnet_get_next_sample_time(&sensor);
}

int main(void) {
    static const pastnet_options OPTIONS = {
        .max_frame_bytes = 51, /* fits every LoRa data rate */
        .drift_ppm = 100,
        .min_blocks_per_frame = 1,
        .erases_keys_ahead = true,
    };
    board_initialize();
    while (!store_load_state(&sensor)) receive_state();
    if (pastnet_set_options(&sensor, &OPTIONS) != PASTNET_OK) pastnet_handle_panic();

    while (!is_shutting_down || !pastnet_is_drained(&sensor)) {
        uint64_t timeout = pastnet_get_next_timeout(&sensor);
        uint64_t sample_time = get_next_sample_time();
        board_sleep_until(timeout < sample_time ? timeout : sample_time);
        receive_messages();
        uint64_t now = board_get_time_ms();
        if (now >= get_next_sample_time()) {
            pastnet_value value = read_probe();
            /* The only possible failure is a full buffer, which a later reading reports. */
            pastnet_take_sample(&sensor, now, &value, 1);
        }
        pastnet_handle_timeout(&sensor, now);
        persist_and_transmit();
    }
    store_save_state(&sensor);
    uint32_t stack_bytes = board_get_stack_bytes();
    send_message(MESSAGE_DRAINED, &stack_bytes, sizeof stack_bytes);
    for (;;) wait_for_symbol();
}
