//! Reduces any number of values to the buckets of a plot, in bounded memory.

use std::collections::BTreeMap;

/// The extent in time and value of some points.
#[derive(Clone, Copy, Debug)]
pub struct Extent<P = ()> {
    pub first_ms: u64,
    pub last_ms: u64,
    pub minimum: f64,
    pub maximum: f64,
    /// The first point with `minimum`, and the last with `maximum`.
    pub points: [P; 2],
}

impl<P: Copy> Extent<P> {
    pub fn new(time_ms: u64, value: f64, point: P) -> Self {
        Self {
            first_ms: time_ms,
            last_ms: time_ms,
            minimum: value,
            maximum: value,
            points: [point; 2],
        }
    }

    pub fn merge(self, later: Self) -> Self {
        let (is_lower, is_higher) = (later.minimum < self.minimum, later.maximum >= self.maximum);
        Self {
            first_ms: self.first_ms.min(later.first_ms),
            last_ms: self.last_ms.max(later.last_ms),
            minimum: self.minimum.min(later.minimum),
            maximum: self.maximum.max(later.maximum),
            points: [
                if is_lower { later } else { self }.points[0],
                if is_higher { later } else { self }.points[1],
            ],
        }
    }
}

/// One extent for each time bucket and `K`. The buckets double in width whenever there are more than
/// `MAX_COUNT` extents, so they fit the data without knowing their range. The reports of released
/// exhibits depend on the exact result.
#[derive(Debug)]
pub struct Buckets<K, P, const MAX_COUNT: usize> {
    /// A bucket is `2^width_bits` milliseconds wide.
    width_bits: u32,
    extents: BTreeMap<(u64, K), Extent<P>>,
}

impl<K, P, const MAX_COUNT: usize> Default for Buckets<K, P, MAX_COUNT> {
    fn default() -> Self {
        Self {
            width_bits: 0,
            extents: BTreeMap::new(),
        }
    }
}

impl<K: Copy + Ord, P: Copy, const MAX_COUNT: usize> Buckets<K, P, MAX_COUNT> {
    pub fn add_extent(&mut self, key: K, extent: Extent<P>) {
        let key = (extent.first_ms >> self.width_bits, key);
        match self.extents.last_entry().filter(|last| *last.key() == key) {
            Some(mut last) => *last.get_mut() = last.get().merge(extent),
            None => {
                (self.extents.entry(key))
                    .and_modify(|known| *known = known.merge(extent))
                    .or_insert(extent);
            }
        }
        if self.extents.len() > MAX_COUNT && self.width_bits + 1 < u64::BITS {
            self.width_bits += 1;
            for ((_, key), extent) in std::mem::take(&mut self.extents) {
                self.add_extent(key, extent);
            }
        }
    }

    /// Iterates over the extents, by bucket and then by key.
    pub fn list_buckets(&self) -> impl Iterator<Item = (K, Extent<P>)> {
        (self.extents.iter()).map(|((_, key), extent)| (*key, *extent))
    }
}
