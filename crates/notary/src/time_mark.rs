//! The high-water mark of a station's confirmed time, against which its wall clock is checked.

use pastnet_evidence::KEY_PERIOD_MS;
use pastnet_storage::FileSystem;
use pastnet_storage::key_files::{read_time_file, write_time_file};

use crate::clock::DRIFT_DIVISOR;
use crate::{Now, Result};

const FILE_NAME: &str = "time-mark";
/// The most by which the saved mark differs from the present one.
const SAVE_INTERVAL_MS: u64 = 60_000;
/// How far a plausible wall clock may be ahead. All stations of a cell can share one wrong time
/// source, so their agreement does not justify a larger step: key evolution is irreversible, and
/// sensors adopt the time in an ack.
const MAX_FORWARD_STEP_MS: u64 = 7 * 86_400_000;
/// How far a plausible wall clock may be behind: one key period, also after a restart.
const MAX_BACKWARD_STEP_MS: u64 = KEY_PERIOD_MS - SAVE_INTERVAL_MS;

/// It advances with the monotonic clock. A plausible step back does not lower it, so such steps add up.
pub(crate) struct TimeMark {
    base: Now,
    saved_ms: u64,
}

impl TimeMark {
    /// Starts at the mark saved in `keys`, or at `earliest` if that is later.
    pub fn open(keys: &dyn FileSystem, earliest: Now) -> Result<Self> {
        let saved_ms = read_time_file(keys, FILE_NAME)?.unwrap_or(0);
        let wall_ms = saved_ms.max(earliest.wall_ms);
        Ok(Self {
            base: Now {
                wall_ms,
                ..earliest
            },
            saved_ms: wall_ms,
        })
    }

    /// Runs slow by one part in [`DRIFT_DIVISOR`], so that a fast monotonic clock gains no lead.
    fn get_time_ms(&self, now: Now) -> u64 {
        let elapsed_ms = now.monotonic_ms - self.base.monotonic_ms;
        (self.base.wall_ms).saturating_add(elapsed_ms - elapsed_ms / DRIFT_DIVISOR)
    }

    /// Returns true if a quorum's agreement is enough to accept the wall clock. `trusted_time_ms` is
    /// a lower bound on the true time.
    pub fn is_clock_plausible(&self, now: Now, trusted_time_ms: u64) -> bool {
        let time_ms = self.get_time_ms(now).max(trusted_time_ms);
        (time_ms.saturating_sub(MAX_BACKWARD_STEP_MS)..=time_ms.saturating_add(MAX_FORWARD_STEP_MS))
            .contains(&now.wall_ms)
    }

    /// Raises the mark to the confirmed time `now`. Lowers it only unless `was_plausible`, when peers or
    /// an operator have overruled it.
    pub fn record_confirmation(&mut self, now: Now, was_plausible: bool) {
        if !was_plausible || now.wall_ms >= self.get_time_ms(now) {
            self.base = now;
        }
    }

    /// Writes the mark to `keys` if it has moved by [`SAVE_INTERVAL_MS`].
    pub fn save_if_due(&mut self, keys: &dyn FileSystem, now: Now) -> Result<()> {
        let time_ms = self.get_time_ms(now);
        if time_ms.abs_diff(self.saved_ms) >= SAVE_INTERVAL_MS {
            write_time_file(keys, FILE_NAME, time_ms)?;
            self.saved_ms = time_ms;
        }
        Ok(())
    }
}
