//! The calendar of closed months, which have month checkpoints and packs.

use std::ops::Range;

use pastnet_evidence::Registry;

pub(crate) const DAY_MS: u64 = 86_400_000;
/// Months start at the multiples of this in Unix time.
pub(crate) const MONTH_MS: u64 = 30 * DAY_MS;
/// A month closes this long after its end, when the backlog of an outage has been sealed.
const CLOSING_DELAY_MS: u64 = 7 * DAY_MS;

/// The closed months of a deployment. The first one also has all time before the deployment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ClosedMonths {
    first_end_ms: u64,
    /// The end of the last one, or 0 if there is none.
    pub end_ms: u64,
}

/// Returns the time of the first record that the root key has signed.
pub(crate) fn find_creation_ms(registry: &Registry) -> u64 {
    let records = (registry.list_records()).filter(|it| registry.is_root_key(it.get_signer()));
    (records.map(|record| record.get_issued_at_ms()).min()).unwrap_or(u64::MAX)
}

impl ClosedMonths {
    pub fn new(created_ms: u64, now_ms: u64) -> Self {
        let first_end_ms = (created_ms / MONTH_MS + 1).saturating_mul(MONTH_MS);
        let end_ms = now_ms.saturating_sub(CLOSING_DELAY_MS) / MONTH_MS * MONTH_MS;
        match first_end_ms <= end_ms {
            true => Self {
                first_end_ms,
                end_ms,
            },
            false => Self::default(),
        }
    }

    /// Returns a time before which the deployment did not exist.
    pub fn get_start_ms(self) -> u64 {
        self.first_end_ms.saturating_sub(MONTH_MS)
    }

    /// Returns the months, newest first.
    pub fn list_ranges_ms(self) -> Vec<Range<u64>> {
        let ends_ms = (self.first_end_ms / MONTH_MS).max(1)..=self.end_ms / MONTH_MS;
        let get_range_ms = |end_ms| match end_ms == self.first_end_ms {
            true => 0..end_ms,
            false => end_ms - MONTH_MS..end_ms,
        };
        ends_ms
            .rev()
            .map(|number| get_range_ms(number * MONTH_MS))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn month_closes_after_the_delay_and_the_first_starts_at_0() {
        let list_months = |now_ms| ClosedMonths::new(5 * MONTH_MS + 1, now_ms).list_ranges_ms();
        assert_eq!(list_months(6 * MONTH_MS + CLOSING_DELAY_MS - 1), []);
        assert_eq!(
            list_months(7 * MONTH_MS + CLOSING_DELAY_MS),
            [6 * MONTH_MS..7 * MONTH_MS, 0..6 * MONTH_MS]
        );
    }
}
