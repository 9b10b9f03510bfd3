//! Checks the witnesses that a sensor made for this slot's earlier holders, before its rekeying.
//!
//! Whoever finds such a holder's disk can make those witnesses too. They therefore count only in the
//! record's range, until the sensor proves later keys, and where they can complete a certificate. They
//! never prove a fork. The vouch states a delayed receive time, by which a later declaration finds it.

use std::ops::Range;

use pastnet_evidence::{Inheritance, SlotId};
use pastnet_protocol::{Frame, SensorId, SlotSecret, WitnessCursor};

use super::key_proof::KeyProof;
use super::vouch::VouchOutcome;
use super::witness::{Branch, ValidWindow};
use super::{Series, group_by_index};
use crate::ledger::cursors::Cursors;
use crate::ledger::row::Row;
use crate::ledger::search::find_zero_sum;
use crate::ledger::{CellState, Ledger, Rules};

/// The most combinations of candidates and keys that are tried for a window with a rekeying. It
/// keeps their share of the guesses, and of the time that forged blocks can take, negligible.
const MAX_MIXED_GUESSES: usize = 1 << 18;

/// The secret of one earlier holder of this slot.
pub struct EarlierSecret {
    pub generation: u16,
    pub secret: SlotSecret,
    /// The reading timestamps for which its witnesses count.
    pub timestamps: Range<u64>,
    pub delay_ms: u64,
}

/// What the records and the keys directory give this slot of its earlier holders.
#[derive(Default)]
pub struct InheritedState {
    /// The terms of this station's own tenure. They outlast `secrets`.
    pub terms: Option<Inheritance>,
    /// Latest generation first. Secret number `i + 1` is the one at index `i`, and number 0 is this station's.
    pub secrets: Vec<EarlierSecret>,
    /// For each slot whose holder has inherited secrets, the timestamps for which they count.
    pub slot_ranges: Vec<(SlotId, Range<u64>)>,
}

impl InheritedState {
    /// Returns true if this station's testimony with these times may rest on an inherited secret.
    #[inline]
    pub(super) fn may_have_vouched(&self, timestamp_ms: u64, received_s: u32) -> bool {
        (self.terms).is_some_and(|terms| terms.allows_vouch(timestamp_ms, received_s))
    }

    /// Returns true if the slots with inherited secrets would complete the certificate of `row`.
    fn can_complete(&self, row: &Row, rules: &Rules) -> bool {
        let ranges = (self.slot_ranges.iter()).filter(|(_, it)| it.contains(&row.timestamp_ms));
        let slots = ranges.fold(row.attested, |slots, (slot, _)| slots.with(*slot));
        slots.len() >= rules.quorum.size()
    }
}

/// One sensor's state for one of [`InheritedState::secrets`].
#[derive(Clone, Default)]
pub(super) struct InheritedKeys {
    cursors: Cursors,
    key_proof: KeyProof,
}

/// The secrets under which the readings of one window are tagged. A sensor that is rekeyed inside a
/// window may leave out some tags before it uses the new keys.
#[derive(Clone, Copy)]
struct Rekeying {
    /// The secret numbers before and after the readings without a tag.
    numbers: [usize; 2],
    /// The offsets in the window of the first reading without a tag, and of the first with the later secret.
    offsets: [usize; 2],
}

impl Rekeying {
    fn get_number(&self, offset: usize) -> Option<usize> {
        match offset {
            _ if offset < self.offsets[0] => Some(self.numbers[0]),
            _ => (offset >= self.offsets[1]).then_some(self.numbers[1]),
        }
    }

    /// Lists the ways in which the secrets `numbers`, which ascend from 0, can have tagged `length`
    /// readings, other than one secret for all.
    fn list_mixed(numbers: &[usize], length: usize) -> Vec<Self> {
        let mut rekeyings = Vec::new();
        for (index, &later) in numbers.iter().enumerate() {
            let mut add = |earlier, offsets| {
                let numbers = [earlier, later];
                rekeyings.push(Self { numbers, offsets });
            };
            for first_offset in 1..length {
                add(later, [0, first_offset]);
                add(later, [first_offset, length]);
                for &earlier in &numbers[index + 1..] {
                    (1..=first_offset).for_each(|count| add(earlier, [count, first_offset]));
                }
            }
        }
        rekeyings
    }
}

impl Ledger {
    /// Gives a new ledger its slot's inherited secrets.
    pub fn set_inherited_state(&mut self, inherited: InheritedState) {
        self.state.inherited = inherited;
    }

    /// Erases the inherited secrets, and the chain keys that were derived from them.
    pub fn erase_inherited_secrets(&mut self) {
        self.state.inherited.secrets.clear();
        (self.series.iter_mut()).for_each(|series| series.inherited_keys.clear());
    }

    /// Returns true if `frame` names this slot as its origin, and has the link tag of an inherited secret.
    pub fn has_inherited_link_tag(&self, frame: &Frame<'_>) -> bool {
        let is_valid = |earlier: &EarlierSecret| {
            frame.verify_link_tag(&earlier.secret.derive_link_key(frame.sensor()))
        };
        frame.origin() == self.rules().slot.0 && self.state.inherited.secrets.iter().any(is_valid)
    }

    pub fn list_inherited_generations(&self) -> Vec<u16> {
        Vec::from_iter((self.state.inherited.secrets.iter()).map(|secret| secret.generation))
    }

    /// Records that a rekey message holds the keys of `sensor` for this slot's `generation`.
    pub fn require_inherited_key_proof(&mut self, sensor: SensorId, generation: u16) {
        self.update_inherited_proof(sensor, generation, KeyProof::require);
    }

    /// Records a Unix second by which each sensor had opened its message for `generation`.
    pub fn add_inherited_key_proofs(&mut self, generation: u16, proofs: &[(SensorId, u32)]) {
        for &(sensor, received_s) in proofs {
            self.update_inherited_proof(sensor, generation, |it| it.record_witness(received_s));
            self.update_series(sensor, |series, state| {
                series.resume_windows(state, 0, u32::MAX)
            });
        }
    }

    /// Returns the sensors whose message for `generation` is not known to have been open at `time_ms`.
    pub fn list_unproven_sensors(&self, generation: u16, time_ms: u64) -> Vec<SensorId> {
        let index = self.find_inherited_index(generation);
        let is_unproven = |series: &&Series| {
            let keys = index.and_then(|index| series.inherited_keys.get(index));
            keys.is_some_and(|keys| keys.key_proof.get_start_ms(self.rules()) > time_ms)
        };
        Vec::from_iter(self.series.iter().filter(is_unproven).map(Series::sensor))
    }

    fn find_inherited_index(&self, generation: u16) -> Option<usize> {
        (self.state.inherited.secrets.iter()).position(|secret| secret.generation == generation)
    }

    fn update_inherited_proof(
        &mut self,
        sensor: SensorId,
        generation: u16,
        update: impl FnOnce(&mut KeyProof),
    ) {
        if let Some(index) = self.find_inherited_index(generation) {
            self.update_series(sensor, |series, state| {
                update(&mut series.get_inherited_keys(state, index + 1).key_proof)
            });
        }
    }
}

impl Series {
    fn get_inherited_keys(&mut self, state: &CellState, number: usize) -> &mut InheritedKeys {
        (self.inherited_keys).resize_with(state.inherited.secrets.len(), Default::default);
        &mut self.inherited_keys[number - 1]
    }

    /// Returns the timestamps for which the witnesses of the inherited secret `number` count. They end
    /// with the proof of any later keys, because the sensor has then erased the earlier ones.
    fn get_inherited_range(&self, state: &CellState, number: usize) -> Range<u64> {
        let later_proofs = (self.inherited_keys.iter().take(number - 1)).map(|it| &it.key_proof);
        let ends_ms =
            (later_proofs.chain([&self.key_proof])).map(|it| it.get_start_ms(&state.rules));
        let timestamps = &state.inherited.secrets[number - 1].timestamps;
        timestamps.start..ends_ms.fold(timestamps.end, u64::min)
    }

    /// Returns true if this slot's vouch for `row` may rest on an inherited secret.
    pub(super) fn may_be_inherited(&self, state: &CellState, row: &Row) -> bool {
        state.inherited.may_have_vouched(row.timestamp_ms, u32::MAX)
            && row.timestamp_ms < self.key_proof.get_start_ms(&state.rules)
    }

    /// Records that a witness with a tag of the secret `number` was valid in the second `received_s`.
    pub(super) fn record_key_proof(&mut self, state: &CellState, number: usize, received_s: u32) {
        match number {
            0 => self.key_proof.record_witness(received_s),
            _ => (self.get_inherited_keys(state, number).key_proof).record_witness(received_s),
        }
    }

    /// Returns the least receive time of a vouch for `row`, whose tag of the inherited secret `number`
    /// is valid, or else what the vouch awaits.
    pub(super) fn check_inherited_vouch(
        &self,
        state: &CellState,
        (row, number): (&Row, usize),
        wall_ms: u64,
    ) -> Result<u32, VouchOutcome> {
        let (rules, keys) = (&state.rules, &self.inherited_keys[number - 1]);
        let due_ms =
            (row.timestamp_ms).saturating_add(state.inherited.secrets[number - 1].delay_ms);
        if rules.is_binding(row)
            || !(self.get_inherited_range(state, number)).contains(&row.timestamp_ms)
        {
            Err(VouchOutcome::Closed)
        } else if !keys.key_proof.allows_vouch(row, rules)
            || !state.inherited.can_complete(row, rules)
        {
            Err(VouchOutcome::AwaitingTestimony)
        } else if wall_ms < due_ms {
            Err(VouchOutcome::RETRY)
        } else {
            Ok((due_ms / 1000) as u32)
        }
    }

    /// Vouches for the window with the given indices if its witness is valid under inherited secrets,
    /// or across a rekeying.
    #[cold]
    pub(super) fn vouch_inherited_window(
        &mut self,
        state: &mut CellState,
        (first_index, last_index): (u32, u32),
        wall_ms: u64,
    ) -> VouchOutcome {
        let Some(range) = self.find_complete_range(first_index, last_index) else {
            return VouchOutcome::AwaitingBlocks;
        };
        self.get_inherited_keys(state, 1);
        let rows = &self.rows[range.clone()];
        let is_usable = |number: &usize| {
            let timestamps = self.get_inherited_range(state, *number);
            rows.iter()
                .any(|row| timestamps.contains(&row.timestamp_ms))
        };
        let inherited_numbers = (1..=state.inherited.secrets.len()).filter(is_usable);
        let numbers = Vec::from_iter(std::iter::once(0).chain(inherited_numbers));
        let is_bound = |rows: &[Row]| rows.iter().any(|row| state.rules.is_binding(row));
        if numbers.len() == 1 || group_by_index(rows).all(is_bound) {
            return VouchOutcome::AwaitingBlocks;
        }
        // A binding reading at an index without a tag orders those on both sides of it.
        let valid = self
            .search_inherited_window(state, range, &numbers)
            .filter(|valid| {
                let is_adjacent =
                    |a: &usize, b: &usize| self.rows[*a].index + 1 == self.rows[*b].index;
                (valid.readings.chunk_by(is_adjacent))
                    .all(|part| self.is_consistent(part, &state.rules))
            });
        valid.map_or(VouchOutcome::AwaitingBlocks, |valid| {
            self.vouch_readings(state, &valid, wall_ms)
        })
    }

    /// Like [`Self::search_window`], for every way in which the secrets `numbers` can have tagged the
    /// candidates at `range`. The result omits the readings without a tag.
    fn search_inherited_window(
        &mut self,
        state: &CellState,
        range: Range<usize>,
        numbers: &[usize],
    ) -> Option<ValidWindow> {
        let (candidates, tried_count) =
            self.list_window_candidates(&state.rules, range.clone(), Branch::Binding);
        let length = candidates.len();
        let last_rows = self.find_row_offset(self.rows[range.end - 1].index)..range.end;
        let get_witness = |offset| Some((offset, self.get_witness(offset, state.rules.slot)?));
        let witnesses = Vec::from_iter(last_rows.filter_map(get_witness));
        // A deferred witness is 0.
        witnesses.iter().find(|(_, witness)| *witness != 0)?;
        let mut rekeyings = Vec::from_iter(numbers[1..].iter().map(|&number| Rekeying {
            numbers: [number; 2],
            offsets: [0; 2],
        }));
        let mixed = Rekeying::list_mixed(numbers, length);
        let guess_count = tried_count.saturating_mul((witnesses.len() * mixed.len()) as u64);
        rekeyings.extend(
            mixed
                .into_iter()
                .filter(|_| guess_count <= MAX_MIXED_GUESSES as u64),
        );
        // By secret number, the tags of each index's candidates. Most windows need only one secret.
        let mut tags = vec![Vec::new(); state.inherited.secrets.len() + 1];
        for rekeying in rekeyings {
            for number in rekeying.numbers {
                if tags[number].is_empty() {
                    tags[number] = self.compute_candidate_tags(state, number, &candidates)?;
                }
            }
            let tagged = Vec::from_iter(
                (0..length).filter_map(|offset| Some((offset, rekeying.get_number(offset)?))),
            );
            let groups = (tagged.iter()).map(|&(offset, number)| tags[number][offset].clone());
            let groups = Vec::from_iter(groups.chain([witnesses.clone()]));
            if let Some(choices) = find_zero_sum(&groups, |_| true) {
                let (&witness, readings) = choices.split_last()?;
                let secret_numbers = tagged.iter().map(|(_, number)| *number).collect();
                if rekeying.offsets == [0; 2] {
                    self.advance_inherited_cursor(state, rekeying.numbers[1], readings);
                }
                return Some(ValidWindow {
                    readings: readings.into(),
                    witness,
                    secret_numbers,
                });
            }
        }
        None
    }

    fn find_cursor(&self, state: &CellState, number: usize, row_offset: usize) -> WitnessCursor {
        let (cursors, secret) = match number.checked_sub(1) {
            None => (&self.cursors, &state.secret),
            Some(index) => (
                &self.inherited_keys[index].cursors,
                &state.inherited.secrets[index].secret,
            ),
        };
        cursors.find_nearest(&self.rows[row_offset].reading(), secret, self.sensor)
    }

    /// Returns each of `candidates` with its truncated tag under the secret `number`.
    fn compute_candidate_tags(
        &self,
        state: &CellState,
        number: usize,
        candidates: &[Vec<usize>],
    ) -> Option<Vec<Vec<(usize, u128)>>> {
        let mut cursor = self.find_cursor(state, number, *candidates.first()?.first()?);
        let mut compute_tag = |&row_offset: &usize| {
            if !cursor.can_reach(&self.rows[row_offset].reading()) {
                cursor = self.find_cursor(state, number, row_offset);
            }
            let reading = self.rows[row_offset].reading();
            let tag = cursor.compute_tag(state.rules.slot.0, self.sensor, &reading)?;
            Some((row_offset, self.layout.truncate_tag(tag)))
        };
        let compute_group =
            |offsets: &Vec<usize>| offsets.iter().filter_map(&mut compute_tag).collect();
        Some(candidates.iter().map(compute_group).collect())
    }

    /// Keeps the chain keys of the valid window at `row_offsets`, so that the next one needs no seek. A
    /// window that is deferred is checked again, so they are those of its first reading.
    fn advance_inherited_cursor(
        &mut self,
        state: &CellState,
        number: usize,
        row_offsets: &[usize],
    ) {
        let mut cursor = self.find_cursor(state, number, row_offsets[0]);
        let first = &self.rows[row_offsets[0]];
        cursor.compute_tag(state.rules.slot.0, self.sensor, &first.reading());
        let first_index = first.index.saturating_sub(row_offsets.len() as u32);
        (self.get_inherited_keys(state, number).cursors).insert(first_index, cursor);
    }
}
