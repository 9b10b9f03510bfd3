//! Signs the records of the deployment's past: ratings, maintenance rounds and replacements of stations.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use pastnet_deployment::{
    Change, ChangeBuilder, Coverage, Deployment, DeploymentEditor, SensorIssuer, SigningHistory,
    Succession,
};
use pastnet_evidence::encoding::encode_versioned;
use pastnet_evidence::{
    Attestation, Claim, Declaration, MAX_ATTESTED_RECORDS, Proposal, Record, RecordBody, RecordKey,
    Registry, RoundClaim, Scope, Subject, compute_endorsement_digest, get_key_period,
    list_station_cells,
};
use pastnet_protocol::{CellId, SensorId};
use pastnet_storage::{FileSystem, OsFileSystem};
use rayon::prelude::*;

use crate::checkpoints::RelevantRecords;
use crate::files::list_station_directories;
use crate::keyring::{CellSigners, Keyring};
use crate::plan::{MINUTE_MS, Plan, RETIRED_PREFIX, SLOT_COUNT, SUCCESSOR_PREFIX};

#[derive(Clone, Copy)]
enum Event {
    Ratings,
    Round(u32),
    StationReplacement { slot: usize },
}

/// One cell, with the records that its stations hold. Cells age in parallel.
struct AgingCell {
    id: CellId,
    registry: Registry,
    coverage: Coverage,
    /// The first sensor of each generated site, with the site's number.
    sites: Vec<(u32, SensorId)>,
    signers: CellSigners,
    new_records: Vec<Record>,
    relevant_records: RelevantRecords,
}

impl AgingCell {
    fn new(plan: &Plan, registry: &Registry, coverage: &Coverage, id: CellId) -> Result<Self> {
        let scopes = [Scope::Global, Scope::Cell(id)].into_iter();
        let records = scopes.flat_map(|scope| registry.list_scope_records(scope).cloned());
        let sites = registry.list_cell_sensors(id).filter_map(|(id, sensor)| {
            let site = sensor.site.strip_prefix("site-")?.parse().ok()?;
            (site < plan.site_count).then_some((site, id))
        });
        let mut cell_coverage = Coverage::default();
        for (sensor, _) in registry.list_cell_sensors(id) {
            cell_coverage
                .set_audible_stations(sensor, coverage.get_audible_stations(sensor).into());
        }
        Ok(Self {
            id,
            registry: Registry::from_records(registry.fingerprint(), records.collect())?,
            coverage: cell_coverage,
            sites: sites.collect(),
            signers: CellSigners::default(),
            new_records: Vec::new(),
            relevant_records: RelevantRecords::default(),
        })
    }

    /// Applies the change that `build` makes with `key` at `now_ms`, and returns it without the state.
    fn apply_change(
        &mut self,
        (key, now_ms): (&RecordKey, u64),
        build: impl FnOnce(&mut ChangeBuilder) -> Result<()>,
    ) -> Result<Change> {
        let empty = Registry::new(self.registry.fingerprint());
        let registry = std::mem::replace(&mut self.registry, empty);
        let coverage = std::mem::take(&mut self.coverage);
        let mut builder = ChangeBuilder::new(registry, coverage, key.clone(), now_ms);
        build(&mut builder)?;
        let mut change = builder.finish();
        std::mem::swap(&mut self.registry, &mut change.registry);
        std::mem::swap(&mut self.coverage, &mut change.coverage);
        self.new_records.extend(change.records.iter().cloned());
        Ok(change)
    }

    fn sign_ratings(&mut self, plan: &Plan, signing: (&RecordKey, u64)) -> Result<()> {
        let entries = (self.sites.iter()).filter_map(|(site, _)| plan.create_rating_entry(*site));
        let entries = Vec::from_iter(entries);
        (self.apply_change(signing, |builder| builder.add_series_entries(&entries))).map(drop)
    }

    fn sign_round(&mut self, plan: &Plan, round: u32, signing: (&RecordKey, u64)) -> Result<()> {
        let sites = self.sites.clone();
        let build = |builder: &mut ChangeBuilder| {
            let is_due = |(site, _): &&(u32, SensorId)| plan.get_replacement_round(*site) == round;
            for (site, sensor) in sites.iter().filter(is_due) {
                if let Some(at_ms) = plan.get_compromise_ms(*site) {
                    builder.add_record(RecordBody::Declaration(Declaration {
                        subject: Subject::Sensors(vec![*sensor]),
                        at_ms,
                        reason: "stolen".to_owned(),
                    }))?;
                }
                builder.replace_sensor(*sensor, &format!("{SUCCESSOR_PREFIX}{site}"))?;
            }
            let entries =
                (sites.iter()).filter_map(|(site, _)| plan.create_round_entry(*site, round));
            builder.add_series_entries(&Vec::from_iter(entries))
        };
        self.apply_change(signing, build).map(drop)
    }

    /// Adds the attestations, from `at_ms`, of the records that await one.
    fn attest_records(&mut self, keyring: &Keyring, at_ms: u64) -> Result<()> {
        let ids = Vec::from_iter((self.registry.list_unattested_records(self.id)).map(Record::id));
        let quorum = self.registry.parameters().quorum;
        for records in ids.chunks(MAX_ATTESTED_RECORDS) {
            let claim = Attestation {
                cell: self.id,
                at_ms,
                records: records.to_vec(),
            };
            let mut endorse_claim = |round: RoundClaim<'_>, count| {
                let fingerprint = self.registry.fingerprint();
                let digest = compute_endorsement_digest(&fingerprint, &round.compute_id());
                let keys = (keyring, &self.registry, self.id);
                (self.signers).sign_digest(keys, get_key_period(at_ms), &digest, count)
            };
            let proposal = Proposal {
                endorsements: endorse_claim(RoundClaim::First(&claim), quorum.size())?,
                claim: claim.clone(),
            };
            let endorsements =
                endorse_claim(RoundClaim::Second(&claim), usize::from(quorum.k) + 1)?;
            let record = proposal.create_record(claim, endorsements)?;
            self.new_records
                .extend(self.registry.insert_all(vec![record])?);
        }
        Ok(())
    }

    fn replace_station(
        &mut self,
        issuer: &SensorIssuer,
        slot: usize,
        signing: (&RecordKey, u64),
    ) -> Result<Change> {
        let members = self.registry.get_members(self.id).unwrap_or_default();
        let retired =
            (self.registry.get_station(members[slot].station)).context("no such station")?;
        let mut history = SigningHistory::default();
        history.set_earliest_exposure(get_key_period(signing.1));
        let name = retired.name.trim_start_matches(RETIRED_PREFIX);
        let succession = Succession::new(retired, name, history);
        self.apply_change(signing, |builder| {
            (builder.replace_station(issuer, &succession, "worn out", &mut rand::rng())).map(drop)
        })
    }
}

fn list_events(plan: &Plan) -> Vec<(u64, Event)> {
    let mut events = vec![(plan.created_ms + MINUTE_MS, Event::Ratings)];
    events.extend((0..plan.round_count).map(|it| (plan.get_round_time_ms(it), Event::Round(it))));
    events.extend((0..SLOT_COUNT).map(|slot| {
        let event = Event::StationReplacement { slot };
        (plan.get_station_replacement_ms(slot), event)
    }));
    events.sort_by_key(|(time_ms, _)| *time_ms);
    events
}

/// Signs and publishes the records of `plan`, adds the new stations to `keyring`, and retires the old ones.
pub fn age_registry(
    plan: &Plan,
    deployment: &Deployment,
    keyring: &mut Keyring,
) -> Result<BTreeMap<CellId, RelevantRecords>> {
    let (root_key, operator_key) = (deployment.load_root_key()?, deployment.load_operator_key()?);
    let (registry, coverage) = (deployment.load_registry()?, deployment.load_coverage()?);
    let issuer = deployment.load_issuer()?;
    let mut cells: Vec<AgingCell> = (registry.list_cells().into_par_iter())
        .map(|cell| AgingCell::new(plan, &registry, &coverage, cell))
        .collect::<Result<_>>()?;
    let mut stations = Vec::new();
    for (time_ms, event) in list_events(plan) {
        let mut global_records = Vec::new();
        if let Event::StationReplacement { slot } = event {
            // A new station gets the next id, so each cell needs the stations of the previous ones.
            for cell in &mut cells {
                let is_definition = |it: &&Record| matches!(it.get_body(), RecordBody::Stations(_));
                let latest = global_records.iter().rfind(is_definition);
                cell.registry.insert_all(Vec::from_iter(latest.cloned()))?;
                let change = cell.replace_station(&issuer, slot, (&root_key, time_ms))?;
                global_records
                    .extend((change.records.into_iter()).filter(|it| it.scope() == Scope::Global));
                (change.stations.iter()).for_each(|keys| keyring.add_signer(keys.signer.clone()));
                stations.extend(change.stations);
            }
        }
        cells.par_iter_mut().try_for_each(|cell| {
            match event {
                Event::Ratings => cell.sign_ratings(plan, (&operator_key, time_ms))?,
                Event::Round(round) => cell.sign_round(plan, round, (&operator_key, time_ms))?,
                Event::StationReplacement { .. } => {
                    // Only the next replacement depends on another cell's record.
                    let last = global_records
                        .iter()
                        .rfind(|it| matches!(it.get_body(), RecordBody::Stations(_)));
                    cell.registry.insert_all(Vec::from_iter(last.cloned()))?;
                }
            }
            cell.attest_records(keyring, time_ms + MINUTE_MS)?;
            if plan.has_archive {
                cell.relevant_records
                    .add_state(plan, &cell.registry, cell.id, time_ms);
            }
            anyhow::Ok(())
        })?;
    }
    let mut change = Change {
        registry,
        coverage,
        records: Vec::new(),
        stations,
        queued_rows: None,
    };
    let mut relevant_records = BTreeMap::new();
    for cell in cells {
        change.records.extend(cell.new_records);
        for (sensor, _) in cell.registry.list_cell_sensors(cell.id) {
            (change.coverage)
                .set_audible_stations(sensor, cell.coverage.get_audible_stations(sensor).into());
        }
        relevant_records.insert(cell.id, cell.relevant_records);
    }
    change.registry.insert_all(change.records.clone())?;
    publish_change(deployment, &change)?;
    Ok(relevant_records)
}

/// Stores `change` as if every station had received it, and its new stations had caught up.
fn publish_change(deployment: &Deployment, change: &Change) -> Result<()> {
    let editor = DeploymentEditor::open(deployment)?;
    let retired_stations = list_station_directories(deployment)?;
    editor.commit_prepared(change, |station| {
        // Version 1 of the marks: the registry's sequence, and each slot's sequence, `is_stale` and `has_served`.
        // A successor without them would wait for intact peers, and every member is a successor.
        let cells = list_station_cells(&change.registry, station.station).into_iter();
        let slots = BTreeMap::from_iter(cells.map(|cell| (cell, (0u64, false, true))));
        let keys = OsFileSystem::open(station.get_keys_directory())?;
        Ok(keys.replace_file("marks", &encode_versioned(1, &(0u64, slots)))?)
    })?;
    for unpublished in deployment.list_unpublished_changes()? {
        unpublished.remove()?;
    }
    for station in retired_stations {
        std::fs::remove_dir_all(station.get_directory())?;
    }
    Ok(())
}
