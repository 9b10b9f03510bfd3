//! Sets of the slots of one cell.

use std::ops::{BitAnd, BitOr, Sub};

use pastnet_protocol::MAX_SLOTS;

/// A set of slots, each below [`MAX_SLOTS`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SlotSet(u16);

impl SlotSet {
    pub const EMPTY: Self = Self(0);

    pub fn from_bits(bits: u16) -> Self {
        Self(bits)
    }

    /// Returns the bitmap in which slot 0 is the lowest bit.
    pub fn bits(self) -> u16 {
        self.0
    }

    #[inline]
    pub fn contains(self, slot: u8) -> bool {
        self.0 >> slot & 1 == 1
    }

    #[inline]
    pub fn insert(&mut self, slot: u8) {
        assert!(usize::from(slot) < MAX_SLOTS, "slot {slot} is out of range");
        self.0 |= 1 << slot;
    }

    pub fn remove(&mut self, slot: u8) {
        self.0 &= !(1 << slot);
    }

    /// Returns this set and `slot`.
    #[inline]
    pub fn with(mut self, slot: u8) -> Self {
        self.insert(slot);
        self
    }

    pub fn is_empty(self) -> bool {
        self == Self::EMPTY
    }

    /// Baseline x86-64 has no instruction that counts bits, so this uses a table.
    #[inline(always)]
    pub fn len(self) -> usize {
        const BIT_COUNTS: [u8; 256] = {
            let mut counts = [0; 256];
            let mut byte = 0;
            while byte < counts.len() {
                counts[byte] = byte.count_ones() as u8;
                byte += 1;
            }
            counts
        };
        let [low, high] = self.0.to_le_bytes().map(usize::from);
        usize::from(BIT_COUNTS[low] + BIT_COUNTS[high])
    }

    /// Iterates over the slots in ascending order.
    #[inline]
    pub fn iter(mut self) -> impl Iterator<Item = u8> {
        std::iter::from_fn(move || {
            let slot = (self.0 != 0).then(|| self.0.trailing_zeros() as u8)?;
            self.0 &= self.0 - 1;
            Some(slot)
        })
    }
}

impl FromIterator<u8> for SlotSet {
    fn from_iter<I: IntoIterator<Item = u8>>(slots: I) -> Self {
        let mut set = Self::EMPTY;
        slots.into_iter().for_each(|slot| set.insert(slot));
        set
    }
}

impl BitAnd for SlotSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for SlotSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Sub for SlotSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}
