//! Sets of 32-bit numbers, as runs.

use std::ops::RangeInclusive;

use pastnet_evidence::push_varint;
use pastnet_protocol::bytes::ByteReader;

/// Keeps an entry with two sets below the 65,535 bytes that a bundle allows.
pub(crate) const MAX_RUN_COUNT: usize = 4096;

/// A set of sensor numbers or days. One that needs more than 4,096 runs is widened to a single run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NumberSet {
    /// The first and last number of each run. They ascend, and no two are adjacent.
    runs: Vec<(u32, u32)>,
}

impl NumberSet {
    /// Returns the union of `ranges`.
    pub fn from_ranges(ranges: impl IntoIterator<Item = RangeInclusive<u32>>) -> Self {
        let ranges = ranges.into_iter().filter(|range| !range.is_empty());
        let mut runs = Vec::from_iter(ranges.map(RangeInclusive::into_inner));
        runs.sort_unstable();
        runs.dedup_by(|next, run| {
            let is_joined = next.0 <= run.1.saturating_add(1);
            if is_joined {
                run.1 = run.1.max(next.1);
            }
            is_joined
        });
        if runs.len() > MAX_RUN_COUNT {
            runs = vec![(runs[0].0, runs[runs.len() - 1].1)];
        }
        Self { runs }
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn contains(&self, number: u32) -> bool {
        self.overlaps(number..=number)
    }

    /// Returns whether the set has a number in `range`.
    pub fn overlaps(&self, range: RangeInclusive<u32>) -> bool {
        let index = self.runs.partition_point(|run| run.1 < *range.start());
        (self.runs.get(index)).is_some_and(|run| run.0 <= *range.end())
    }

    /// Iterates over the runs in ascending order.
    pub fn list_runs(&self) -> impl Iterator<Item = RangeInclusive<u32>> {
        self.runs.iter().map(|run| run.0..=run.1)
    }

    pub(crate) fn encode(&self, bytes: &mut Vec<u8>) {
        push_varint(bytes, self.runs.len() as u64);
        let mut least = 0;
        for &(first, last) in &self.runs {
            push_varint(bytes, u64::from(first) - least);
            push_varint(bytes, u64::from(last - first));
            least = u64::from(last) + 2;
        }
    }

    pub(crate) fn decode(reader: &mut ByteReader<'_>) -> Option<Self> {
        let count = (reader.read_varint().ok()).filter(|count| *count <= MAX_RUN_COUNT)?;
        let (mut runs, mut least) = (Vec::with_capacity(count), Some(0u32));
        for _ in 0..count {
            let first = least?.checked_add(reader.read_varint().ok()?)?;
            let last = first.checked_add(reader.read_varint().ok()?)?;
            runs.push((first, last));
            least = last.checked_add(2);
        }
        Some(Self { runs })
    }
}

impl FromIterator<u32> for NumberSet {
    fn from_iter<I: IntoIterator<Item = u32>>(numbers: I) -> Self {
        Self::from_ranges(numbers.into_iter().map(|number| number..=number))
    }
}
