//! The committed changes that no quorum has acknowledged yet.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use pastnet_evidence::{Record, RecordBody, Scope, decode_records};
use pastnet_protocol::SensorId;

use crate::deployment::Deployment;
use pastnet_storage::config_files::{list_directory, read_file};

pub(crate) const OUTBOX_DIRECTORY: &str = "outbox";

/// The records of one change.
pub struct UnpublishedChange {
    pub records: Vec<Record>,
    path: PathBuf,
}

impl UnpublishedChange {
    /// Removes the change from the outbox.
    pub fn remove(self) -> Result<()> {
        fs::remove_file(&self.path)
            .with_context(|| format!("cannot remove {}", self.path.display()))
    }
}

impl Deployment {
    /// Returns the outbox, oldest change first.
    pub fn list_unpublished_changes(&self) -> Result<Vec<UnpublishedChange>> {
        let directory = self.get_directory().join(OUTBOX_DIRECTORY);
        let mut changes = Vec::new();
        for path in list_directory(&directory)?
            .into_iter()
            .map(|name| directory.join(name))
        {
            let bytes = match read_file(&path) {
                // Another command has just published it.
                Err(_) if !path.exists() => continue,
                result => result?,
            };
            let records = decode_records(&bytes)
                .with_context(|| format!("cannot parse {}", path.display()))?;
            changes.push(UnpublishedChange { records, path });
        }
        Ok(changes)
    }

    /// Returns the queued definitions of new sensors in existing cells. Their ids are provisional:
    /// another machine may have published other sensors under them.
    pub fn list_provisional_records(&self) -> Result<Vec<Record>> {
        let changes = self.list_unpublished_changes()?;
        let mut records = Vec::from_iter(changes.into_iter().flat_map(|change| change.records));
        records.retain(|record| record.get_superseded_id().is_none());
        let mut new_scopes = Vec::new();
        for record in &records {
            if let RecordBody::Cells(cells) = record.get_body() {
                new_scopes.extend(cells.iter().map(|cell| Scope::Cell(cell.id)));
            }
        }
        records.retain(|record| {
            matches!(record.get_body(), RecordBody::Sensors(_))
                && !new_scopes.contains(&record.scope())
        });
        Ok(records)
    }

    /// Fails if the id of one of `sensors` is provisional. Keys derive from the id, so such a sensor
    /// could receive the keys of another.
    pub fn require_published_sensors(&self, sensors: &[SensorId]) -> Result<()> {
        for record in self.list_provisional_records()? {
            if let RecordBody::Sensors(batch) = record.get_body() {
                for (id, sensor) in batch.list_ids().zip(batch.sensors.iter().flatten()) {
                    ensure!(
                        !sensors.contains(&id),
                        "sensor {:?} gets its keys once a quorum has stored it; run `pastnet publish`",
                        sensor.name
                    );
                }
            }
        }
        Ok(())
    }
}
