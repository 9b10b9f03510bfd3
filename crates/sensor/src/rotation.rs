//! Rotation over origins or relays, which avoids those that time out.

const FIRST_BACKOFF_S: u32 = 10;
/// Consecutive timeouts are counted up to this.
pub(crate) const MAX_PENALTY: u8 = 7;

/// The consecutive timeouts and the backoff of up to `N` targets.
#[derive(Clone, Copy)]
pub(crate) struct Rotation<const N: usize> {
    failure_counts: [u8; N],
    backoff_s: [u8; N],
    /// The target of the previous frame, or `u8::MAX` before the first.
    pub previous: u8,
}

impl<const N: usize> Rotation<N> {
    pub const fn new() -> Self {
        Self {
            failure_counts: [0; N],
            backoff_s: [0; N],
            previous: u8::MAX,
        }
    }

    /// Counts every backoff down by `elapsed_s`.
    pub fn advance(&mut self, elapsed_s: u8) {
        for backoff_s in &mut self.backoff_s {
            *backoff_s = backoff_s.saturating_sub(elapsed_s);
        }
    }

    /// The consecutive timeouts of `target` plus `bias`, capped so that all targets are equal after
    /// a long outage. With `may_probe` the timeouts count only during the target's backoff, which
    /// detects its recovery at the risk of one more timeout.
    ///
    /// The remaining backoff is no substitute: the target that failed last has the longest, even
    /// if no other works.
    pub fn get_penalty(&self, target: usize, bias: u8, may_probe: bool) -> u8 {
        let is_probed = may_probe && self.backoff_s[target] == 0;
        (self.failure_counts[target] * u8::from(!is_probed) + bias).min(MAX_PENALTY)
    }

    pub fn record_success(&mut self, target: u8) {
        self.failure_counts[usize::from(target)] = 0;
        self.backoff_s[usize::from(target)] = 0;
    }

    pub fn record_failure(&mut self, target: u8) {
        let failure_count = &mut self.failure_counts[usize::from(target)];
        self.backoff_s[usize::from(target)] = (FIRST_BACKOFF_S << *failure_count).min(255) as u8;
        *failure_count = (*failure_count + 1).min(MAX_PENALTY);
    }
}

/// Returns the target below `count` with the least key, the first in cyclic order from `start`.
pub(crate) fn find_best_target<K: Ord>(
    count: usize,
    start: usize,
    get_key: impl Fn(usize) -> K,
) -> u8 {
    let targets = (0..count).map(|step| (start + step) % count);
    targets.min_by_key(|&target| get_key(target)).unwrap_or(0) as u8
}
