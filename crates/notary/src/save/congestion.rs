//! An origin's limit on the frame bytes that fewer than `q` slots have answered. More would only
//! lengthen the peers' queues, until batches time out and heartbeats starve. See `journal/overload.md`.

const MAX_UNANSWERED_BYTES: usize = 1 << 20;
/// The limit once an unanswered batch has queued for [`CONGESTION_DELAY_MS`].
pub const MAX_CONGESTED_BYTES: usize = 64 << 10;
pub const CONGESTION_DELAY_MS: u64 = 700;
/// The limit then grows again by a quarter of each batch that queued for at most this time.
const PROMPT_DELAY_MS: u64 = 100;
/// The shortest delay of the last two such periods is the backhaul's own, and the rest is queueing.
const BASE_DELAY_PERIOD_MS: u64 = 300_000;

#[derive(Default)]
pub struct CongestionLimit {
    /// The limit is [`MAX_UNANSWERED_BYTES`] minus this.
    reduction_bytes: usize,
    /// The shortest delay in the previous and in the present period. It is 0 before the first.
    min_delays_ms: [u64; 2],
    period_end_ms: u64,
}

impl CongestionLimit {
    /// Returns the limit in bytes, given the age of the oldest unanswered batch.
    pub fn update_limit(&mut self, oldest_age_ms: u64) -> usize {
        if oldest_age_ms >= self.get_base_delay_ms() + CONGESTION_DELAY_MS {
            self.reduction_bytes = MAX_UNANSWERED_BYTES - MAX_CONGESTED_BYTES;
        }
        MAX_UNANSWERED_BYTES - self.reduction_bytes
    }

    /// Records that a quorum has answered a batch of `batch_bytes` after `delay_ms`.
    pub fn record_answer(&mut self, batch_bytes: usize, delay_ms: u64, now_ms: u64) {
        if now_ms >= self.period_end_ms {
            self.period_end_ms = now_ms + BASE_DELAY_PERIOD_MS;
            self.min_delays_ms = [self.min_delays_ms[1], delay_ms];
        }
        self.min_delays_ms[1] = self.min_delays_ms[1].min(delay_ms);
        if delay_ms <= self.get_base_delay_ms() + PROMPT_DELAY_MS {
            self.reduction_bytes = self.reduction_bytes.saturating_sub(batch_bytes / 4);
        }
    }

    fn get_base_delay_ms(&self) -> u64 {
        self.min_delays_ms[0].min(self.min_delays_ms[1])
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// Answers one batch per second after `delay_ms`, and returns the final limit.
    fn answer_batches(limit: &mut CongestionLimit, seconds: Range<u64>, delay_ms: u64) -> usize {
        for second in seconds {
            limit.update_limit(delay_ms);
            limit.record_answer(256 << 10, delay_ms, second * 1000);
        }
        limit.update_limit(0)
    }

    #[test]
    fn limit_recovers_on_a_backhaul_that_has_become_slow() {
        for round_trip_ms in [300, 1000] {
            let mut limit = CongestionLimit::default();
            answer_batches(&mut limit, 0..600, 10);
            assert_eq!(limit.update_limit(2000), MAX_CONGESTED_BYTES);
            let limit_bytes = answer_batches(&mut limit, 600..1200, round_trip_ms);
            assert_eq!(limit_bytes, MAX_UNANSWERED_BYTES);
            assert_eq!(limit.update_limit(2000), MAX_CONGESTED_BYTES);
        }
    }

    #[test]
    fn limit_stays_low_while_batches_queue() {
        let mut limit = CongestionLimit::default();
        limit.update_limit(2000);
        for start_s in (0..3000).step_by(20) {
            let limit_bytes = answer_batches(&mut limit, start_s..start_s + 20, 300);
            assert_eq!(limit_bytes, MAX_CONGESTED_BYTES);
            limit.record_answer(0, 10, (start_s + 19) * 1000);
        }
    }
}
