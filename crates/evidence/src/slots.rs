//! The slots of one cell, and sets of them.

use std::fmt;
use std::ops::{BitAnd, BitOr, Index, IndexMut, Sub};

use pastnet_protocol::MAX_SLOTS;
use serde::{Deserialize, Serialize};

/// The index of a notary in its cell. It indexes arrays that have one entry per slot.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct SlotId(pub u8);

impl fmt::Display for SlotId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl From<SlotId> for usize {
    #[inline]
    fn from(slot: SlotId) -> Self {
        slot.0.into()
    }
}

impl From<SlotId> for u16 {
    fn from(slot: SlotId) -> Self {
        slot.0.into()
    }
}

impl<T> Index<SlotId> for [T] {
    type Output = T;

    #[inline]
    fn index(&self, slot: SlotId) -> &T {
        &self[usize::from(slot)]
    }
}

impl<T> IndexMut<SlotId> for [T] {
    #[inline]
    fn index_mut(&mut self, slot: SlotId) -> &mut T {
        &mut self[usize::from(slot)]
    }
}

/// A set of slots, each below [`MAX_SLOTS`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SlotSet(u16);

impl SlotSet {
    pub const EMPTY: Self = Self(0);
    pub const ALL: Self = Self::from_count(MAX_SLOTS);

    /// Returns the slots below `slot_count`, which is at most [`MAX_SLOTS`].
    pub const fn from_count(slot_count: usize) -> Self {
        Self(((1_u32 << slot_count) - 1) as u16)
    }

    pub fn from_bits(bits: u16) -> Self {
        Self(bits)
    }

    /// Returns the bitmap in which slot 0 is the lowest bit.
    pub fn bits(self) -> u16 {
        self.0
    }

    #[inline]
    pub fn contains(self, slot: SlotId) -> bool {
        self.0 >> slot.0 & 1 == 1
    }

    #[inline]
    pub fn insert(&mut self, slot: SlotId) {
        assert!(usize::from(slot) < MAX_SLOTS, "slot {slot} is out of range");
        self.0 |= 1 << slot.0;
    }

    pub fn remove(&mut self, slot: SlotId) {
        self.0 &= !(1 << slot.0);
    }

    /// Returns this set and `slot`.
    #[inline]
    pub fn with(mut self, slot: SlotId) -> Self {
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
    pub fn iter(mut self) -> impl Iterator<Item = SlotId> {
        std::iter::from_fn(move || {
            let slot = (self.0 != 0).then(|| SlotId(self.0.trailing_zeros() as u8))?;
            self.0 &= self.0 - 1;
            Some(slot)
        })
    }
}

impl FromIterator<SlotId> for SlotSet {
    fn from_iter<I: IntoIterator<Item = SlotId>>(slots: I) -> Self {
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
