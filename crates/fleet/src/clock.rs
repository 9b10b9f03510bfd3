//! The machine's monotonic clock, in milliseconds.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

/// The monotonic clock of all sensors in this process. It continues across runs.
pub(crate) fn get_now() -> u64 {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    add_duration(0, START.elapsed())
}

/// Saturates at `u64::MAX`, which means never.
pub(crate) fn add_duration(time: u64, duration: Duration) -> u64 {
    time.saturating_add(u64::try_from(duration.as_millis()).unwrap_or(u64::MAX))
}
