//! Finds the readings that a page's summaries may lack only because they were signed too early.

use pastnet_evidence::{Reading, Verdict};

use crate::page_check::CheckedPage;

/// By this long after the receipt of a reading, the stations have certified those before it.
pub const CERTIFICATION_DELAY_MS: u64 = 60_000;

/// Follows the certified readings of one sensor across its pages.
#[derive(Default)]
pub(super) struct SkippedIndexFinder {
    /// The last certified index, and the earliest as-of time of its page and of the later ones.
    last: Option<(u32, u64)>,
}

impl SkippedIndexFinder {
    /// Returns the first certified reading of `page` if an earlier page may lack its predecessor.
    pub fn add_page<'a>(&mut self, page: &'a CheckedPage) -> Option<&'a Reading> {
        let mut certified = (page.readings.iter()).filter(|reading| {
            reading.is_certified()
                && !matches!(
                    reading.verdict,
                    Verdict::Conflict | Verdict::NotariesCompromised
                )
        });
        let Some(first) = certified.next() else {
            self.last = (self.last).map(|(index, as_of_ms)| (index, as_of_ms.min(page.as_of_ms)));
            return None;
        };
        let last_index = certified.next_back().unwrap_or(first).index;
        let (index, as_of_ms) = self.last.replace((last_index, page.as_of_ms))?;
        let settled_ms = u64::from(first.received_at_s?) * 1000 + CERTIFICATION_DELAY_MS;
        (first.index.saturating_sub(index) > 1 && as_of_ms < settled_ms).then_some(first)
    }
}
