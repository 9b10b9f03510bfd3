//! Completes a recovery that is already signed, and lists what a newer archive has of the lost stations.

use std::collections::BTreeSet;

use anyhow::Result;
use pastnet_archive::Archive;
use pastnet_deployment::{SigningHistory, Succession};
use pastnet_evidence::{Hash, Record, RecordBody, Registry, Scope, Station};
use pastnet_protocol::{CellId, StationId};

use super::erasure::publish_erased_disks;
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
        if self.are_disks_destroyed {
            self.block_on(publish_erased_disks(self, &lost))?;
        }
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
        let mut registry = Registry::clone(&self.get_registry());
        let voided_ids = import_voided_records(&mut registry, &archived, cell, &lost_ids);
        let mut builder = self.start_change_from(registry, self.deployment.load_root_key()?)?;
        builder.amend_recovery(recovery, &successions, &voided_ids)?;
        // The archive can have sensors that the recovery did not know.
        builder.add_missing_rekeys(&self.deployment.load_issuer()?, cell)?;
        for (survivor, roots) in survivor_roots {
            builder.add_survivor_roots(cell, survivor, roots)?;
        }
        self.close_archived_indices(&mut builder, archive, cell)?;
        // This also stores the voided records locally, from where `restore` sends them to the stations.
        self.commit_change(builder.finish())?;
        self.block_on(OperatorEnvironment::publish_changes(self, &[cell]))
    }
}

/// Inserts the records that `cell` has made from `archived` into `registry`, and returns the ids of those
/// that the retirement of `lost` voids.
fn import_voided_records(
    registry: &mut Registry,
    archived: &Registry,
    cell: CellId,
    lost: &[StationId],
) -> Vec<Hash> {
    // The archive hides those records itself if it has the recovery.
    let hidden = archived.list_records_voided_by(cell, lost);
    let endorsed = Vec::from_iter(archived.list_endorsed_records(cell).chain(hidden).cloned());
    let archived_ids = BTreeSet::from_iter(endorsed.iter().map(Record::id));
    registry.insert_valid(endorsed);
    // `registry` also holds any forgery by the retired keys that a station has sent to this machine.
    let voided_ids = registry.list_records_voided_by(cell, lost).map(Record::id);
    voided_ids.filter(|id| archived_ids.contains(id)).collect()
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

#[cfg(test)]
mod tests {
    use pastnet_evidence::Replacement;
    use pastnet_evidence::test_support::{CELL, START_MS, TestCell};

    use super::*;

    #[test]
    fn amendment_lists_no_void_record_that_the_archive_lacks() {
        let mut local = TestCell::new(1);
        local.migrate_registry(&[]);
        let mut archived = local.clone();
        let genuine = archived.add_fork_declaration(0..3, 0, START_MS + 60_000);
        let forged = (local.clone()).add_fork_declaration(0..3, 0, START_MS + 1000);
        let retirement = local.add_root_record(RecordBody::Replacement(Replacement {
            cell: CELL,
            change: local.create_change(0, 7, START_MS + 120_000, &[]),
            reason: "lost".to_owned(),
        }));
        local.registry.insert_all(vec![forged]).unwrap();
        // An archive from before the retirement, and one from after it.
        for records in [Vec::new(), vec![retirement]] {
            archived.registry.insert_all(records).unwrap();
            let mut registry = local.registry.clone();
            let ids =
                import_voided_records(&mut registry, &archived.registry, CELL, &[StationId(0)]);
            assert_eq!(ids, [genuine.id()]);
        }
    }

    /// Retired keys forge a declaration, and an archive copies the records that a station lists.
    fn assert_forged_declaration_is_not_listed(has_void_withdrawal: bool) {
        let mut station = TestCell::new(1);
        station.migrate_registry(&[]);
        let mut thief = station.clone();
        station.revoke_operator(&[]);
        station.add_root_record(RecordBody::Replacement(Replacement {
            cell: CELL,
            change: station.create_change(0, 7, START_MS + 120_000, &[]),
            reason: "lost".to_owned(),
        }));
        let (mut local, mut archived) = (station.registry.clone(), station.registry.clone());
        let mut forged = vec![thief.add_fork_declaration(0..3, 0, START_MS + 1000)];
        if has_void_withdrawal {
            forged.push(thief.withdraw_declaration(&forged[0]));
        }
        station.registry.insert_valid(forged);
        let listed_ids = station.registry.list_record_ids(Scope::Cell(CELL));
        let listed = (listed_ids.iter()).filter_map(|id| station.registry.get_record(id));
        archived.insert_valid(listed.cloned().collect());
        let ids = import_voided_records(&mut local, &archived, CELL, &[StationId(0)]);
        assert!(ids.is_empty(), "the amendment lists the forgery");
    }

    #[test]
    fn amendment_lists_no_forged_declaration() {
        assert_forged_declaration_is_not_listed(false);
    }

    /// An expected failure: a void declaration is listed while a withdrawal names it.
    #[test]
    #[should_panic(expected = "the amendment lists the forgery")]
    fn amendment_lists_no_forged_declaration_with_a_void_withdrawal() {
        assert_forged_declaration_is_not_listed(true);
    }
}
