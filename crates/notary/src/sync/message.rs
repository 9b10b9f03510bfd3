//! The messages by which a notary copies what its peers hold. A notary only pulls. Every request
//! gets exactly one answer, with the request's `token`, of about [`CHUNK_BYTES`] at most.

use pastnet_evidence::read::{SegmentId, SensorRange};
use pastnet_evidence::{Excerpt, Signature, Statement, hash_leaf};
use pastnet_protocol::{SensorId, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::ledger::IndexRange;
use crate::message::{Evidence, EvidenceId, Inventory, encode_value};

/// The size at which an answer ends: 1.5 s of what a 256 kbit/s uplink has left.
pub const CHUNK_BYTES: usize = 32 << 10;

/// A truncated SHA-256 hash, by which two notaries find that they hold the same set.
pub type Digest = [u8; 16];
pub type Fingerprint = [u8; 2];

/// A message between two slots about data that one of them may lack. Each `blocks` is the result
/// of [`super::encode_blocks`], and each `objects` that of [`crate::packed::compress`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SyncMessage<'a> {
    /// Asks for the ids of the stored testimony from a number on, except those in a time bucket
    /// for which `digests` has the receiver's own digest.
    ListEvidence {
        incarnation: u32,
        from: u32,
        digests: Vec<(u32, Digest)>,
    },
    Inventory(Inventory),
    /// Asks for testimony, of which the first `full_count` are needed with their readings.
    GetEvidence {
        token: u32,
        ids: Vec<EvidenceId>,
        full_count: u32,
    },
    /// Packed [`FetchedEvidence`] for a prefix of the requested ids, except the `absent` ones.
    Evidence {
        token: u32,
        absent: Vec<EvidenceId>,
        #[serde(with = "serde_bytes")]
        objects: &'a [u8],
    },
    /// Asks for the candidates in some windows, except those with the given fingerprints.
    GetBlocks {
        token: u32,
        ranges: Vec<(IndexRange, Vec<Fingerprint>)>,
    },
    /// Answers [`Self::GetBlocks`].
    Blocks {
        token: u32,
        #[serde(with = "serde_bytes")]
        blocks: &'a [u8],
    },
    /// Asks for the unsealed readings in some index ranges, for each sensor from `first_sensor` on.
    GetReadings {
        token: u32,
        first_sensor: u32,
        gaps: Vec<Vec<Gap>>,
    },
    /// Answers [`Self::GetReadings`] for its first `sensor_count` sensors.
    Readings {
        token: u32,
        sensor_count: u32,
        #[serde(with = "serde_bytes")]
        blocks: &'a [u8],
    },
    /// Asks, during catch-up, for the blocks that testimony does not cover and the sender may lack.
    ListBlocks {
        token: u32,
        query: BlockQuery,
    },
    /// Answers [`Self::ListBlocks`]. `next` is `None` on the last page.
    BlockPage {
        token: u32,
        next: Option<BlockCursor>,
        #[serde(with = "serde_bytes")]
        blocks: &'a [u8],
    },
    /// Asks, for a stale disk, for the latest statements of the holder of `signer_slot` in the
    /// buckets from `first_bucket` on, except those for which `digests` has the receiver's own.
    GetStatements {
        token: u32,
        signer_slot: u8,
        first_bucket: u8,
        digests: Vec<Digest>,
    },
    /// Packed pairs of statement and signature, of the buckets before `next_bucket`.
    Statements {
        token: u32,
        next_bucket: u8,
        #[serde(with = "serde_bytes")]
        objects: &'a [u8],
    },
    /// Asks, for a stale disk, for the certificates that the receiver holds in `ranges`.
    GetCertificates {
        token: u32,
        ranges: Vec<SensorRange>,
    },
    /// Answers [`Self::GetCertificates`] up to the sensor and timestamp `end`, or else wholly.
    Certificates {
        token: u32,
        excerpts: Vec<Excerpt>,
        end: Option<(SensorId, u64)>,
    },
    /// Asks for one page of segment ids. `digest` covers the sender's own such page.
    ListSegments {
        token: u32,
        page: PageRequest,
        digest: Digest,
    },
    /// Answers [`Self::ListSegments`]: each id, and whether the sender has an intact copy. The list
    /// is empty if the digests are equal.
    Segments {
        token: u32,
        ids: Vec<(SegmentId, bool)>,
        has_more: bool,
    },
    GetSegment {
        token: u32,
        id: SegmentId,
        offset: u32,
    },
    /// [`CHUNK_BYTES`] of a segment file, or its rest. `size_bytes` is 0 without an intact copy.
    SegmentChunk {
        token: u32,
        size_bytes: u32,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
}

impl SyncMessage<'_> {
    pub(crate) fn get_class(&self) -> TrafficClass {
        match self {
            Self::Evidence { objects, .. } if objects.len() < CHUNK_BYTES / 8 => {
                TrafficClass::Repair
            }
            Self::Evidence { .. }
            | Self::Readings { .. }
            | Self::BlockPage { .. }
            | Self::Statements { .. }
            | Self::Certificates { .. }
            | Self::Segments { .. }
            | Self::SegmentChunk { .. } => TrafficClass::Bulk,
            _ => TrafficClass::Repair,
        }
    }
}

/// Testimony as a peer delivers it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FetchedEvidence<'a> {
    Full(#[serde(borrow)] Evidence<'a>),
    /// The receiver rebuilds the leaves from its own readings.
    Short {
        statement: Statement,
        signature: Signature,
        #[serde(with = "serde_bytes")]
        compact_leaves: &'a [u8],
    },
}

impl FetchedEvidence<'_> {
    pub fn get_id(&self) -> EvidenceId {
        match self {
            Self::Full(evidence) => evidence.get_id(),
            Self::Short {
                statement,
                signature,
                ..
            } => EvidenceId::new(signature.station, statement, None),
        }
    }
}

/// The distance of a range of indices from the end of the previous one, and its length, where 0
/// means that it has no end.
pub type Gap = (u32, u32);

/// An index in the blocks of a cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlockCursor {
    pub sensor_number: u32,
    pub index: u32,
}

/// What the sender of [`SyncMessage::ListBlocks`] holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockQuery {
    pub from: BlockCursor,
    /// One for each group of sensors from that of `from` on. It covers the blocks from
    /// `recent_ms` to `cutoff_ms`, and the earlier ones with witnesses that testimony does not cover.
    pub digests: Vec<Digest>,
    pub recent_ms: u64,
    pub cutoff_ms: u64,
    /// How long ago the copy began. The blocks that the receiver stored since are not needed.
    pub age_ms: u64,
}

/// Selects the segments above `after` and up to `until` that have readings from `from_ms` on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PageRequest {
    pub from_ms: u64,
    pub after: Option<SegmentId>,
    pub until: Option<SegmentId>,
}

pub(crate) fn compute_digest(value: &impl Serialize) -> Digest {
    let hash = hash_leaf(&encode_value(value));
    std::array::from_fn(|index| hash[index])
}
