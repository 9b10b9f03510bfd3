//! Uses transparent huge pages only once a station's heap is large.
//!
//! The allocator requests them from its first allocation, so the binary disables them at start-up.
//! They add 12 MB to a station at the normal load, and save a tenth of the CPU time at saturation.
//! See `journal/runtime.md`.

use std::time::{Duration, Instant};

use crate::report::read_memory_bytes;

const MIN_RESIDENT_BYTES: u64 = 64_000_000;
const CHECK_INTERVAL: Duration = Duration::from_secs(3);

/// Allows huge pages when the process has grown to [`MIN_RESIDENT_BYTES`].
pub(crate) struct HugePageSwitch {
    /// `None` once they are allowed.
    next_check_at: Option<Instant>,
}

impl Default for HugePageSwitch {
    fn default() -> Self {
        Self {
            next_check_at: Some(Instant::now()),
        }
    }
}

impl HugePageSwitch {
    pub fn check_memory(&mut self, now: Instant) {
        if self.next_check_at.is_some_and(|time| time <= now) {
            let is_large = read_memory_bytes("VmRSS:") >= MIN_RESIDENT_BYTES;
            self.next_check_at = (!is_large).then_some(now + CHECK_INTERVAL);
            if is_large {
                allow_huge_pages(true);
            }
        }
    }
}

/// Applies to later page faults of the whole process. Only Linux has the setting.
pub fn allow_huge_pages(is_allowed: bool) {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(!is_allowed) {
        tracing::debug!(%error, is_allowed, "cannot configure transparent huge pages");
    }
}
