//! The choice of each frame's origin, from the timeouts, gap reports and acks of earlier frames.
//! A timeout does not tell whether the origin failed or the radio lost a datagram.
//! See `journal/tail-latency.md`.

use pastnet_protocol::MAX_SLOTS;

use crate::SensorConfig;

/// All sensors of a cell prefer one origin for this long, which makes its batches larger.
pub(crate) const ORIGIN_TURN_MS: u64 = 3_000;
/// From this many consecutive timeouts on, every origin is tried in turn.
const SWEEP_FAILURES: u8 = 4;
/// An origin that is excluded or missing from the last acks ranks as one with this many failures.
const UNRESPONSIVE_SLOT_BIAS: u8 = 4;
const FIRST_BACKOFF_S: u32 = 10;
/// An origin's consecutive failures are counted up to this, so all are equal after a long outage.
const MAX_PENALTY: u8 = 7;

#[derive(Clone, Copy)]
#[repr(Rust, packed)]
pub(crate) struct Router {
    /// Four bits per slot, because the sensor's state is at its size limit.
    failure_counts: u64,
    backoff_s: [u8; MAX_SLOTS],
    /// The slots of the last three valid acks, without their origins, whose own shares always come
    /// first. A dead or slow slot is in none.
    recent_slots: [u16; 3],
    /// The origin of the previous frame, or `u8::MAX` before the first.
    previous_origin: u8,
}

impl Router {
    pub const fn new() -> Self {
        Self {
            failure_counts: 0,
            backoff_s: [0; MAX_SLOTS],
            recent_slots: [u16::MAX; 3],
            previous_origin: u8::MAX,
        }
    }

    /// Counts every backoff down by `elapsed_s`.
    pub fn advance(&mut self, elapsed_s: u8) {
        for backoff_s in &mut self.backoff_s {
            *backoff_s = backoff_s.saturating_sub(elapsed_s);
        }
    }

    /// Chooses the origin of a frame that follows `failure_count` consecutive timeouts. It differs
    /// from the previous frame's.
    pub fn choose_origin(
        &mut self,
        wall_ms: u64,
        failure_count: u8,
        excluded_slots: u16,
        config: &SensorConfig,
    ) -> u8 {
        let slot_count = config.quorum.slot_count();
        let previous_origin = usize::from(self.previous_origin);
        let origin = if failure_count >= SWEEP_FAILURES {
            (previous_origin + 1) % slot_count
        } else {
            let turn = wall_ms / ORIGIN_TURN_MS + u64::from(config.sensor.cell().0);
            let [first, second, third] = self.recent_slots;
            let avoided_slots = !(first | second | third) | excluded_slots;
            let get_rank = |&slot: &usize| {
                let bias = UNRESPONSIVE_SLOT_BIAS * (avoided_slots >> slot & 1) as u8;
                // After its backoff an origin is probed, but not with a retransmission.
                let is_probed = failure_count == 0 && self.backoff_s[slot] == 0;
                let penalty = self.get_failure_count(slot) * u8::from(!is_probed) + bias;
                (slot == previous_origin, penalty.min(MAX_PENALTY), bias)
            };
            let slots =
                (turn..turn + slot_count as u64).map(|step| (step % slot_count as u64) as usize);
            slots.min_by_key(get_rank).unwrap_or(0)
        };
        self.previous_origin = origin as u8;
        self.previous_origin
    }

    fn get_failure_count(&self, slot: usize) -> u8 {
        (self.failure_counts >> (4 * slot)) as u8 & 0x0f
    }

    /// Records that a frame for `origin` was not saved.
    pub fn record_failure(&mut self, origin: u8) {
        let failure_count = self.get_failure_count(origin.into());
        self.backoff_s[usize::from(origin)] = (FIRST_BACKOFF_S << failure_count).min(255) as u8;
        self.failure_counts += u64::from(failure_count < MAX_PENALTY) << (4 * origin);
    }

    /// Clears the failures of `origin`.
    pub fn record_success(&mut self, origin: u8) {
        self.failure_counts &= !(0x0f << (4 * origin));
        self.backoff_s[usize::from(origin)] = 0;
    }

    /// Records a valid ack from `origin` with the shares of `valid_slots`.
    pub fn record_ack(&mut self, origin: u8, valid_slots: u16, config: &SensorConfig) {
        // After an outage the failures say nothing about origins, and would keep each sensor at its
        // own for minutes, in batches of their own.
        if (0..config.quorum.slot_count()).all(|slot| self.get_failure_count(slot) > 1) {
            (self.failure_counts, self.backoff_s) = (0, [0; MAX_SLOTS]);
        }
        self.record_success(origin);
        // The first ack stands for all three, because a sensor that streams gets few. Its origin
        // counts as fast if there are more than `q` shares, because a slow one then omits its own.
        let slots = valid_slots & !(1 << origin);
        let has_spare_share = valid_slots.count_ones() as usize > config.quorum.size();
        let fast_slots = if has_spare_share { valid_slots } else { slots };
        self.recent_slots = match self.recent_slots {
            [u16::MAX, ..] => [slots, fast_slots, fast_slots],
            [first, second, _] => [slots, first, second],
        };
    }
}

#[cfg(test)]
mod tests {
    use pastnet_protocol::{Quorum, SensorId};

    use super::*;

    #[test]
    fn ack_after_failures_of_all_origins_restores_the_common_rotation() {
        let config = SensorConfig::new(SensorId(0), Quorum::default(), 10_000);
        let mut router = Router::new();
        (0..28).for_each(|count| router.record_failure(count % 7));
        router.record_ack(5, 0x7f, &config);
        let origins =
            [0, 1, 2].map(|turn| router.choose_origin(turn * ORIGIN_TURN_MS, 0, 0, &config));
        assert_eq!(origins, [0, 1, 2]);
    }
}
