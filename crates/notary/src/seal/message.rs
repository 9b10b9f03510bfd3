//! The messages of the seal protocol.

use pastnet_evidence::read::{SegmentId, SensorRange};
use pastnet_evidence::{Excerpt, Hash, Signature};
use serde::{Deserialize, Serialize};

/// A message between two slots about seals and segments.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SealMessage {
    /// An unsigned segment file for the receiver to check and sign.
    Propose {
        #[serde(with = "serde_bytes")]
        segment: Vec<u8>,
    },
    /// The sender's signature of the seal statement with `root`.
    Endorse {
        root: Hash,
        signature: Signature,
    },
    /// Asks a proposer for the certificates of proposed readings.
    GetCertificates {
        ranges: Vec<SensorRange>,
    },
    /// Testimony that answers [`Self::GetCertificates`], possibly for its first ranges only.
    Certificates {
        excerpts: Vec<Excerpt>,
    },
    /// The sender has stored a new seal.
    Announce {
        id: SegmentId,
    },
    /// Asks for one page of segment ids. `digest` covers the sender's own such page.
    ListSegments {
        token: u64,
        page: PageRequest,
        digest: Hash,
    },
    /// Answers [`Self::ListSegments`]. `ids` is `None` if the digests are equal.
    Segments {
        token: u64,
        ids: Option<Vec<SegmentId>>,
    },
    GetSegment {
        id: SegmentId,
    },
    /// Answers [`Self::GetSegment`]. `bytes` is empty if the sender has no intact copy.
    Segment {
        id: SegmentId,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
    },
}

/// Selects the lowest segment ids above `after` that have readings from `from_ms` on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PageRequest {
    pub from_ms: u64,
    pub after: Option<SegmentId>,
}
