//! Gives a cell the registry records that it has lost.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join;
use pastnet_evidence::read::{Request, Response};
use pastnet_evidence::{Hash, Record, RecordBody, Registry, Scope};
use pastnet_protocol::{CellId, StationId};

use crate::registry::list_member_stations;
use crate::{Client, ClientError};

/// Returns whether `record` of `archived` adds a cell or a station under an id that `registry` uses for
/// another. Releases before 0.5 archived queued additions, which could then be discarded.
fn is_colliding_addition(registry: &Registry, archived: &Registry, record: &Record) -> bool {
    let is_succession = |other: &Record| {
        other.get_issued_at_ms() == record.get_issued_at_ms()
            && !other.get_body().get_slot_changes().is_empty()
    };
    match record.get_body() {
        _ if record.get_superseded_id().is_some() => false,
        RecordBody::Cells(cells) => (cells.iter()).any(|it| registry.get_members(it.id).is_some()),
        RecordBody::Stations(stations) => {
            stations.iter().any(|station| {
                let other = registry.get_station(station.id);
                other.is_some_and(|other| other.signing_root != station.signing_root)
            }) && !archived
                .list_scope_records(Scope::Global)
                .any(is_succession)
        }
        _ => false,
    }
}

/// Returns whether `record` of `archived` changes a slot that `registry` has given to another station.
/// A gateway archives its machine's queued replacement, which can then be discarded and repeated.
/// If `is_current`, a quorum lacks whatever `registry` lacks, so it suffices that the successor's id is in use.
fn is_discarded_succession(
    registry: &Registry,
    archived: &Registry,
    record: &Record,
    is_current: bool,
) -> bool {
    let cell = match record.get_body() {
        _ if record.get_superseded_id().is_some() => return false,
        RecordBody::Replacement(replacement) => replacement.cell,
        RecordBody::Recovery(recovery) => recovery.cell,
        _ => return false,
    };
    let own_records = (archived.list_scope_records(Scope::Global))
        .filter(|other| other.get_issued_at_ms() == record.get_issued_at_ms());
    let successors = Vec::from_iter(own_records.flat_map(|other| match other.get_body() {
        RecordBody::Stations(stations) => stations.as_slice(),
        _ => &[],
    }));
    record.get_body().get_slot_changes().iter().any(|change| {
        let holder = (registry.list_tenures(cell).iter())
            .find(|it| (it.slot, it.generation) == (change.slot, change.generation))
            .and_then(|it| registry.get_station(it.station))
            .or(registry.get_station(change.station).filter(|_| is_current));
        let successor = successors.iter().find(|it| it.id == change.station);
        (holder.zip(successor)).is_some_and(|(holder, it)| holder.signing_root != it.signing_root)
    })
}

/// Returns the records of `archived`, without the additions and successions that collide with `registry`.
fn list_compatible_records(
    registry: &Registry,
    archived: &Registry,
    is_current: bool,
) -> Vec<Record> {
    let mut records = Vec::from_iter(archived.list_records());
    retain_compatible_records(&mut records, registry, archived, is_current);
    records.into_iter().cloned().collect()
}

/// Removes from `records`, which are of `archived`, the additions and successions that collide with `registry`.
fn retain_compatible_records(
    records: &mut Vec<&Record>,
    registry: &Registry,
    archived: &Registry,
    is_current: bool,
) {
    let discarded = records.iter().copied().filter(|record| {
        registry.get_record(&record.id()).is_none()
            && (is_discarded_succession(registry, archived, record, is_current)
                || is_colliding_addition(registry, archived, record))
    });
    let times_ms = HashSet::<_>::from_iter(discarded.map(Record::get_issued_at_ms));
    // The records of one change have one time.
    let is_discarded = |record: &Record| {
        let body = record.get_body();
        times_ms.contains(&record.get_issued_at_ms())
            && (matches!(
                body,
                RecordBody::Stations(_)
                    | RecordBody::Cells(_)
                    | RecordBody::Rekeys(_)
                    | RecordBody::ValueSecrets(_)
            ) || !body.get_slot_changes().is_empty())
    };
    records.retain(|record| !is_discarded(record));
}

impl Client {
    /// Adds the records of an archive to the registry, except for those that collide with it.
    /// `is_current` says that the cells concerned have a quorum, whose records the registry holds.
    pub fn merge_archived_records(&self, archived: &Registry, is_current: bool) {
        let mut registry = Registry::clone(&self.get_registry());
        registry.insert_valid(list_compatible_records(&registry, archived, is_current));
        self.merge_registry(&Arc::new(registry));
    }

    /// Returns once a quorum of `cell` holds each effective record of the registry that is global or
    /// the cell's, other than `excluded`. The result is the records that some member lacked.
    pub async fn restore_records(
        &self,
        cell: CellId,
        excluded: &[Record],
    ) -> Result<Vec<Record>, ClientError> {
        let registry = self.get_registry();
        let members = list_member_stations(&registry, cell);
        let min_wait = Duration::from_millis(self.get_options().request_timeout_ms);
        let list_ids = |member| self.list_held_ids(member, cell);
        let results = self.ask_quorum(&members, min_wait, list_ids).await;
        let lists = Vec::from_iter(results.iter().flat_map(|(_, ids)| ids));
        if lists.len() < registry.parameters().quorum.size() {
            let failures = results.iter().filter_map(|(member, result)| {
                Some((*member, Some(result.as_ref().err()?.as_str())))
            });
            return Err(ClientError::new_no_quorum(&registry, cell, failures));
        }
        // A registry file that was copied without its outbox can hold a change that was then discarded.
        let is_held = |record: &Record| lists.iter().any(|ids| ids.contains(&record.id()));
        let mut held = Registry::new(registry.fingerprint());
        let global_records = registry.list_scope_records(Scope::Global);
        held.insert_valid(global_records.filter(|it| is_held(it)).cloned().collect());
        let mut unheld = Vec::from_iter(registry.list_records().filter(|it| !is_held(it)));
        retain_compatible_records(&mut unheld, &held, &registry, true);
        let compatible_ids = HashSet::<_>::from_iter(unheld.iter().map(|it| it.id()));
        // Stations refuse a void record, and the withdrawal of one has no effect.
        let is_missing = |record: &&Record| {
            lists.iter().any(|ids| !ids.contains(&record.id()))
                && (is_held(record) || compatible_ids.contains(&record.id()))
                && !excluded.contains(record)
                && registry.is_record_effective(record)
                && (registry.get_parent(record)).is_none_or(|it| registry.is_record_effective(it))
        };
        let scopes = [Scope::Global, Scope::Cell(cell)].into_iter();
        let records = scopes.flat_map(|scope| registry.list_scope_records(scope));
        let records = Vec::from_iter(records.filter(is_missing).cloned());
        if !records.is_empty() {
            self.write_cell_records(records.clone(), &[cell]).await?;
        }
        Ok(records)
    }

    /// Returns the ids of the global records and those of `cell` that `station` holds, or why it gave none.
    async fn list_held_ids(
        &self,
        station: StationId,
        cell: CellId,
    ) -> Result<HashSet<Hash>, String> {
        let list_ids =
            async |scope| match self.request(station, &Request::ListRecords { scope }).await {
                Ok(Response::RecordIds(ids)) => Ok(ids),
                Ok(_) => Err("it did not list its records".to_owned()),
                Err(error) => Err(error.to_string()),
            };
        let (global_ids, cell_ids) =
            try_join(list_ids(Scope::Global), list_ids(Scope::Cell(cell))).await?;
        Ok(global_ids.into_iter().chain(cell_ids).collect())
    }
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::Replacement;
    use pastnet_evidence::test_support::*;

    use super::*;

    /// Gives slot 0 to the new station `id`, in one change at `issued_at_ms`.
    fn create_replacement(cell: &TestCell, id: u16, issued_at_ms: u64) -> Vec<Record> {
        let mut station = cell.registry.get_station(StationId(8)).unwrap().clone();
        (station.id, station.signing_root) = (StationId(id), [id as u8; 32]);
        let replacement = RecordBody::Replacement(Replacement {
            cell: CELL,
            change: cell.create_change(0, id, START_MS, &[]),
            reason: "flooded".to_owned(),
        });
        let fingerprint = cell.registry.fingerprint();
        let sign = |body| {
            cell.root_key
                .sign_record(&fingerprint, issued_at_ms, body)
                .unwrap()
        };
        [RecordBody::Stations(vec![station]), replacement]
            .map(sign)
            .to_vec()
    }

    #[test]
    fn archived_replacement_is_left_out_if_another_station_has_its_slot() {
        let cell = TestCell::new(1);
        let discarded = create_replacement(&cell, 9, START_MS + 1000);
        let repeated = create_replacement(&cell, 10, START_MS + 2000);
        let (mut current, mut archived) = (cell.registry.clone(), cell.registry.clone());
        current.insert_all(repeated.clone()).unwrap();
        archived
            .insert_all([discarded.clone(), repeated.clone()].concat())
            .unwrap();
        let records = list_compatible_records(&current, &archived, false);
        assert!(discarded.iter().all(|record| !records.contains(record)));
        assert!(repeated.iter().all(|record| records.contains(record)));
        let records = list_compatible_records(&cell.registry, &archived, true);
        assert!(discarded.iter().all(|record| records.contains(record)));
    }

    #[test]
    fn archived_replacement_is_left_out_if_a_quorum_has_given_its_id_to_a_relay() {
        let mut cell = TestCell::new(1);
        let discarded = create_replacement(&cell, 9, START_MS + 1000);
        let mut archived = cell.registry.clone();
        archived.insert_all(discarded.clone()).unwrap();
        let mut relay = cell.registry.get_station(StationId(8)).unwrap().clone();
        relay.id = StationId(9);
        cell.add_root_record(RecordBody::Stations(vec![relay]));
        for is_current in [true, false] {
            let records = list_compatible_records(&cell.registry, &archived, is_current);
            assert!(
                discarded
                    .iter()
                    .all(|record| records.contains(record) != is_current)
            );
        }
    }
}
