//! Who holds each slot of a cell, and which of their signatures count.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use pastnet_protocol::{CellId, StationId};

use super::Registry;
use crate::{
    Hash, KEY_PERIOD_MS, Record, RecordBody, Recovery, Signature, SlotChange, Statement,
    get_key_period, get_period_start_ms,
};

/// The current holder of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    pub station: StationId,
    pub generation: u16,
    /// The first timestamp that it vouches for; 0 in generation 0.
    pub since_ms: u64,
}

/// One station's past or present holding of a slot. A station has at most one in a cell.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tenure {
    pub slot: u8,
    pub generation: u16,
    pub station: StationId,
    pub since_ms: u64,
    /// The successor's `since_ms`, or `None` for the current holder.
    pub until_ms: Option<u64>,
    /// Signatures from this key period on count only for `listed_roots`.
    pub retirement_period: Option<u32>,
    listed_roots: BTreeSet<Hash>,
    listed_by: Vec<StationId>,
}

impl Tenure {
    /// Returns whether `member` must check its disk for signatures that the retirement voids. The
    /// members that gave a list never do, so a quorum always stays intact.
    pub fn may_void_data_of(&self, member: StationId) -> bool {
        !self.listed_by.is_empty() && !self.listed_by.contains(&member)
    }

    /// Returns whether the station is retired and may still hold its key of `period`.
    pub fn is_key_retired(&self, period: u32) -> bool {
        self.retirement_period
            .is_some_and(|first_period| period >= first_period)
    }
}

/// The slot and the reading timestamps for which one testimony counts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TestimonyScope {
    pub slot: u8,
    pub timestamps: Range<u64>,
    /// An earlier signed time counts as this Unix second.
    pub earliest_s: u32,
}

/// A cell's cell, replacement, recovery and root list records, and the state derived from them.
#[derive(Clone, Debug, Default)]
pub(super) struct Membership {
    /// In ascending order of precedence.
    pub(super) records: Vec<Record>,
    members: Vec<Member>,
    tenures: Vec<Tenure>,
}

impl Membership {
    fn derive(cell: CellId, mut records: Vec<Record>) -> Self {
        records.sort_by_key(Record::get_precedence);
        let mut membership = Self::default();
        let definition = records
            .iter()
            .rev()
            .find_map(|record| match record.get_body() {
                RecordBody::Cells(cells) => cells.iter().find(|definition| definition.id == cell),
                _ => None,
            });
        for (slot, &station) in definition
            .iter()
            .flat_map(|cell| &cell.stations)
            .enumerate()
        {
            let member = Member {
                station,
                generation: 0,
                since_ms: 0,
            };
            membership.members.push(member);
            membership.start_tenure(slot as u8, member);
        }
        // Of two changes to one slot and generation the later record applies, so that the root
        // key can reissue a replacement with more listed roots.
        let mut changes: Vec<&SlotChange> = (records.iter().rev())
            .flat_map(|record| record.get_body().get_slot_changes())
            .collect();
        changes.sort_by_key(|change| (change.generation, change.slot));
        for change in changes {
            if let Some(roots) = collect_listed_roots(change, &records) {
                membership.apply_change(change, roots);
            }
        }
        Self {
            records,
            ..membership
        }
    }

    fn start_tenure(
        &mut self,
        slot: u8,
        Member {
            station,
            generation,
            since_ms,
        }: Member,
    ) {
        self.tenures.push(Tenure {
            slot,
            generation,
            station,
            since_ms,
            until_ms: None,
            retirement_period: None,
            listed_roots: BTreeSet::new(),
            listed_by: Vec::new(),
        });
    }

    fn apply_change(&mut self, change: &SlotChange, roots: BTreeSet<Hash>) {
        if self
            .tenures
            .iter()
            .any(|tenure| tenure.station == change.station)
        {
            return;
        }
        let previous = self
            .tenures
            .iter_mut()
            .rfind(|tenure| tenure.slot == change.slot);
        let Some(previous) =
            previous.filter(|tenure| tenure.generation.checked_add(1) == Some(change.generation))
        else {
            return;
        };
        previous.listed_by.clone_from(&change.listed_by);
        previous.until_ms = Some(change.since_ms);
        previous.retirement_period = Some(
            change
                .last_proven_period
                .min(get_key_period(change.since_ms)),
        );
        previous.listed_roots = roots;
        let member = Member {
            station: change.station,
            generation: change.generation,
            since_ms: change.since_ms,
        };
        self.members[usize::from(change.slot)] = member;
        self.start_tenure(change.slot, member);
    }
}

/// Returns `None` while `records` lack one of the root lists of `change`.
fn collect_listed_roots(change: &SlotChange, records: &[Record]) -> Option<BTreeSet<Hash>> {
    let mut roots = BTreeSet::from_iter(change.listed_roots.iter().copied());
    for id in &change.root_list_ids {
        let record = records.iter().find(|record| record.id() == *id)?;
        let RecordBody::RootList(list) = record.get_body() else {
            return None;
        };
        roots.extend(&list.roots);
    }
    Some(roots)
}

impl Registry {
    pub(super) fn apply_membership(&mut self, cell: CellId, record: &Record) {
        let membership = self.memberships.entry(cell).or_default();
        let records = membership.records.iter().chain([record]).cloned().collect();
        *membership = Arc::new(Membership::derive(cell, records));
    }

    fn get_membership(&self, cell: CellId) -> Option<&Membership> {
        self.parameters_record.as_ref()?;
        let membership = self.memberships.get(&cell)?;
        (membership.members.len() == self.parameters.quorum.slot_count()).then_some(&**membership)
    }

    /// Returns the ids of the cells that have members, ascending.
    pub fn list_cells(&self) -> Vec<CellId> {
        self.memberships
            .keys()
            .copied()
            .filter(|cell| self.get_membership(*cell).is_some())
            .collect()
    }

    /// Returns the current holders of the `n` slots of `cell`, by slot.
    pub fn get_members(&self, cell: CellId) -> Option<&[Member]> {
        self.get_membership(cell)
            .map(|membership| membership.members.as_slice())
    }

    /// Returns the slot of `cell` that `station` holds at present.
    pub fn get_slot(&self, cell: CellId, station: StationId) -> Option<u8> {
        self.get_tenure(cell, station)
            .filter(|tenure| tenure.until_ms.is_none())
            .map(|tenure| tenure.slot)
    }

    /// Returns whether `station` is revoked and still holds a slot of `cell`.
    pub fn is_station_retiring(&self, cell: CellId, station: StationId) -> bool {
        self.is_station_revoked(station) && self.get_slot(cell, station).is_some()
    }

    /// Returns the past and present holders of the slots of `cell`, by generation and slot.
    pub fn list_tenures(&self, cell: CellId) -> &[Tenure] {
        self.get_membership(cell)
            .map_or(&[], |membership| &membership.tenures)
    }

    /// Returns the past or present tenure of `station` in `cell`.
    pub fn get_tenure(&self, cell: CellId, station: StationId) -> Option<&Tenure> {
        self.list_tenures(cell)
            .iter()
            .find(|tenure| tenure.station == station)
    }

    /// Iterates over the recovery records of `cell`, earliest issued first.
    pub fn list_recoveries(&self, cell: CellId) -> impl Iterator<Item = &Recovery> {
        let records = self
            .memberships
            .get(&cell)
            .into_iter()
            .flat_map(|membership| &membership.records);
        records.filter_map(|record| match record.get_body() {
            RecordBody::Recovery(recovery) => Some(recovery),
            _ => None,
        })
    }

    /// Returns the signer's tenure if `signature` counts for the statement with `root`: the
    /// signer is a member of `cell`, or it is retired and either the key was erased before the
    /// retirement or the replacement lists `root`. This does not verify the signature.
    pub fn get_signer_tenure(
        &self,
        cell: CellId,
        signature: &Signature,
        root: &Hash,
    ) -> Option<&Tenure> {
        self.get_tenure(cell, signature.station).filter(|tenure| {
            !tenure.is_key_retired(signature.period) || tenure.listed_roots.contains(root)
        })
    }

    /// Returns the number of distinct slots whose signatures count for `statement`. This does
    /// not verify the signatures.
    pub fn count_signer_slots(&self, statement: &Statement, signatures: &[Signature]) -> usize {
        let tenures = signatures.iter().filter_map(|signature| {
            self.get_signer_tenure(statement.cell, signature, &statement.root)
        });
        tenures
            .fold(0_u32, |slots, tenure| slots | 1 << tenure.slot)
            .count_ones() as usize
    }

    /// Returns the earliest reading timestamp for which a signature of key period `period`
    /// counts, in testimony and seals alike.
    pub fn get_earliest_timestamp_ms(&self, period: u32) -> u64 {
        get_period_start_ms(period).saturating_sub(self.parameters.witness_retention_ms)
    }

    /// Applies the tenure, retirement and retention rules to the testimony with `root`. This
    /// does not verify the signature.
    pub fn get_testimony_scope(
        &self,
        cell: CellId,
        signature: &Signature,
        root: &Hash,
    ) -> Option<TestimonyScope> {
        let tenure = self.get_signer_tenure(cell, signature, root)?;
        let from_ms = tenure
            .since_ms
            .max(self.get_earliest_timestamp_ms(signature.period));
        Some(TestimonyScope {
            slot: tenure.slot,
            timestamps: from_ms..tenure.until_ms.unwrap_or(u64::MAX),
            earliest_s: self.get_earliest_receipt_s(signature.period),
        })
    }

    /// Returns the earliest receive time that testimony of key period `period` proves: one period
    /// before it began, so that keys stolen later cannot make an old reading timely. The periods
    /// that began before the migration have no such bound.
    fn get_earliest_receipt_s(&self, period: u32) -> u32 {
        let start_ms = get_period_start_ms(period);
        match self.migration_ms.is_some_and(|time_ms| time_ms <= start_ms) {
            true => {
                u32::try_from(start_ms.saturating_sub(KEY_PERIOD_MS) / 1000).unwrap_or(u32::MAX - 1)
            }
            false => 0,
        }
    }
}
