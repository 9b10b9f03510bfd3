//! Brings the registry of an earlier release under the present rules.

use anyhow::Result;
use pastnet_evidence::{Migration, Record, RecordBody, Registry, SensorBatch};

use crate::ChangeBuilder;

/// Keeps a migration record at about 270 KB.
const MAX_LISTED_RECORDS: usize = 4096;

impl ChangeBuilder {
    /// Ends the rules of release 0.2, and returns the records that it exempts from the present ones:
    /// the effective activations, and all declarations of cells, also those that a replacement has
    /// ended. Needs the root key.
    pub fn migrate_rules(&mut self) -> Result<Vec<Record>> {
        let registry = self.get_registry();
        if registry.is_migrated() {
            return Ok(Vec::new());
        }
        let is_exempt = |record: &&Record| match record.get_body() {
            RecordBody::Activation(_) => registry.is_record_effective(record),
            _ => record.get_compromise_proof().is_some(),
        };
        let records = Vec::from_iter(registry.list_records().filter(is_exempt).cloned());
        let mut chunks = records.chunks(MAX_LISTED_RECORDS);
        let chunks = [chunks.next().unwrap_or_default()]
            .into_iter()
            .chain(chunks);
        let bodies = chunks.map(|chunk| {
            RecordBody::Migration(Migration {
                listed_records: chunk.iter().map(Record::id).collect(),
            })
        });
        self.add_records(bodies.collect())?;
        Ok(records)
    }

    /// Supersedes each unsalted definition, adds the missing device lists, and returns the number of
    /// superseded records. No verdict or description changes. Needs the root key.
    pub fn migrate_definitions(&mut self) -> Result<usize> {
        let registry = &self.change.registry;
        let mut successors = Vec::new();
        for original in registry.list_unmigrated_records() {
            // An operator can date a record in the future, but cannot outrank a root-signed one.
            let issued_at_ms = match registry.is_root_key(original.get_signer()) {
                true => self.now_ms.max(original.get_issued_at_ms() + 1),
                false => self.now_ms,
            };
            successors.push(self.key.sign_successor(
                &registry.fingerprint(),
                issued_at_ms,
                restate_definitions(registry, original),
                original.id(),
            )?);
        }
        let count = successors.len();
        self.insert_records(successors)?;
        let sites = self
            .change
            .registry
            .list_sensors()
            .map(|(id, sensor)| (sensor.site.clone(), id));
        self.add_site_lists(Vec::from_iter(sites))?;
        Ok(count)
    }
}

/// Returns the present definitions of the things that `record` defines.
fn restate_definitions(registry: &Registry, record: &Record) -> RecordBody {
    let mut body = record.get_body().clone();
    match &mut body {
        RecordBody::Sensors(batch) => {
            let sensors = batch
                .list_ids()
                .map(|id| registry.get_original_sensor(id).cloned());
            *batch = SensorBatch {
                sensors: sensors.collect(),
                ..*batch
            };
        }
        RecordBody::Stations(stations) => {
            for station in stations {
                if let Some(present) = registry.get_station(station.id) {
                    *station = present.clone();
                }
            }
        }
        RecordBody::Cells(cells) => {
            for cell in cells {
                let first_tenures = registry
                    .list_tenures(cell.id)
                    .iter()
                    .filter(|tenure| tenure.generation == 0);
                cell.stations = first_tenures.map(|tenure| tenure.station).collect();
            }
        }
        _ => {}
    }
    body
}
