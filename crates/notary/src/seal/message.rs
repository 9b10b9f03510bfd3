//! The messages of the seal protocol.

use pastnet_evidence::read::{EvidenceBundle, SegmentId, SensorRange};
use pastnet_evidence::{Hash, Signature, Statement};
use pastnet_protocol::TrafficClass;
use serde::{Deserialize, Serialize};

use super::outline::LeafOutline;

/// A message between two slots about a seal that is being made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SealMessage {
    /// A segment file without signatures, for the receiver to check and sign.
    Propose {
        #[serde(with = "serde_bytes")]
        segment: Vec<u8>,
    },
    /// The sender's signature of the seal statement with `root`.
    Endorse { root: Hash, signature: Signature },
    /// Asks a proposer for the certificates of proposed readings.
    GetCertificates { ranges: Vec<SensorRange> },
    /// Testimony that answers [`Self::GetCertificates`], possibly for its first ranges only.
    Certificates { testimony: EvidenceBundle },
    /// The sender has stored a new seal.
    Announce { id: SegmentId },
    /// Like [`Self::Propose`], for a receiver that builds the leaves from its own certificates.
    ProposeOutline {
        statement: Statement,
        leaves: Vec<LeafOutline>,
    },
    /// Asks a proposer for the leaves that the sender could not build.
    GetLeaves { root: Hash, leaf_indices: Vec<u32> },
    /// A segment file of the first requested leaves, or nothing if the sender no longer has them.
    Leaves {
        #[serde(with = "serde_bytes")]
        segment: Vec<u8>,
    },
}

impl SealMessage {
    pub(crate) fn get_class(&self) -> TrafficClass {
        match self {
            Self::Propose { .. } | Self::Certificates { .. } | Self::Leaves { .. } => {
                TrafficClass::Bulk
            }
            _ => TrafficClass::Repair,
        }
    }
}
