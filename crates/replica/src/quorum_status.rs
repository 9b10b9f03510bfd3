//! Whether quorums stand behind an answer, and as of when.

use std::collections::BTreeMap;

use pastnet_client::Page;
use pastnet_client::rows::format_timestamp;
use pastnet_protocol::CellId;

/// The as-of time of each cell of an answer, or `None` if some part of it had no quorum.
#[derive(Clone, Debug, Default)]
pub struct QuorumStatus {
    times_ms: BTreeMap<CellId, Option<u64>>,
    /// Whether a header has stated the times, so that each further part must be complete as of them.
    is_sent: bool,
}

impl QuorumStatus {
    /// Adds a part of the answer with its as-of time, or with `None` if it has no quorum.
    pub fn add_time(&mut self, cell: CellId, as_of_ms: Option<u64>) {
        let earliest_ms = self.times_ms.entry(cell).or_insert(as_of_ms);
        // A quorum that is asked after the header knows all that the header's did, whatever its clocks.
        if !self.is_sent || as_of_ms.is_none() {
            *earliest_ms = as_of_ms.min(*earliest_ms);
        }
    }

    pub fn mark_sent(&mut self) {
        self.is_sent = true;
    }

    /// Returns the time as of which each further part of `cell` must be complete, or 0.
    pub fn get_min_as_of_ms(&self, cell: CellId) -> u64 {
        let sent_ms = self.times_ms.get(&cell).filter(|_| self.is_sent);
        sent_ms.copied().flatten().unwrap_or(0)
    }

    pub fn add_page(&mut self, page: &Page) {
        self.add_time(page.cell, page.has_quorum.then_some(page.as_of_ms));
    }

    pub fn merge(&mut self, other: &Self) {
        (other.list_times()).for_each(|(cell, as_of_ms)| self.add_time(cell, as_of_ms));
    }

    pub fn list_times(&self) -> impl Iterator<Item = (CellId, Option<u64>)> {
        self.times_ms
            .iter()
            .map(|(cell, as_of_ms)| (*cell, *as_of_ms))
    }

    pub fn has_quorum(&self) -> bool {
        self.times_ms.values().all(Option::is_some)
    }

    /// Returns the earliest as-of time of the cells that have a quorum.
    pub fn format_as_of(&self) -> Option<String> {
        (self.times_ms.values().flatten().min().copied()).map(format_timestamp)
    }
}
