/* The pastnet sensor state machine. It does no IO, allocates nothing and is not reentrant.
 *
 * Every `now` is milliseconds on a monotonic clock that may start anywhere after a reset. It
 * must keep counting during sleep, and its rate error must stay within `drift_ppm`. After
 * each input (a sample, a datagram, a timeout, pastnet_close_windows) the firmware
 *   1. calls pastnet_save_state if pastnet_needs_persist, makes the result durable, and erases the
 *      previous copy;
 *   2. sends the frames of pastnet_poll_transmit until it returns 0;
 *   3. sleeps until a datagram arrives, pastnet_get_next_timeout or pastnet_get_next_sample_time.
 *
 * Frames are encrypted, unless the state was exported with `--plain-values`. That needs no call and no
 * random number.
 *
 * Pointers must be valid and not NULL unless stated. Only pastnet_load_state accepts a sensor that
 * has not been loaded. */
#ifndef PASTNET_SENSOR_H
#define PASTNET_SENSOR_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define PASTNET_MAX_STATE_BYTES 4096
#define PASTNET_MAX_FRAME_BYTES 1200
#define PASTNET_MAX_REPLY_BYTES 144
#define PASTNET_MAX_CHANNELS 16
/* The time of an event that is not scheduled. */
#define PASTNET_NEVER UINT64_MAX

typedef struct {
    uint64_t opaque[PASTNET_MAX_STATE_BYTES / 8];
} pastnet_sensor;

typedef uint8_t pastnet_status;
enum {
    PASTNET_OK = 0,
    PASTNET_INVALID_ARGUMENT = 1,
    /* The stored state is torn, erased or of another format version. */
    PASTNET_INVALID_STATE = 2,
    /* The sample was skipped in an outage; a later reading reports the count. */
    PASTNET_BUFFER_FULL = 3,
    /* The sensor still waits for its first ack after a reset, or for that of its key proof. */
    PASTNET_SYNCHRONIZING = 4,
    /* The index counter is used up; replace the sensor. */
    PASTNET_EXHAUSTED = 5,
    /* The enclosure was opened and the keys are erased; replace the sensor. */
    PASTNET_TAMPERED = 6,
};

/* The exact value mantissa / 10^scale, with scale at most 38. */
typedef struct {
    int64_t mantissa;
    uint8_t scale;
    bool is_missing;
} pastnet_value;

typedef struct {
    /* The radio's limit. A frame with a single block may exceed it; see pastnet_split_frame. */
    uint16_t max_frame_bytes;
    /* The bound on the rate error of the monotonic clock. */
    uint16_t drift_ppm;
    /* New blocks wait until this many (at least 1) share one frame and one ack. */
    uint8_t min_blocks_per_frame;
    /* Erases time keys right after each scheduled sample instead of waking every 10 s. Leave it
     * off if the firmware calls pastnet_take_reading. */
    bool erases_keys_ahead;
    /* Reserves buffer space for pastnet_report_tamper. */
    bool has_tamper_input;
} pastnet_options;

typedef void (*pastnet_write_callback)(void *context, const uint8_t *bytes, size_t length);
typedef void (*pastnet_ack_callback)(void *context, uint32_t index);

/* Defined by the firmware, on targets without an operating system. Called on an internal error. */
__attribute__((noreturn)) void pastnet_handle_panic(void);

/* Loads a state from `pastnet sensor --export` or pastnet_save_state. Loading a state older than
 * the last saved one forks the sensor, and its readings no longer verify. */
pastnet_status pastnet_load_state(pastnet_sensor *sensor, const uint8_t *bytes, size_t length);
/* Of two stored copies, the one with the larger count is the newer. */
uint64_t pastnet_get_save_count(const pastnet_sensor *sensor);
bool pastnet_needs_persist(const pastnet_sensor *sensor);
/* Passes the state, at most PASTNET_MAX_STATE_BYTES, to `write_bytes` in pieces. `context` may be
 * NULL. The callback must not use `sensor`. */
void pastnet_save_state(pastnet_sensor *sensor, pastnet_write_callback write_bytes, void *context);

/* The options are stored with the state. */
pastnet_status pastnet_set_options(pastnet_sensor *sensor, const pastnet_options *options);

uint32_t pastnet_get_next_index(const pastnet_sensor *sensor);
uint64_t pastnet_get_next_sample_time(const pastnet_sensor *sensor);
/* Takes the scheduled sample, with one value per registered variable. */
pastnet_status pastnet_take_sample(pastnet_sensor *sensor, uint64_t now,
                                   const pastnet_value *values, size_t value_count);
/* Takes an unscheduled reading at the present time. */
pastnet_status pastnet_take_reading(pastnet_sensor *sensor, uint64_t now,
                                    const pastnet_value *values, size_t value_count);

/* Processes any received bytes. Calls `on_acked`, unless it is NULL, for each reading that is now
 * saved. `context` may be NULL. The callback must not use `sensor`. */
void pastnet_handle_datagram(pastnet_sensor *sensor, uint64_t now, const uint8_t *bytes,
                             size_t length, pastnet_ack_callback on_acked, void *context);
uint64_t pastnet_get_next_timeout(const pastnet_sensor *sensor);
void pastnet_handle_timeout(pastnet_sensor *sensor, uint64_t now);
/* Returns the length of the next frame, or 0 if none is due or the state must be saved first.
 * A frame is a broadcast. Firmware that cannot broadcast sends it to the station with the index
 * `relay` in the list that `pastnet sensor --export` prints. */
size_t pastnet_poll_transmit(pastnet_sensor *sensor, uint64_t now,
                             uint8_t frame[PASTNET_MAX_FRAME_BYTES], uint8_t *relay);
/* Calls `send_packet` with the frame, or with its fragments if it exceeds `max_frame_bytes`.
 * `context` may be NULL. */
void pastnet_split_frame(const pastnet_sensor *sensor, const uint8_t *frame, size_t length,
                         pastnet_write_callback send_packet, void *context);

/* Starts a planned shutdown. Stop sampling and keep running until pastnet_is_drained. */
void pastnet_close_windows(pastnet_sensor *sensor, uint64_t now);
bool pastnet_is_drained(const pastnet_sensor *sensor);

/* Call this when the enclosure opens, and save the state at once. It records the event, erases the
 * keys for further readings, and leaves the buffer to be sent. `value_count` is that of a reading.
 * It does nothing in service mode. */
pastnet_status pastnet_report_tamper(pastnet_sensor *sensor, uint64_t now, size_t value_count);
/* Closes the windows and ignores the tamper input for an hour, also across resets, or until
 * pastnet_end_service. Authenticate the technician first: a thief must not be able to cause it. */
void pastnet_start_service(pastnet_sensor *sensor, uint64_t now);
void pastnet_end_service(pastnet_sensor *sensor);

#ifdef __cplusplus
}
#endif

#endif
