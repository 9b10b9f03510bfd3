//! Problems of the registry and of the operator's machine, which no station reports.

use std::collections::BTreeSet;

use pastnet_client::rows::format_timestamp;
use pastnet_deployment::Deployment;
use pastnet_evidence::{Record, Registry, Scope};
use pastnet_protocol::CellId;

use crate::{ArchiveProgress, Cause, CellDeclaration, Health};

/// The gateway's last timestamp is missing once it is this much older than the last seal.
const MAX_ANCHOR_LAG_MS: u64 = 86_400_000;

impl Health {
    /// Adds the records that the operator has yet to sign or publish.
    pub(crate) fn assess_records(&mut self, registry: &Registry) {
        let unreviewed = registry.list_unreviewed_sensors();
        for (id, sensor) in registry.list_sensors() {
            let Some((_, proof)) = registry
                .find_cell_declaration(id)
                .filter(|_| self.has_cell(id.cell()))
            else {
                continue;
            };
            let at_ms = proof.claim.at_ms;
            let suspect_from_ms =
                (proof.get_median_finding()).map_or(at_ms, |finding| finding.dated_ms.min(at_ms));
            let (time, reason) = (
                format_timestamp(suspect_from_ms),
                "Compromised, as its cell found",
            );
            let words = [
                "declare",
                "--sensor",
                &sensor.name,
                "--at",
                &time,
                "--reason",
                reason,
            ];
            let is_unreviewed = unreviewed.binary_search(&id).is_ok();
            if is_unreviewed {
                self.add_problem(Cause::SensorDeclaredByCell, &sensor.name);
            }
            self.cell_declarations.push(CellDeclaration {
                id: sensor.name.clone(),
                cause: proof.claim.cause,
                suspect_from_ms,
                compromised_at_ms: registry.get_compromise_time_ms(id).unwrap_or(at_ms),
                remedy: is_unreviewed.then(|| words.map(str::to_owned).into()),
            });
        }
        if registry.list_delivery_limits().next().is_none() {
            self.add_problem(Cause::DeliveryLimitMissing, "max-delivery-delay");
        }
        let cells = self.cells.iter().map(|cell| CellId(cell.id));
        let unattested = cells.flat_map(|cell| registry.list_unattested_records(cell));
        for id in BTreeSet::from_iter(unattested.map(Record::id)) {
            self.add_problem(Cause::RecordUnpublished, &hex::encode(&id[..6]));
        }
        let is_unconfirmed = (self.cells.iter()).any(|cell| {
            registry
                .find_unconfirmed_since_ms(CellId(cell.id))
                .is_some()
        });
        if !registry.is_migrated() || is_unconfirmed {
            self.add_problem(Cause::RecordUnmigrated, "registry");
        }
        for record in registry.list_unmigrated_records() {
            if !matches!(record.scope(), Scope::Cell(cell) if !self.has_cell(cell)) {
                self.add_problem(Cause::RecordUnmigrated, &hex::encode(&record.id()[..6]));
            }
        }
        for predecessor in registry
            .list_sensors()
            .filter_map(|(_, sensor)| sensor.predecessor)
        {
            if self.has_cell(predecessor.cell())
                && registry.lacks_end_of_service(predecessor)
                && let Some(sensor) = registry.get_sensor(predecessor)
            {
                self.add_problem(Cause::ReplacedSensorInService, &sensor.name);
            }
        }
    }

    /// Adds the records of this machine's interrupted changes, which no reader's registry has.
    pub fn assess_outbox(&mut self, queued_records: &[Record]) {
        for record in queued_records {
            let id = hex::encode(&record.id()[..6]);
            if !(self.problems.get(&Cause::RecordUnpublished)).is_some_and(|ids| ids.contains(&id))
            {
                self.add_problem(Cause::RecordUnpublished, &id);
            }
        }
    }

    /// Adds what lets this machine's owner fabricate a history, if any station has a real host.
    pub fn assess_machine(&mut self, deployment: &Deployment, registry: &Registry) {
        if registry.list_stations().all(|station| station.is_local()) {
            return;
        }
        for role in deployment.list_online_keys() {
            self.add_problem(Cause::KeyOnline, role);
        }
        let last_anchor_ms =
            ArchiveProgress::load(&deployment.get_gateway_directory()).last_anchor_ms;
        let last_seal_ms = self.cells.iter().filter_map(|cell| cell.last_seal_ms).max();
        if last_anchor_ms.is_none_or(|anchor_ms| Some(anchor_ms + MAX_ANCHOR_LAG_MS) < last_seal_ms)
        {
            self.add_problem(Cause::AnchorMissing, "gateway");
        }
    }
}
