//! A bounded map for keys that arrive from the network.

use std::collections::HashMap;
use std::hash::Hash;

/// Returns the most entries that a hash table holds in `bucket_count` buckets. One more doubles its memory.
pub const fn get_table_capacity(bucket_count: usize) -> usize {
    bucket_count / 8 * 7
}

/// Keeps an entry for one to two generations of at most `CAPACITY` entries.
pub struct RecentMap<K, V, const CAPACITY: usize> {
    /// The present generation and the previous one.
    generations: [HashMap<K, V>; 2],
    /// What the large entries of the present generation count beyond one each.
    extra_count: usize,
    start_ms: u64,
}

impl<K, V, const CAPACITY: usize> Default for RecentMap<K, V, CAPACITY> {
    fn default() -> Self {
        Self {
            generations: Default::default(),
            extra_count: 0,
            start_ms: 0,
        }
    }
}

impl<K: Eq + Hash, V, const CAPACITY: usize> RecentMap<K, V, CAPACITY> {
    pub fn contains_key(&self, key: &K) -> bool {
        (self.generations.iter()).any(|generation| generation.contains_key(key))
    }

    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        (self.generations.iter_mut()).find_map(|generation| generation.get_mut(&key))
    }

    /// Inserts an entry that counts as `1 + extra_count` against `CAPACITY`.
    pub fn insert(&mut self, key: K, value: V, extra_count: usize) -> &mut V {
        if self.generations[0].len() + self.extra_count >= CAPACITY {
            self.start_generation();
        }
        self.extra_count += extra_count;
        let entry = self.generations[0].entry(key);
        entry.insert_entry(value).into_mut()
    }

    /// Moves the entry of `key`, or a default one, to the present generation.
    pub fn refresh_entry(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        let value = (self.generations.iter_mut()).find_map(|generation| generation.remove(&key));
        self.insert(key, value.unwrap_or_default(), 0)
    }

    /// Starts a generation if `period_ms` has passed since this function last did.
    pub fn expire_entries(&mut self, now_ms: u64, period_ms: u64) {
        if now_ms >= self.start_ms + period_ms {
            self.start_ms = now_ms;
            self.start_generation();
        }
    }

    fn start_generation(&mut self) {
        self.generations.swap(0, 1);
        self.generations[0].clear();
        self.extra_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_last_one_to_two_generations_by_count_or_by_time() {
        let mut map = RecentMap::<u8, u8, 3>::default();
        let list_keys = |map: &mut RecentMap<u8, u8, 3>| {
            Vec::from_iter((0..9).filter(|key| map.get_mut(*key).is_some()))
        };
        (0..7).for_each(|key| *map.refresh_entry(key) = key);
        assert_eq!(list_keys(&mut map), [3, 4, 5, 6]);
        map.insert(3, 1, 1);
        assert_eq!(map.get_mut(3), Some(&mut 1));
        map.insert(7, 0, 0);
        assert_eq!(list_keys(&mut map), [3, 6, 7]);
        map.expire_entries(10, 10);
        map.expire_entries(19, 10);
        assert_eq!(list_keys(&mut map), [7]);
        *map.refresh_entry(7) += 1;
        map.expire_entries(20, 10);
        assert_eq!(*map.refresh_entry(7), 1);
    }
}
