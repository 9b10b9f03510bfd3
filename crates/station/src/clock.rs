//! The source of a station's time.

use std::time::{Instant, SystemTime};

use pastnet_notary::Now;

/// Supplies the time that the runtime passes to the station logic.
pub trait Clock {
    /// Reads both clocks. The monotonic one must advance at the rate of real time.
    fn get_now(&self) -> Now;
}

/// The operating system's clocks.
#[derive(Clone, Copy, Debug)]
pub struct SystemClock {
    origin: Instant,
}

impl Default for SystemClock {
    fn default() -> Self {
        Self {
            origin: Instant::now(),
        }
    }
}

impl Clock for SystemClock {
    fn get_now(&self) -> Now {
        let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now {
            monotonic_ms: self.origin.elapsed().as_millis() as u64,
            wall_ms: wall_time.as_millis() as u64,
        }
    }
}
