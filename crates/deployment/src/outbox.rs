//! The committed changes that no quorum has acknowledged yet.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use pastnet_evidence::{Record, RecordBody, Registry, Scope, decode_records, encode_records};
use pastnet_protocol::{CellId, SensorId};

use crate::deployment::Deployment;
use crate::registry_file::{QueuedRecords, REGISTRY_FILE, append_records};
use crate::signed_additions::list_defined_sensors;
use pastnet_storage::config_files::{list_directory, read_file};

pub(crate) const OUTBOX_DIRECTORY: &str = "outbox";

/// The records of one change.
pub struct UnpublishedChange {
    pub records: Vec<Record>,
    /// The confirmation of a provisional change's stations and cells. It may leave this machine only once a
    /// quorum holds them, and then shows no other definition of their ids. Of two machines, at most one gets that far.
    pub confirmation: Option<Record>,
    pub(crate) path: PathBuf,
    registry_path: PathBuf,
}

fn has_new_record(records: &[Record], has_kind: impl Fn(&RecordBody) -> bool) -> bool {
    (records.iter())
        .any(|record| record.get_superseded_id().is_none() && has_kind(record.get_body()))
}

fn has_new_sensors(records: &[Record]) -> bool {
    has_new_record(
        records,
        |body| matches!(body, RecordBody::Sensors(batch) if batch.sensors.iter().any(Option::is_some)),
    )
}

/// See [`UnpublishedChange::is_provisional`].
pub(crate) fn is_change_provisional(records: &[Record]) -> bool {
    let retires_station = |body: &RecordBody| {
        matches!(body, RecordBody::Revocation(_)) || !body.get_slot_changes().is_empty()
    };
    let defines_stations = |body: &RecordBody| matches!(body, RecordBody::Stations(_));
    has_new_sensors(records)
        || has_new_record(records, defines_stations) && !has_new_record(records, retires_station)
}

/// Returns whether `records` give a slot to another station.
pub(crate) fn changes_members(records: &[Record]) -> bool {
    has_new_record(records, |body| !body.get_slot_changes().is_empty())
}

impl UnpublishedChange {
    /// Returns whether the change defines new sensors.
    pub fn adds_sensors(&self) -> bool {
        has_new_sensors(&self.records)
    }

    /// Returns whether the change only adds or amends stations, cells and sensors. Another machine may
    /// have published others under their ids, so the registry file, which can be copied without the
    /// outbox, lacks it.
    pub fn is_provisional(&self) -> bool {
        is_change_provisional(&self.records)
    }

    /// Moves the change from the outbox to the registry file.
    pub fn remove(self) -> Result<()> {
        append_records(&self.registry_path, &encode_records(&self.records))?;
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
            let mut records = decode_records(&bytes)
                .with_context(|| format!("cannot parse {}", path.display()))?;
            let is_provisional = is_change_provisional(&records);
            let confirmation = records.pop_if(|it| {
                is_provisional && matches!(it.get_body(), RecordBody::Confirmation(_))
            });
            // An interrupted revision of the outbox can leave an empty file.
            if !records.is_empty() {
                let registry_path = self.get_directory().join(REGISTRY_FILE);
                changes.push(UnpublishedChange {
                    records,
                    confirmation,
                    path,
                    registry_path,
                });
            }
        }
        Ok(changes)
    }

    /// Returns the records of the changes that are [`UnpublishedChange::is_provisional`].
    pub fn list_provisional_records(&self) -> Result<Vec<Record>> {
        let changes = self.list_unpublished_changes()?.into_iter();
        let changes = changes.filter(UnpublishedChange::is_provisional);
        Ok(changes.flat_map(|change| change.records).collect())
    }

    /// Divides the queued records into those that readers use and the withheld ones.
    ///
    /// A reader writes records back without checking them against what was published since, and so does a machine
    /// with a copy of the registry file. Both therefore get only a change of members, since no reader may go on
    /// trusting a retired station, and the final changes before it.
    pub(crate) fn divide_queued_records(&self) -> Result<QueuedRecords> {
        let (changes, mut queued) = (self.list_unpublished_changes()?, QueuedRecords::default());
        let last_index = changes.iter().rposition(|it| changes_members(&it.records));
        for (index, change) in changes.into_iter().enumerate() {
            match change.is_provisional() || Some(index) > last_index {
                true => queued.excluded.extend(change.records),
                false => queued.included.extend(change.records),
            }
        }
        Ok(queued)
    }

    /// Returns the records of the queued changes that are not provisional.
    pub fn list_final_records(&self) -> Result<Vec<Record>> {
        let changes = self.list_unpublished_changes()?.into_iter();
        let changes = changes.filter(|change| !change.is_provisional());
        Ok(changes.flat_map(|change| change.records).collect())
    }

    /// Fails if a sensor called `name` is queued.
    pub fn require_unqueued_name(&self, name: &str) -> Result<()> {
        let provisional = self.list_provisional_records()?;
        let mut sensors = provisional.iter().flat_map(list_defined_sensors);
        let has_row = (self.load_queued_rows()?.iter()).any(|row| row.sensor.name == name)
            && self.load_registry()?.find_sensor(name).is_none();
        require_confirmation(
            !has_row && sensors.all(|(_, sensor)| sensor.name != name),
            name,
        )
    }

    /// Fails if another definition can still take the id of one of `sensors`. Keys derive from the id,
    /// so such a sensor could receive the keys of another.
    pub fn require_published_sensors(
        &self,
        registry: &Registry,
        sensors: &[SensorId],
    ) -> Result<()> {
        let provisional = self.list_provisional_records()?;
        let provisional =
            HashMap::<_, _>::from_iter(provisional.iter().flat_map(list_defined_sensors));
        for id in sensors {
            if let Some(sensor) = registry.get_original_sensor(*id) {
                let is_queued = provisional.get(id) == Some(&sensor);
                require_confirmation(
                    registry.is_sensor_confirmed(*id) && !is_queued,
                    &sensor.name,
                )?;
            }
        }
        Ok(())
    }
}

fn require_confirmation(is_confirmed: bool, name: &str) -> Result<()> {
    ensure!(
        is_confirmed,
        "sensor {name:?} gets its keys once its cell has attested it; run `pastnet publish`"
    );
    Ok(())
}

/// Iterates over the cells that `records` define for the first time.
pub fn list_new_cells(records: &[Record]) -> impl Iterator<Item = CellId> {
    let cells = records.iter().flat_map(|record| match record.get_body() {
        RecordBody::Cells(cells) if record.get_superseded_id().is_none() => cells.as_slice(),
        _ => &[],
    });
    cells.map(|cell| cell.id)
}

/// Removes from `records` those of `excluded`, and those that are invalid without them: their
/// withdrawals, and the records that their cells made.
pub(crate) fn exclude_records(records: &mut Vec<Record>, excluded: &[Record]) {
    let scopes = BTreeSet::from_iter(list_new_cells(excluded).map(Scope::Cell));
    let mut ids = HashSet::<_>::from_iter(excluded.iter().map(Record::id));
    let orphans =
        (records.iter()).filter(|it| it.get_claim().is_some() && scopes.contains(&it.scope()));
    ids.extend(orphans.map(Record::id));
    records.retain(|record| {
        let parent_id = record.get_body().get_parent_id();
        !ids.contains(&record.id()) && parent_id.is_none_or(|id| !ids.contains(&id))
    });
}
