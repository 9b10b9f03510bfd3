//! The key with which a relay authenticates its custody receipts to one sensor.

use subtle::ConstantTimeEq;

use crate::hash::{Purpose, copy_prefix, hash_fields};
use crate::{FrameDigest, Key, LinkKey};

/// Derived one-way from the link key of `slot`, so it yields no link tag and no share.
#[derive(Clone, Copy)]
pub struct CustodyKey {
    pub slot: u8,
    pub key: Key,
}

/// Authenticates the custody receipt of one frame under the [`CustodyKey`] of `slot`.
#[derive(Clone, Copy, Debug)]
pub struct ReceiptTag {
    pub slot: u8,
    pub mac: [u8; 4],
}

impl CustodyKey {
    pub fn derive(slot: u8, link_key: &LinkKey) -> Self {
        let key = copy_prefix(&hash_fields(&link_key.0, Purpose::CustodyKey, &[]));
        Self { slot, key }
    }

    pub fn compute_tag(&self, digest: &FrameDigest) -> ReceiptTag {
        ReceiptTag {
            slot: self.slot,
            mac: copy_prefix(&hash_fields(&self.key, Purpose::ReceiptTag, &[&digest.0])),
        }
    }
}

impl ReceiptTag {
    /// Checks the tag for the frame with `digest` in constant time. `link_keys` has one key per slot.
    pub fn is_valid(&self, link_keys: &[Key], digest: &FrameDigest) -> bool {
        link_keys.get(usize::from(self.slot)).is_some_and(|key| {
            let expected = CustodyKey::derive(self.slot, &LinkKey(*key)).compute_tag(digest);
            (u32::from_le_bytes(expected.mac).ct_eq(&u32::from_le_bytes(self.mac))).into()
        })
    }
}
