//! Turns vouches into testimony leaves, and testimony leaves into certificates.

use std::ops::Range;

use pastnet_evidence::LeafRef;

use super::allowance::SensorCharges;
use super::resolved::{Entry, ResolvedLeaves};
use super::row::{Row, Supplier, flag};
use super::series::EvidenceReference;
use super::{Arrival, Ledger};

/// What the registry says about the signer of one testimony.
#[derive(Clone, Debug)]
pub struct Attester {
    pub slot: u8,
    /// The reading timestamps for which the signature counts.
    pub timestamps: Range<u64>,
    /// True if the signer is this station.
    pub is_own: bool,
    /// False if the signer is declared captured before the end of the signature's key period.
    pub is_trusted: bool,
}

/// What one testimony has done to the rows so far.
#[derive(Default)]
struct Effect {
    has_changed: bool,
    entry_count: usize,
    /// Entries that added the signer's slot to a row.
    new_entry_count: usize,
}

impl Ledger {
    /// Returns the number of vouches that no testimony carries yet.
    pub fn unsigned_vouch_count(&self) -> usize {
        self.unsigned_vouch_count
    }

    /// Returns true if an old reading that has no certificate was vouched for since the last
    /// [`Self::take_vouches`].
    pub fn has_urgent_vouch(&self) -> bool {
        self.has_urgent_vouch
    }

    /// Moves as many unsigned vouches as fit one testimony into `leaves`.
    pub fn take_vouches(&mut self, leaves: &mut ResolvedLeaves) {
        leaves.clear();
        self.has_urgent_vouch = false;
        let mut entries = Vec::new();
        for series in self
            .series
            .iter_mut()
            .filter(|series| !series.unsigned_vouches.is_empty())
        {
            let mut vouches = std::mem::take(&mut series.unsigned_vouches);
            self.unsigned_vouch_count -= vouches.len();
            vouches.sort_unstable_by_key(|vouch| vouch.index);
            vouches.dedup_by_key(|vouch| vouch.index);
            entries.clear();
            let mut hint = usize::MAX;
            // A vouch whose reading has been sealed meanwhile needs no testimony.
            vouches.retain(|vouch| {
                let is_vouched = |position: &usize| {
                    series.rows.get(*position).is_some_and(|row| {
                        row.index == vouch.index
                            && row.flags & (flag::VOUCHED | flag::SEALED) == flag::VOUCHED
                    })
                };
                let position = Some(hint)
                    .filter(is_vouched)
                    .or_else(|| series.find_range(vouch.index, vouch.index).find(is_vouched));
                hint = position.map_or(hint, |position| position + 1);
                entries.extend(position.map(|position| Entry {
                    position: position as u32,
                    received_s: vouch.received_s,
                }));
                position.is_some()
            });
            vouches.drain(..leaves.push_leaf(series, &entries));
            self.unsigned_vouch_count += vouches.len();
            series.unsigned_vouches = vouches;
        }
    }

    /// Returns true if the slot may add another testimony.
    pub fn has_testimony_capacity(&self, attester: &Attester) -> bool {
        attester.is_own
            || self.allowances.has_capacity(
                Supplier::Testimony(attester.slot),
                &SensorCharges::default(),
            )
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
        let mut effect = Effect::default();
        let mut entries = Vec::new();
        for leaf in leaves {
            effect.entry_count += leaf.len();
            let Some(series_number) = self.find_number(leaf.sensor()) else {
                continue;
            };
            let row_count = self.row_count;
            let series = &mut self.series[series_number];
            let mut hint = usize::MAX;
            entries.clear();
            // Readings ascend, so an insertion never moves a row that is already in `entries`.
            for (reading, received_s) in leaf
                .iter()
                .filter(|(reading, _)| attester.timestamps.contains(&reading.timestamp_ms))
            {
                series.unpack_rows(reading.index, reading.index);
                let position = match series.find_reading_near(reading, hint) {
                    Ok(position) => position,
                    Err(_) if !may_create_rows || series.closed.find(reading.index).is_some() => {
                        continue;
                    }
                    Err(position) => {
                        let mut row = Row::new(
                            reading,
                            None,
                            Supplier::Testimony(attester.slot),
                            arrival.stored_s,
                        );
                        self.allowances.charge(&mut row, &mut series.charges);
                        series.insert_row(position, row, self.rules.slot, arrival.monotonic_ms);
                        self.row_count += 1;
                        position
                    }
                };
                hint = position + 1;
                entries.push(Entry {
                    position: position as u32,
                    received_s,
                });
            }
            if self.row_count > row_count {
                self.queue_series(series_number);
            }
            self.attest_rows(series_number, &entries, attester, number, &mut effect);
        }
        self.settle_effect(effect, attester.slot)
    }

    /// Like [`Self::apply_leaves`], for leaves that were built from the present rows.
    pub fn apply_resolved(
        &mut self,
        leaves: &ResolvedLeaves,
        attester: &Attester,
        number: u32,
    ) -> bool {
        let mut effect = Effect::default();
        for (series_number, entries) in leaves.list_leaves() {
            effect.entry_count += entries.len();
            self.attest_rows(series_number, entries, attester, number, &mut effect);
        }
        self.settle_effect(effect, attester.slot)
    }

    /// Charges the signer for the entries that added no slot to a row, if the testimony is stored.
    fn settle_effect(&mut self, effect: Effect, slot: u8) -> bool {
        if effect.has_changed {
            self.allowances
                .charge_repetitions(slot, (effect.entry_count - effect.new_entry_count) as u32);
        }
        effect.has_changed
    }

    fn attest_rows(
        &mut self,
        series_number: usize,
        entries: &[Entry],
        attester: &Attester,
        number: u32,
        effect: &mut Effect,
    ) {
        let (quorum, series) = (self.rules.quorum, &mut self.series[series_number]);
        let vouch_flag = match attester {
            Attester { is_own: true, .. } => flag::VOUCHED,
            Attester {
                slot,
                is_trusted: true,
                ..
            } if *slot == self.rules.slot => flag::INHERITED,
            _ => 0,
        };
        let slot_bit = 1 << attester.slot;
        let mut reference: Option<EvidenceReference> = None;
        for &Entry {
            position,
            received_s,
        } in entries
        {
            let row = &mut series.rows[position as usize];
            let is_new = row.attested & slot_bit == 0;
            let is_informative = is_new
                || row.is_improved_by(attester.slot, received_s)
                || (attester.is_trusted && row.trusted & slot_bit == 0)
                || row.flags & vouch_flag != vouch_flag;
            if !is_informative
                || row.has(flag::SEALED)
                || !attester.timestamps.contains(&row.timestamp_ms)
            {
                continue;
            }
            let was_open_vouch = row.is_open_vouch(quorum);
            row.add_testimony(attester.slot, received_s, attester.is_trusted);
            row.flags |= vouch_flag;
            self.allowances.update_open_vouches(
                was_open_vouch,
                row.is_open_vouch(quorum),
                &mut series.charges,
            );
            let slot_count = row.attested.count_ones() as usize;
            if attester.is_own || slot_count > usize::from(quorum.k) {
                self.allowances.release(row, &mut series.charges);
            }
            reference
                .get_or_insert(EvidenceReference {
                    number,
                    first_index: row.index,
                    last_index: 0,
                })
                .last_index = row.index;
            let is_newly_certified = is_new && slot_count == quorum.size();
            effect.new_entry_count += usize::from(is_new);
            self.counters.open_own_entries +=
                u64::from(attester.is_own && series.closed.find(row.index).is_none());
            self.certified_count += usize::from(is_newly_certified);
            self.counters.certified_readings += u64::from(is_newly_certified);
            if is_newly_certified || vouch_flag != 0 {
                series.note_fixed(position as usize);
            }
        }
        if let Some(reference) = reference {
            if series.evidence.len() == series.evidence.capacity() {
                series.evidence.reserve_exact(8 + series.evidence.len() / 4);
            }
            series.evidence.push(reference);
            effect.has_changed = true;
            series.pack_rows_if_due(&self.rules);
        }
    }

    /// Gives each reading of `leaf` an unsealed row, free of any allowance, because its certificate follows.
    pub fn open_certified_readings(&mut self, leaf: &LeafRef<'_>, arrival: Arrival) {
        let Some(number) = self.find_number(leaf.sensor()) else {
            return;
        };
        let series = &mut self.series[number];
        for (reading, _) in leaf.iter() {
            series.unpack_rows(reading.index, reading.index);
            match series.find_reading(reading) {
                Ok(position) => series.rows[position].flags &= !flag::SEALED,
                Err(position) => {
                    let row = Row::new(
                        reading,
                        None,
                        Supplier::Testimony(self.rules.slot),
                        arrival.stored_s,
                    );
                    series.insert_row(position, row, self.rules.slot, arrival.monotonic_ms);
                    self.row_count += 1;
                }
            }
        }
        self.queue_series(number);
    }
}
