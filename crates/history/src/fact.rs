//! What the evidence proves about one reading, whatever the records say.

use std::ops::Range;

use pastnet_evidence::{Reading, ReadingFacts, VerdictContext};
use pastnet_protocol::{SensorId, StationId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A reading of some sensor. A sensor's facts are ordered by [`Fact::get_key`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fact {
    pub timestamp_ms: u64,
    /// The number of the sensor's readings with this timestamp that precede it.
    pub variant: u32,
    pub index: u32,
    pub payload: SmallVec<[u8; 16]>,
    pub received_s: Option<u32>,
    /// `None` if the reading is settled: it is not refuted, and `q` slots list it with its proven time.
    pub details: Option<Box<Details>>,
}

/// The fields of [`ReadingFacts`] that a settled reading does not need.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Details {
    proven_s: Option<u32>,
    listed_s: Option<u32>,
    is_refuted: bool,
    has_witness_mismatch: bool,
    has_forked: bool,
    listing_stations: SmallVec<[StationId; 8]>,
}

/// The facts of one sensor with one variant and a timestamp in a range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FactRange {
    pub sensor: SensorId,
    pub variant: u32,
    pub range_ms: Range<u64>,
}

impl Fact {
    /// Returns the fact of `reading`, which is settled unless it has `facts`, and whether it has only untrusted proofs.
    pub fn from_reading(reading: Reading, context: &VerdictContext) -> (Self, bool) {
        let mut is_untrusted = false;
        let details = reading.facts.and_then(|facts| {
            let trusted_s = context.get_trusted_s(&facts);
            is_untrusted = facts.proven_s.is_some() && trusted_s.is_none();
            let proven_s = trusted_s.or(facts.proven_s);
            let is_settled =
                facts.listed_s.is_some() && facts.listed_s <= proven_s && !facts.is_refuted;
            (!is_settled).then(|| {
                Box::new(Details {
                    proven_s,
                    listed_s: facts.listed_s,
                    is_refuted: facts.is_refuted,
                    has_witness_mismatch: facts.has_witness_mismatch,
                    has_forked: facts.has_forked,
                    listing_stations: facts.listing_stations,
                })
            })
        });
        let fact = Self {
            timestamp_ms: reading.timestamp_ms,
            variant: 0,
            index: reading.index,
            payload: reading.payload,
            received_s: reading.received_at_s,
            details,
        };
        (fact, is_untrusted)
    }

    pub fn get_key(&self) -> (u64, u32) {
        (self.timestamp_ms, self.variant)
    }

    /// `ranges` are of its sensor, and ascend.
    #[inline]
    pub fn is_in_ranges(&self, ranges: &[FactRange]) -> bool {
        let key = (self.variant, self.timestamp_ms);
        let index = ranges.partition_point(|it| (it.variant, it.range_ms.end) <= key);
        (ranges.get(index)).is_some_and(|it| (it.variant, it.range_ms.start) <= key)
    }

    /// Returns the reading with its verdict under `context`. `buffer` saves the initialization of a large value.
    #[inline]
    fn evaluate(
        self,
        context: &VerdictContext,
        is_trusted: bool,
        buffer: &mut ReadingFacts,
    ) -> Reading {
        (buffer.index, buffer.timestamp_ms, buffer.payload) =
            (self.index, self.timestamp_ms, self.payload);
        let Some(details) = self.details else {
            (buffer.proven_s, buffer.listed_s) = (self.received_s, self.received_s);
            return context.evaluate_trusted(buffer, self.received_s.filter(|_| is_trusted));
        };
        let facts = ReadingFacts {
            proven_s: details.proven_s,
            listed_s: details.listed_s,
            is_refuted: details.is_refuted,
            has_witness_mismatch: details.has_witness_mismatch,
            has_forked: details.has_forked,
            listing_stations: details.listing_stations,
            ..buffer.clone()
        };
        context.evaluate_trusted(&facts, facts.proven_s.filter(|_| is_trusted))
    }
}

/// Returns the readings of one sensor's `facts`, in their order. `untrusted` are that sensor's, ascending.
pub fn evaluate_facts(
    facts: Vec<Fact>,
    context: &VerdictContext,
    untrusted: &[FactRange],
) -> Vec<Reading> {
    let mut buffer = ReadingFacts::default();
    let evaluate = |fact: Fact| {
        let is_trusted = !fact.is_in_ranges(untrusted);
        fact.evaluate(context, is_trusted, &mut buffer)
    };
    facts.into_iter().map(evaluate).collect()
}

/// Returns the longest ranges of `sensor` in which consecutive facts of one variant have one label,
/// ascending by variant and time. `labels` has the key and the label of each fact, in order.
pub fn group_labels<T: PartialEq>(
    sensor: SensorId,
    labels: impl Iterator<Item = ((u64, u32), Option<T>)>,
) -> Vec<(FactRange, T)> {
    let mut ranges: Vec<(FactRange, T)> = Vec::new();
    // For each variant, the index of the range that its previous fact is in.
    let mut open_indices: Vec<Option<usize>> = Vec::new();
    for ((timestamp_ms, variant), label) in labels {
        if open_indices.len() <= variant as usize {
            open_indices.resize(variant as usize + 1, None);
        }
        let open_index = &mut open_indices[variant as usize];
        match (label, *open_index) {
            (None, _) => *open_index = None,
            (Some(label), Some(index)) if ranges[index].1 == label => {
                ranges[index].0.range_ms.end = timestamp_ms + 1
            }
            (Some(label), _) => {
                *open_index = Some(ranges.len());
                let range_ms = timestamp_ms..timestamp_ms + 1;
                ranges.push((
                    FactRange {
                        sensor,
                        variant,
                        range_ms,
                    },
                    label,
                ));
            }
        }
    }
    ranges.sort_by_key(|(range, _)| range.variant);
    ranges
}
