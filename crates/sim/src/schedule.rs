//! A queue of items that become due at given times.

use std::collections::BTreeMap;

/// Items due at the same time leave in the order in which they entered.
pub struct Schedule<T> {
    items: BTreeMap<(u64, u64), T>,
    next_sequence: u64,
}

impl<T> Default for Schedule<T> {
    fn default() -> Self {
        Self {
            items: BTreeMap::new(),
            next_sequence: 0,
        }
    }
}

impl<T> Schedule<T> {
    pub fn push(&mut self, due_ms: u64, item: T) {
        self.items.insert((due_ms, self.next_sequence), item);
        self.next_sequence += 1;
    }

    /// Removes the earliest item if it is due at `now_ms`.
    pub fn pop_due(&mut self, now_ms: u64) -> Option<T> {
        self.items
            .first_entry()
            .filter(|entry| entry.key().0 <= now_ms)
            .map(|entry| entry.remove())
    }

    /// Returns the time of the earliest item, or `u64::MAX` if there is none.
    pub fn get_next_due_ms(&self) -> u64 {
        self.items
            .first_key_value()
            .map_or(u64::MAX, |((due_ms, _), _)| *due_ms)
    }
}
