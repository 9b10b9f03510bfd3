//! Uses mimalloc and transparent huge pages only once a station's heap is large, or is about to be.
//!
//! mimalloc requests huge pages from its first allocation, so the binary disables them at start-up.
//! They add 12 MB to a station at the normal load, and save a tenth of the CPU time at saturation.
//! See `journal/runtime.md`.

use std::time::{Duration, Instant};

use crate::allocator::{delay_purging, use_system_allocator};
use crate::report::{read_cpu_seconds, read_memory_bytes};

const MIN_RESIDENT_BYTES: u64 = 64_000_000;
/// Fresh frames per [`CHECK_INTERVAL`] at which the heap reaches that size within seconds: 40 times the
/// normal load. The pages that were touched before the switch stay small.
const MIN_FRAME_BYTES: u64 = 256 << 10;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The CPU time between two reads of the resident size, which would be 1% of an idle station's work.
const CHECK_CPU_SECONDS: f64 = 0.2;

/// Switches to both at [`MIN_RESIDENT_BYTES`] or [`MIN_FRAME_BYTES`].
pub(crate) struct HugePageSwitch {
    /// `None` once they are allowed.
    next_check_at: Option<Instant>,
    next_check_cpu_seconds: f64,
    /// The counter of frame bytes at the last check.
    checked_frame_bytes: u64,
}

impl Default for HugePageSwitch {
    fn default() -> Self {
        Self {
            next_check_at: Some(Instant::now()),
            next_check_cpu_seconds: 0.0,
            checked_frame_bytes: 0,
        }
    }
}

impl HugePageSwitch {
    /// `frame_bytes` counts all bytes from the radio and of fresh saves. A member that hears few sensors
    /// still stores the frames of its whole cell.
    pub fn check_load(&mut self, now: Instant, frame_bytes: u64) {
        if self.next_check_at.is_some() && self.poll_high_load(now, frame_bytes) {
            self.next_check_at = None;
            allow_huge_pages(true);
            use_system_allocator(false);
            delay_purging();
        }
    }

    fn poll_high_load(&mut self, now: Instant, frame_bytes: u64) -> bool {
        if self.next_check_at > Some(now) {
            return frame_bytes - self.checked_frame_bytes >= MIN_FRAME_BYTES;
        }
        (self.next_check_at, self.checked_frame_bytes) = (Some(now + CHECK_INTERVAL), frame_bytes);
        let cpu_seconds = read_cpu_seconds();
        if cpu_seconds < self.next_check_cpu_seconds {
            return false;
        }
        self.next_check_cpu_seconds = cpu_seconds + CHECK_CPU_SECONDS;
        read_memory_bytes("VmRSS:") >= MIN_RESIDENT_BYTES
    }
}

/// Applies to later page faults of the whole process. Only Linux has the setting.
pub fn allow_huge_pages(is_allowed: bool) {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(!is_allowed) {
        tracing::debug!(%error, is_allowed, "cannot configure transparent huge pages");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frame_input_counts_only_within_one_interval() {
        let mut switch = HugePageSwitch {
            next_check_cpu_seconds: f64::INFINITY,
            ..HugePageSwitch::default()
        };
        let (mut now, mut frame_bytes) = (Instant::now(), 0);
        for _ in 0..3 {
            now += CHECK_INTERVAL;
            assert!(!switch.poll_high_load(now, frame_bytes));
            frame_bytes += MIN_FRAME_BYTES - 1;
            assert!(!switch.poll_high_load(now, frame_bytes));
        }
        assert!(switch.poll_high_load(now, frame_bytes + 1));
    }
}
