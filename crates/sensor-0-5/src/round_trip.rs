//! The retransmission timeout, from measured round trips as in RFC 6298. Every frame that asks for
//! an ack is unique, so the late ack of a retransmitted one is a valid sample too.

/// Covers a save over satellite links.
const INITIAL_TIMEOUT_MS: u32 = 4_000;
const MIN_TIMEOUT_MS: u32 = 500;
const MAX_TIMEOUT_MS: u32 = 30_000;
/// Limits what a station gains by delaying acks.
const MAX_SAMPLE_MS: u64 = 15_000;
/// One sample says nothing about the wait for the origin's batch window, which is up to 1 s.
const MIN_INITIAL_VARIATION_MS: u32 = 300;
const MARGIN_MS: u32 = 200;

#[derive(Clone, Copy)]
pub(crate) struct RoundTrip {
    /// 0 before the first sample.
    smoothed_ms: u16,
    variation_ms: u16,
}

impl RoundTrip {
    pub const UNKNOWN: Self = Self {
        smoothed_ms: 0,
        variation_ms: 0,
    };

    pub fn record_sample(&mut self, round_trip_ms: u64) {
        let sample_ms = round_trip_ms.clamp(1, MAX_SAMPLE_MS) as u32;
        let (smoothed_ms, variation_ms) = match u32::from(self.smoothed_ms) {
            0 => (sample_ms, (sample_ms / 2).max(MIN_INITIAL_VARIATION_MS)),
            smoothed_ms => (
                (3 * smoothed_ms + sample_ms) / 4,
                (3 * u32::from(self.variation_ms) + smoothed_ms.abs_diff(sample_ms)) / 4,
            ),
        };
        (self.smoothed_ms, self.variation_ms) = (smoothed_ms as u16, variation_ms as u16);
    }

    /// The timeout before any backoff. It allows a second round trip, because a backhaul packet
    /// that TCP must repeat costs one. If `is_lossy`, a late ack is more likely lost than delayed.
    pub fn get_timeout_ms(self, is_lossy: bool) -> u32 {
        let deviation_ms = u32::from(self.variation_ms) * if is_lossy { 2 } else { 4 };
        match u32::from(self.smoothed_ms) {
            0 => INITIAL_TIMEOUT_MS,
            smoothed_ms => (smoothed_ms + smoothed_ms.max(deviation_ms) + MARGIN_MS)
                .clamp(MIN_TIMEOUT_MS, MAX_TIMEOUT_MS),
        }
    }
}
