//! The records of a slot's log.

use pastnet_evidence::encoding::{decode_versioned, encode_value, encode_versioned};
use pastnet_evidence::get_leaf_sensor;
use pastnet_evidence::read::ChangeCursor;
use pastnet_protocol::{SensorId, StationId};
use serde::{Deserialize, Serialize};

use crate::ledger::{ChangeLog, ClosedRange, Horizon, Observation, Row, Rules, Source, flag};
use crate::message::{Block, Evidence, EvidenceId};
use crate::packed::push_item;

const LOG_RECORD_VERSION: u8 = 1;
/// The version of the kinds from [`LogRecord::SealedRuns`] on. Version 2 is a compressed record.
const EXTENDED_RECORD_VERSION: u8 = 3;
/// The version of the kinds from [`LogRecord::ChangeMark`] on.
const CHANGE_RECORD_VERSION: u8 = 4;

/// One version byte, then the value in postcard encoding. Replaying a record twice changes nothing.
#[derive(Serialize, Deserialize)]
pub enum LogRecord<'a> {
    /// Packed frames from an origin, and the window length of each.
    Frames {
        stored_s: u32,
        #[serde(with = "serde_bytes")]
        window_lengths: &'a [u8],
        #[serde(with = "serde_bytes")]
        frames: &'a [u8],
    },
    /// Packed [`StoredBlock`]s from repair or a checkpoint.
    Blocks(#[serde(with = "serde_bytes")] &'a [u8]),
    /// Verified testimony, this station's included.
    Evidence(#[serde(borrow)] Evidence<'a>),
    /// A leaf of the readings whose certificates a reader or a seal proposer handed over.
    Certified(#[serde(with = "serde_bytes")] &'a [u8]),
    /// A checkpoint of one sensor's closed ranges, with a leaf of the sealed rows at their edges.
    Closed {
        sensor: SensorId,
        ranges: Vec<ClosedRange>,
        #[serde(with = "serde_bytes")]
        sealed_readings: &'a [u8],
    },
    /// A record of the seal protocol.
    Seal(#[serde(with = "serde_bytes")] &'a [u8]),
    /// Written by release 0.1 only, and ignored: the revocation of the station has its effect.
    LegacyFence(StationId),
    /// Written by release 0.1 only, and ignored: the quota usage of its `.unsigned` files.
    LegacyQuotaUsage(Vec<StationId>, u64, Vec<((SensorId, Source), u32)>),
    /// A checkpoint of one sensor's rows that an uncertified seal holds, as a leaf.
    InUncertifiedSeal(#[serde(with = "serde_bytes")] &'a [u8]),
    /// A checkpoint of a sensor for which this slot has seen both sides of a fork.
    Forked(SensorId),
    /// Written by release 0.2 only, and ignored: the first timestamp for which testimony counted.
    LegacyEvidenceStart(EvidenceId, u64),
    /// A checkpoint of one sensor's sealed readings that share a timestamp with an end of a closed range.
    SealedRuns(SensorId, Vec<ClosedRange>),
    /// A proven fork, or a checkpoint of that or of a tamper reading.
    Observation(Observation),
    /// The end of a batch of the change log.
    ChangeMark(ChangeCursor),
    /// The checkpoint of the change log, which follows that of the rows.
    ChangeLog(Box<ChangeLog>),
    /// The checkpoint of the horizon, which follows that of the closed ranges.
    Horizon(Horizon),
}

#[derive(Serialize, Deserialize)]
pub(super) struct StoredBlock<'a> {
    #[serde(borrow)]
    pub block: Block<'a>,
    pub source: Source,
    pub stored_s: u32,
}

impl<'a> Block<'a> {
    pub(crate) fn from_row(sensor: SensorId, row: &'a Row) -> Self {
        Self {
            sensor,
            reading: row.reading(),
            witnesses: row.witnesses(),
        }
    }

    /// Returns the block to give to a peer. The peer cannot know that a block arrived before its
    /// timestamp, so it gets such a block without the witnesses that would let it vouch. Partial
    /// witnesses are of no use to it.
    pub(crate) fn offer_row(sensor: SensorId, row: &'a Row, rules: &Rules) -> Self {
        Self {
            witnesses: row
                .witnesses()
                .filter(|_| !rules.is_premature(row) && !row.has(flag::PARTIAL)),
            ..Self::from_row(sensor, row)
        }
    }

    pub(crate) fn to_row(self, source: Source, stored_s: u32) -> Row {
        Row::new(self.reading, self.witnesses, source, stored_s)
    }
}

/// Appends `row` to the packed list of a [`LogRecord::Blocks`].
pub fn push_stored_block(list: &mut Vec<u8>, sensor: SensorId, row: &Row) {
    let stored = StoredBlock {
        block: Block::from_row(sensor, row),
        source: row.source,
        stored_s: row.stored_s,
    };
    push_item(list, &encode_value(&stored));
}

impl<'a> LogRecord<'a> {
    pub fn encode(&self) -> Vec<u8> {
        encode_versioned(self.get_version(), self)
    }

    /// Returns the highest sensor that the record names, apart from those of its frames, blocks and seals.
    pub(super) fn find_last_sensor(&self) -> Option<SensorId> {
        match self {
            Self::Evidence(evidence) => get_leaf_sensor(evidence.list_leaves().last()?),
            Self::Certified(leaf) | Self::InUncertifiedSeal(leaf) => get_leaf_sensor(leaf),
            Self::Closed { sensor, .. }
            | Self::Forked(sensor)
            | Self::SealedRuns(sensor, _)
            | Self::Observation(((sensor, _), _)) => Some(*sensor),
            Self::Frames { .. }
            | Self::Blocks(_)
            | Self::Seal(_)
            | Self::LegacyFence(_)
            | Self::LegacyQuotaUsage(..)
            | Self::LegacyEvidenceStart(..)
            | Self::ChangeMark(_)
            | Self::ChangeLog(_)
            | Self::Horizon(_) => None,
        }
    }

    fn get_version(&self) -> u8 {
        match self {
            Self::SealedRuns(..) | Self::Observation(_) => EXTENDED_RECORD_VERSION,
            Self::ChangeMark(_) | Self::ChangeLog(_) | Self::Horizon(_) => CHANGE_RECORD_VERSION,
            _ => LOG_RECORD_VERSION,
        }
    }

    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        decode_versioned(LOG_RECORD_VERSION, bytes)
            .or_else(|| decode_versioned(EXTENDED_RECORD_VERSION, bytes))
            .or_else(|| decode_versioned(CHANGE_RECORD_VERSION, bytes))
    }
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::SlotId;

    use super::*;

    #[test]
    fn sealed_runs_have_version_3() {
        let bytes = LogRecord::SealedRuns(SensorId(5), Vec::new()).encode();
        assert_eq!(bytes, [3, 11, 5, 0]);
        assert!(matches!(
            LogRecord::decode(&bytes),
            Some(LogRecord::SealedRuns(SensorId(5), _))
        ));
    }

    /// The stored station directories of the tests have no such record.
    #[test]
    fn version_1_quota_usage_decodes() {
        let bytes = [1, 7, 2, 4, 5, 0xe8, 0x07, 1, 3, 1, 1, 20];
        let Some(LogRecord::LegacyQuotaUsage(members, since_ms, counts)) =
            LogRecord::decode(&bytes)
        else {
            panic!("the bytes are not a record of quota usage");
        };
        assert_eq!(members, [StationId(4), StationId(5)]);
        assert_eq!(since_ms, 1000);
        assert_eq!(counts, [((SensorId(3), Source::Repair(SlotId(1))), 20)]);
    }
}
