/* The sensor state in a ring of NOR flash segments, which all wear equally. The previous state is
 * destroyed once the new one has been read back, so a reset at any instruction or a failed write
 * leaves one intact. */
#ifndef STATE_STORE_H
#define STATE_STORE_H

#include "pastnet_sensor.h"

/* Loads the newest intact state and destroys all others. Returns false if there is none. Call it
 * first after each reset. */
bool store_load_state(pastnet_sensor *sensor);
/* Repeats the write, in successive segments, until it reads back correctly, because no frame may be
 * sent before that. */
void store_save_state(pastnet_sensor *sensor);

/* The steps of store_save_state, for a state that arrives byte by byte. Bytes beyond
 * PASTNET_MAX_STATE_BYTES are dropped. */
void store_begin_copy(void);
void store_append_byte(uint8_t byte);
/* Returns false, and keeps the previous state, if the copy does not read back correctly. */
bool store_commit_copy(void);

#endif
