//! Messages between stations: one byte of traffic class and version, then the value in postcard encoding.
//!
//! Fields described as packed are lists in the format of [`crate::packed`].

pub use pastnet_evidence::encoding::{decode_value, encode_value};
use pastnet_evidence::encoding::{decode_versioned, encode_versioned};
use pastnet_evidence::{Excerpt, Proposal, Signature, Statement};
use pastnet_protocol::{CellId, Key, LinkTag, ReadingRef, SensorId, StationId, TrafficClass};
use serde::{Deserialize, Serialize};

pub use crate::alarm::{AlarmMessage, Suspicion};
use crate::backlog::MAX_LIST_BYTES;
pub use crate::backlog::{compress_backlog, expand_backlog};
pub use crate::endorsement::Endorsement;
pub use crate::ledger::{IndexRange, encode_compact_leaves};
use crate::packed::decompress;
use crate::save::frame_columns::decode_frame_columns;
pub use crate::save::frame_columns::encode_frame_columns;
pub use crate::save::split::decode_saved_blocks;
pub use crate::seal::SealMessage;
pub use crate::stretch::StretchList;
pub use crate::sync::{FetchedEvidence, Query, SetKind, SyncBody, SyncMessage, encode_blocks};
pub use crate::testimony::CompactTestimony;

/// The version of the messages between the slots of a cell, which are upgraded together.
pub const CELL_MESSAGE_VERSION: u8 = 5;
/// The version of the other messages, which cross cells of different releases.
pub const MESSAGE_VERSION: u8 = 4;
/// The first byte of a message has the traffic class from this bit upwards, and the version below.
const CLASS_SHIFT: u32 = 5;

/// A message from one station to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerMessage<'a> {
    /// From a relay to the origin that a frame addresses.
    Forward {
        token: u16,
        #[serde(with = "serde_bytes")]
        frame: &'a [u8],
    },
    /// From an origin to a relay: a quorum answered, and `ack` goes to the sensor. It is a gap
    /// report if they lack the frame's range.
    Saved {
        token: u16,
        /// Several relays may get one `ack`. On LoRa only one per receive window transmits it.
        window_index: Option<u8>,
        #[serde(with = "serde_bytes")]
        ack: &'a [u8],
    },
    /// From an origin to a relay: the frame is invalid and must not be spooled.
    Rejected {
        token: u16,
    },
    /// From an origin to a relay: a datagram for the sensor that does not settle the frame.
    Downlink {
        token: u16,
        #[serde(with = "serde_bytes")]
        datagram: &'a [u8],
    },
    /// Between two slots of `cell`.
    Cell {
        cell: CellId,
        #[serde(borrow)]
        message: CellMessage<'a>,
    },
    Registry(RegistryMessage),
    /// From an origin to a relay: another relay has forwarded the frame and gets its ack, or the
    /// cell has the blocks of all authentic frames of a [`Self::Spooled`].
    Duplicate {
        token: u16,
    },
    /// From a relay to an origin: a [`crate::frame_list`] of streamed frames, and the link tags of frames that it holds.
    Heard {
        cell: CellId,
        #[serde(with = "serde_bytes")]
        frames: &'a [u8],
        #[serde(with = "serde_bytes")]
        link_tags: &'a [u8],
    },
    /// From an origin to a relay, about a frame in [`Self::Heard`].
    Hint {
        link_tag: LinkTag,
        #[serde(borrow)]
        hint: RelayHint<'a>,
    },
    /// Like [`Self::Forward`] for a frame of a backlog.
    Backlog {
        token: u16,
        #[serde(with = "serde_bytes")]
        frame: &'a [u8],
    },
    /// From an origin to a relay: it has no capacity for the message of a backlog now.
    Deferred {
        token: u16,
    },
    /// From a relay to an origin: spooled frames in bulk form, whose acks no sensor awaits.
    Spooled {
        cell: CellId,
        token: u16,
        #[serde(with = "serde_bytes")]
        frames: &'a [u8],
    },
    /// Like [`Self::Spooled`], to a substitute for an origin that does not answer.
    Orphaned {
        cell: CellId,
        token: u16,
        #[serde(with = "serde_bytes")]
        frames: &'a [u8],
    },
    /// From a substitute to a relay: the origin of the frames is live, so they must go there.
    Misdirected {
        token: u16,
    },
    /// From a relay to a member of the sensors' cell.
    CustodyKeyRequest(Vec<SensorId>),
    /// The answer: the key of each sensor's [`pastnet_protocol::CustodyKey`] for the sender's slot.
    CustodyKeys(Vec<(SensorId, Key)>),
    /// From a relay to every slot: a list of [`crate::stretch::CoverageQuery`]. Release 0.5.0 ignores it.
    CoverageQueries {
        cell: CellId,
        token: u16,
        #[serde(with = "serde_bytes")]
        queries: &'a [u8],
    },
    /// The answer: a list of [`crate::stretch::Coverage`].
    Coverage {
        token: u16,
        /// True if further stretches should wait.
        is_busy: bool,
        #[serde(with = "serde_bytes")]
        coverages: &'a [u8],
    },
    /// From a relay to every slot, each with its own witnesses.
    Stretches {
        cell: CellId,
        token: u16,
        list: StretchList,
    },
    /// The answer, which only paces the relay.
    StretchesTaken {
        token: u16,
    },
    /// From a relay to any member: spooled frames in bulk form that their origins have confirmed or failed to save.
    Recheck {
        cell: CellId,
        token: u16,
        #[serde(with = "serde_bytes")]
        frames: &'a [u8],
    },
    /// The answer. It confirms that the cell holds or cannot use each frame whose index is in neither ascending list.
    Rechecked {
        token: u16,
        deferred: Vec<u16>,
        /// The frames that the sender cannot decrypt, or for whose indices it has passed on other blocks.
        contested: Vec<u16>,
    },
    /// From a member to the relays of an overloaded `cell`: the share of its sensors whose frames they should
    /// only spool. Release 0.6.0 ignores it.
    Overload {
        cell: CellId,
        shed_permille: u16,
    },
}

/// What an origin tells a relay about a broadcast frame.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum RelayHint<'a> {
    /// No relay has forwarded the frame.
    Pull,
    /// Whether the relay leaves the sensor's next frames to another, which is faster.
    Standby(bool),
    /// A gap report for its sensor.
    Reply(#[serde(with = "serde_bytes")] &'a [u8]),
}

/// A message between two slots of one cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CellMessage<'a> {
    /// From an origin: store these frames.
    Save(#[serde(borrow)] SaveBatch<'a>),
    /// One share per frame of a batch that asks for an ack, concatenated, without those at the `refused` indices.
    Shares {
        batch: u16,
        refused: Vec<u16>,
        #[serde(with = "serde_bytes")]
        shares: &'a [u8],
    },
    Heartbeat(Heartbeat),
    /// The sender's new testimony. `key_proof` is empty if it has not changed. `compact_leaves` is
    /// compressed: when sensors' windows close together, six plain copies fill a slow uplink's queue.
    Testimony(CompactTestimony),
    Seal(SealMessage),
    Sync(SyncMessage),
    /// Packed [`AlarmMessage`]s. They are compressed, because their signatures repeat a few key proofs.
    Alarms(#[serde(with = "serde_bytes")] &'a [u8]),
    /// The sender's endorsement of an attestation.
    Endorsement(Endorsement),
    Suspicion(SensorId, Suspicion),
    /// The first round of an attestation. The sender passes it on with each endorsement of the second.
    Proposal(Box<Proposal>),
}

/// The frames that an origin collected in one window.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SaveBatch<'a> {
    /// Odd for a backlog.
    pub number: u16,
    /// [`Self::UNANSWERED`] for a small batch without requests.
    pub stated_time_ms: u64,
    /// The result of [`encode_frame_columns`], compressed for a backlog. A spooled frame that names another
    /// origin than the sender is unauthenticated.
    #[serde(with = "serde_bytes")]
    pub frames: &'a [u8],
}

impl SaveBatch<'_> {
    /// The stated time of a batch that needs no [`CellMessage::Shares`].
    pub const UNANSWERED: u64 = 0;

    pub fn is_backlog(&self) -> bool {
        self.number % 2 == 1
    }

    /// Returns the packed frames, or `None` if they are malformed.
    pub fn expand_frames(&self) -> Option<Vec<u8>> {
        match self.is_backlog() {
            true => decode_frame_columns(&decompress(self.frames, MAX_LIST_BYTES)?),
            false => decode_frame_columns(self.frames),
        }
    }
}

/// What each slot tells the others once per testimony interval.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub clock: ClockSample,
    /// False while the sender knows that its disk is stale, empty or damaged.
    pub is_intact: bool,
    /// The timestamp before which the sender still lacks seals, or 0.
    pub horizon_ms: u64,
    /// The number of past and present members that the sender knows. A replacement that it lacks
    /// may void some of its data.
    pub tenure_count: usize,
    /// True if the sender is starting up or doubts its clock, and needs a heartbeat now.
    pub needs_reply: bool,
    /// A digest of the sender's global records and those of the cell.
    pub registry_digest: u64,
    /// The testimony that the sender stored since its previous heartbeat.
    pub inventory: Inventory,
}

/// The sender's clock, and one leg each of two round trips.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockSample {
    pub wall_ms: u64,
    /// False while the sender's clock awaits a confirmation.
    pub is_plausible: bool,
    /// The sender's round trip to its fastest quorum.
    pub round_trip_ms: u64,
    /// A value that the receiver echoes.
    pub probe: u64,
    pub echo: Option<ClockEcho>,
}

/// The receiver's latest probe, and how long ago it reached the sender.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockEcho {
    pub probe: u64,
    pub hold_ms: u64,
}

/// Ids of the testimony that a notary stored under the numbers from `from` to before `next`, and
/// perhaps of later testimony.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    /// Changes whenever the notary restarts, which renumbers its testimony.
    pub incarnation: u32,
    pub from: u32,
    pub next: u32,
    pub ids: Vec<EvidenceId>,
}

/// Names a testimony, or one leaf of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EvidenceId {
    pub signer: StationId,
    pub root_prefix: [u8; 8],
    /// `None` for the whole testimony.
    pub leaf_index: Option<u32>,
}

/// Testimony as it is stored and repaired.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Evidence<'a> {
    /// All leaves, packed and ordered by sensor.
    Whole(
        Statement,
        Signature,
        #[serde(with = "serde_bytes")] &'a [u8],
    ),
    /// One leaf with its inclusion proof.
    Excerpt(Excerpt),
}

/// A candidate outside the frame that carried it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Block<'a> {
    pub sensor: SensorId,
    #[serde(borrow)]
    pub reading: ReadingRef<'a>,
    /// `None` if the sender knows the reading only from testimony or a seal.
    #[serde(borrow, with = "serde_bytes")]
    pub witnesses: Option<&'a [u8]>,
}

/// Anti-entropy for registry records. A station only ever pulls.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RegistryMessage {
    /// A digest of the sender's global records, and whether it needs the receiver's if they differ.
    Digest(u64, bool),
    Sync(SyncMessage),
}

impl<'a> PeerMessage<'a> {
    /// Returns the bytes of the message.
    pub fn encode(&self) -> Vec<u8> {
        encode_versioned(
            (self.get_class() as u8) << CLASS_SHIFT | self.get_version(),
            self,
        )
    }

    /// Parses `bytes`. Returns `None` if they are malformed or have another version.
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let first_byte = *bytes.first()?;
        let message: Self = decode_versioned(first_byte, bytes)?;
        (first_byte % (1 << CLASS_SHIFT) == message.get_version()).then_some(message)
    }

    fn get_version(&self) -> u8 {
        match self {
            Self::Cell { .. } => CELL_MESSAGE_VERSION,
            _ => MESSAGE_VERSION,
        }
    }

    /// Returns the priority of the message. Messages of different classes may overtake each other.
    fn get_class(&self) -> TrafficClass {
        let Self::Cell { message, .. } = self else {
            return match self {
                Self::Registry(_) | Self::CustodyKeyRequest(_) | Self::CustodyKeys(_) => {
                    TrafficClass::Records
                }
                Self::Backlog { .. }
                | Self::Spooled { .. }
                | Self::Orphaned { .. }
                | Self::Recheck { .. }
                | Self::Rechecked { .. }
                | Self::CoverageQueries { .. }
                | Self::Coverage { .. }
                | Self::StretchesTaken { .. } => TrafficClass::Repair,
                Self::Stretches { .. } => TrafficClass::Bulk,
                _ => TrafficClass::Save,
            };
        };
        match message {
            CellMessage::Save(batch) if batch.is_backlog() => TrafficClass::Bulk,
            CellMessage::Save(_) | CellMessage::Shares { .. } | CellMessage::Heartbeat(_) => {
                TrafficClass::Save
            }
            CellMessage::Testimony { .. }
            | CellMessage::Alarms(_)
            | CellMessage::Endorsement(..)
            | CellMessage::Proposal(_)
            | CellMessage::Suspicion(..) => TrafficClass::Testimony,
            CellMessage::Seal(message) => message.get_class(),
            CellMessage::Sync(message) => message.get_class(),
        }
    }
}

/// Returns the traffic class of an encoded [`PeerMessage`].
pub fn get_traffic_class(message: &[u8]) -> TrafficClass {
    TrafficClass::ALL[usize::from(message.first().map_or(0, |byte| byte >> CLASS_SHIFT))]
}

/// Returns the first byte of an encoded [`PeerMessage::Cell`] of `class`.
pub(crate) fn get_first_byte(class: TrafficClass) -> u8 {
    (class as u8) << CLASS_SHIFT | CELL_MESSAGE_VERSION
}

impl EvidenceId {
    /// Names the testimony of `signer` with `statement`, or its leaf at `leaf_index`.
    pub fn new(signer: StationId, statement: &Statement, leaf_index: Option<u32>) -> Self {
        Self {
            signer,
            root_prefix: std::array::from_fn(|byte_index| statement.root[byte_index]),
            leaf_index,
        }
    }
}

#[cfg(test)]
mod relay_protocol_tests;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn documented_examples_have_their_documented_bytes() {
        let cell = CellId(2);
        let save = CellMessage::Save(SaveBatch {
            number: 6,
            stated_time_ms: 1_800_000_000_000,
            frames: &[2, 0xaa, 0xbb, 1, 0xcc],
        });
        let shares = CellMessage::Shares {
            batch: 6,
            refused: vec![1],
            shares: &[1, 2, 3, 4, 5, 6, 7, 8],
        };
        let manual = include_str!("../../../docs/internals/protocol.md").replace(' ', "");
        for message in [
            PeerMessage::Forward {
                token: 300,
                frame: &[0xaa, 0xbb],
            },
            PeerMessage::Cell {
                cell,
                message: save,
            },
            PeerMessage::Cell {
                cell,
                message: shares,
            },
        ] {
            let bytes = message.encode();
            let hex: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
            assert!(
                manual.contains(&format!("`{hex}`")),
                "docs/internals/protocol.md lacks {hex}"
            );
            assert_eq!(
                PeerMessage::decode(&bytes).map(|decoded| decoded.encode()),
                Some(bytes)
            );
        }
    }

    #[test]
    fn other_versions_and_trailing_bytes_are_rejected() {
        assert!(PeerMessage::decode(&[4, 2, 5]).is_some());
        assert!(PeerMessage::decode(&[3, 2, 5]).is_none());
        assert!(PeerMessage::decode(&[4, 2, 5, 0]).is_none());
    }
}
