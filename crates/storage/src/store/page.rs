//! Keeps the earliest leaves of one sensor that fit a budget, in whatever order they are found.

use std::collections::BTreeMap;

/// Holds every inserted leaf that starts before `until_ms`.
pub(super) struct PageBuilder<T> {
    from_ms: u64,
    until_ms: u64,
    budget_bytes: usize,
    cost_bytes: usize,
    /// By first timestamp, or `from_ms` if that is later: the leaves, and their total cost.
    groups: BTreeMap<u64, (Vec<T>, usize)>,
}

impl<T> PageBuilder<T> {
    pub fn new(from_ms: u64, to_ms: u64, budget_bytes: usize) -> Self {
        Self {
            from_ms,
            until_ms: to_ms,
            budget_bytes,
            cost_bytes: 0,
            groups: BTreeMap::new(),
        }
    }

    /// Adds a leaf that starts at `first_ms`, and drops the latest ones while the others spend the budget.
    pub fn insert(&mut self, first_ms: u64, cost_bytes: usize, item: T) {
        if first_ms >= self.until_ms {
            return;
        }
        let (items, group_bytes) = self.groups.entry(first_ms.max(self.from_ms)).or_default();
        items.push(item);
        *group_bytes += cost_bytes;
        self.cost_bytes += cost_bytes;
        while self.groups.len() > 1
            && let Some((&last_ms, (_, last_bytes))) = self.groups.last_key_value()
            && self.cost_bytes - last_bytes >= self.budget_bytes
        {
            self.truncate(last_ms);
        }
    }

    /// Ends the page at `until_ms`, unless it ends earlier.
    pub fn truncate(&mut self, until_ms: u64) {
        self.until_ms = self.until_ms.min(until_ms);
        let dropped = self.groups.split_off(&self.until_ms);
        self.cost_bytes -= dropped.values().map(|(_, bytes)| bytes).sum::<usize>();
    }

    /// Returns the leaves and the end of the page.
    pub fn finish(self) -> (Vec<T>, u64) {
        let items = self.groups.into_values().flat_map(|(items, _)| items);
        (items.collect(), self.until_ms)
    }
}
