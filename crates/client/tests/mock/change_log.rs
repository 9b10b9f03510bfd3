//! A mock station's change log, which compares its listings at two polls.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_evidence::read::{
    Change, ChangeCursor, ChangeKind, ChangeReport, SensorRange, is_listed_time,
};
use pastnet_evidence::test_support::SENSOR;
use pastnet_evidence::{Excerpt, list_leaf_entries};

/// What a station holds of [`SENSOR`].
#[derive(Clone, Default, PartialEq)]
struct Holdings {
    /// The listed time or marker, by index and timestamp.
    unsealed: BTreeMap<(u32, u64), u32>,
    seals: BTreeSet<SensorRange>,
}

#[derive(Clone, Default)]
pub struct MockChangeLog {
    /// The next report has these too.
    pub added_changes: Vec<Change>,
    pub incarnation: u32,
    /// By sequence.
    versions: Vec<Holdings>,
    /// The sequence of the session's latest report.
    reported_sequence: Option<usize>,
}

impl MockChangeLog {
    pub fn start_session(&mut self, cursor: Option<ChangeCursor>) {
        let cursor = cursor.filter(|cursor| cursor.incarnation == self.incarnation);
        self.reported_sequence = cursor.map(|cursor| cursor.sequence as usize);
    }

    /// Returns the session's next report, if the station now lists `leaf` and holds `seals`.
    pub fn create_report(&mut self, leaf: &[u8], seals: &[Excerpt]) -> ChangeReport {
        let entries = list_leaf_entries(leaf);
        let holdings = Holdings {
            unsealed: (entries.map(|(row, time_s)| ((row.index, row.timestamp_ms), time_s)))
                .collect(),
            seals: (seals
                .iter()
                .filter_map(|seal| SensorRange::from_leaf(&seal.leaf)))
            .collect(),
        };
        if self.versions.last() != Some(&holdings) {
            self.versions.push(holdings);
        }
        let sequence = self.versions.len() - 1;
        let previous = self.reported_sequence.replace(sequence);
        ChangeReport {
            cursor: ChangeCursor {
                incarnation: self.incarnation,
                sequence: sequence as u64,
            },
            is_reset: previous.is_none(),
            changes: (previous.into_iter())
                .flat_map(|index| list_changes(&self.versions[index], &self.versions[sequence]))
                .chain(self.added_changes.drain(..))
                .collect(),
        }
    }
}

fn list_changes(old: &Holdings, new: &Holdings) -> Vec<Change> {
    let mut changes = Vec::from_iter(new.seals.difference(&old.seals).map(|&range| Change {
        kind: ChangeKind::Added,
        range,
    }));
    for (&(index, time_ms), &listed_s) in &new.unsealed {
        let old_s = old.unsealed.get(&(index, time_ms)).copied();
        let is_sealed = new.seals.iter().any(|seal| seal.contains(time_ms));
        let kinds: &[ChangeKind] = match is_listed_time(listed_s) {
            _ if old_s == Some(listed_s) => &[],
            true if is_sealed || old_s.is_some_and(is_listed_time) => &[ChangeKind::Revised],
            false if is_sealed => &[ChangeKind::Added, ChangeKind::Refuted],
            _ => &[ChangeKind::Added],
        };
        let range = SensorRange::new(SENSOR, time_ms, time_ms + 1);
        changes.extend(kinds.iter().map(|&kind| Change { kind, range }));
    }
    changes
}
