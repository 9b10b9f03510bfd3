//! The messages between a reader and a station: one [`Response`] for each [`Request`], matched
//! by the transport. A message is a version byte followed by its postcard encoding.

mod bundle;
mod changes;
mod columns;
mod excerpt_list;
mod held_testimony;
mod leaf_columns;
mod leaf_edits;
mod leaf_list;
mod record_digests;
mod refills;
mod sealed_summary;
mod segment_digests;
mod session;
mod statements;
mod status;
mod summary;
mod summary_signatures;
mod wire;

use pastnet_protocol::{CellId, Quorum, SensorId, StationId};
use serde::{Deserialize, Serialize};

pub use bundle::EvidenceBundle;
pub use changes::{
    Change, ChangeCursor, ChangeKind, ChangeReport, MAX_REPORTED_CHANGES, merge_changes,
};
pub use excerpt_list::ExcerptList;
pub use held_testimony::*;
pub use leaf_columns::LeafColumns;
pub use record_digests::{BucketDigest, RecordBuckets, list_session_record_ids};
pub use refills::{RefillAges, RefillConflicts, SummaryTimes};
pub use sealed_summary::*;
pub use segment_digests::*;
pub use session::*;
pub use statements::{StatementCursor, StatementQuery};
pub use status::*;
pub use summary::{
    FORKED, Listing, ListingRef, Summary, SummaryBody, SummaryExcerpt, is_listed_time,
    merge_listed_leaves,
};
pub use summary_signatures::*;

use crate::{Error, Excerpt, Hash, Record, Result, Scope, Signature, Statement};

/// The longest message that is decoded.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// The size at which a station ends a response and returns a [`Cursor`].
pub const TARGET_RESPONSE_BYTES: usize = 4 << 20;
/// The longest time by which a reader can delay the acknowledgement of a declaration.
pub const MAX_LEASE_MS: u64 = 30_000;
/// The most sensors that a [`Selection`] may name.
pub const MAX_SELECTION_SENSORS: usize = 1024;

/// The readings of `sensor` with `from_ms <= timestamp_ms < to_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SensorRange {
    pub sensor: SensorId,
    pub from_ms: u64,
    pub to_ms: u64,
}

impl SensorRange {
    pub fn new(sensor: SensorId, from_ms: u64, to_ms: u64) -> Self {
        Self {
            sensor,
            from_ms,
            to_ms,
        }
    }

    /// Returns the range of `length_ms` that includes `timestamp_ms` and starts at a multiple of that length.
    pub fn align(sensor: SensorId, timestamp_ms: u64, length_ms: u64) -> Self {
        let from_ms = timestamp_ms - timestamp_ms % length_ms;
        Self::new(sensor, from_ms, from_ms.saturating_add(length_ms))
    }

    /// Returns the shortest range with all of `timestamps_ms`, unless there are none.
    pub fn from_timestamps(
        sensor: SensorId,
        timestamps_ms: impl IntoIterator<Item = u64>,
    ) -> Option<Self> {
        let bounds = timestamps_ms.into_iter().map(|time_ms| (time_ms, time_ms));
        let (first_ms, last_ms) =
            bounds.reduce(|all, next| (all.0.min(next.0), all.1.max(next.1)))?;
        Some(Self::new(sensor, first_ms, last_ms.saturating_add(1)))
    }

    /// Returns the shortest range with every reading of the canonical `leaf`, unless that is empty.
    pub fn from_leaf(leaf: &[u8]) -> Option<Self> {
        let timestamps_ms = crate::list_leaf_entries(leaf).map(|(reading, _)| reading.timestamp_ms);
        Self::from_timestamps(crate::get_leaf_sensor(leaf)?, timestamps_ms)
    }

    /// Returns whether the range includes `timestamp_ms`.
    pub fn contains(&self, timestamp_ms: u64) -> bool {
        (self.from_ms..self.to_ms).contains(&timestamp_ms)
    }

    /// Returns whether the range has an end and starts over 5 minutes before `now_ms`. Stations and
    /// followers serve such a range after the others.
    pub fn is_history(&self, now_ms: u64) -> bool {
        self.to_ms < u64::MAX && self.from_ms < now_ms.saturating_sub(300_000)
    }

    /// Returns whether the range includes all of `other`.
    pub fn covers(&self, other: &Self) -> bool {
        self.sensor == other.sensor && self.from_ms <= other.from_ms && other.to_ms <= self.to_ms
    }
}

/// Time ranges of sensors of one cell, in strictly ascending order of sensor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    pub cell: CellId,
    pub sensors: Vec<SensorRange>,
}

impl Selection {
    /// Checks the number, order and cell of the sensors and the direction of their ranges.
    pub fn validate(&self) -> Result<()> {
        let cause = if self.sensors.len() > MAX_SELECTION_SENSORS {
            format!(
                "it names {} sensors; the limit is {MAX_SELECTION_SENSORS}",
                self.sensors.len()
            )
        } else if !self
            .sensors
            .is_sorted_by(|first, second| first.sensor < second.sensor)
        {
            "the sensors are not in strictly ascending order".to_owned()
        } else if self
            .sensors
            .iter()
            .any(|range| range.sensor.cell() != self.cell)
        {
            format!("a sensor is not in cell {}", self.cell.0)
        } else if self.sensors.iter().any(|range| range.from_ms > range.to_ms) {
            "from_ms is greater than to_ms".to_owned()
        } else {
            return Ok(());
        };
        Err(Error::malformed("selection", cause))
    }

    /// Returns the cursor of a response that covers the whole selection.
    pub fn get_end_cursor(&self) -> Cursor {
        Cursor {
            sensor_index: self.sensors.len() as u32,
            until_ms: 0,
        }
    }

    /// Iterates over the ranges that a response with the cursor `complete` covers: the complete
    /// sensors, and the next one if `until_ms` is past its `from_ms`.
    pub fn list_covered_ranges(&self, complete: Cursor) -> impl Iterator<Item = SensorRange> {
        let index = (complete.sensor_index as usize).min(self.sensors.len());
        let partial = self
            .sensors
            .get(index)
            .filter(|range| range.from_ms < complete.until_ms);
        let partial = partial.map(|range| SensorRange {
            to_ms: range.to_ms.min(complete.until_ms),
            ..*range
        });
        self.sensors[..index].iter().copied().chain(partial)
    }
}

/// How much of a [`Selection`] a response covers: `sensors[..sensor_index]` entirely, and the
/// next sensor's timestamps before `until_ms`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor {
    pub sensor_index: u32,
    pub until_ms: u64,
}

/// A reader's request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Asks for a signed list of what the station holds.
    Summary {
        nonce: [u8; 16],
        #[serde(with = "wire::selection")]
        selection: Selection,
        /// The time, up to [`MAX_LEASE_MS`], for which the station is to acknowledge no declaration
        /// that the summary lacks.
        lease_ms: u64,
    },
    /// Asks for the same as a difference from the previous summary of a session.
    Poll(SummaryPoll),
    /// Asks for the excerpts of the seals and of the testimony.
    Evidence {
        #[serde(with = "wire::selection")]
        selection: Selection,
    },
    /// Hands over certificates that too few stations list.
    WriteBack {
        cell: CellId,
        #[serde(with = "wire::excerpts")]
        excerpts: Vec<Excerpt>,
    },
    /// The response holds those that the station has, up to [`TARGET_RESPONSE_BYTES`].
    GetRecords {
        ids: Vec<Hash>,
    },
    ListRecords {
        scope: Scope,
    },
    /// The response is [`Response::Stored`] once the records are durable.
    PutRecords {
        records: Vec<Record>,
    },
    ListSegments {
        cell: CellId,
        from_ms: u64,
        to_ms: u64,
    },
    GetSegment {
        cell: CellId,
        id: SegmentId,
        offset: u64,
    },
    Status,
    ListStatements(StatementQuery),
    /// Hands over the file of a seal. The response is [`Response::Stored`] if the station then has
    /// an intact copy, so empty `bytes` ask whether it needs one.
    PutSegment {
        cell: CellId,
        id: SegmentId,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
    },
    /// The response is [`Response::Stored`] if the station's clock agrees with the operator's.
    ConfirmTime(crate::TimeConfirmation),
    /// Asks where, before `to_ms`, the station keeps certificates that no seal can replace.
    ListUnsealable {
        cell: CellId,
        to_ms: u64,
    },
    /// Continues a [`Response::Evidence`] whose cursor did not advance, because the evidence of one
    /// timestamp exceeds a response. `skipped_count` excerpts of `selection` have been received.
    MoreEvidence {
        #[serde(with = "wire::selection")]
        selection: Selection,
        skipped_count: usize,
    },
    /// Like [`Self::Summary`], for only the readings without a certificate. The signature is over
    /// [`SummaryBody::digest_uncertified`], so it proves no completeness. Release 0.5 refuses it.
    UncertifiedSummary {
        nonce: [u8; 16],
        #[serde(with = "wire::selection")]
        selection: Selection,
    },
    /// Asks for the evidence of the nearest certified readings outside each range that would refute a
    /// reading inside it. `indices` has the least and greatest index for each range. Release 0.5 refuses it.
    Contradictions {
        #[serde(with = "wire::selection")]
        selection: Selection,
        indices: Vec<(u32, u32)>,
    },
    /// Release 0.5 refuses it.
    SealedSummary(SealedSummaryQuery),
    /// Asks for up to [`MAX_SIGNATURE_QUERIES`] seals' signatures. Release 0.5 refuses it.
    GetSignatures {
        cell: CellId,
        queries: Vec<SignatureQuery>,
    },
    /// Like [`Self::ListRecords`], for a reader whose ids of `scope` have these [`RecordBuckets::list_digests`].
    /// Release 0.5 refuses it.
    CompareRecords {
        scope: Scope,
        digests: Vec<BucketDigest>,
    },
    /// Asks for [`compute_segment_digest`] of the intact segments, for each of up to
    /// [`MAX_DIGEST_RANGES`] ascending ranges. Release 0.5 refuses it.
    DigestSegments {
        cell: CellId,
        ranges_ms: Vec<std::ops::Range<u64>>,
    },
    /// The response is [`Response::Stored`] once a replacement of the signer can list them. Release 0.5 refuses it.
    KeepSummaries(SummarySignatures),
    /// Release 0.5 refuses it.
    ListKeptSummaries {
        cell: CellId,
        signer: StationId,
    },
    /// Release 0.6 refuses it.
    ListTestimony(TestimonyQuery),
}

impl Request {
    /// Returns the request for the evidence of `selection` after its first `skipped_count` excerpts.
    pub fn new_evidence(selection: Selection, skipped_count: usize) -> Self {
        match skipped_count {
            0 => Self::Evidence { selection },
            _ => Self::MoreEvidence {
                selection,
                skipped_count,
            },
        }
    }
}

/// Names a stored segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentId {
    /// The earliest timestamp.
    pub first_ms: u64,
    /// The latest timestamp.
    pub last_ms: u64,
    /// The root of the segment's statement.
    pub root: Hash,
    /// False for an uncertified seal, whose signatures only authorize its storage.
    pub is_signed: bool,
}

impl SegmentId {
    /// Returns how many slots' signatures must count for a copy to be stored. One honest signer
    /// suffices for an uncertified seal, which therefore outlives the replacement of others.
    pub fn get_required_signature_count(&self, quorum: Quorum) -> usize {
        match self.is_signed {
            true => quorum.size(),
            false => usize::from(quorum.k) + 1,
        }
    }
}

/// A station's answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// The ages follow the message unless they are empty, as those of release 0.5 are.
    Summary(
        #[serde(with = "wire::summary")] Summary,
        #[serde(skip)] RefillAges,
    ),
    Update(Box<SummaryUpdate>),
    Evidence {
        excerpts: EvidenceBundle,
        complete: Cursor,
    },
    Stored,
    Records(Vec<Record>),
    RecordIds(Vec<Hash>),
    /// The segments that overlap the requested range, ascending; `has_more` if the list was cut.
    Segments {
        segments: Vec<SegmentId>,
        has_more: bool,
    },
    /// The bytes from the requested offset on, of a segment that is `size_bytes` long.
    SegmentChunk {
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
        size_bytes: u64,
    },
    /// The station's status as JSON.
    Status(String),
    Refused(Refusal),
    /// In ascending order of [`StatementCursor`]; `has_more` if the list was cut.
    Statements {
        #[serde(with = "statements")]
        statements: Vec<(Statement, Signature)>,
        has_more: bool,
        /// True if the station is caught up and holds the signer's revocation, so that it stores
        /// no further signature of the signer.
        is_final: bool,
    },
    /// The latest ranges with such certificates, each one aligned seal interval long, and a score that
    /// grows when one is added or becomes better in a way that can change a verdict.
    Unsealable(Vec<(SensorRange, u32)>),
    /// Replaces [`Self::RecordIds`] while a slot of the station is stale. The station may have lost
    /// a record that it acknowledged, so its list counts for no quorum.
    IncompleteRecordIds(Vec<Hash>),
    /// `None` if the station needs a further request with the same query.
    SealedSummary(Option<Box<SealedSummary>>),
    /// An encoded [`crate::SignatureTable`], and for each query the numbers of its signatures there.
    Signatures {
        #[serde(with = "serde_bytes")]
        table: Vec<u8>,
        numbers: Vec<Vec<u32>>,
    },
    /// The station's record ids are the reader's in `shared_buckets`, and `other_ids`.
    RecordComparison {
        shared_buckets: Vec<u8>,
        other_ids: Vec<Hash>,
    },
    SegmentDigests(Vec<SegmentDigest>),
    KeptSummaries(Vec<SummarySignatures>),
    /// In ascending order of [`TestimonyCursor`]. The flags are those of [`Self::Statements`].
    Testimony {
        entries: Vec<HeldTestimony>,
        has_more: bool,
        is_final: bool,
    },
}

impl Response {
    /// Returns the answer of a station with `ids` to a [`Request::CompareRecords`] with at least one digest.
    pub fn compare_records(ids: Vec<Hash>, digests: &[BucketDigest]) -> Self {
        let buckets = RecordBuckets::new(ids, Some(digests.len()));
        let shared_buckets = buckets.find_shared_buckets(digests);
        let others = (0..=u8::MAX).filter(|index| !shared_buckets.contains(index));
        Self::RecordComparison {
            other_ids: buckets.list_ids(&Vec::from_iter(others)),
            shared_buckets,
        }
    }
}

/// Why a station does not serve a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the station is catching up")]
    CatchingUp,
    #[error("the station's clock awaits `pastnet confirm-time`")]
    ClockUnconfirmed,
    #[error("the station is not a member of the cell")]
    NotMember,
    #[error("the station is overloaded")]
    Overloaded,
    #[error(
        "the records are stored, and their acknowledgement awaits the end of a slow reader's lease"
    )]
    Leased,
    #[error("the station has restarted or dropped the session")]
    UnknownSession,
    #[error("the request is invalid: {0}")]
    Invalid(String),
}
