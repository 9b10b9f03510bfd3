//! The index, with which the log's owner finds an entry without reading every bundle. No tree head
//! covers it, so a check of completeness cannot use it.

use std::ops::Range;

use pastnet_evidence::Hash;
use pastnet_protocol::bytes::ByteReader;

use crate::{Entry, Error, NumberSet, Result, Tile};

/// What one full bundle may hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BundleSummary {
    /// The days, counted from 1970, that a certified seal overlaps or in which an uncertified one ends.
    /// An uncertified seal can have any timestamps, so its range would select every bundle.
    seal_days: NumberSet,
    /// The first bytes of each record's id.
    record_prefixes: Vec<[u8; 4]>,
}

/// Returns the number of whole days from 1970 to `time_ms`.
pub fn get_day(time_ms: u64) -> u32 {
    (time_ms / 86_400_000).try_into().unwrap_or(u32::MAX)
}

impl BundleSummary {
    /// Returns the first bytes of a record's `id`, as [`Self::list_record_prefixes`] has them.
    pub fn get_prefix(id: &Hash) -> [u8; 4] {
        [id[0], id[1], id[2], id[3]]
    }

    pub fn from_entries(entries: &[Entry]) -> Self {
        let (mut days, mut record_prefixes) = (Vec::new(), Vec::new());
        for entry in entries {
            match entry {
                Entry::Seal(seal) if seal.is_certified => {
                    days.push(get_day(seal.get_first_ms())..=get_day(seal.get_last_ms()));
                }
                Entry::Seal(seal) => {
                    days.push(get_day(seal.get_last_ms())..=get_day(seal.get_last_ms()))
                }
                Entry::Record(record) => record_prefixes.push(Self::get_prefix(&record.id)),
            }
        }
        Self {
            seal_days: NumberSet::from_ranges(days),
            record_prefixes,
        }
    }

    /// Returns false if no certified seal overlaps `range_ms`, and no uncertified one ends in it.
    pub fn may_hold_seal(&self, range_ms: &Range<u64>) -> bool {
        !range_ms.is_empty()
            && (self.seal_days).overlaps(get_day(range_ms.start)..=get_day(range_ms.end - 1))
    }

    /// Returns false if no seal ends in one of `days`.
    pub fn has_seal_in_days(&self, days: &NumberSet) -> bool {
        self.seal_days.list_runs().any(|run| days.overlaps(run))
    }

    pub fn list_record_prefixes(&self) -> &[[u8; 4]] {
        &self.record_prefixes
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.seal_days.encode(&mut bytes);
        bytes.extend(self.record_prefixes.as_flattened());
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let mut reader = ByteReader::new(bytes);
        let seal_days = NumberSet::decode(&mut reader)?;
        let (prefixes, rest) = reader.remaining().as_chunks();
        rest.is_empty().then(|| Self {
            seal_days,
            record_prefixes: prefixes.to_vec(),
        })
    }
}

/// Returns the summaries in the file of the index tile `tile`.
pub fn decode_summaries(tile: &Tile, bytes: &[u8]) -> Result<Vec<BundleSummary>> {
    let items = tile.decode_items(bytes)?.into_iter();
    (items.map(BundleSummary::decode).collect::<Option<_>>())
        .ok_or_else(|| Error::malformed("index tile", tile.format_path()))
}
