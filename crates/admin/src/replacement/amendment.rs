//! Completes a recovery that is already signed, and lists what a newer archive has of the lost stations.

use std::collections::BTreeSet;

use anyhow::Result;
use pastnet_archive::Archive;
use pastnet_deployment::{SigningHistory, Succession};
use pastnet_evidence::{Record, RecordBody, Registry, Scope, Station};
use pastnet_protocol::{CellId, StationId};

use super::procedure::find_successor_name;
use super::{NewStation, OperatorEnvironment};
use crate::Session;

impl Session {
    /// Publishes the recovery that retired exactly the stations of `new_stations`, amends it from
    /// `archive`, and returns the successors' names. Returns `None` if there is no such recovery.
    pub(super) fn repeat_recovery(
        &self,
        new_stations: &[NewStation],
        archive: Option<&Archive>,
    ) -> Result<Option<Vec<String>>> {
        let lost = (new_stations.iter()).map(|station| self.find_station(&station.retired_name));
        let lost: Vec<Station> = lost.collect::<Result<_>>()?;
        let lost_ids = Vec::from_iter(lost.iter().map(|station| station.id));
        let registry = self.get_registry();
        let Some((cell, recovery)) = find_recovery(&registry, &lost_ids) else {
            return Ok(None);
        };
        self.block_on(OperatorEnvironment::publish_changes(self, &[cell]))?;
        if let Some(archive) = archive {
            // Another machine's amendment must not be overridden by one that lists less.
            self.refresh_all_cells(&[cell])?;
            let registry = self.get_registry();
            let recovery = find_recovery(&registry, &lost_ids).map_or(recovery, |found| found.1);
            self.amend_recovery(archive, (cell, recovery), &lost)?;
        }
        let names = (lost.iter()).map(|station| find_successor_name(&registry, station));
        names.collect::<Result<_>>().map(Some)
    }

    /// Keeps valid the seals, checkpoints and records of `archive` that `recovery` has voided.
    fn amend_recovery(
        &self,
        archive: &Archive,
        (cell, recovery): (CellId, &Record),
        lost: &[Station],
    ) -> Result<()> {
        let create_succession = |station| Succession::new(station, "", SigningHistory::default());
        let mut successions = Vec::from_iter(lost.iter().map(create_succession));
        let survivor_roots = self.collect_archived_statements(archive, cell, &mut successions)?;
        let lost_ids = Vec::from_iter(lost.iter().map(|station| station.id));
        let archived = self.runtime.block_on(archive.load_registry())?;
        // The archive hides those records itself if it has the recovery.
        let hidden = archived.list_records_voided_by(cell, &lost_ids);
        let endorsed = archived.list_endorsed_records(cell).chain(hidden);
        let mut registry = Registry::clone(&self.get_registry());
        registry.insert_valid(endorsed.cloned().collect());
        let voided = Vec::from_iter(registry.list_records_voided_by(cell, &lost_ids).cloned());
        let voided_ids = Vec::from_iter(voided.iter().map(Record::id));
        let mut builder = self.start_change_from(registry, self.deployment.load_root_key()?)?;
        builder.amend_recovery(recovery, &successions, &voided_ids)?;
        // The archive can have sensors that the recovery did not know.
        builder.add_missing_rekeys(&self.deployment.load_issuer()?, cell)?;
        for (survivor, roots) in survivor_roots {
            builder.add_survivor_roots(cell, survivor, roots)?;
        }
        // This also stores `voided` locally, from where `restore` sends them to the stations.
        self.commit_change(builder.finish())?;
        self.block_on(OperatorEnvironment::publish_changes(self, &[cell]))
    }
}

/// Returns the latest record of the recovery that retired exactly `lost`, and its cell.
fn find_recovery<'a>(registry: &'a Registry, lost: &[StationId]) -> Option<(CellId, &'a Record)> {
    let recoveries = registry
        .list_scope_records(Scope::Global)
        .filter_map(|record| {
            let RecordBody::Recovery(recovery) = record.get_body() else {
                return None;
            };
            let tenures = lost
                .iter()
                .map(|station| registry.get_tenure(recovery.cell, *station));
            let tenures: Vec<_> = tenures.collect::<Option<_>>()?;
            let expected =
                BTreeSet::from_iter(tenures.iter().map(|it| (it.slot, it.generation + 1)));
            let changed =
                BTreeSet::from_iter(recovery.changes.iter().map(|it| (it.slot, it.generation)));
            (changed == expected).then_some((recovery.cell, record))
        });
    recoveries.max_by_key(|(_, record)| (record.get_issued_at_ms(), record.id()))
}
