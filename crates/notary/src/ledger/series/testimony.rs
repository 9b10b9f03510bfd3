//! Turns vouches into testimony leaves, and testimony leaves into certificates.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use pastnet_evidence::CompromiseCause::Tamper;
use pastnet_evidence::{Exposure, LeafRef, SlotId};
use pastnet_protocol::{SensorId, is_tamper_payload};
use smallvec::SmallVec;

use super::Series;
use super::prefetch::{RowAccess, prefetch_later_row};
use super::resolved::{ResolvedLeaves, ResolvedReading};
use crate::ledger::quota::SensorUsage;
use crate::ledger::references::EvidenceReference;
use crate::ledger::row::{Row, Signed, Source, flag};
use crate::ledger::{Arrival, CellState, Ledger};

/// The size at which a testimony is due, so that an excerpt, which needs the whole Merkle tree, stays
/// cheap. It may be half as large again, to spare a remainder its signature. See `journal/overload.md`.
const SIGNED_TESTIMONY_READINGS: usize = 16_384;
const SIGNED_TESTIMONY_LEAVES: usize = 2048;
/// The mean leaf length at which the hashes per leaf no longer matter.
const EFFICIENT_LEAF_READINGS: usize = 32;
const MAX_UNSIGNED_VOUCHES: usize = 131_072;

/// What the registry says about the signer of one testimony.
#[derive(Clone, Debug)]
pub struct SignerScope {
    pub slot: SlotId,
    /// The reading timestamps for which the signature counts.
    pub timestamps: Range<u64>,
    /// Earlier signed times count as this Unix second, unless `q` slots state an earlier one.
    pub earliest_s: u32,
    /// True if the signer is this station.
    pub is_own: bool,
    /// False if the signer is declared captured before the end of the signature's key period.
    pub is_trusted: bool,
    /// What the declarations of the slot's earlier holders expose of this signature.
    pub exposures: Vec<Exposure>,
}

impl SignerScope {
    /// Returns true if no declaration exposes the signature for a reading with these times.
    #[inline]
    pub fn is_trusted_for(&self, timestamp_ms: u64, [stated_s, _]: Signed<u32>) -> bool {
        self.is_trusted && !(self.exposures.iter()).any(|it| it.has_reading(timestamp_ms, stated_s))
    }

    pub fn get_times_s(&self, stated_s: u32) -> Signed<u32> {
        [stated_s, stated_s.max(self.earliest_s)]
    }
}

impl Ledger {
    /// Returns true if the unsigned vouches should not wait for the testimony interval. Short leaves
    /// wait longer, because each costs two hashes.
    pub fn is_testimony_full(&self) -> bool {
        let unsigned = &self.state.unsigned;
        let expected_count = unsigned.series.len() * EFFICIENT_LEAF_READINGS;
        unsigned.count >= expected_count.clamp(SIGNED_TESTIMONY_READINGS, MAX_UNSIGNED_VOUCHES)
    }

    /// Moves as many unsigned vouches as one testimony should carry into `leaves`. Those with timestamps before
    /// `from_ms` stay unsigned.
    pub fn take_vouches(&mut self, leaves: &mut ResolvedLeaves, from_ms: u64, expiry_ms: u64) {
        leaves.clear();
        self.state.unsigned.oldest_ms = None;
        (self.state.unsigned.series).sort_unstable_by_key(|number| Reverse(*number));
        let (mut entries, mut reading_count, mut kept_numbers) = (Vec::new(), 0, Vec::new());
        for leaf_index in 0..SIGNED_TESTIMONY_LEAVES {
            self.prefetch_ahead(leaf_index, |index| {
                let mut numbers = self.state.unsigned.series.iter();
                Some(RowAccess {
                    series_number: *numbers.nth_back(index - leaf_index)? as usize,
                    first_index: None,
                    row_count: 0,
                })
            });
            let unsigned = &mut self.state.unsigned;
            let Some(number) = unsigned.series.pop() else {
                break;
            };
            let series = &mut self.series[number as usize];
            unsigned.count = unsigned.count.strict_sub(series.unsigned_vouches.len());
            series.resolve_vouches(&mut entries, expiry_ms);
            let start = entries.partition_point(|entry| {
                series.rows[entry.row_offset as usize].timestamp_ms < from_ms
            });
            let end = start + leaves.push_leaf(series, entries[start..].iter().copied(), 0);
            series.unsigned_vouches.drain(start..end);
            unsigned.count += series.unsigned_vouches.len();
            kept_numbers.extend((!series.unsigned_vouches.is_empty()).then_some(number));
            reading_count += end - start;
            if end < entries.len() || reading_count >= SIGNED_TESTIMONY_READINGS * 3 / 2 {
                break;
            }
        }
        self.state.unsigned.series.extend(kept_numbers);
    }

    /// Records the verified testimony `number`, and returns true if that changed a row.
    ///
    /// The entry of a reading without a row creates one only if `may_create_rows`.
    pub fn apply_leaves(
        &mut self,
        leaves: &[LeafRef<'_>],
        scope: &SignerScope,
        number: u32,
        may_create_rows: bool,
        arrival: Arrival,
    ) -> bool {
        self.state.arrival = arrival;
        let mut resolved = ResolvedLeaves::default();
        for leaf in leaves {
            self.update_series(leaf.sensor(), |series, state| {
                (resolved.starts).push((series.sensor.number() as usize, resolved.entries.len()));
                let mut hint = usize::MAX;
                // Readings ascend, so `insert_reading` never moves a row that is in `resolved`.
                for (reading, received_s) in leaf.iter() {
                    if !scope.timestamps.contains(&reading.timestamp_ms) {
                        continue;
                    }
                    series.unpack_rows(reading.index, reading.index);
                    let row_offset = match series.find_reading_near(reading, hint) {
                        Ok(row_offset) => row_offset,
                        Err(_) if !may_create_rows || series.is_closed(reading.index) => continue,
                        Err(row_offset) => {
                            series.insert_reading(state, row_offset, reading);
                            let row = &mut series.rows[row_offset];
                            row.source = Source::Testimony(scope.slot);
                            state.quotas.acquire(row, &mut series.usage);
                            row_offset
                        }
                    };
                    (resolved.entries).push(ResolvedReading::new(row_offset, received_s));
                    hint = row_offset + 1;
                }
            });
        }
        resolved.skipped_count =
            leaves.iter().map(LeafRef::len).sum::<usize>() - resolved.entries.len();
        self.apply_resolved(&resolved, scope, number)
    }

    /// Like [`Self::apply_leaves`], for leaves that name the present rows. Charges the signer for the
    /// entries that add its slot to no row, unless nothing changes: that testimony is not stored.
    pub fn apply_resolved(
        &mut self,
        resolved: &ResolvedLeaves,
        scope: &SignerScope,
        number: u32,
    ) -> bool {
        let (mut entries, mut has_changed) = (resolved.entries.as_slice(), false);
        let get_leaf = |(number, start)| Some((number, entries.split_off(start..)?));
        // The rows of the last leaves are the likeliest to be still in the processor's cache.
        let leaves = Vec::from_iter(resolved.starts.iter().copied().rev().map_while(get_leaf));
        let mut repeated_count = resolved.entries.len() + resolved.skipped_count;
        for (leaf_index, &(series_number, entries)) in leaves.iter().enumerate() {
            self.prefetch_resolved(leaf_index, &leaves);
            let (series, state) = (&mut self.series[series_number], &mut self.state);
            // This runs `n` times per reading, and only one of them needs the code for the own slot.
            let changes = match scope.is_own || scope.slot == state.rules.slot {
                true => series.add_testimony::<true>(state, entries, scope),
                false => series.add_testimony::<false>(state, entries, scope),
            };
            if let Some((first_index, last_index, new_count)) = changes {
                series.evidence.push(EvidenceReference {
                    number,
                    first_index,
                    last_index,
                });
                series.pack_rows_if_due(&state.rules);
                (has_changed, repeated_count) = (true, repeated_count - new_count);
            }
        }
        let charge = &mut self.state.quotas.repeated[scope.slot];
        *charge = charge.saturating_add(repeated_count as u32 * u32::from(has_changed));
        has_changed
    }

    /// Returns true if the slot may add another testimony.
    pub fn has_testimony_capacity(&self, scope: &SignerScope) -> bool {
        let source = Source::Testimony(scope.slot);
        scope.is_own || (self.state.quotas).has_capacity(source, &SensorUsage::default())
    }

    /// Gives each reading of `leaf` an unsealed row, free of any quota, because its certificate follows.
    pub fn open_certified_readings(&mut self, leaf: &LeafRef<'_>, arrival: Arrival) {
        self.state.arrival = arrival;
        self.update_series(leaf.sensor(), |series, state| {
            for (reading, _) in leaf.iter() {
                series.unpack_rows(reading.index, reading.index);
                match series.find_reading(reading) {
                    Ok(row_offset) => series.rows[row_offset].flags &= !flag::SEALED,
                    Err(row_offset) => series.insert_reading(state, row_offset, reading),
                }
            }
        });
    }

    /// Returns, for each stored testimony that some row still needs, the sensors that need it.
    pub fn list_needed_evidence(&self) -> BTreeMap<u32, Vec<SensorId>> {
        let mut needed = BTreeMap::<u32, Vec<SensorId>>::new();
        for series in &self.series {
            for EvidenceReference { number, .. } in series.evidence.iter() {
                needed.entry(number).or_default().push(series.sensor);
            }
        }
        needed
    }

    /// Points the reference of `sensor` to testimony `old_number` at its excerpt `number`.
    pub fn renumber_evidence(&mut self, sensor: SensorId, old_number: u32, number: u32) {
        let renumber = |old: EvidenceReference| match old.number == old_number {
            true => EvidenceReference { number, ..old },
            false => old,
        };
        self.update_series(sensor, |series, _| {
            series.evidence = series.evidence.iter().map(renumber).collect()
        });
    }
}

impl Series {
    /// Returns the first and last index of the rows that `entries` changed, and the number that gained a slot.
    #[inline(never)]
    fn add_testimony<const IS_OWN_SLOT: bool>(
        &mut self,
        state: &mut CellState,
        entries: &[ResolvedReading],
        scope: &SignerScope,
    ) -> Option<(u32, u32, usize)> {
        let quorum = state.rules.quorum;
        let (slot, quorum_size) = (scope.slot, quorum.size());
        let (is_own, timestamps) = (IS_OWN_SLOT && scope.is_own, scope.timestamps.clone());
        let (mut new_count, mut certified_count, mut open_vouch_delta) = (0, 0, 0);
        let (mut first_index, mut last_index, mut binding) = (u32::MAX, 0, (0, 0));
        let (rows, mut earliest_ms) = (self.rows.as_mut_slice(), u64::MAX);
        let mut tamper_reading = None;
        let mut changed_rows = SmallVec::<[(u32, u64, bool); 128]>::new();
        for (entry_index, entry) in entries.iter().enumerate() {
            prefetch_later_row(rows, entry.row_offset as usize, entries.len() - entry_index);
            let row = &mut rows[entry.row_offset as usize];
            let times_s @ [_, received_s] = scope.get_times_s(entry.received_s);
            let is_trusted = scope.is_trusted_for(row.timestamp_ms, times_s);
            let vouch_flag = match (is_own, IS_OWN_SLOT && is_trusted) {
                (true, _) => flag::VOUCHED,
                (false, true) => flag::INHERITED,
                (false, false) => 0,
            };
            if is_own
                && !state
                    .inherited
                    .may_have_vouched(row.timestamp_ms, entry.received_s)
            {
                // No receive time precedes the first valid witness, so a replay or catch-up restores the proof.
                self.key_proof.record_witness(received_s);
            }
            let is_new = !row.attested.contains(slot);
            let is_informative = is_new
                || row.is_improved_by(slot, times_s, is_trusted)
                || row.flags & vouch_flag != vouch_flag;
            if !is_informative || row.has(flag::SEALED) || !timestamps.contains(&row.timestamp_ms) {
                continue;
            }
            let previous_count = row.attested.len();
            let slot_count = previous_count + usize::from(is_new);
            if is_own {
                if !row.has(flag::VOUCHED) {
                    open_vouch_delta += i32::from(previous_count < quorum_size);
                    let restored_index = &mut self.guesses.last_restored_index;
                    *restored_index = Some(row.index).max(*restored_index);
                }
                state.counters.open_own_entries += u64::from(self.closed.find(row.index).is_none());
            }
            let was_hidden = row.is_unsupported_testimony();
            let previous_time = row.get_receive_time(quorum);
            row.add_testimony(slot, times_s, is_trusted);
            row.flags |= vouch_flag;
            if row.has(flag::USES_QUOTA) && (is_own || slot_count > usize::from(quorum.k)) {
                state.quotas.release(row, &mut self.usage);
            }
            (first_index, last_index) = (first_index.min(row.index), row.index);
            earliest_ms = earliest_ms.min(row.timestamp_ms);
            new_count += usize::from(is_new);
            let is_newly_certified = is_new && slot_count == quorum_size;
            // Testimony that is no earlier than a wholly trusted certificate cannot lower its time.
            let is_revised = previous_time.is_some_and(|previous| {
                (times_s[0] < previous.signed_s || previous.trusted_s != Some(previous.signed_s))
                    && row.get_receive_time(quorum) != previous_time
            });
            if is_newly_certified || is_revised || was_hidden && !row.is_unsupported_testimony() {
                changed_rows.push((row.index, row.timestamp_ms, is_revised));
            }
            if is_newly_certified {
                self.changes.add_certified_index(row.index);
                if is_tamper_payload(row.reading().payload) {
                    tamper_reading = Some((row.index, row.timestamp_ms));
                }
                certified_count += 1;
                open_vouch_delta -= i32::from(row.has(flag::VOUCHED));
            }
            if is_newly_certified || vouch_flag != 0 {
                binding = (row.index, row.timestamp_ms.max(binding.1));
            }
        }
        for (index, timestamp_ms, is_revised) in changed_rows {
            self.log_testified_reading(state, (index, timestamp_ms), is_revised);
        }
        (state.quotas).add_open_vouches(open_vouch_delta, &mut self.usage);
        self.raise_binding_bounds(binding.0, binding.1);
        if let Some(finding) = tamper_reading {
            self.record_observation(state, Tamper, finding);
        }
        if earliest_ms < self.key_proof.get_start_ms(&state.rules) {
            self.resume_windows(state, first_index, last_index);
        }
        state.certified_count += certified_count;
        state.counters.certified_readings += certified_count as u64;
        (first_index <= last_index).then_some((first_index, last_index, new_count))
    }

    /// Sorts the unsigned vouches and writes the entry of each to `entries`. A vouch whose reading
    /// has been sealed meanwhile needs no testimony, and is dropped.
    fn resolve_vouches(&mut self, entries: &mut Vec<ResolvedReading>, expiry_ms: u64) {
        let mut vouches = std::mem::take(&mut self.unsigned_vouches);
        vouches.sort_unstable_by_key(|(index, _)| *index);
        vouches.dedup_by_key(|(index, _)| *index);
        entries.clear();
        let (mut hint, vouch_count) = (usize::MAX, vouches.len());
        let is_vouched = |row: &Row| {
            row.timestamp_ms >= expiry_ms
                && row.flags & (flag::VOUCHED | flag::SEALED) == flag::VOUCHED
        };
        vouches.retain(|&(index, received_s)| {
            let start = self.find_row_offset_near(index, hint);
            prefetch_later_row(&self.rows, start, vouch_count - entries.len());
            let mut rows = (self.rows[start..].iter()).take_while(|row| row.index == index);
            let row_offset = rows.position(is_vouched).map(|distance| start + distance);
            entries
                .extend(row_offset.map(|row_offset| ResolvedReading::new(row_offset, received_s)));
            hint = row_offset.map_or(usize::MAX, |row_offset| row_offset + 1);
            row_offset.is_some()
        });
        self.unsigned_vouches = vouches;
    }
}
