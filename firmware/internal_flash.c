/* The nRF51822's own flash, which lasts ten years only at sample periods of 3 minutes or more. */
#include "board.h"
#include "flash.h"

/* Defined by link.ld. */
extern volatile uint32_t state_words[];

const uint32_t flash_segment_count = 10;

void flash_read(uint32_t address, uint32_t *words, size_t length) {
    for (size_t word = 0; word < length / 4; word++) words[word] = state_words[address / 4 + word];
}

void flash_program(uint32_t address, const uint32_t *words, size_t length) {
    for (size_t word = 0; word < length / 4; word++) {
        board_write_word(&state_words[address / 4 + word], words[word]);
    }
}

void flash_erase_segment(uint32_t segment) {
    for (uint32_t offset = 0; offset < FLASH_SEGMENT_BYTES; offset += FLASH_PAGE_BYTES) {
        board_erase_page(&state_words[(segment * FLASH_SEGMENT_BYTES + offset) / 4]);
    }
}
