//! Which readings of one sensor a run has counted as acked.

use rangemap::RangeSet;

/// A sensor can report an index twice: once for its block, and once for a retained run.
/// It allocates nothing while the indices are consecutive.
pub(crate) struct AckedIndices {
    /// The index of the run's first reading.
    first_index: u32,
    /// One more than the highest acked index from `first_index` on.
    end_index: u32,
    /// The indices from `first_index` to `end_index` without an ack.
    missing_indices: RangeSet<u32>,
    earlier_indices: RangeSet<u32>,
}

/// Whose reading an ack is for.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum AckKind {
    ThisRun,
    EarlierRun,
    Duplicate,
}

impl AckedIndices {
    pub fn new(first_index: u32) -> Self {
        Self {
            first_index,
            end_index: first_index,
            missing_indices: RangeSet::new(),
            earlier_indices: RangeSet::new(),
        }
    }

    pub fn insert(&mut self, index: u32) -> AckKind {
        if index >= self.end_index {
            if index > self.end_index {
                self.missing_indices.insert(self.end_index..index);
            }
            self.end_index = index + 1;
            AckKind::ThisRun
        } else if self.missing_indices.contains(&index) {
            self.missing_indices.remove(index..index + 1);
            AckKind::ThisRun
        } else if index < self.first_index && !self.earlier_indices.contains(&index) {
            self.earlier_indices.insert(index..index + 1);
            AckKind::EarlierRun
        } else {
            AckKind::Duplicate
        }
    }
}

#[cfg(test)]
mod tests {
    use super::AckKind::*;
    use super::*;

    #[test]
    fn each_index_counts_once_for_the_run_that_took_it() {
        let mut indices = AckedIndices::new(10);
        assert_eq!(
            [8, 10, 13, 11, 9].map(|index| indices.insert(index)),
            [EarlierRun, ThisRun, ThisRun, ThisRun, EarlierRun]
        );
        for index in [8, 9, 10, 11, 13] {
            assert_eq!(indices.insert(index), Duplicate, "index {index}");
        }
        assert_eq!(indices.insert(12), ThisRun);
    }
}
