//! Detects a summary whose as-of time is too early, because its station lies or has a wrong clock.

use pastnet_evidence::Parameters;

/// The as-of time of one slot's summary. The other times are on the reader's monotonic clock.
#[derive(Clone, Copy)]
pub(crate) struct ClockSample {
    pub as_of_ms: u64,
    pub received_at_ms: u64,
}

/// Returns the earliest as-of time that a station with a right clock states for a request that was sent at
/// `requested_at_ms`, or 0 if `samples` do not show it. They are of distinct slots.
pub(crate) fn compute_min_as_of_ms(
    parameters: &Parameters,
    samples: impl Iterator<Item = ClockSample>,
    requested_at_ms: u64,
) -> u64 {
    let mut times_ms = Vec::from_iter(samples.map(|sample| {
        (sample.as_of_ms.saturating_add(requested_at_ms)).saturating_sub(sample.received_at_ms)
    }));
    times_ms.sort_unstable();
    // At most `k` stations state a later time than every honest one.
    let honest_ms = times_ms.into_iter().nth_back(parameters.quorum.k.into());
    (honest_ms.unwrap_or(0)).saturating_sub(2 * parameters.clock_tolerance_ms)
}
