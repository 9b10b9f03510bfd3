//! The facts of one sensor's readings in a time range, in the encoding of memory and of the database.
//!
//! A reading is its differences from the previous one. Its evidence has times relative to its
//! timestamp, so it mostly repeats, and only the bytes that differ are kept.

use std::ops::Range;

use pastnet_client::prefetch::prefetch_slice;
use pastnet_client::rows::intersect_ranges;
use pastnet_evidence::ReadingFacts;
use serde::{Deserialize, Serialize};

/// All readings with a timestamp in `range_ms`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Run {
    pub range_ms: Range<u64>,
    /// Set only by release 0.5, for readings that may be incomplete. Such a run is ignored.
    pub is_provisional: bool,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

/// The differences of the index and the timestamp, the payload, and the length of the evidence, which
/// is 0 if the evidence repeats. Otherwise each 8 of its bytes follow as a bitmap and those that differ.
type Header<'a> = (i32, i64, &'a [u8], usize);

/// The reading that the next one differs from.
#[derive(Default)]
struct Decoder<'a> {
    remaining: &'a [u8],
    index: u32,
    timestamp_ms: u64,
    payload: &'a [u8],
    evidence: Vec<u8>,
    /// The decoded `evidence`, once it has been needed.
    template: Option<ReadingFacts>,
}

/// Applies `shift` to each time of `facts`, with the same unit of `timestamp_ms`.
fn shift_times(facts: &mut ReadingFacts, timestamp_ms: u64, shift: fn(u32, u32) -> u32) {
    let (second, hour) = (
        (timestamp_ms / 1000) as u32,
        (timestamp_ms / 3_600_000) as u32,
    );
    for time_s in facts.proven_s.iter_mut().chain(&mut facts.listed_s) {
        *time_s = shift(*time_s, second);
    }
    for signed in facts.proofs.iter_mut().flat_map(|proof| &mut proof.0) {
        signed.received_s = shift(signed.received_s, second);
        signed.period = shift(signed.period, hour);
    }
}

impl<'a> Decoder<'a> {
    fn new(remaining: &'a [u8]) -> Self {
        Self {
            remaining,
            ..Self::default()
        }
    }

    /// Moves to the next reading, or returns `None` after the last.
    fn advance(&mut self) -> Option<()> {
        let ((index_step, time_step, payload, length), remaining): (Header<'a>, _) =
            postcard::take_from_bytes(self.remaining).ok()?;
        (self.remaining, self.payload) = (remaining, payload);
        self.index = self.index.wrapping_add_signed(index_step);
        self.timestamp_ms = self.timestamp_ms.wrapping_add_signed(time_step);
        if length > 0 {
            self.template = None;
            self.evidence.resize(length, 0);
            for chunk in self.evidence.chunks_mut(8) {
                let mut bitmap = *self.remaining.split_off_first()?;
                while bitmap != 0 {
                    *chunk.get_mut(bitmap.trailing_zeros() as usize)? =
                        *self.remaining.split_off_first()?;
                    bitmap &= bitmap - 1;
                }
            }
        }
        Some(())
    }

    fn get_facts(&mut self) -> ReadingFacts {
        let decode_evidence = || postcard::from_bytes(&self.evidence).expect("a run is authentic");
        let mut facts = self.template.get_or_insert_with(decode_evidence).clone();
        (facts.index, facts.timestamp_ms, facts.payload) =
            (self.index, self.timestamp_ms, self.payload.into());
        shift_times(&mut facts, self.timestamp_ms, u32::wrapping_add);
        facts
    }
}

impl Run {
    /// Returns the run of those of `readings` that are in `range_ms`.
    pub fn new<'a>(
        range_ms: Range<u64>,
        readings: impl IntoIterator<Item = &'a ReadingFacts>,
    ) -> Self {
        let mut run = Self {
            range_ms: range_ms.start..range_ms.start,
            ..Self::default()
        };
        run.extend_to(range_ms.end, readings);
        run
    }

    /// Moves the end to `to_ms`, and appends those of `readings` that are in the added part.
    pub fn extend_to<'a>(
        &mut self,
        to_ms: u64,
        readings: impl IntoIterator<Item = &'a ReadingFacts>,
    ) {
        const UNENCODABLE: &str = "facts have no type that postcard rejects";
        let added_ms = std::mem::replace(&mut self.range_ms.end, to_ms)..to_ms;
        let mut decoder = Decoder::new(&self.bytes);
        while decoder.advance().is_some() {}
        let (mut index, mut timestamp_ms, mut previous) =
            (decoder.index, decoder.timestamp_ms, decoder.evidence);
        let (mut bytes, mut evidence) = (Vec::with_capacity(256), Vec::with_capacity(64));
        for facts in (readings.into_iter()).filter(|facts| added_ms.contains(&facts.timestamp_ms)) {
            let mut template = ReadingFacts {
                index: 0,
                timestamp_ms: 0,
                ..facts.clone()
            };
            template.payload.clear();
            shift_times(&mut template, facts.timestamp_ms, u32::wrapping_sub);
            evidence.clear();
            evidence = postcard::to_extend(&template, evidence).expect(UNENCODABLE);
            let header: Header<'_> = (
                facts.index.wrapping_sub(index).cast_signed(),
                facts.timestamp_ms.wrapping_sub(timestamp_ms).cast_signed(),
                &facts.payload,
                if evidence == previous {
                    0
                } else {
                    evidence.len()
                },
            );
            bytes = postcard::to_extend(&header, bytes).expect(UNENCODABLE);
            (index, timestamp_ms) = (facts.index, facts.timestamp_ms);
            if evidence != previous {
                previous.resize(evidence.len(), 0);
                for (chunk, previous_chunk) in evidence.chunks(8).zip(previous.chunks(8)) {
                    let bitmap_index = bytes.len();
                    bytes.push(0);
                    for offset in
                        (0..chunk.len()).filter(|offset| chunk[*offset] != previous_chunk[*offset])
                    {
                        bytes[bitmap_index] |= 1 << offset;
                        bytes.push(chunk[offset]);
                    }
                }
                std::mem::swap(&mut evidence, &mut previous);
            }
        }
        // Doubling would waste a third of the memory of every sensor.
        self.bytes.reserve_exact(bytes.len());
        self.bytes.extend(bytes);
    }

    pub fn prefetch_bytes(&self) {
        prefetch_slice(&self.bytes);
    }

    pub fn get_size_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Iterates over the readings in `range_ms`, in the order in which they were added.
    pub fn list_facts(&self, range_ms: Range<u64>) -> impl Iterator<Item = ReadingFacts> {
        let mut decoder = Decoder::new(&self.bytes);
        std::iter::from_fn(move || {
            loop {
                decoder.advance()?;
                if range_ms.contains(&decoder.timestamp_ms) {
                    return Some(decoder.get_facts());
                }
            }
        })
    }

    /// Returns the part that is in `range_ms`, which overlaps this run.
    pub fn narrow(&self, range_ms: &Range<u64>) -> Self {
        match intersect_ranges(&self.range_ms, range_ms) {
            range_ms if range_ms == self.range_ms => self.clone(),
            range_ms => Self::new(range_ms.clone(), &Vec::from_iter(self.list_facts(range_ms))),
        }
    }
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::SlotId;

    use pastnet_evidence::{Proof, SignedTime};
    use pastnet_protocol::StationId;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_run_returns_the_facts_that_were_added(
            readings in vec((any::<u32>(), 0..u64::MAX, vec(any::<u8>(), 0..20), vec(any::<(u8, u32, u32)>(), 0..9), any::<Option<u32>>()), 0..20),
            split_ms: u64,
        ) {
            let mut expected = Vec::new();
            for (index, timestamp_ms, payload, signers, proven_s) in readings {
                let signed_times = (signers.into_iter())
                    .map(|(slot, period, received_s)| SignedTime { slot: SlotId(slot), station: StationId(slot.into()), period, received_s });
                let proofs = [Proof(signed_times.collect())].into();
                let facts = ReadingFacts { index, timestamp_ms, payload: payload.into(), proofs, proven_s, ..ReadingFacts::default() };
                expected.extend([ReadingFacts { index: index.wrapping_add(1), ..facts.clone() }, facts]);
            }
            expected.sort_by_key(|facts| facts.timestamp_ms >= split_ms);
            let mut run = Run::new(0..split_ms, &expected);
            run.extend_to(u64::MAX, &expected);
            prop_assert_eq!(&Vec::from_iter(run.list_facts(0..u64::MAX)), &expected);
            expected.retain(|facts| facts.timestamp_ms >= split_ms);
            prop_assert_eq!(Vec::from_iter(run.narrow(&(split_ms..u64::MAX)).list_facts(0..u64::MAX)), expected);
        }
    }
}
