//! Delays that may be infinite, their percentiles, and timeliness over the course of a run.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Serialize, Serializer};

/// The deadline for a reading's verification, from the time it was taken.
pub(super) const VERIFICATION_DEADLINE: Delay = Delay(60_000);

/// A delay in milliseconds. [`Delay::NEVER`] is `null` in JSON.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Delay(pub u64);

impl Delay {
    /// The delay of an event that did not occur.
    pub const NEVER: Self = Self(u64::MAX);

    /// Returns [`Delay::NEVER`] if `end_ms` is `u64::MAX`.
    pub(super) fn between(start_ms: u64, end_ms: u64) -> Self {
        match end_ms {
            u64::MAX => Self::NEVER,
            _ => Self(end_ms.saturating_sub(start_ms)),
        }
    }
}

impl Serialize for Delay {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (*self != Self::NEVER)
            .then_some(self.0)
            .serialize(serializer)
    }
}

impl fmt::Display for Delay {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::NEVER => write!(formatter, "never"),
            Self(delay_ms) => write!(formatter, "{:.3} s", delay_ms as f64 / 1000.0),
        }
    }
}

/// Nearest-rank percentiles of a latency; all zero without samples.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50_ms: Delay,
    pub p99_ms: Delay,
    pub p999_ms: Delay,
    pub max_ms: Delay,
}

impl Percentiles {
    pub(super) fn from_samples(mut samples: Vec<Delay>) -> Self {
        samples.sort_unstable();
        let get_rank = |per_mille: usize| {
            let rank = (samples.len() * per_mille).div_ceil(1000);
            rank.checked_sub(1).map_or(Delay(0), |index| samples[index])
        };
        Self {
            p50_ms: get_rank(500),
            p99_ms: get_rank(990),
            p999_ms: get_rank(999),
            max_ms: get_rank(1000),
        }
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "p50 {}, p99 {}, p99.9 {}, max {}",
            self.p50_ms, self.p99_ms, self.p999_ms, self.max_ms
        )
    }
}

/// The honest samples of one second.
#[derive(Clone, Debug, Default, PartialEq)]
struct Second {
    sample_count: u64,
    late_count: u64,
    /// When the last of its readings was first seen verified.
    last_seen_ms: u64,
}

/// The honest samples by the Unix second in which they were taken or skipped.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Timeliness(BTreeMap<u64, Second>);

impl Timeliness {
    /// `seen_ms` is `None` for a skipped sample, and `u64::MAX` for a reading that never verified.
    pub(super) fn add_sample(&mut self, sampled_ms: u64, seen_ms: Option<u64>) {
        let second = self.0.entry(sampled_ms / 1000).or_default();
        let delay = Delay::between(sampled_ms, seen_ms.unwrap_or(u64::MAX));
        second.sample_count += 1;
        second.late_count += u64::from(delay > VERIFICATION_DEADLINE);
        second.last_seen_ms = second.last_seen_ms.max(seen_ms.unwrap_or(0));
    }

    /// Counts the samples of the seconds from that of `from_ms` to before that of `to_ms`.
    pub fn count_samples(&self, from_ms: u64, to_ms: u64) -> u64 {
        let seconds = self.0.range(from_ms.min(to_ms) / 1000..to_ms / 1000);
        seconds.map(|(_, second)| second.sample_count).sum()
    }

    /// Returns how long after `time_ms` the last reading taken before it was first seen verified.
    pub fn get_backlog_delay(&self, time_ms: u64) -> Delay {
        let seconds = self.0.range(..time_ms.div_ceil(1000));
        let last_ms = seconds.map(|(_, second)| second.last_seen_ms).max();
        Delay::between(time_ms, last_ms.unwrap_or(0))
    }

    /// Returns the time after `time_ms` from which 99.9% of the samples of every minute, whatever
    /// second it starts at, are seen verified within 60 s.
    pub fn get_recovery_delay(&self, time_ms: u64) -> Delay {
        let first_s = time_ms / 1000;
        let Some((end_s, _)) = self.0.range(first_s..).next_back() else {
            return Delay::NEVER;
        };
        let is_late = |start_s: &u64| {
            let seconds = || {
                self.0
                    .range(*start_s..start_s + 60)
                    .map(|(_, second)| second)
            };
            seconds().map(|second| second.late_count).sum::<u64>() * 1000
                > seconds().map(|second| second.sample_count).sum()
        };
        let last_start_s = end_s.saturating_sub(59).max(first_s);
        match (first_s..=last_start_s).rfind(is_late) {
            None => Delay(0),
            Some(start_s) if start_s == last_start_s => Delay::NEVER,
            Some(start_s) => Delay::between(time_ms, (start_s + 1) * 1000),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recovery_ends_after_the_last_minute_with_late_or_skipped_samples() {
        for (late_s, seen_ms, backlog, recovery) in [
            (50, Some(200_000), Delay(100_000), Delay(0)),
            (50, Some(u64::MAX), Delay::NEVER, Delay(0)),
            (130, None, Delay(59_000), Delay(31_000)),
            (280, Some(340_001), Delay(59_000), Delay::NEVER),
        ] {
            let mut timeliness = Timeliness::default();
            for sampled_ms in (0..300_000).step_by(1000) {
                timeliness.add_sample(sampled_ms, Some(sampled_ms + 60_000));
            }
            timeliness.add_sample(late_s * 1000, seen_ms);
            assert_eq!(timeliness.get_backlog_delay(100_000), backlog);
            assert_eq!(timeliness.get_recovery_delay(100_000), recovery);
        }
    }
}
