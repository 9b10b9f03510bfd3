//! Who holds each slot of a cell, and which of their signatures count.

use std::collections::BTreeSet;
use std::ops::Range;

use pastnet_protocol::{CellId, StationId};

use crate::{
    Hash, Inheritance, ListedPart, Record, RecordBody, SlotChange, SlotId, get_key_period,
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
    pub slot: SlotId,
    pub generation: u16,
    pub station: StationId,
    pub since_ms: u64,
    /// The successor's `since_ms`, or `None` for the current holder.
    pub until_ms: Option<u64>,
    /// Testimony and endorsements from this key period on count only if the replacement lists them.
    pub retirement_period: Option<u32>,
    /// The same for seals and summaries. It is not before `retirement_period`.
    summary_retirement_period: Option<u32>,
    /// Whether the station is retired, and nobody can get its slot secrets from its disk.
    pub is_disk_erased: bool,
    /// The terms on which the holder has its predecessor's secret.
    pub inheritance: Option<Inheritance>,
    pub(super) listed_roots: BTreeSet<Hash>,
    listed_by: Vec<StationId>,
}

impl Tenure {
    /// Returns the first reading timestamp for which the holder's testimony counts.
    pub fn get_first_timestamp_ms(&self) -> u64 {
        (self.inheritance).map_or(self.since_ms, |it| it.from_ms.min(self.since_ms))
    }

    /// Returns whether the station's retired keys count for the statement with `root`.
    pub fn is_root_listed(&self, root: &Hash) -> bool {
        self.listed_roots.contains(root)
    }

    /// Returns whether the station's key of `period` counts for the seal or summary with `root`.
    pub(super) fn counts_for_root(&self, period: u32, root: &Hash) -> bool {
        (self.summary_retirement_period).is_none_or(|first_period| period < first_period)
            || self.is_root_listed(root)
    }

    /// Returns whether its retired keys count for the leaf at `leaf_index` of the testimony with `root`, or with
    /// `None` for all its leaves.
    pub(super) fn is_testimony_listed(&self, root: &Hash, leaf_index: Option<u32>) -> bool {
        let is_listed = |part: ListedPart| self.is_root_listed(&part.compute_id(root));
        (self.is_root_listed(root) && !is_listed(ListedPart::OnlySeal))
            || leaf_index.map(ListedPart::Leaf).is_some_and(is_listed)
    }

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
    pub slot: SlotId,
    pub timestamps: Range<u64>,
    /// An earlier signed time counts as this Unix second.
    pub earliest_s: u32,
}

/// A cell's cell, replacement, recovery and root list records, and the state derived from them.
#[derive(Clone, Debug, Default)]
pub(super) struct Membership {
    /// In ascending order of precedence.
    pub(super) records: Vec<Record>,
    /// The one of `records` that names the first members.
    pub(super) definition: Option<Record>,
    pub(super) members: Vec<Member>,
    pub(super) tenures: Vec<Tenure>,
    /// For each of `tenures`, the record that started it.
    pub(super) tenure_records: Vec<Record>,
}

impl Membership {
    pub(super) fn derive(
        cell: CellId,
        mut records: Vec<Record>,
        is_confirmed: impl Fn(&Record) -> bool,
    ) -> Self {
        records.sort_by_key(Record::get_precedence);
        let mut membership = Self::default();
        let definition = (records.iter())
            .filter_map(|record| Some((record, find_cell_stations(record, cell)?)))
            .max_by_key(|(record, _)| is_confirmed(record));
        if let Some((record, stations)) = definition {
            membership.definition = Some(record.clone());
            for (slot, &station) in stations.iter().enumerate() {
                let member = Member {
                    station,
                    generation: 0,
                    since_ms: 0,
                };
                membership.members.push(member);
                membership.start_tenure(record, SlotId(slot as u8), member, None);
            }
        }
        // Of two changes to one slot and generation the later record applies, so that the root
        // key can reissue a replacement with more listed roots.
        let mut changes = Vec::from_iter(records.iter().rev().flat_map(|record| {
            let changes = record.get_body().get_slot_changes().iter();
            changes.map(move |change| (record, change))
        }));
        changes.sort_by_key(|(_, change)| (change.generation, change.slot));
        for (record, change) in changes {
            if let Some(roots) = collect_listed_roots(change, &records) {
                membership.apply_change(record, change, roots);
            }
        }
        Self {
            records,
            ..membership
        }
    }

    /// Iterates over the records of `cell` that give `station` a slot, and yields for each whether it
    /// is without effect, and its issue time.
    pub(super) fn list_slot_times(
        &self,
        cell: CellId,
        station: StationId,
    ) -> impl Iterator<Item = (bool, u64)> {
        let index = (self.tenures.iter()).position(|tenure| tenure.station == station);
        let tenure_time_ms = index.map(|index| self.tenure_records[index].get_issued_at_ms());
        let gives_slot = move |record: &&Record| {
            let mut changes = record.get_body().get_slot_changes().iter();
            changes.any(|change| change.station == station)
                || find_cell_stations(record, cell).is_some_and(|ids| ids.contains(&station))
        };
        let times_ms = (self.records.iter().filter(gives_slot)).map(Record::get_issued_at_ms);
        times_ms.map(move |time_ms| (Some(time_ms) != tenure_time_ms, time_ms))
    }

    fn start_tenure(
        &mut self,
        record: &Record,
        slot: SlotId,
        Member {
            station,
            generation,
            since_ms,
        }: Member,
        inheritance: Option<Inheritance>,
    ) {
        self.tenure_records.push(record.clone());
        self.tenures.push(Tenure {
            slot,
            generation,
            station,
            since_ms,
            until_ms: None,
            retirement_period: None,
            summary_retirement_period: None,
            is_disk_erased: false,
            inheritance,
            listed_roots: BTreeSet::new(),
            listed_by: Vec::new(),
        });
    }

    fn apply_change(&mut self, record: &Record, change: &SlotChange, roots: BTreeSet<Hash>) {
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
        let limit_period = |period: u32| period.min(get_key_period(change.since_ms));
        previous.retirement_period = Some(limit_period(change.last_proven_period));
        previous.summary_retirement_period =
            (change.last_summary_period.map(limit_period)).max(previous.retirement_period);
        previous.is_disk_erased = change.is_disk_erased;
        previous.listed_roots = roots;
        let member = Member {
            station: change.station,
            generation: change.generation,
            since_ms: change.since_ms,
        };
        self.members[usize::from(change.slot)] = member;
        self.start_tenure(record, change.slot, member, change.inheritance);
    }
}

/// Returns the first holders of the slots of `cell`, if `record` defines it.
fn find_cell_stations(record: &Record, cell: CellId) -> Option<&[StationId]> {
    let RecordBody::Cells(cells) = record.get_body() else {
        return None;
    };
    let definition = cells.iter().find(|definition| definition.id == cell)?;
    Some(&definition.stations)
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
