/* The sensor state in two flash copies. A new state goes to the unused copy, and the previous one
 * is erased afterwards, so a reset at any instruction leaves one intact state. */
#ifndef STATE_STORE_H
#define STATE_STORE_H

#include "pastnet_sensor.h"

/* Loads the newest intact copy. Returns false if there is none. */
bool store_load_state(pastnet_sensor *sensor);
void store_save_state(pastnet_sensor *sensor);

/* The steps of store_save_state, for a state that arrives byte by byte. Bytes beyond
 * PASTNET_MAX_STATE_BYTES are dropped. */
void store_begin_copy(void);
void store_append_byte(uint8_t byte);
void store_commit_copy(void);

#endif
