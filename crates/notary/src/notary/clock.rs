//! Decides whether a quorum's clocks agree with this station's.

use pastnet_protocol::MAX_SLOTS;

use crate::Now;

/// How long a peer's clock reading remains evidence, in testimony intervals and at least.
const SAMPLE_LIFETIME_INTERVALS: u64 = 6;
const MIN_SAMPLE_LIFETIME_MS: u64 = 30_000;

/// The latest wall time of each peer, paired with this station's monotonic time at its arrival,
/// so that a jump of the local wall clock shows at once.
pub struct ClockSamples {
    samples: [Option<Now>; MAX_SLOTS],
    tolerance_ms: u64,
    lifetime_ms: u64,
    required_peer_count: usize,
}

impl ClockSamples {
    pub fn new(quorum_size: usize, tolerance_ms: u64, testimony_interval_ms: u64) -> Self {
        let lifetime_ms =
            MIN_SAMPLE_LIFETIME_MS.max(SAMPLE_LIFETIME_INTERVALS * testimony_interval_ms);
        Self {
            samples: [None; MAX_SLOTS],
            tolerance_ms,
            lifetime_ms,
            required_peer_count: quorum_size - 1,
        }
    }

    pub fn record(&mut self, slot: u8, peer_wall_ms: u64, now: Now) {
        self.samples[usize::from(slot)] = Some(Now {
            monotonic_ms: now.monotonic_ms,
            wall_ms: peer_wall_ms,
        });
    }

    /// Returns the time since the last sample of `slot`.
    pub fn get_silence_ms(&self, slot: u8, now: Now) -> Option<u64> {
        Some(
            now.monotonic_ms
                .saturating_sub(self.samples[usize::from(slot)]?.monotonic_ms),
        )
    }

    /// Returns how far the clock of `slot` is ahead of this station's.
    pub fn get_offset_ms(&self, slot: u8, now: Now) -> Option<i64> {
        let peer_wall_ms = self.samples[usize::from(slot)]?
            .wall_ms
            .saturating_add(self.get_silence_ms(slot, now)?);
        peer_wall_ms.checked_signed_diff(now.wall_ms)
    }

    /// Returns true if `q` clocks, this station's included, are within the tolerance of it.
    pub fn is_confirmed(&self, now: Now) -> bool {
        let agreeing = (0..MAX_SLOTS as u8).filter(|slot| {
            self.get_silence_ms(*slot, now)
                .is_some_and(|silence_ms| silence_ms <= self.lifetime_ms)
                && self
                    .get_offset_ms(*slot, now)
                    .is_some_and(|offset_ms| offset_ms.unsigned_abs() <= self.tolerance_ms)
        });
        agreeing.count() >= self.required_peer_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn confirmation_needs_a_quorum_and_ends_at_a_jump_or_after_silence() {
        let at = |monotonic_ms, wall_ms| Now {
            monotonic_ms,
            wall_ms,
        };
        let mut clock = ClockSamples::new(5, 2000, 5000);
        for (slot, wall_ms) in [(1, 100_500), (2, 99_000), (3, 101_000), (4, u64::MAX)] {
            clock.record(slot, wall_ms, at(0, 100_000));
        }
        assert!(!clock.is_confirmed(at(0, 100_000)));
        clock.record(5, 100_000, at(0, 100_000));
        assert!(clock.is_confirmed(at(1000, 101_000)));
        assert!(!clock.is_confirmed(at(1000, 3_701_000)));
        assert!(!clock.is_confirmed(at(31_000, 131_000)));
    }
}
