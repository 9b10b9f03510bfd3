//! Rotation over origins or relays, with exponential backoff from those that time out.

const FIRST_BACKOFF_S: u32 = 10;

/// The backoff state of up to `N` targets.
#[derive(Clone, Copy)]
pub(crate) struct Rotation<const N: usize> {
    failure_counts: [u8; N],
    backoff_s: [u8; N],
    /// The target of the previous frame.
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

    /// Chooses one of the first `count` targets, searching cyclically from `start`. In order of
    /// priority it avoids the previous target if `must_change`, a longer backoff, and targets
    /// outside the `preferred` bitmap.
    pub fn choose(&mut self, count: usize, start: usize, preferred: u16, must_change: bool) -> u8 {
        let count = count.min(N);
        let target = (0..count)
            .map(|step| (start + step) % count)
            .min_by_key(|&target| {
                let is_repeated = must_change && target == usize::from(self.previous);
                (
                    is_repeated,
                    self.backoff_s[target],
                    preferred >> target & 1 == 0,
                )
            })
            .unwrap_or(0);
        self.previous = target as u8;
        self.previous
    }

    pub fn record_success(&mut self, target: u8) {
        self.failure_counts[usize::from(target)] = 0;
        self.backoff_s[usize::from(target)] = 0;
    }

    pub fn record_failure(&mut self, target: u8) {
        let failure_count = &mut self.failure_counts[usize::from(target)];
        self.backoff_s[usize::from(target)] = (FIRST_BACKOFF_S << *failure_count).min(255) as u8;
        *failure_count = (*failure_count + 1).min(5);
    }
}
