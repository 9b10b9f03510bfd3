/* NOR flash for the state: programming only clears bits, and erasing sets a whole segment. */
#ifndef FLASH_H
#define FLASH_H

#include <stddef.h>
#include <stdint.h>

#define FLASH_SEGMENT_BYTES 16384u

/* At least 3. */
extern const uint32_t flash_segment_count;

/* Addresses count from the first segment. They and the lengths are multiples of 4. The store
 * programs each word at most twice between erasures, unless an erasure fails. */
void flash_read(uint32_t address, uint32_t *words, size_t length);
void flash_program(uint32_t address, const uint32_t *words, size_t length);
void flash_erase_segment(uint32_t segment);

#endif
