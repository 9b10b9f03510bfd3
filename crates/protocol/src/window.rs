//! Which readings a witness covers, and which block carries it.

use crate::{Error, MAX_SLOTS, Result};

/// The largest number of readings under one witness.
pub const MAX_WINDOW_LENGTH: usize = 7;
/// The shortest witness in bytes.
pub const MIN_WITNESS_LENGTH: usize = 4;
/// The longest witness in bytes.
pub const MAX_WITNESS_LENGTH: usize = 16;

/// The largest `window_length` whose witnesses follow a reading within 20 s. Up to a period of 40 s it
/// is at least 2, because the buffer would not hold a 20-minute jam otherwise.
pub const fn get_default_window_length(sample_period_ms: u64) -> u8 {
    match sample_period_ms {
        ..=20_000 => get_long_window_length(2 * sample_period_ms),
        _ => get_long_window_length(sample_period_ms),
    }
}

/// The largest `window_length` whose witnesses follow a reading within 40 s, which saves airtime.
pub const fn get_long_window_length(sample_period_ms: u64) -> u8 {
    match 40_000u64.checked_div(sample_period_ms) {
        Some(period_count) if period_count < MAX_WINDOW_LENGTH as u64 => period_count as u8 + 1,
        _ => MAX_WINDOW_LENGTH as u8,
    }
}

/// The schedule of one sensor's witnesses.
///
/// A window of slot `j` ends at each index congruent to `j * window_length / slot_count` modulo
/// `window_length`, so a slot's first window can be shorter than the others. To save buffer space a
/// sensor may *defer* the witnesses of a block: it sends zeros, and each of those slots' next witness
/// covers a *double window*. The methods other than [`Self::validate`] require a valid layout.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct WindowLayout {
    pub slot_count: u8,
    pub window_length: u8,
    pub witness_length: u8,
}

impl WindowLayout {
    /// Checks each field against its limits.
    #[inline]
    pub fn validate(&self) -> Result<()> {
        let is_valid = (1..=MAX_SLOTS).contains(&self.slot_count.into())
            && (1..=MAX_WINDOW_LENGTH).contains(&self.window_length.into())
            && (MIN_WITNESS_LENGTH..=MAX_WITNESS_LENGTH).contains(&self.witness_length.into());
        is_valid.then_some(()).ok_or(Error::InvalidLayout)
    }

    /// The first and last index of the window of `slot` that holds `index`, or `None` if the
    /// window would end after `u32::MAX`.
    #[inline]
    pub fn get_window(&self, slot: u8, index: u32) -> Option<(u32, u32)> {
        let length = u32::from(self.window_length);
        let offset = u32::from(slot) * length / u32::from(self.slot_count);
        let last = index.checked_add((offset + length - index % length) % length)?;
        Some((last.saturating_sub(length - 1), last))
    }

    /// Whether the layout has double windows. They multiply the combinations that forged blocks can
    /// make a notary try, which a witness below 8 bytes does not allow.
    #[inline]
    pub fn has_double_windows(&self) -> bool {
        (2..=MAX_WINDOW_LENGTH / 2).contains(&self.window_length.into()) && self.witness_length >= 8
    }

    /// The most readings that one witness covers.
    #[inline]
    pub fn get_max_window_length(&self) -> u8 {
        self.window_length << u8::from(self.has_double_windows())
    }

    /// Whether the witnesses that are due at `index` may be deferred.
    pub fn can_defer(&self, index: u32) -> bool {
        self.has_double_windows() && (index / u32::from(self.window_length)).is_multiple_of(2)
    }

    /// The first and last index of the double window of which the window that ends at `last_index`
    /// is a half.
    pub fn get_double_window(&self, last_index: u32) -> Option<(u32, u32)> {
        let length = u32::from(self.window_length);
        let last = last_index.checked_add(length * u32::from(self.can_defer(last_index)))?;
        (self.has_double_windows()).then_some((last.saturating_sub(2 * length - 1), last))
    }

    /// The slots whose windows end at `index`.
    #[inline]
    pub fn get_due_slots(&self, index: u32) -> core::ops::Range<u8> {
        let length = u32::from(self.window_length);
        let get_first_slot =
            |offset: u32| (offset * u32::from(self.slot_count)).div_ceil(length) as u8;
        let offset = index % length;
        get_first_slot(offset)..get_first_slot(offset + 1)
    }

    /// The size of [`crate::BlockRef::witnesses`] at `index`.
    #[inline]
    pub fn get_witness_bytes(&self, index: u32) -> usize {
        self.get_due_slots(index).len() * usize::from(self.witness_length)
    }

    /// The size of one witness of every slot.
    #[inline]
    pub fn get_all_witness_bytes(&self) -> usize {
        usize::from(self.slot_count) * usize::from(self.witness_length)
    }

    /// Whether `witnesses` is longer than any block's, as an encoded [`crate::Run`] is.
    #[inline]
    pub fn is_run(&self, witnesses: &[u8]) -> bool {
        witnesses.len() > self.get_all_witness_bytes()
    }

    /// The witness of `slot` among the `witnesses` of the block at `index`, or `None` unless due.
    #[inline]
    pub fn get_witness<'a>(&self, slot: u8, index: u32, witnesses: &'a [u8]) -> Option<&'a [u8]> {
        let due_slots = self.get_due_slots(index);
        if !due_slots.contains(&slot) || self.is_run(witnesses) {
            return None;
        }
        let length = usize::from(self.witness_length);
        let start = usize::from(slot - due_slots.start) * length;
        witnesses.get(start..start + length)
    }

    /// Keeps the low `witness_length` bytes of a tag or of an XOR of tags.
    #[inline]
    pub fn truncate_tag(&self, tag: u128) -> u128 {
        tag & (u128::MAX >> (128 - 8 * u32::from(self.witness_length)))
    }

    /// A witness as the integer that compares equal to the truncated XOR of its window's tags.
    #[inline]
    pub fn read_witness(&self, witness: &[u8]) -> u128 {
        let mut bytes = [0; MAX_WITNESS_LENGTH];
        let length = witness.len().min(self.witness_length.into());
        bytes[..length].copy_from_slice(&witness[..length]);
        u128::from_le_bytes(bytes)
    }
}
