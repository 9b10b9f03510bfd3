//! Keeps a concentrator's airtime in one band within its duty cycle, and saves unused airtime for bursts.
//! See `journal/withheld-and-lost-replies.md`.

use pastnet_protocol::lora::DutyCycle;

/// The time in which an empty bucket fills. An hour's limit is 75 minutes of the sustained rate, so
/// the bucket may hold 15. One of them allows for the delay between scheduling and transmission.
const REFILL_MS: u64 = 840_000;
/// The part of the bucket that only urgent packets may use.
const RESERVE_MS: u64 = 90_000;

/// A token bucket with the rate of a sensor's [`DutyCycle`]. It is deeper, because a station knows the
/// length of a packet before it admits it, and so needs no reserve for the longest one.
#[derive(Clone, Copy)]
pub struct AirtimeBudget {
    limit_permille: u16,
    /// The time at which the bucket is full again.
    full_at_ms: u64,
}

impl AirtimeBudget {
    /// Admits nothing.
    pub const DISABLED: Self = Self::new(0, 0);

    /// Starts half full, because the airtime before a restart is unknown.
    pub const fn new(now_ms: u64, limit_permille: u16) -> Self {
        Self {
            limit_permille,
            full_at_ms: now_ms + REFILL_MS / 2,
        }
    }

    /// Returns whether the bucket is at least half full, so that an optional packet delays no other.
    pub fn has_spare_airtime(self, now_ms: u64) -> bool {
        self.limit_permille > 0 && self.full_at_ms <= now_ms + REFILL_MS / 2
    }

    /// Returns the budget that is left after a packet of `airtime_us`, or `None` if it does not fit.
    pub fn deduct_airtime(self, now_ms: u64, airtime_us: u64, is_urgent: bool) -> Option<Self> {
        let rate = u64::from(self.limit_permille) * DutyCycle::SUSTAINED_PERCENT;
        let cost_ms = (rate > 0).then(|| (airtime_us * 100).div_ceil(rate))?;
        let full_at_ms = self.full_at_ms.max(now_ms) + cost_ms;
        let reserve_ms = if is_urgent { 0 } else { RESERVE_MS };
        (full_at_ms + reserve_ms <= now_ms + REFILL_MS).then_some(Self { full_at_ms, ..self })
    }
}
