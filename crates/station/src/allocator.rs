//! The allocator of every binary that can run a station. See `journal/real-load-cost.md`.
//!
//! mimalloc is faster, and requests huge pages. At the normal load, however, the buffers of all sensors
//! grow through its size classes together, and it holds 5 MB more than the system's allocator.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicU8, Ordering};

use libmimalloc_sys::mi_option_purge_delay;
use mimalloc::MiMalloc;

/// Longer than the time between two seals of a saturated cell, whose buffers would otherwise be
/// returned to the system and zeroed again each time.
const PURGE_DELAY_MS: std::ffi::c_long = 30_000;
const ONLY_MIMALLOC: u8 = 0;
const SYSTEM: u8 = 1;
/// New blocks come from mimalloc, and older ones may be the system's.
const MIMALLOC_AFTER_SYSTEM: u8 = 2;
/// It never returns to [`ONLY_MIMALLOC`].
static MODE: AtomicU8 = AtomicU8::new(ONLY_MIMALLOC);

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

struct Allocator;

/// Selects the allocator of the whole process's later blocks.
pub(crate) fn use_system_allocator(is_used: bool) {
    let mode = if is_used {
        SYSTEM
    } else {
        MIMALLOC_AFTER_SYSTEM
    };
    MODE.store(mode, Ordering::Relaxed);
}

/// Makes mimalloc keep free pages for [`PURGE_DELAY_MS`].
#[allow(unsafe_code, reason = "`mimalloc` has no safe wrapper of its options")]
pub(crate) fn delay_purging() {
    // SAFETY: the function takes no pointer, and a station has one thread.
    unsafe { libmimalloc_sys::mi_option_set(mi_option_purge_delay, PURGE_DELAY_MS) }
}

#[inline]
fn is_system_selected() -> bool {
    MODE.load(Ordering::Relaxed) == SYSTEM
}

#[inline]
#[allow(
    unsafe_code,
    reason = "`mimalloc` has no safe wrapper of this function"
)]
fn is_system_block(block: *mut u8) -> bool {
    // SAFETY: the function accepts any address, and does not read from it.
    MODE.load(Ordering::Relaxed) != ONLY_MIMALLOC
        && !unsafe { libmimalloc_sys::mi_any_heap_contains(block.cast()) }
}

// SAFETY: each block returns to the allocator that it came from, with the caller's guarantees.
#[allow(unsafe_code, reason = "an allocator implements an unsafe trait")]
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match is_system_selected() {
            true => unsafe { System.alloc(layout) },
            false => unsafe { MiMalloc.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match is_system_selected() {
            true => unsafe { System.alloc_zeroed(layout) },
            false => unsafe { MiMalloc.alloc_zeroed(layout) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match is_system_block(block) {
            true => unsafe { System.dealloc(block, layout) },
            false => unsafe { MiMalloc.dealloc(block, layout) },
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        match (is_system_block(block), is_system_selected()) {
            (true, true) => unsafe { System.realloc(block, layout, new_size) },
            (false, false) => unsafe { MiMalloc.realloc(block, layout, new_size) },
            _ => unsafe {
                let moved = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, layout.size().min(new_size));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_of_every_size_move_to_the_selected_allocator_when_they_grow() {
        let mut buffers = [1, 1000, 100_000, 40 << 20].map(|length| vec![7_u8; length]);
        for is_system in [true, true, false, false] {
            use_system_allocator(is_system);
            for buffer in &mut buffers {
                buffer.reserve_exact(buffer.capacity() - buffer.len() + 1);
                assert_eq!(is_system_block(buffer.as_mut_ptr()), is_system);
                assert!(buffer.iter().all(|byte| *byte == 7));
            }
        }
    }
}
