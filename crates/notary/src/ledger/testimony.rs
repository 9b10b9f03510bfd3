//! Turns vouches into testimony leaves, and testimony leaves into certificates.

use std::ops::Range;

use pastnet_evidence::{LeafRef, LeafWriter};
use pastnet_protocol::MAX_PAYLOAD_BYTES;

use super::allowance::SensorCharges;
use super::row::{Row, Supplier, flag};
use super::series::EvidenceReference;
use super::{Arrival, Ledger};
use crate::packed::push_item;

/// The most readings under one signature.
pub const MAX_TESTIMONY_READINGS: usize = 16_384;
/// The longest leaf of a testimony, which bounds the evidence for one reading.
pub const MAX_TESTIMONY_LEAF_BYTES: usize = 16 << 10;
const MAX_ENTRY_BYTES: usize = MAX_PAYLOAD_BYTES + 32;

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

impl Ledger {
    /// Returns the number of vouches that no testimony carries yet.
    pub fn unsigned_vouch_count(&self) -> usize {
        self.unsigned_vouch_count
    }

    /// Removes up to [`MAX_TESTIMONY_READINGS`] unsigned vouches and returns them as a packed list of leaves.
    pub fn take_vouches(&mut self) -> Vec<u8> {
        let mut leaves = Vec::new();
        let mut remaining = MAX_TESTIMONY_READINGS;
        for series in self
            .series
            .iter_mut()
            .filter(|series| !series.unsigned_vouches.is_empty())
        {
            let mut vouches = std::mem::take(&mut series.unsigned_vouches);
            vouches.sort_unstable_by_key(|vouch| vouch.index);
            let mut leaf = LeafWriter::new(series.sensor);
            let mut taken_count = 0;
            for vouch in vouches.iter().take(remaining) {
                if leaf.as_bytes().len() + MAX_ENTRY_BYTES > MAX_TESTIMONY_LEAF_BYTES {
                    break;
                }
                let rivals = series.get_rows(vouch.index, vouch.index);
                if let Some(row) = rivals
                    .iter()
                    .find(|row| row.has(flag::VOUCHED) && !row.has(flag::SEALED))
                {
                    leaf.push(row.reading(), vouch.received_s);
                }
                taken_count += 1;
            }
            series.unsigned_vouches = vouches.split_off(taken_count);
            remaining -= taken_count;
            self.unsigned_vouch_count -= taken_count;
            if !leaf.is_empty() {
                push_item(&mut leaves, &leaf.finish());
            }
            if remaining == 0 {
                break;
            }
        }
        leaves
    }

    /// Returns true if the slot may add another testimony.
    pub fn has_testimony_capacity(&self, attester: &Attester) -> bool {
        attester.is_own
            || self.allowances.has_capacity(
                Supplier::Testimony(attester.slot),
                &SensorCharges::default(),
            )
    }

    /// Records one leaf of the verified testimony `number`, and returns how many rows gained a slot,
    /// or `None` if no row changed.
    ///
    /// The entry of a reading without a row creates one only if `may_create_rows`.
    pub fn apply_leaf(
        &mut self,
        leaf: &LeafRef<'_>,
        attester: &Attester,
        number: u32,
        may_create_rows: bool,
        arrival: Arrival,
    ) -> Option<usize> {
        let series_number = self.find_number(leaf.sensor())?;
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
        let mut reference: Option<EvidenceReference> = None;
        let mut has_new_rows = false;
        let mut new_entry_count = 0;
        let mut next_position = usize::MAX;
        for (reading, received_s) in leaf
            .iter()
            .filter(|(reading, _)| attester.timestamps.contains(&reading.timestamp_ms))
        {
            let position = match series.find_reading_near(reading, next_position) {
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
                    has_new_rows = true;
                    position
                }
            };
            next_position = position + 1;
            let row = &mut series.rows[position];
            let gains_trust = attester.is_trusted && row.trusted & (1 << attester.slot) == 0;
            let gains_vouch = row.flags & vouch_flag != vouch_flag;
            if row.has(flag::SEALED)
                || !(row.is_improved_by(attester.slot, received_s) || gains_trust || gains_vouch)
            {
                continue;
            }
            new_entry_count += usize::from(row.get_time(attester.slot).is_none());
            let was_certified = row.is_certified(quorum);
            row.add_testimony(attester.slot, received_s, attester.is_trusted);
            row.flags |= vouch_flag;
            if attester.is_own || row.attested.count_ones() > u32::from(quorum.k) {
                self.allowances.release(row, &mut series.charges);
            }
            let is_newly_certified = !was_certified && row.is_certified(quorum);
            if is_newly_certified {
                self.certified_count += 1;
                self.counters.certified_readings += 1;
            }
            if is_newly_certified || vouch_flag != 0 {
                series.note_fixed(position);
            }
            reference
                .get_or_insert(EvidenceReference {
                    number,
                    first_index: reading.index,
                    last_index: 0,
                })
                .last_index = reading.index;
        }
        if let Some(reference) = reference {
            if series.evidence.len() == series.evidence.capacity() {
                series.evidence.reserve_exact(8 + series.evidence.len() / 4);
            }
            series.evidence.push(reference);
        }
        if has_new_rows {
            self.queue_series(series_number);
        }
        reference.map(|_| new_entry_count)
    }

    /// Counts entries of a stored testimony that added no slot to any row against their signer.
    pub fn charge_repetitions(&mut self, slot: u8, entry_count: usize) {
        self.allowances.charge_repetitions(slot, entry_count as u32);
    }

    /// Gives each reading of `leaf` an unsealed row, free of any allowance, because its certificate follows.
    pub fn open_certified_readings(&mut self, leaf: &LeafRef<'_>, arrival: Arrival) {
        let Some(number) = self.find_number(leaf.sensor()) else {
            return;
        };
        let series = &mut self.series[number];
        for (reading, _) in leaf.iter() {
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
