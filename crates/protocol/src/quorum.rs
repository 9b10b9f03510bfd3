//! The fault parameters of a cell.

use crate::{Error, Result};

/// The largest number of slots in a cell. Slot sets are `u16` bitmaps.
pub const MAX_SLOTS: usize = 16;

/// A cell tolerates `f - 1` unavailable and `k` captured stations.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct Quorum {
    pub f: u8,
    pub k: u8,
}

impl Quorum {
    /// Requires `f >= k + 1` and at most [`MAX_SLOTS`] slots.
    pub const fn new(f: u8, k: u8) -> Result<Self> {
        let quorum = Self { f, k };
        if f > k && quorum.slot_count() <= MAX_SLOTS {
            Ok(quorum)
        } else {
            Err(Error::InvalidQuorum { f, k })
        }
    }

    /// `n = 2f + k - 1`.
    pub const fn slot_count(self) -> usize {
        (2 * self.f as usize + self.k as usize).saturating_sub(1)
    }

    /// `q = f + k`.
    pub const fn size(self) -> usize {
        self.f as usize + self.k as usize
    }
}

impl Default for Quorum {
    fn default() -> Self {
        Self { f: 3, k: 2 }
    }
}
