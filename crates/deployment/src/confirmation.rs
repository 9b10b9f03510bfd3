//! The root key's confirmations of definitions.

use std::collections::BTreeSet;

use anyhow::Result;
use pastnet_evidence::{Confirmation, Record, RecordBody};

use crate::ChangeBuilder;

/// Returns whether `record` defines stations or cells.
pub fn is_topology_record(record: &Record) -> bool {
    matches!(
        record.get_body(),
        RecordBody::Stations(_) | RecordBody::Cells(_)
    )
}

impl ChangeBuilder {
    /// Confirms the definitions that apply, unless no cell needs that. It changes no member and no total.
    /// Needs the root key.
    pub fn confirm_definitions(&mut self) -> Result<()> {
        let (registry, cells) = (self.get_registry(), self.get_registry().list_cells());
        let is_complete =
            (cells.iter()).any(|cell| registry.find_unconfirmed_since_ms(*cell).is_some());
        if !is_complete && registry.list_unconfirmed_cells().is_empty() {
            return Ok(());
        }
        let definitions = (cells
            .iter()
            .filter_map(|id| registry.get_cell_definition(*id)))
        .chain((registry.list_stations()).filter_map(|it| registry.get_station_definition(it.id)));
        let mut ids = BTreeSet::from_iter(definitions.map(Record::id));
        ids.retain(|id| !registry.is_record_confirmed(id));
        ids.extend((cells.iter()).flat_map(|cell| registry.list_definitions_to_confirm(*cell)));
        self.add_records(vec![RecordBody::Confirmation(Confirmation {
            records: ids.into_iter().collect(),
            is_complete,
        })])
    }

    /// Signs the confirmation of the stations and cells of this change, which must define some. It stays out
    /// of the registry, and so out of their bundles: see [`crate::UnpublishedChange::confirmation`].
    pub fn prepare_confirmation(&mut self) -> Result<()> {
        let definitions = (self.change.records.iter()).filter(|record| is_topology_record(record));
        let body = RecordBody::Confirmation(Confirmation {
            records: definitions.map(Record::id).collect(),
            is_complete: false,
        });
        let fingerprint = self.change.registry.fingerprint();
        let record = self.key.sign_record(&fingerprint, self.now_ms, body)?;
        self.change.records.push(record);
        Ok(())
    }
}
