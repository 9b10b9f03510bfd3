//! Uses transparent huge pages only once a station's heap is large.
//!
//! The allocator requests them from its first allocation, so the binary disables them at start-up.
//! They add 12 MB to a station at the normal load, and save a tenth of the CPU time at saturation.
//! See `journal/runtime.md`.

use std::time::{Duration, Instant};

use crate::report::{read_cpu_seconds, read_memory_bytes};

const MIN_RESIDENT_BYTES: u64 = 64_000_000;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The CPU time between two reads of the resident size, which would be 1% of an idle station's work.
const CHECK_CPU_SECONDS: f64 = 0.2;

/// Allows huge pages when the process has grown to [`MIN_RESIDENT_BYTES`].
pub(crate) struct HugePageSwitch {
    /// `None` once they are allowed.
    next_check_at: Option<Instant>,
    next_check_cpu_seconds: f64,
}

impl Default for HugePageSwitch {
    fn default() -> Self {
        Self {
            next_check_at: Some(Instant::now()),
            next_check_cpu_seconds: 0.0,
        }
    }
}

impl HugePageSwitch {
    pub fn check_memory(&mut self, now: Instant) {
        if self.next_check_at.is_some_and(|time| time <= now) {
            self.next_check_at = Some(now + CHECK_INTERVAL);
            let cpu_seconds = read_cpu_seconds();
            if cpu_seconds < self.next_check_cpu_seconds {
                return;
            }
            self.next_check_cpu_seconds = cpu_seconds + CHECK_CPU_SECONDS;
            if read_memory_bytes("VmRSS:") >= MIN_RESIDENT_BYTES {
                self.next_check_at = None;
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
