//! Fetches the records that a station listed and the reader lacks.

use std::collections::BTreeSet;
use std::sync::Arc;

use pastnet_evidence::read::Request;
use pastnet_evidence::{Hash, Record, Registry};

use crate::operation::Failure;

const MAX_REQUESTED_IDS: usize = 16_384;
/// The most bytes of one station's records that are held while their dependencies are missing.
const MAX_HELD_BYTES: usize = 16 << 20;

/// An operation's copy-on-write registry.
pub(crate) struct RegistryView(pub(crate) Arc<Registry>);

impl RegistryView {
    /// Adds the records of `other`, and shares it if it has no fewer.
    pub(crate) fn merge_registry(&mut self, other: &Arc<Registry>) {
        let new_records =
            (other.list_records()).filter(|record| self.0.get_record(&record.id()).is_none());
        let mut new_records: Vec<Record> = new_records.cloned().collect();
        match self.0.len() + new_records.len() == other.len() {
            true => self.0 = Arc::clone(other),
            false => self.insert_records(&mut new_records),
        }
    }

    /// Inserts the valid records and leaves the others in `records`.
    fn insert_records(&mut self, records: &mut Vec<Record>) {
        records.retain(|record| self.0.get_record(&record.id()).is_none());
        if !records.is_empty() {
            Arc::make_mut(&mut self.0).insert_valid(records.clone());
            records.retain(|record| self.0.get_record(&record.id()).is_none());
        }
    }
}

/// The progress of fetching one station's listed records.
#[derive(Default)]
pub(crate) struct RecordFetch {
    missing_ids: BTreeSet<Hash>,
    /// A response is cut at a size limit, so a record can arrive before one that it depends on.
    held_records: Vec<Record>,
    /// The ids of the held records that exceeded [`MAX_HELD_BYTES`]. The next pass requests them again.
    deferred_ids: BTreeSet<Hash>,
    /// The number of listed records that the registry lacked at the start of this pass.
    pass_id_count: usize,
    /// The length of `missing_ids` after the previous response. The first response may lack all of them:
    /// it can answer a request for records that another station has delivered meanwhile.
    previous_missing_count: Option<usize>,
}

impl RecordFetch {
    pub(crate) fn new(registry: &Registry, listed_ids: &[Hash]) -> Self {
        let missing_ids = BTreeSet::from_iter(registry.list_missing_ids(listed_ids).copied());
        Self {
            pass_id_count: missing_ids.len(),
            missing_ids,
            ..Self::default()
        }
    }

    /// Returns whether the registry holds every listed record, from any source.
    pub(crate) fn is_complete(&mut self, registry: &Registry) -> bool {
        for ids in [&mut self.missing_ids, &mut self.deferred_ids] {
            ids.retain(|id| registry.get_record(id).is_none());
        }
        self.held_records
            .retain(|record| registry.get_record(&record.id()).is_none());
        let remaining_count = self.deferred_ids.len() + self.held_records.len();
        // A pass that has inserted nothing is the last.
        if self.missing_ids.is_empty()
            && remaining_count < self.pass_id_count
            && !self.deferred_ids.is_empty()
        {
            self.missing_ids = std::mem::take(&mut self.deferred_ids);
            (self.pass_id_count, self.previous_missing_count) = (remaining_count, None);
        }
        self.missing_ids.is_empty() && remaining_count == 0
    }

    pub(crate) fn create_request(&self) -> Request {
        Request::GetRecords {
            ids: self
                .missing_ids
                .iter()
                .take(MAX_REQUESTED_IDS)
                .copied()
                .collect(),
        }
    }

    /// Inserts the requested records. Fails if the station cannot complete the fetch.
    pub(crate) fn handle_records(
        &mut self,
        view: &mut RegistryView,
        mut records: Vec<Record>,
    ) -> Result<(), Failure> {
        records.retain(|record| self.missing_ids.remove(&record.id()));
        self.held_records.append(&mut records);
        view.insert_records(&mut self.held_records);
        let held_records = self.held_records.iter();
        if held_records
            .map(|record| record.get_content().len())
            .sum::<usize>()
            > MAX_HELD_BYTES
        {
            (self.deferred_ids).extend(self.held_records.drain(..).map(|record| record.id()));
        }
        let is_complete = self.is_complete(&view.0);
        let missing_count = self.missing_ids.len();
        let has_progress =
            self.previous_missing_count.replace(missing_count) != Some(missing_count);
        if is_complete || has_progress && missing_count > 0 {
            return Ok(());
        }
        Err(Failure::Rejected(
            "it did not deliver the registry records that it listed",
        ))
    }
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::test_support::{START_MS, TestCell};
    use pastnet_evidence::{RecordBody, Withdrawal};

    use super::*;

    /// Returns the result of a fetch from a station that lists `records`, and sends one at a time.
    fn fetch_records(view: &mut RegistryView, records: &[Record]) -> Result<(), Failure> {
        let mut fetch = RecordFetch::new(&view.0, &Vec::from_iter(records.iter().map(Record::id)));
        while !fetch.is_complete(&view.0) {
            let Request::GetRecords { ids } = fetch.create_request() else {
                panic!("expected GetRecords");
            };
            let record = records.iter().find(|record| record.id() == ids[0]);
            fetch.handle_records(view, Vec::from_iter(record.cloned()))?;
        }
        Ok(())
    }

    #[test]
    fn records_beyond_the_held_limit_are_fetched_again_after_their_parent() {
        let mut cell = TestCell::new(1);
        let mut view = RegistryView(Arc::new(cell.registry.clone()));
        let mut declarations = (START_MS..).map(|at_ms| cell.declare_sensor(at_ms));
        let parent = declarations.find(|record| record.id()[0] == 0xff).unwrap();
        let withdrawals = (3_000_000..).map(|reason_length| {
            cell.add_operator_record(RecordBody::Withdrawal(Withdrawal {
                declaration: parent.id(),
                scope: parent.scope(),
                reason: "x".repeat(reason_length),
            }))
        });
        let mut records = Vec::from_iter(withdrawals.filter(|it| it.id() < parent.id()).take(7));
        assert!(fetch_records(&mut view, &records).is_err());
        records.push(parent);
        assert!(fetch_records(&mut view, &records).is_ok());
        assert!((records.iter()).all(|record| view.0.get_record(&record.id()).is_some()));
    }

    #[test]
    fn only_a_repeated_response_without_progress_is_a_failure() {
        let mut cell = TestCell::new(1);
        let known = cell.declare_sensor(START_MS);
        let mut view = RegistryView(Arc::new(cell.registry.clone()));
        let missing = cell.declare_sensor(START_MS + 1);
        for (second, is_accepted) in [(&known, false), (&missing, true)] {
            let mut fetch = RecordFetch::new(&view.0, &[known.id(), missing.id()]);
            assert!(fetch.handle_records(&mut view, vec![known.clone()]).is_ok());
            let result = fetch.handle_records(&mut view, vec![second.clone()]);
            assert_eq!(result.is_ok(), is_accepted);
        }
    }
}
