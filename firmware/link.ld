/* nRF51822 with 256 KiB of flash and 16 KiB of RAM. The last 160 KiB of flash hold the state. */
MEMORY {
    FLASH (rx) : ORIGIN = 0x00000000, LENGTH = 96K
    STATE (r) : ORIGIN = 96K, LENGTH = 160K
    RAM (rw) : ORIGIN = 0x20000000, LENGTH = 16K
}

ENTRY(handle_reset)

SECTIONS {
    .text : { KEEP(*(.vectors)) *(.text*) *(.rodata*) . = ALIGN(4); } > FLASH
    .data : { data_start = .; *(.data*) . = ALIGN(4); data_end = .; } > RAM AT > FLASH
    .bss : { *(.bss*) *(COMMON) . = ALIGN(4); bss_end = .; } > RAM
    /DISCARD/ : { *(.ARM.exidx*) *(.ARM.extab*) }
}

data_image = LOADADDR(.data);
state_words = ORIGIN(STATE);
stack_top = ORIGIN(RAM) + LENGTH(RAM);
