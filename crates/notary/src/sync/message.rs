//! The messages by which a station copies what its peers hold. It only pulls. Every request gets
//! exactly one answer, with the request's `set` and `token`.

use pastnet_evidence::hash_leaf;
use pastnet_protocol::TrafficClass;
use serde::{Deserialize, Serialize};

use crate::message::encode_value;
use crate::packed::{MAX_EXPANDED_BYTES, compress, decompress, iterate_items, push_item};

/// The size at which a part of a large item ends: 1.5 s of what a 256 kbit/s uplink has left.
pub const CHUNK_BYTES: usize = 32 << 10;

/// A truncated SHA-256 hash, by which two stations find that they hold the same ids.
pub type Digest = [u8; 16];

/// What is copied. The module of each set defines its ids, filters, hints and items.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SetKind {
    Readings,
    Testimony,
    Certificates,
    Blocks,
    Segments,
    Statements,
    Windows,
    Records,
    Floors,
    History,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SyncMessage {
    pub set: SetKind,
    pub token: u32,
    pub body: SyncBody,
}

/// Selects the ids that match `filter` and whose key is at least `from_key`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    #[serde(with = "serde_bytes")]
    pub filter: Vec<u8>,
    pub from_key: u64,
    /// The peer that is asked. It is `None` at that peer.
    #[serde(skip)]
    pub peer: Option<u16>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SyncBody {
    /// Asks for the ids that the query selects, in consecutive buckets of keys. Each has the
    /// distance from its first key to its last, and the sender's digest.
    List(Query, Vec<(u64, Digest)>),
    /// The packed ids before `next_key` in the buckets whose digests differ.
    Ids {
        #[serde(with = "serde_bytes")]
        ids: Vec<u8>,
        next_key: Option<u64>,
    },
    /// Asks for items. It packs each id, and then a hint about what the sender has of the item.
    Get(#[serde(with = "serde_bytes")] Vec<u8>),
    /// The packed and compressed items for a prefix of the ids. An absent item is empty.
    Items(#[serde(with = "serde_bytes")] Vec<u8>),
}

impl SyncMessage {
    pub(crate) fn get_class(&self) -> TrafficClass {
        let is_old_seal = self.set == SetKind::History && matches!(self.body, SyncBody::Items(_));
        match is_old_seal || (self.is_long_answer() && self.set != SetKind::Testimony) {
            true => TrafficClass::Bulk,
            false => TrafficClass::Repair,
        }
    }

    pub(crate) fn is_long_answer(&self) -> bool {
        matches!(&self.body, SyncBody::Ids { ids: bytes, .. } | SyncBody::Items(bytes) if bytes.len() >= CHUNK_BYTES / 8)
    }
}

impl SyncBody {
    pub fn from_items<T: AsRef<[u8]>>(items: impl IntoIterator<Item = T>) -> Self {
        let mut list = Vec::new();
        (items.into_iter()).for_each(|item| push_item(&mut list, item.as_ref()));
        Self::Items(compress(&list))
    }

    /// Returns the packed items of [`Self::Items`], or nothing.
    pub fn unpack_items(&self) -> Vec<u8> {
        match self {
            Self::Items(items) => decompress(items, MAX_EXPANDED_BYTES).unwrap_or_default(),
            _ => Vec::new(),
        }
    }

    /// Iterates over each id and hint of [`Self::Get`].
    pub fn list_requests(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut fields = match self {
            Self::Get(list) => iterate_items(list),
            _ => iterate_items(&[]),
        };
        std::iter::from_fn(move || fields.next().zip(fields.next()))
    }
}

pub fn compute_digest<const N: usize>(value: &impl Serialize) -> [u8; N] {
    let hash = hash_leaf(&encode_value(value));
    std::array::from_fn(|index| hash[index])
}
