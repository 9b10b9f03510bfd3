//! Gives a cell the registry records that it has lost.

use std::collections::HashSet;
use std::sync::Arc;

use futures::future::{join_all, try_join};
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

impl Client {
    /// Adds the records of an archive to the registry, except for additions that collide with it.
    pub fn merge_archived_records(&self, archived: &Registry) {
        let mut registry = Registry::clone(&self.get_registry());
        let records = (archived.list_records())
            .filter(|record| !is_colliding_addition(&registry, archived, record));
        registry.insert_valid(records.cloned().collect());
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
        let results = join_all(
            members
                .iter()
                .map(|member| self.list_held_ids(*member, cell)),
        )
        .await;
        let lists = Vec::from_iter(results.iter().flatten());
        if lists.len() < registry.parameters().quorum.size() {
            let failures = (members.iter().zip(&results)).filter_map(|(member, result)| {
                Some((*member, Some(result.as_ref().err()?.as_str())))
            });
            return Err(ClientError::new_no_quorum(&registry, cell, failures));
        }
        // Stations refuse a void record, and the withdrawal of one has no effect.
        let is_missing = |record: &&Record| {
            lists.iter().any(|ids| !ids.contains(&record.id()))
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
