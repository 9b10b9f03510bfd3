//! Turns vouches into testimony leaves, and testimony leaves into certificates.

use std::cmp::Reverse;
use std::ops::Range;

use pastnet_evidence::LeafRef;
use pastnet_protocol::Payload;

use super::Series;
use super::prefetch::{RowAccess, prefetch_ahead, prefetch_resolved};
use super::resolved::{Entry, ResolvedLeaves};
use crate::ledger::Ledger;
use crate::ledger::quota::SensorUsage;
use crate::ledger::references::EvidenceReference;
use crate::ledger::row::{Row, Source, flag};
use crate::ledger::{Arrival, CellState};

/// The size at which this notary ends a testimony, so that an excerpt, which needs the whole
/// Merkle tree, stays cheap. See `journal/overload.md`.
const SIGNED_TESTIMONY_READINGS: usize = 16_384;
const SIGNED_TESTIMONY_LEAVES: usize = 2048;
/// The mean leaf length at which the hashes per leaf no longer matter.
const EFFICIENT_LEAF_READINGS: usize = 32;
const MAX_UNSIGNED_VOUCHES: usize = 131_072;

/// What the registry says about the signer of one testimony.
#[derive(Clone, Debug)]
pub struct Attester {
    pub slot: u8,
    /// The reading timestamps for which the signature counts.
    pub timestamps: Range<u64>,
    /// Earlier signed times count as this Unix second.
    pub earliest_s: u32,
    /// True if the signer is this station.
    pub is_own: bool,
    /// False if the signer is declared captured before the end of the signature's key period.
    pub is_trusted: bool,
}

/// What one testimony has done to the rows so far.
#[derive(Default)]
struct TestimonyCounts {
    has_changed: bool,
    entry_count: usize,
    /// Entries that added the signer's slot to a row.
    new_entry_count: usize,
}

/// Charges the signer for the entries that added no slot to a row, if the testimony is stored.
fn add_repetition_usage(state: &mut CellState, counts: TestimonyCounts, slot: u8) -> bool {
    if counts.has_changed {
        state
            .quotas
            .add_repetitions(slot, (counts.entry_count - counts.new_entry_count) as u32);
    }
    counts.has_changed
}

impl Ledger {
    /// Returns true if the unsigned vouches should not wait for the testimony interval. Short leaves
    /// wait longer, because each costs two hashes.
    pub fn is_testimony_full(&self) -> bool {
        let expected_count = self.state.unsigned_series.len() * EFFICIENT_LEAF_READINGS;
        self.state.unsigned_vouch_count
            >= expected_count.clamp(SIGNED_TESTIMONY_READINGS, MAX_UNSIGNED_VOUCHES)
    }

    /// Moves as many unsigned vouches as one testimony should carry into `leaves`.
    pub fn take_vouches(&mut self, leaves: &mut ResolvedLeaves, expiry_ms: u64) {
        let (table, state) = (&mut self.series, &mut self.state);
        leaves.clear();
        state.oldest_vouch_ms = u64::MAX;
        let mut entries = Vec::new();
        state
            .unsigned_series
            .sort_unstable_by_key(|number| Reverse(*number));
        let (mut leaf_count, mut reading_count) = (0, 0);
        while leaf_count < SIGNED_TESTIMONY_LEAVES
            && reading_count < SIGNED_TESTIMONY_READINGS
            && let Some(number) = state.unsigned_series.last()
        {
            prefetch_ahead(table, 0, |distance| {
                let series_number = *state.unsigned_series.iter().nth_back(distance)? as usize;
                Some(RowAccess {
                    series_number,
                    first_index: None,
                    row_count: 0,
                })
            });
            let series = &mut table[*number as usize];
            state.unsigned_vouch_count =
                (state.unsigned_vouch_count).strict_sub(series.unsigned_vouches.len());
            series.resolve_vouches(&mut entries, expiry_ms);
            let taken_count = leaves.push_leaf(series, &entries);
            (leaf_count, reading_count) = (leaf_count + 1, reading_count + taken_count);
            series.unsigned_vouches.drain(..taken_count);
            state.unsigned_vouch_count += series.unsigned_vouches.len();
            if !series.unsigned_vouches.is_empty() {
                return;
            }
            state.unsigned_series.pop();
        }
    }

    /// Records the verified testimony `number`, and returns true if that changed a row.
    ///
    /// The entry of a reading without a row creates one only if `may_create_rows`.
    pub fn apply_leaves(
        &mut self,
        leaves: &[LeafRef<'_>],
        attester: &Attester,
        number: u32,
        may_create_rows: bool,
        arrival: Arrival,
    ) -> bool {
        let (table, state) = (&mut self.series, &mut self.state);
        let mut counts = TestimonyCounts::default();
        let mut entries = Vec::new();
        for leaf in leaves {
            counts.entry_count += leaf.len();
            let Some(series_number) = state.find_number(leaf.sensor()) else {
                continue;
            };
            let row_count = state.row_count;
            let series = &mut table[series_number];
            let mut hint = usize::MAX;
            entries.clear();
            // Readings ascend, so an insertion never moves a row that is already in `entries`.
            for (reading, received_s) in leaf.iter() {
                if !attester.timestamps.contains(&reading.timestamp_ms) {
                    continue;
                }
                series.unpack_rows(reading.index, reading.index);
                let row_offset = match series.find_reading_near(reading, hint) {
                    Ok(row_offset) => row_offset,
                    Err(_) if !may_create_rows || series.closed.find(reading.index).is_some() => {
                        continue;
                    }
                    Err(row_offset) => {
                        let mut row = Row::new(
                            reading,
                            None,
                            Source::Testimony(attester.slot),
                            arrival.stored_s,
                        );
                        state.quotas.acquire(&mut row, &mut series.usage);
                        series.insert_row(row_offset, row, state.rules.slot, arrival.monotonic_ms);
                        state.row_count += 1;
                        row_offset
                    }
                };
                hint = row_offset + 1;
                entries.push(Entry {
                    row_offset: row_offset as u32,
                    received_s,
                });
            }
            if state.row_count > row_count {
                series.queue_if_changed(state);
            }
            series.attest_rows(state, &entries, attester, number, &mut counts);
        }
        add_repetition_usage(state, counts, attester.slot)
    }

    /// Like [`apply_leaves`], for leaves that were built from the present rows.
    pub fn apply_resolved(
        &mut self,
        leaves: &ResolvedLeaves,
        attester: &Attester,
        number: u32,
    ) -> bool {
        let (table, state) = (&mut self.series, &mut self.state);
        let mut counts = TestimonyCounts::default();
        let leaves: Vec<_> = leaves.list_leaves().collect();
        for (leaf_index, &(series_number, entries)) in leaves.iter().enumerate() {
            prefetch_resolved(table, &leaves[leaf_index..]);
            counts.entry_count += entries.len();
            table[series_number].attest_rows(state, entries, attester, number, &mut counts);
        }
        add_repetition_usage(state, counts, attester.slot)
    }

    /// Returns true if the slot may add another testimony.
    pub fn has_testimony_capacity(&self, attester: &Attester) -> bool {
        let source = Source::Testimony(attester.slot);
        attester.is_own || (self.state.quotas).has_capacity(source, &SensorUsage::default())
    }

    pub fn open_certified_readings(&mut self, leaf: &LeafRef<'_>, arrival: Arrival) {
        self.update_series(leaf.sensor(), |series, state| {
            series.open_certified_readings(state, leaf, arrival)
        });
    }
}

impl Series {
    fn attest_rows(
        &mut self,
        state: &mut CellState,
        entries: &[Entry],
        attester: &Attester,
        number: u32,
        counts: &mut TestimonyCounts,
    ) {
        // This runs `n` times per reading, and only one of them needs the code for the own slot.
        let changed_indices = match attester.is_own || attester.slot == state.rules.slot {
            true => self.add_testimony::<true>(state, entries, attester, counts),
            false => self.add_testimony::<false>(state, entries, attester, counts),
        };
        if let Some((first_index, last_index)) = changed_indices {
            self.evidence.push(EvidenceReference {
                number,
                first_index,
                last_index,
            });
            counts.has_changed = true;
            self.pack_rows_if_due(&state.rules);
        }
    }

    /// Returns the first and last index of the rows that `entries` changed.
    #[inline(never)]
    fn add_testimony<const IS_OWN_SLOT: bool>(
        &mut self,
        state: &mut CellState,
        entries: &[Entry],
        attester: &Attester,
        counts: &mut TestimonyCounts,
    ) -> Option<(u32, u32)> {
        let quorum = state.rules.quorum;
        let (slot, is_trusted, quorum_size) = (attester.slot, attester.is_trusted, quorum.size());
        let (is_own, timestamps) = (IS_OWN_SLOT && attester.is_own, attester.timestamps.clone());
        let vouch_flag = match (is_own, IS_OWN_SLOT && is_trusted) {
            (true, _) => flag::VOUCHED,
            (false, true) => flag::INHERITED,
            (false, false) => 0,
        };
        let (mut new_count, mut certified_count, mut open_vouch_delta) = (0, 0, 0);
        let (mut first_index, mut last_index, mut binding) = (u32::MAX, 0, (0, 0));
        let rows = self.rows.as_mut_slice();
        for entry in entries {
            let row = &mut rows[entry.row_offset as usize];
            if !timestamps.contains(&row.timestamp_ms) {
                continue;
            }
            let received_s = entry.received_s.max(attester.earliest_s);
            let is_new = !row.attested.contains(slot);
            let is_informative = is_new
                || row.is_improved_by(slot, received_s, is_trusted)
                || row.flags & vouch_flag != vouch_flag;
            if !is_informative || row.has(flag::SEALED) {
                continue;
            }
            let previous_count = row.attested.len();
            let slot_count = previous_count + usize::from(is_new);
            if is_own {
                open_vouch_delta +=
                    i32::from(!row.has(flag::VOUCHED) && previous_count < quorum_size);
                state.counters.open_own_entries += u64::from(self.closed.find(row.index).is_none());
            }
            row.add_testimony(slot, received_s, is_trusted);
            row.flags |= vouch_flag;
            if row.has(flag::USES_QUOTA) && (is_own || slot_count > usize::from(quorum.k)) {
                state.quotas.release(row, &mut self.usage);
            }
            (first_index, last_index) = (first_index.min(row.index), row.index);
            new_count += usize::from(is_new);
            let is_newly_certified = is_new && slot_count == quorum_size;
            if is_newly_certified {
                if Payload::decode(row.reading().payload).is_ok_and(|payload| payload.is_tamper()) {
                    (state.tamper_readings).insert(self.sensor, (row.index, row.timestamp_ms));
                }
                certified_count += 1;
                open_vouch_delta -= i32::from(row.has(flag::VOUCHED));
            }
            if is_newly_certified || vouch_flag != 0 {
                binding = (row.index, row.timestamp_ms.max(binding.1));
            }
        }
        state
            .quotas
            .add_open_vouches(open_vouch_delta, &mut self.usage);
        self.raise_binding_bounds(binding.0, binding.1);
        counts.new_entry_count += new_count;
        state.certified_count += certified_count;
        state.counters.certified_readings += certified_count as u64;
        (first_index <= last_index).then_some((first_index, last_index))
    }

    /// Gives each reading of `leaf` an unsealed row, free of any quota, because its certificate follows.
    fn open_certified_readings(
        &mut self,
        state: &mut CellState,
        leaf: &LeafRef<'_>,
        arrival: Arrival,
    ) {
        for (reading, _) in leaf.iter() {
            self.unpack_rows(reading.index, reading.index);
            match self.find_reading(reading) {
                Ok(row_offset) => self.rows[row_offset].flags &= !flag::SEALED,
                Err(row_offset) => {
                    let row = Row::new(
                        reading,
                        None,
                        Source::Testimony(state.rules.slot),
                        arrival.stored_s,
                    );
                    self.insert_row(row_offset, row, state.rules.slot, arrival.monotonic_ms);
                    state.row_count += 1;
                }
            }
        }
        self.queue_if_changed(state);
    }

    /// Sorts the unsigned vouches and writes the entry of each to `entries`. A vouch whose reading
    /// has been sealed meanwhile needs no testimony, and is dropped.
    fn resolve_vouches(&mut self, entries: &mut Vec<Entry>, expiry_ms: u64) {
        let mut vouches = std::mem::take(&mut self.unsigned_vouches);
        vouches.sort_unstable_by_key(|vouch| vouch.index);
        vouches.dedup_by_key(|vouch| vouch.index);
        entries.clear();
        let mut hint = usize::MAX;
        vouches.retain(|vouch| {
            let is_vouched = |row_offset: &usize| {
                self.rows.get(*row_offset).is_some_and(|row| {
                    row.index == vouch.index
                        && row.timestamp_ms >= expiry_ms
                        && row.flags & (flag::VOUCHED | flag::SEALED) == flag::VOUCHED
                })
            };
            let row_offset = Some(hint)
                .filter(is_vouched)
                .or_else(|| self.find_range(vouch.index, vouch.index).find(is_vouched));
            let Some(row_offset) = row_offset else {
                return false;
            };
            hint = row_offset + 1;
            entries.push(Entry {
                row_offset: row_offset as u32,
                received_s: vouch.received_s,
            });
            true
        });
        self.unsigned_vouches = vouches;
    }
}
