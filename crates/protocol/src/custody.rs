//! The key with which a relay authenticates its custody receipts to one sensor.

use subtle::ConstantTimeEq;

use crate::hash::{Purpose, copy_prefix, hash_fields};
use crate::{FrameDigest, Key, LinkKey, LinkTag};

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

    /// `digest` omits `link_tag`, and the cell discards a frame in which that is altered.
    pub fn compute_tag(&self, digest: &FrameDigest, link_tag: LinkTag) -> ReceiptTag {
        ReceiptTag {
            slot: self.slot,
            mac: copy_prefix(&hash_fields(
                &self.key,
                Purpose::ReceiptTag,
                &[&digest.0, &link_tag],
            )),
        }
    }
}

impl ReceiptTag {
    /// Checks the tag for the frame with `digest` and `link_tag` in constant time. `link_keys` has one
    /// key per slot.
    pub fn is_valid(&self, link_keys: &[Key], digest: &FrameDigest, link_tag: LinkTag) -> bool {
        link_keys.get(usize::from(self.slot)).is_some_and(|key| {
            let expected =
                CustodyKey::derive(self.slot, &LinkKey(*key)).compute_tag(digest, link_tag);
            (u32::from_le_bytes(expected.mac).ct_eq(&u32::from_le_bytes(self.mac))).into()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receipt_for_an_altered_link_tag_is_invalid_for_the_intact_frame() {
        let (link_key, digest) = ([7; 16], FrameDigest(Default::default()));
        let key = CustodyKey::derive(0, &LinkKey(link_key));
        let is_valid =
            |link_tag| (key.compute_tag(&digest, link_tag)).is_valid(&[link_key], &digest, [1; 4]);
        assert!(is_valid([1; 4]));
        assert!(!is_valid([1, 1, 1, 2]));
    }
}
