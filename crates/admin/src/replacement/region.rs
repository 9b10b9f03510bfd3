//! Replaces all stations that one disaster has destroyed, in every cell.
//!
//! It keeps no state: the plan follows from the registry, in which the reason marks the steps that are done.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::join_all;
use pastnet_deployment::{
    Layout, Location, MIN_NOTARY_RELIABILITY, PortAllocator, StationSpec, find_revocation,
    find_successor, is_same_mast, list_station_cells,
};
use pastnet_evidence::read::Request;
use pastnet_evidence::{Registry, Station};
use pastnet_protocol::{CellId, StationId};

use super::erasure::list_unrecorded_erasure_cells;
use super::procedure::find_successor_name;
use super::readiness::wait_until_replaceable;
use super::send_short_request;
use super::{NewStation, OperatorEnvironment, RecoveryOptions, ReplacementOptions};
use crate::Session;

const POLL_INTERVAL_MS: u64 = 1_000;
const INCOMPLETE_RECOVERY: &str = "the recovery is incomplete until its successors run";

/// The stations that are lost.
pub enum Loss<'a> {
    /// Exactly these, by name. None may answer.
    Named(&'a [String]),
    /// Those for which this returns true, unless they answer.
    Area(&'a dyn Fn(&Station) -> bool),
}

/// One replacement, or the recovery of one cell.
pub struct RegionStep {
    /// `None` for a relay, and for a replacement that only awaits its publication or the statement about its disk.
    pub cell: Option<CellId>,
    pub is_recovery: bool,
    /// Each with the name of the relay whose host runs it, if there is one.
    pub successors: Vec<(NewStation, Option<String>)>,
    /// Set, instead of `successors`, for a silent successor of an earlier run. Nothing shows whether it awaits its
    /// installation or is lost again, so the command fails unless it answers in the end.
    silent_successor: Option<StationId>,
}

/// Fails if one of the `successors` of an earlier run is not among `answering`.
fn require_running_successors(
    registry: &Registry,
    successors: &[StationId],
    answering: &BTreeSet<StationId>,
) -> Result<()> {
    let silent = successors.iter().filter(|id| !answering.contains(id));
    let names = Vec::from_iter(silent.filter_map(|id| Some(&*registry.get_station(*id)?.name)));
    ensure!(
        names.is_empty(),
        "the stations {names:?} do not answer, and are successors of a replacement with this reason; start them, or if \
         they are lost too, run this command with another --reason"
    );
    Ok(())
}

/// Returns whether `station` was revoked for `reason`.
fn is_revoked_for(registry: &Registry, station: StationId, reason: &str) -> bool {
    find_revocation(registry, station)
        .is_some_and(|record| record.get_body().get_reason() == Some(reason))
}

/// Returns the cell whose recovery has retired `station`, with that recovery's time.
fn find_recovery(registry: &Registry, station: StationId) -> Option<(CellId, u64)> {
    let successor = find_successor(registry, station)?;
    registry.list_cells().into_iter().find_map(|cell| {
        let mut recoveries = registry.list_recoveries(cell);
        let recovery =
            recoveries.find(|it| it.changes.iter().any(|change| change.station == successor))?;
        Some((cell, recovery.at_ms))
    })
}

fn create_step(cell: Option<CellId>, is_recovery: bool, lost: &[&Station]) -> RegionStep {
    let create_successor = |station: &&Station| (NewStation::in_place(&station.name), None);
    RegionStep {
        cell,
        is_recovery,
        successors: lost.iter().map(create_successor).collect(),
        silent_successor: None,
    }
}

/// Returns the steps for `lost`, whose successors are in place. Cells that lack more members come first.
/// A retired station gets a step if `has_queued_changes`, or if `has_unrecorded_erasure` returns true.
fn list_steps(
    registry: &Registry,
    lost: &[&Station],
    has_queued_changes: bool,
    has_unrecorded_erasure: impl Fn(&Station) -> bool,
) -> Vec<RegionStep> {
    let mut members = BTreeMap::<CellId, Vec<&Station>>::new();
    let mut recovered = BTreeMap::<(CellId, u64), Vec<&Station>>::new();
    let (mut steps, mut relay_steps) = (Vec::new(), Vec::new());
    for station in lost {
        match list_station_cells(registry, station.id).first() {
            Some(cell) => members.entry(*cell).or_default().push(station),
            None if !registry.is_station_revoked(station.id) => {
                relay_steps.push(create_step(None, false, &[station]))
            }
            None if !has_queued_changes => {
                if has_unrecorded_erasure(station) {
                    steps.push(create_step(None, false, &[station]));
                }
            }
            None => match find_recovery(registry, station.id) {
                Some(recovery) => recovered.entry(recovery).or_default().push(station),
                None => steps.push(create_step(None, false, &[station])),
            },
        }
    }
    steps.splice(
        ..0,
        recovered.values().map(|lost| create_step(None, true, lost)),
    );
    let loss_count = usize::from(registry.parameters().quorum.f);
    let mut ranked = Vec::new();
    for (cell, mut lost) in members {
        if lost.len() >= loss_count {
            ranked.push((lost.len(), create_step(Some(cell), true, &lost)));
            continue;
        }
        // An interrupted replacement must end before the next can start.
        lost.sort_by_key(|station| registry.is_station_revoked(station.id));
        ranked.extend(
            (lost.iter().zip(1..))
                .map(|(station, rank)| (rank, create_step(Some(cell), false, &[station]))),
        );
    }
    ranked.sort_by_key(|(missing_count, _)| std::cmp::Reverse(*missing_count));
    steps.extend(ranked.into_iter().map(|(_, step)| step).chain(relay_steps));
    steps
}

impl Session {
    /// Returns the stations in service that answer a status request, or keep their connection alive instead.
    fn list_answering_stations(&self) -> BTreeSet<StationId> {
        let registry = self.get_registry();
        let stations = registry
            .list_stations()
            .filter(|it| registry.is_station_in_service(it.id));
        let probes = stations.map(async |it| {
            let response = send_short_request(self, it.id, &Request::Status).await;
            response
                .is_none_or(|result| result.is_ok())
                .then_some(it.id)
        });
        self.block_on(join_all(probes))
            .into_iter()
            .flatten()
            .collect()
    }

    /// Returns the steps that remain to replace the stations of `loss` for `reason`. The successors of
    /// members are `spares`, then stations on the hosts of relays, and then stations in place.
    pub fn plan_region(
        &self,
        loss: Loss,
        mut spares: Vec<StationSpec>,
        reason: &str,
    ) -> Result<Vec<RegionStep>> {
        self.try_refresh_all_cells();
        let (registry, answering) = (self.get_registry(), self.list_answering_stations());
        let (lost, silent_successors) = select_lost_stations(&registry, loss, &answering, reason)?;
        let has_queued_changes = !self.deployment.list_unpublished_changes()?.is_empty();
        let mut steps = list_steps(&registry, &lost, has_queued_changes, |station| {
            self.are_disks_destroyed && !list_unrecorded_erasure_cells(self, station).is_empty()
        });
        if steps.is_empty() {
            require_running_successors(&registry, &silent_successors, &answering)?;
        }
        let successors = Vec::from_iter(
            lost.iter()
                .filter_map(|it| find_successor(&registry, it.id)),
        );
        spares.retain(|spare| {
            (registry.find_station(&spare.name)).is_none_or(|id| !successors.contains(&id))
        });
        for StationSpec {
            name, reliability, ..
        } in &spares
        {
            ensure!(
                registry.find_station(name).is_none(),
                "the spare {name:?} has the id of an existing station"
            );
            ensure!(
                reliability.is_none_or(|it| it >= MIN_NOTARY_RELIABILITY),
                "the spare {name:?} has a reliability below {MIN_NOTARY_RELIABILITY}, so it cannot be a member"
            );
        }
        self.editor.assign_local_addresses(&mut spares)?;
        let hosts = list_spare_hosts(&registry, &answering);
        let member_steps = steps.iter_mut().filter(|step| step.cell.is_some());
        let mut successors = Vec::from_iter(member_steps.flat_map(|step| &mut step.successors));
        let retired =
            (successors.iter()).filter_map(|(it, _)| registry.find_station(&it.retired_name));
        let coordinates =
            (spares.iter().map(|it| it.coordinates)).chain(hosts.iter().map(|it| it.coordinates));
        // The hosts of relays serve only the members for which no spare is left.
        let coordinates =
            Vec::from_iter(coordinates.take(match spares.len() >= successors.len() {
                true => spares.len(),
                false => usize::MAX,
            }));
        let assignments =
            Layout::new(&registry).assign_spares(&Vec::from_iter(retired), &coordinates);
        let mut ports = PortAllocator::new(&registry);
        for ((successor, host_name), index) in successors.iter_mut().zip(assignments) {
            if let Some(spare) = spares.get(index) {
                (successor.name, successor.addresses) =
                    (Some(spare.name.clone()), spare.addresses.clone());
                let (region, coordinates, reliability) =
                    (spare.region.clone(), spare.coordinates, spare.reliability);
                successor.location = Some(Location {
                    region,
                    coordinates,
                    reliability,
                });
            } else {
                let host = hosts[index - spares.len()];
                successor.addresses = Some(ports.allocate_addresses(host)?);
                (successor.location, *host_name) = (Some(host.into()), Some(host.name.clone()));
            }
        }
        steps.extend(silent_successors.into_iter().map(|id| RegionStep {
            silent_successor: Some(id),
            ..create_step(None, false, &[])
        }));
        Ok(steps)
    }

    /// Performs `steps`, each once its cell is ready, and calls `report` with each retired station's name
    /// and its successor's once that is signed. A step that fails or waits stops none of another cell. It gives up after
    /// `timeout` without a step. Needs the root and authority keys.
    pub fn replace_region(
        &self,
        mut steps: Vec<RegionStep>,
        reason: &str,
        (timeout, recovery_options): (Duration, RecoveryOptions),
        mut report: impl FnMut(&str, &str),
    ) -> Result<()> {
        let (mut failures, mut progress_at) = (Vec::new(), Instant::now());
        let (mut logged_obstacles, mut reported_names) = (Vec::new(), BTreeSet::new());
        let silent_successors = Vec::from_iter(steps.iter().filter_map(|it| it.silent_successor));
        steps.retain(|step| step.silent_successor.is_none());
        loop {
            let mut obstacles = Vec::new();
            steps.retain(|step| {
                let new_stations = Vec::from_iter(step.successors.iter().map(|(it, _)| it.clone()));
                let retired_names =
                    Vec::from_iter(new_stations.iter().map(|it| it.retired_name.as_str()));
                let is_repeated = reported_names.contains(retired_names[0]);
                let readiness = match is_repeated {
                    true => self.require_started_successors(step),
                    false => self.require_ready_cell(step),
                };
                if let Err(error) = readiness {
                    obstacles.push(format!("{}: {error:#}", retired_names.join(", ")));
                    return true;
                }
                let options = ReplacementOptions {
                    timeout,
                    skips_wait: false,
                };
                // The unpublished changes of earlier steps must not fail this one.
                self.committed_records.borrow_mut().clear();
                let error = match step.is_recovery {
                    true => self
                        .recover_cell(&new_stations, reason, recovery_options)
                        .err(),
                    false => self
                        .replace_station(&new_stations[0], reason, options)
                        .err(),
                };
                // A recovery is incomplete until its successors run, so the operator needs their names then too.
                for retired_name in &retired_names {
                    let retired = self.find_station(retired_name);
                    let registry = self.get_registry();
                    if let Ok(name) = retired.and_then(|it| find_successor_name(&registry, &it))
                        && reported_names.insert(retired_name.to_string())
                    {
                        report(retired_name, &name);
                    }
                }
                progress_at = Instant::now();
                let is_queued = reported_names.contains(retired_names[0])
                    && (self.deployment.list_unpublished_changes()).is_ok_and(|it| !it.is_empty());
                if error.is_some() && step.is_recovery && is_queued && !is_repeated {
                    obstacles.push(format!(
                        "{}: {INCOMPLETE_RECOVERY}",
                        retired_names.join(", ")
                    ));
                    return true;
                }
                failures
                    .extend(error.map(|error| format!("{}: {error:#}", retired_names.join(", "))));
                false
            });
            if obstacles.is_empty() || progress_at.elapsed() >= timeout {
                failures.extend(obstacles);
                break;
            }
            let new_obstacles = obstacles
                .iter()
                .filter(|it| !logged_obstacles.contains(*it));
            new_obstacles.for_each(|obstacle| tracing::info!("waiting to replace {obstacle}"));
            logged_obstacles = obstacles;
            self.block_on(self.run_unlocked(self.sleep(POLL_INTERVAL_MS)))?;
        }
        ensure!(
            failures.is_empty(),
            "{} steps are not complete; start the new stations, and run this command again:\n{}",
            failures.len(),
            failures.join("\n")
        );
        match silent_successors.is_empty() {
            true => Ok(()),
            false => require_running_successors(
                &self.get_registry(),
                &silent_successors,
                &self.list_answering_stations(),
            ),
        }
    }

    /// Fails unless the successors that `step` has signed answer. Other commands can run meanwhile.
    fn require_started_successors(&self, step: &RegionStep) -> Result<()> {
        let registry = self.get_registry();
        let successors = step.successors.iter().filter_map(|(it, _)| {
            find_successor(&registry, registry.find_station(&it.retired_name)?)
        });
        let probes = successors.map(|id| send_short_request(self, id, &Request::Status));
        let responses = self.block_on(self.run_unlocked(join_all(probes)))?;
        ensure!(
            responses.into_iter().flatten().all(|it| it.is_ok()),
            INCOMPLETE_RECOVERY
        );
        Ok(())
    }

    /// Fails if the replacement of `step` would have to wait for its cell.
    fn require_ready_cell(&self, step: &RegionStep) -> Result<()> {
        let retired = self.find_station(&step.successors[0].0.retired_name)?.id;
        match step
            .cell
            .filter(|_| !step.is_recovery && !self.get_registry().is_station_revoked(retired))
        {
            Some(cell) => {
                let probe = wait_until_replaceable(self, cell, retired, Duration::ZERO);
                self.block_on(self.run_unlocked(probe))?
            }
            None => Ok(()),
        }
    }
}

/// Returns the stations of `loss`, including those that an earlier run has revoked for `reason`, and the silent
/// successors of those.
fn select_lost_stations<'a>(
    registry: &'a Registry,
    loss: Loss,
    answering: &BTreeSet<StationId>,
    reason: &str,
) -> Result<(Vec<&'a Station>, Vec<StationId>)> {
    match loss {
        Loss::Named(names) => {
            for name in names {
                let station = crate::session::find_station(registry, name)?;
                ensure!(
                    !answering.contains(&station.id),
                    "station {name:?} answers, so it is not lost; use `pastnet replace-station`"
                );
            }
            let lost = registry.list_stations().filter(|it| {
                names.contains(&it.name)
                    && (registry.is_station_in_service(it.id) || registry.is_station_revoked(it.id))
            });
            Ok((lost.collect(), Vec::new()))
        }
        Loss::Area(is_inside) => {
            let revoked = Vec::from_iter(
                (registry.list_stations().map(|it| it.id))
                    .filter(|id| is_revoked_for(registry, *id, reason)),
            );
            // A successor does not answer until it is installed.
            let successors = BTreeSet::from_iter(
                revoked
                    .iter()
                    .filter_map(|id| find_successor(registry, *id)),
            );
            let is_lost = |station: &&Station| {
                let is_current = registry.is_station_in_service(station.id)
                    || !list_station_cells(registry, station.id).is_empty();
                revoked.contains(&station.id) || is_current && !answering.contains(&station.id)
            };
            let inside = Vec::from_iter(registry.list_stations().filter(|it| is_inside(it)));
            ensure!(!inside.is_empty(), "no station is in that area");
            let (silent, lost): (Vec<_>, _) = (inside.into_iter().filter(is_lost))
                .partition(|it| successors.contains(&it.id) && !revoked.contains(&it.id));
            Ok((lost, silent.iter().map(|it| it.id).collect()))
        }
    }
}

/// Returns the reliable, undeclared relays of `answering` whose mast has no member.
fn list_spare_hosts<'a>(
    registry: &'a Registry,
    answering: &BTreeSet<StationId>,
) -> Vec<&'a Station> {
    let (members, relays): (Vec<&Station>, Vec<&Station>) =
        (registry.list_stations()).partition(|it| !list_station_cells(registry, it.id).is_empty());
    let shares_host = |left: &Station, right: &Station| {
        let list_hosts = |it: &Station| {
            Vec::from_iter(
                it.backhaul_addresses
                    .iter()
                    .filter_map(|it| Some(it.rsplit_once(':')?.0.to_owned())),
            )
        };
        is_same_mast(left, right)
            .unwrap_or_else(|| !left.is_local() && list_hosts(left) == list_hosts(right))
    };
    let is_spare = |relay: &&Station| {
        answering.contains(&relay.id)
            && registry.get_capture_period(relay.id).is_none()
            && relay
                .reliability
                .is_none_or(|it| it >= MIN_NOTARY_RELIABILITY)
            && !members.iter().any(|member| shares_host(relay, member))
    };
    relays.into_iter().filter(is_spare).collect()
}
