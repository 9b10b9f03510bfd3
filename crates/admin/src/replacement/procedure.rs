//! The steps of a replacement and of a recovery. `docs/internals/protocol.md` explains their order.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join, try_join_all};
use pastnet_client::{Sufficiency, collect_responses};
use pastnet_deployment::{
    Change, ChangeBuilder, Location, SensorIssuer, SigningHistory, StationAddresses, Succession,
    find_revocation, find_successor, list_station_cells,
};
use pastnet_evidence::read::{Request, Response, SlotStatus};
use pastnet_evidence::{Record, Registry, Station};
use pastnet_protocol::{CellId, StationId};
use rand::CryptoRng;

use super::OperatorEnvironment;
use super::collection::{collect_final_lists, fetch_survivor_list};
use super::erasure::{deliver_retirement, publish_erased_disks, warn_about_unerased_disks};
use super::lease::ReplacementLease;
use super::readiness::{
    fetch_slot_statuses, list_unrevoked_members, require_old_seals, wait_until_replaceable,
    wait_until_spool_is_empty,
};
use crate::addition::require_distinct_addresses;
use crate::session::find_station;
use crate::upgrade::{self, require_testimony_listing, require_upgraded_cells};

/// Bounds the time by which a slow cell postpones the start of the successor's tenure.
const MAX_PUBLICATION_ESTIMATE_MS: u64 = 60_000;
/// How long the last `k` members get to list the signatures that they keep for exhibits.
const KEPT_SUMMARIES_WAIT_MS: u64 = 120_000;

/// The station that takes over from the one called `retired_name`.
#[derive(Clone, Debug)]
pub struct NewStation {
    pub retired_name: String,
    /// `None` selects the next free `station-N`.
    pub name: Option<String>,
    /// `None` keeps the retired station's addresses.
    pub addresses: Option<StationAddresses>,
    /// `None` keeps the retired station's location.
    pub location: Option<Location>,
}

impl NewStation {
    /// Returns a successor with a default name, and the location and addresses of the retired station.
    pub fn in_place(retired_name: &str) -> Self {
        Self {
            retired_name: retired_name.to_owned(),
            name: None,
            addresses: None,
            location: None,
        }
    }
}

/// How a replacement waits for its cell.
#[derive(Clone, Copy, Debug)]
pub struct ReplacementOptions {
    /// For the cell to be ready, and again for a quorum of its members to start their lists.
    pub timeout: Duration,
    /// Proceeds without waiting for the previous replacement to complete.
    pub skips_wait: bool,
}

/// An operator's replacement or recovery.
pub struct Procedure<'a, E, R> {
    pub environment: &'a E,
    pub issuer: &'a SensorIssuer,
    /// The source of the new stations' keys.
    pub rng: R,
    pub reason: &'a str,
}

impl<E: OperatorEnvironment, R: CryptoRng> Procedure<'_, E, R> {
    /// Replaces a dead, captured or healthy station and returns its successor's name. A rerun
    /// completes an interrupted replacement.
    pub async fn replace_station(
        &mut self,
        new_station: &NewStation,
        options: ReplacementOptions,
    ) -> Result<String> {
        let environment = self.environment;
        let (retired, cells) = (fetch_station(environment, &new_station.retired_name).await)?;
        let registry = environment.get_registry();
        let is_revoked = registry.is_station_revoked(retired.id);
        if is_revoked && list_station_cells(&registry, retired.id).is_empty() {
            self.publish_missing_rekeys(retired.id).await?;
            (environment.publish_changes(&list_tenure_cells(&registry, retired.id))).await?;
            publish_erased_disks(environment, std::slice::from_ref(&retired)).await?;
            return find_successor_name(&registry, &retired);
        }
        let mut succession = create_succession(&registry, &retired, new_station, 0);
        succession.is_disk_erased = environment.is_disk_erased(&retired);
        // A trial run reports bad input before the irreversible revocation.
        self.sign_replacement(&succession)?;
        require_upgraded_cells(environment, &cells).await?;
        // A member's wait for its cell includes the spool. A revoked station can no longer deliver one.
        if (cells.is_empty() || options.skips_wait) && !is_revoked {
            let timeout = options.timeout * u32::from(!options.skips_wait);
            let wait = wait_until_spool_is_empty(environment, retired.id, timeout);
            environment.run_unlocked(wait).await??;
        }
        if !cells.is_empty() {
            let mut lease = ReplacementLease::new(retired.id, &cells);
            // A stale member waits for this replacement once the station is revoked.
            if !options.skips_wait && !is_revoked {
                self.publish_missing_rekeys(retired.id).await?;
                let list_members = || list_unrevoked_members(&environment.get_registry(), &cells);
                // The wait counts on members that may fail, or be revoked, before this machine has the lease.
                loop {
                    let counted_members = list_members();
                    for cell in &cells {
                        let wait =
                            wait_until_replaceable(environment, *cell, retired.id, options.timeout);
                        environment.run_unlocked(wait).await??;
                    }
                    let has_waited = lease.acquire(environment, options.timeout).await?;
                    if !has_waited && counted_members == list_members() {
                        break;
                    }
                }
            }
            for cell in cells.iter().filter(|_| options.skips_wait && !is_revoked) {
                require_old_seals(environment, *cell, retired.id).await?;
            }
            for &cell in &cells {
                let mut members = upgrade::list_members(environment, cell);
                members.retain(|member| *member != retired.id);
                let quorum_size = registry.parameters().quorum.size();
                require_testimony_listing(environment, cell, &members, quorum_size).await?;
            }
            let fence = async {
                self.fence_station(&cells, &mut succession, options.timeout)
                    .await?;
                // During the waits another machine may have used a station id, or added a sensor to rekey.
                lease.acquire(environment, options.timeout).await
            };
            fence.await.context(
                "the station is revoked, and reads that need its signatures can fail until it is \
                 replaced; run this command again",
            )?;
            // Another machine may have used the default name, or moved the station.
            let registry = environment.get_registry();
            let retired = find_station(&registry, &new_station.retired_name)?;
            succession.successor = create_succession(&registry, &retired, new_station, 0).successor;
        }
        let change = self.sign_replacement(&succession)?;
        let successor = find_station(&change.registry, &succession.successor.name)?;
        environment.commit_change(change)?;
        environment.publish_changes(&cells).await?;
        if cells.is_empty() {
            let revocation = find_revocation(&environment.get_registry(), retired.id).cloned();
            deliver_retirement(environment, retired.id, Vec::from_iter(revocation)).await;
        }
        if let Err(error) = environment.refresh_registry(&cells).await {
            tracing::warn!("cannot check for a concurrent replacement: {error:#}");
        }
        let registry = environment.get_registry();
        warn_about_unerased_disks(&registry, &cells);
        ensure!(
            list_station_cells(&registry, successor.id) == cells
                && (registry.list_signing_roots(successor.id))
                    .all(|root| *root == successor.signing_root),
            "another machine's change has overridden this replacement; run this command again, then \
             replace that change's successor too, since some sensors may have missed its keys"
        );
        Ok(succession.successor.name)
    }

    /// Publishes the messages that sensors lack for earlier replacements in the cells of `station`.
    async fn publish_missing_rekeys(&self, station: StationId) -> Result<()> {
        let (registry, mut builder) = (
            self.environment.get_registry(),
            self.environment.start_change()?,
        );
        let cells = list_tenure_cells(&registry, station);
        for cell in &cells {
            builder.add_missing_rekeys(self.issuer, *cell)?;
        }
        let change = builder.finish();
        if change.records.is_empty() {
            return Ok(());
        }
        self.environment.commit_change(change)?;
        self.environment.publish_changes(&cells).await
    }

    /// Revokes the retiring station, and completes `succession` with what `cells` hold of its signatures.
    async fn fence_station(
        &self,
        cells: &[CellId],
        succession: &mut Succession,
        timeout: Duration,
    ) -> Result<()> {
        let (environment, retired) = (self.environment, succession.retired);
        let mut start_ms = environment.get_time_ms();
        let revocations = self.commit_revocations(&[retired])?;
        environment.publish_changes(cells).await?;
        tracing::info!("revoked the station; collecting the statements that it signed");
        let deadline_ms = (environment.get_time_ms()).saturating_add(timeout.as_millis() as u64);
        let collections = (cells.iter())
            .map(|cell| collect_final_lists(environment, (*cell, retired), deadline_ms));
        let collection = async { (try_join_all(collections).await, environment.get_time_ms()) };
        let delivery = deliver_retirement(environment, retired, revocations);
        let ((histories, collected_ms), has_erased_secrets) =
            environment.run_unlocked(join(collection, delivery)).await?;
        // The wait for a dead station says nothing about the cell's speed.
        start_ms += environment.get_time_ms().saturating_sub(collected_ms);
        // A captor's answer proves nothing.
        succession.is_disk_erased |= has_erased_secrets
            && environment
                .get_registry()
                .get_capture_period(retired)
                .is_none();
        for history in histories? {
            succession.history.merge(history);
        }
        for &cell in cells {
            let members = Vec::from_iter(succession.history.list_sources(cell));
            let requests =
                (members.iter()).map(|it| environment.fetch_kept_summaries(*it, cell, retired));
            let k = usize::from(environment.get_registry().parameters().quorum.k);
            let assess = |lists: &[_]| Sufficiency::from_count(lists.len() + k, members.len());
            let wait = environment.sleep(KEPT_SUMMARIES_WAIT_MS);
            for groups in collect_responses(requests, assess, wait).await {
                (succession.history).add_kept_summaries(
                    &environment.get_registry(),
                    (cell, retired),
                    &groups,
                );
            }
        }
        let summaries = environment.load_exhibit_summaries(retired);
        (succession.history).add_summary_excerpts(&environment.get_registry(), retired, &summaries);
        // The record probably needs no longer to reach a quorum than these steps took.
        let elapsed_ms = environment.get_time_ms().saturating_sub(start_ms);
        succession.delay_ms = 2 * environment.get_registry().parameters().clock_tolerance_ms
            + elapsed_ms.min(MAX_PUBLICATION_ESTIMATE_MS);
        Ok(())
    }

    /// Returns the revocations of `stations`, including those of an earlier run.
    fn commit_revocations(&self, stations: &[StationId]) -> Result<Vec<Record>> {
        let mut builder = self.environment.start_change()?;
        for station in stations {
            builder.revoke_station(*station, self.reason)?;
        }
        let change = builder.finish();
        let revocations = (stations.iter()).filter_map(|id| find_revocation(&change.registry, *id));
        let records = revocations.cloned().collect();
        self.environment.commit_change(change)?;
        Ok(records)
    }

    fn sign_replacement(&mut self, succession: &Succession) -> Result<Change> {
        let mut builder = self.environment.start_change()?;
        builder.replace_station(self.issuer, succession, self.reason, &mut self.rng)?;
        require_distinct_addresses(&builder)?;
        Ok(builder.finish())
    }

    /// Revokes the lost members of a cell without a quorum, and returns that cell and their
    /// successions. All other members must answer.
    pub async fn prepare_recovery(
        &mut self,
        new_stations: &[NewStation],
    ) -> Result<(CellId, Vec<Succession>)> {
        let environment = self.environment;
        let lost: Vec<Station> = (new_stations.iter())
            .map(|station| find_station(&environment.get_registry(), &station.retired_name))
            .collect::<Result<_>>()?;
        let cell = find_common_cell(&environment.get_registry(), &lost)?;
        if let Err(error) = environment.refresh_registry(&[cell]).await {
            tracing::info!("continuing with the survivors' records: {error:#}");
        }
        let lost_ids: Vec<StationId> = lost.iter().map(|station| station.id).collect();
        let survivors = list_survivors(environment, cell, &lost_ids).await?;
        let registry = environment.get_registry();
        let mut successions: Vec<_> = (lost.iter().zip(new_stations).enumerate())
            .map(|(index, (lost, new))| Succession {
                is_disk_erased: environment.is_disk_erased(lost),
                ..create_succession(&registry, lost, new, index)
            })
            .collect();
        // A trial run reports bad input before the irreversible revocations.
        self.sign_recovery(cell, &successions)?;
        require_upgraded_cells(environment, &[cell]).await?;
        require_testimony_listing(environment, cell, &survivors, survivors.len()).await?;
        let records = self.commit_revocations(&lost_ids)?;
        let request = &Request::PutRecords { records };
        let fetch_lists = async |survivor| {
            let response = environment.send_request(survivor, request).await?;
            ensure!(
                response == Response::Stored,
                "station {survivor} answered {response:?}"
            );
            let lists = (lost_ids.iter())
                .map(|signer| fetch_survivor_list(environment, (cell, *signer), survivor));
            try_join_all(lists).await
        };
        let answers = (try_join_all(survivors.into_iter().map(fetch_lists)).await).context(
            "the lost stations are revoked, but a survivor failed; run this command again",
        )?;
        for lists in answers {
            for (succession, list) in successions.iter_mut().zip(lists) {
                succession.history.merge(list);
            }
        }
        Ok((cell, successions))
    }

    /// Signs the change that completes [`Self::prepare_recovery`].
    pub fn sign_recovery(&mut self, cell: CellId, successions: &[Succession]) -> Result<Change> {
        Ok(self.build_recovery(cell, successions)?.finish())
    }

    /// Like [`Self::sign_recovery`], for a caller that adds further records.
    pub(super) fn build_recovery(
        &mut self,
        cell: CellId,
        successions: &[Succession],
    ) -> Result<ChangeBuilder> {
        let mut builder = self.environment.start_change()?;
        builder.recover_cell(self.issuer, cell, successions, self.reason, &mut self.rng)?;
        require_distinct_addresses(&builder)?;
        Ok(builder)
    }
}

/// Returns the cells in which `station` holds or held a slot.
fn list_tenure_cells(registry: &Registry, station: StationId) -> Vec<CellId> {
    let mut cells = registry.list_cells();
    cells.retain(|cell| registry.get_tenure(*cell, station).is_some());
    cells
}

/// Returns the present definition of the station called `name`, and its cells, each of which has given a quorum.
async fn fetch_station(
    environment: &impl OperatorEnvironment,
    name: &str,
) -> Result<(Station, Vec<CellId>)> {
    let mut refreshed_cells = None;
    loop {
        let registry = environment.get_registry();
        let station = find_station(&registry, name)?;
        let cells = list_station_cells(&registry, station.id);
        if refreshed_cells.as_ref() == Some(&cells) {
            return Ok((station, cells));
        }
        (environment.refresh_registry(&cells).await)
            .context("a replacement needs a quorum; if the cell has lost it for good, use `pastnet recover-cell`")?;
        refreshed_cells = Some(cells);
    }
}

/// Returns the members of `cell` that are not `lost`, if all answer and the cell has no quorum.
async fn list_survivors(
    environment: &impl OperatorEnvironment,
    cell: CellId,
    lost: &[StationId],
) -> Result<Vec<StationId>> {
    let registry = environment.get_registry();
    let quorum_size = registry.parameters().quorum.size();
    let members = registry.get_members(cell).unwrap_or_default().iter();
    let mut survivors: Vec<_> = members.map(|member| member.station).collect();
    survivors.retain(|member| !lost.contains(member));
    // No new member can catch up beside a revoked one, and no replacement is possible without them.
    let mut revoked = survivors
        .iter()
        .filter(|id| registry.is_station_revoked(**id));
    if let Some(station) = revoked.find_map(|id| registry.get_station(*id)) {
        bail!(
            "station {:?} is revoked and cannot serve again; name it as lost too, or complete its \
             replacement with `pastnet replace-station`",
            station.name
        );
    }
    let statuses = fetch_slot_statuses(environment, cell).await;
    // The successors of an unfinished recovery wait for each of its survivors.
    let is_waiting = |id: &StationId| {
        let mut changes = registry.list_recoveries(cell).flat_map(|it| &it.changes);
        changes.any(|change| change.station == *id)
            && (statuses.iter()).any(|(station, status)| station == id && !status.is_disk_intact)
    };
    let survivor_count = survivors.iter().filter(|id| !is_waiting(id)).count();
    ensure!(
        survivor_count < quorum_size,
        "the {survivor_count} other members of cell {cell} are a quorum; use `pastnet replace-station`, which keeps completeness proven"
    );
    let has_declared_member = (lost.iter()).any(|id| registry.get_capture_period(*id).is_some());
    // Captured members can answer and serve nothing, and then keep a stale disk from ever catching up.
    let is_serving = |(id, status): &&(StationId, SlotStatus)| {
        let is_declared = registry.get_capture_period(*id).is_some();
        !is_waiting(id)
            && !(lost.contains(id)
                && (is_declared || has_declared_member && !status.is_disk_intact))
    };
    let answer_count = statuses.iter().filter(is_serving).count();
    ensure!(
        answer_count < quorum_size,
        "{answer_count} members of cell {cell} answer, which is a quorum; use `pastnet replace-station`, or declare those that answer and do not serve"
    );
    for survivor in survivors.iter().filter_map(|id| registry.get_station(*id)) {
        ensure!(
            statuses.iter().any(|(station, _)| *station == survivor.id),
            "a survivor does not answer; start {:?}, or name it as lost too",
            survivor.name
        );
    }
    Ok(survivors)
}

/// `index` distinguishes the default names of stations that are added in one change.
fn create_succession(
    registry: &Registry,
    retired: &Station,
    new_station: &NewStation,
    index: usize,
) -> Succession {
    let name = new_station.name.clone().unwrap_or_else(|| {
        format!(
            "station-{}",
            pastnet_deployment::find_next_station_number(registry) + index
        )
    });
    let mut succession = Succession::new(retired, &name, SigningHistory::default());
    succession.successor.addresses = new_station
        .addresses
        .clone()
        .or(succession.successor.addresses);
    if let Some(location) = new_station.location.clone() {
        let successor = &mut succession.successor;
        successor.region = location.region.or(Some(name));
        (successor.coordinates, successor.reliability) =
            (location.coordinates, location.reliability);
    }
    succession
}

fn find_common_cell(registry: &Registry, stations: &[Station]) -> Result<CellId> {
    let mut cells = BTreeSet::new();
    for station in stations {
        let station_cells = list_station_cells(registry, station.id);
        ensure!(
            !station_cells.is_empty(),
            "station {:?} holds no slot; to complete or amend an earlier recovery, name all its lost stations and no other",
            station.name
        );
        cells.extend(station_cells);
    }
    ensure!(
        cells.len() == 1,
        "the lost stations belong to {} cells; recover one cell at a time",
        cells.len()
    );
    cells.pop_first().context("no lost station was named")
}

pub(super) fn find_successor_name(registry: &Registry, retired: &Station) -> Result<String> {
    let successor = find_successor(registry, retired.id).and_then(|id| registry.get_station(id));
    (successor.map(|station| station.name.clone()))
        .with_context(|| format!("station {:?} is already retired", retired.name))
}
