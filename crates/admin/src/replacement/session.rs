//! Runs the procedures on a real deployment.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pastnet_deployment::time::{TypedTime, get_wall_time_ms};
use pastnet_deployment::{Change, ChangeBuilder, is_topology_record, list_station_cells};
use pastnet_evidence::read::{Request, Response, SummaryExcerpt, SummarySignatures};
use pastnet_evidence::{Hash, Record, RecordBody, Registry, Station};
use pastnet_exhibit::ExhibitList;
use pastnet_protocol::{CellId, StationId};
use rand::TryRngCore;
use rand::rngs::OsRng;

use super::archived_statements::SurvivorRoots;
use super::erasure::warn_about_unerased_disks;
use super::last_running::{
    apply_last_running_time, require_independent_time, require_time_after_signatures,
};
use super::lease::{ReplacementLease, broadcast_records};
use super::{NewStation, OperatorEnvironment, Procedure, ReplacementOptions};
use crate::Session;

/// How long a recovery yields to another machine's replacement.
const LEASE_TIMEOUT: Duration = Duration::from_secs(900);

/// What the operator knows about a cell's loss.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecoveryOptions<'a> {
    /// The archive whose seals stay valid.
    pub archive_location: Option<&'a str>,
    /// Whether a completed recovery is amended from that archive. Whoever has found the lost stations
    /// since may have written to it, so the operator must have chosen it.
    pub allows_amendment: bool,
    /// When the lost stations stopped. Older seals stay valid, also if the archive lacks them.
    pub last_running: Option<TypedTime>,
}

impl Session {
    /// Runs [`Procedure::replace_station`]. Needs the root and authority keys.
    pub fn replace_station(
        &self,
        new_station: &NewStation,
        reason: &str,
        options: ReplacementOptions,
    ) -> Result<String> {
        let _lock = self.editor.lock_replacements()?;
        let mut procedure = Procedure {
            environment: self,
            issuer: &self.deployment.load_issuer()?,
            rng: OsRng.unwrap_err(),
            reason,
        };
        self.block_on(procedure.replace_station(new_station, options))
    }

    /// Replaces the lost members of a cell without a quorum, and returns the successors' names.
    /// All other members must answer. A rerun completes or amends the recovery. Needs the root and
    /// authority keys.
    pub fn recover_cell(
        &self,
        new_stations: &[NewStation],
        reason: &str,
        options: RecoveryOptions,
    ) -> Result<Vec<String>> {
        let _lock = self.editor.lock_replacements()?;
        let mut procedure = Procedure {
            environment: self,
            issuer: &self.deployment.load_issuer()?,
            rng: OsRng.unwrap_err(),
            reason,
        };
        // The lost stations may be newer than the local registry.
        self.try_refresh_all_cells();
        let last_running_ms = (options.last_running)
            .map(|time| time.resolve_ms(self.get_registry().get_time_zone()))
            .transpose()
            .map_err(anyhow::Error::msg)?;
        let archive = (options.archive_location)
            .map(|location| self.import_archived_records(location))
            .transpose()
            .context("cannot read the archive; if it is lost too, pass `--archive none`")?;
        let amending_archive = archive.as_ref().filter(|_| options.allows_amendment);
        if let Some(names) = self.repeat_recovery(new_stations, amending_archive)? {
            return Ok(names);
        }
        if !self.trusts_local_clock() && !self.runtime.block_on(self.client.check_clock())? {
            let is_typed = !matches!(options.last_running, Some(TypedTime::Now(_)));
            require_independent_time(last_running_ms.filter(|_| is_typed), get_wall_time_ms())?;
        }
        let lost = self.find_station(
            &new_stations
                .first()
                .context("no lost station was named")?
                .retired_name,
        )?;
        let cells = list_station_cells(&self.get_registry(), lost.id);
        let mut lease = ReplacementLease::for_recovery(lost.id, &cells);
        let (cell, successions) = loop {
            let station_count = self.get_registry().list_stations().count();
            let (cell, mut successions) =
                self.block_on(procedure.prepare_recovery(new_stations))?;
            let mut survivor_roots = SurvivorRoots::new();
            if let Some(archive) = &archive {
                survivor_roots =
                    self.collect_archived_statements(archive, cell, &mut successions)?;
                // Another machine may have added a sensor to rekey meanwhile.
                self.try_refresh_all_cells();
            }
            let (registry, now_ms) = (self.get_registry(), get_wall_time_ms());
            if registry.list_stations().count() != station_count {
                continue;
            }
            if !self.trusts_local_clock() {
                require_time_after_signatures(&registry, &successions, now_ms)?;
            }
            apply_last_running_time(&registry, &mut successions, last_running_ms, now_ms)?;
            let mut builder = procedure.build_recovery(cell, &successions)?;
            for (survivor, roots) in survivor_roots {
                builder.add_survivor_roots(cell, survivor, roots)?;
            }
            if let Some(archive) = &archive {
                self.close_archived_indices(&mut builder, archive, cell)?;
            }
            let write_catalog = archive
                .as_ref()
                .map(|it| self.prepare_catalog(it, cell))
                .transpose()?;
            // The successors' ids are free only if no other machine has used one since the loop's start.
            self.block_on(lease.acquire(self, LEASE_TIMEOUT))?;
            if self.get_registry().list_stations().count() != station_count {
                continue;
            }
            let change = builder.finish();
            let definitions = change.records.iter().filter(|it| is_topology_record(it));
            let definitions = Vec::from_iter(definitions.cloned());
            self.commit_prepared_change(change, |station| {
                write_catalog
                    .as_ref()
                    .map_or(Ok(()), |write| write(station))
            })?;
            // The publication waits for the successors, and so can outlast the lease.
            self.block_on(broadcast_records(self, &registry, definitions));
            break (cell, successions);
        };
        warn_about_unerased_disks(&self.get_registry(), &[cell]);
        let names: Vec<String> = (successions.into_iter())
            .map(|succession| succession.successor.name)
            .collect();
        self.block_on(OperatorEnvironment::publish_changes(self, &[cell]))?;
        Ok(names)
    }

    /// Unlike the runtime's own function, this lets `future` call the blocking methods.
    pub(crate) fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        let _guard = self.runtime.enter();
        futures::executor::block_on(future)
    }
}

impl OperatorEnvironment for Session {
    fn get_time_ms(&self) -> u64 {
        get_wall_time_ms()
    }

    async fn sleep(&self, duration_ms: u64) {
        tokio::time::sleep(Duration::from_millis(duration_ms)).await;
    }

    async fn run_unlocked<T>(&self, wait: impl Future<Output = T>) -> Result<T> {
        let queued = self.deployment.list_unpublished_changes()?;
        let output = self.editor.run_unlocked(wait).await?;
        // Only the start of a session checks the queued changes against the published records.
        ensure!(
            (self.deployment.list_unpublished_changes()?.iter())
                .all(|change| queued.iter().any(|known| known.records == change.records)),
            "another command has left an unpublished change during the wait; run this command again"
        );
        let registry = self.deployment.load_published_registry()?;
        self.client.merge_registry(&Arc::new(registry));
        Ok(output)
    }

    fn load_exhibit_summaries(&self, station: StationId) -> Vec<SummaryExcerpt> {
        let gateway_directory = self.deployment.get_gateway_directory();
        ExhibitList::new(self.deployment.get_directory(), &gateway_directory)
            .load_summaries(station)
    }

    async fn fetch_kept_summaries(
        &self,
        member: StationId,
        cell: CellId,
        signer: StationId,
    ) -> Vec<SummarySignatures> {
        // A member of release 0.5.0 refuses, and the others of a quorum hold copies.
        match self
            .client
            .request(member, &Request::ListKeptSummaries { cell, signer })
            .await
        {
            Ok(Response::KeptSummaries(groups)) => groups,
            _ => Vec::new(),
        }
    }

    async fn send_request(&self, station: StationId, request: &Request) -> Result<Response> {
        Ok(self.client.request(station, request).await?)
    }

    fn get_registry(&self) -> Arc<Registry> {
        self.get_registry()
    }

    async fn refresh_registry(&self, cells: &[CellId]) -> Result<()> {
        self.refresh_all_cells(cells)
    }

    fn insert_records(&self, records: Vec<Record>) {
        let mut registry = Registry::clone(&self.get_registry());
        registry.insert_valid(records);
        self.client.merge_registry(&Arc::new(registry));
    }

    fn is_disk_erased(&self, station: &Station) -> bool {
        let is_local = station.is_local() && self.deployment.open_station(&station.name).is_ok();
        // A captor can have a copy.
        (self.are_disks_destroyed || is_local)
            && self.get_registry().get_capture_period(station.id).is_none()
    }

    fn get_lease_holder(&self) -> Hash {
        self.editor.get_lock_id()
    }

    fn start_change(&self) -> Result<ChangeBuilder> {
        self.start_change(self.deployment.load_root_key()?)
    }

    fn commit_change(&self, change: Change) -> Result<()> {
        self.commit_change(change)
    }

    /// Tolerates that other changes than those of the members of `cells`, or without cells of relays, stay queued.
    async fn publish_changes(&self, cells: &[CellId]) -> Result<()> {
        let registry = self.get_registry();
        let is_required = |record: &Record| {
            let retires_station = match record.get_body() {
                RecordBody::Revocation(body) => {
                    (registry.list_stations()).any(|it| it.transport_key == body.key)
                }
                body => !body.get_slot_changes().is_empty(),
            };
            let affected_cells = registry.list_affected_cells(record);
            let is_about_relay = cells.is_empty() && affected_cells.is_empty();
            retires_station
                && (is_about_relay || affected_cells.iter().any(|it| cells.contains(it)))
        };
        self.publish_required_changes(is_required, cells).map(drop)
    }
}
