//! The key with which a relay authenticates its custody receipts to one sensor.

use subtle::ConstantTimeEq;

use crate::hash::{Purpose, copy_prefix, hash_fields};
use crate::{FrameDigest, Key, LinkKey};

/// A relay needs a new key for each period of this length, which a retired relay cannot fetch.
pub const CUSTODY_PERIOD_MS: u64 = 3_600_000;

/// The number of the custody period that contains `wall_ms`.
pub fn get_custody_period(wall_ms: u64) -> u32 {
    u32::try_from(wall_ms / CUSTODY_PERIOD_MS).unwrap_or(u32::MAX)
}

/// Derived one-way from the link key of `slot`, so it yields no link tag, no share and no key of
/// another `period`.
#[derive(Clone, Copy)]
pub struct CustodyKey {
    pub slot: u8,
    pub period: u32,
    pub key: Key,
}

/// Authenticates the custody receipt of one frame under a [`CustodyKey`] of `slot`.
#[derive(Clone, Copy, Debug)]
pub struct ReceiptTag {
    pub slot: u8,
    /// The low 16 bits of the key's period.
    pub period_bits: u16,
    pub mac: [u8; 4],
}

impl CustodyKey {
    pub fn derive(slot: u8, link_key: &LinkKey, period: u32) -> Self {
        let hash = hash_fields(&link_key.0, Purpose::CustodyKey, &[&period.to_le_bytes()]);
        let key = copy_prefix(&hash);
        Self { slot, period, key }
    }

    pub fn compute_tag(&self, digest: &FrameDigest) -> ReceiptTag {
        ReceiptTag {
            slot: self.slot,
            period_bits: self.period as u16,
            mac: copy_prefix(&hash_fields(&self.key, Purpose::ReceiptTag, &[&digest.0])),
        }
    }
}

impl ReceiptTag {
    /// Checks in constant time that the tag is for the frame with `digest`, under a key of `min_period`
    /// or a later one. `link_keys` has one key per slot.
    pub fn is_valid(&self, link_keys: &[Key], digest: &FrameDigest, min_period: u32) -> bool {
        let period_offset = self.period_bits.wrapping_sub(min_period as u16);
        let period = min_period.saturating_add(period_offset.into());
        link_keys.get(usize::from(self.slot)).is_some_and(|key| {
            let expected =
                CustodyKey::derive(self.slot, &LinkKey(*key), period).compute_tag(digest);
            (u32::from_le_bytes(expected.mac).ct_eq(&u32::from_le_bytes(self.mac))).into()
        })
    }
}
