//! Builds the records that replace a station and recover a cell.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use pastnet_evidence::{
    Hash, Inheritance, Record, RecordBody, Recovery, Registry, Replacement, RootList, Scope,
    SigningHistory, SlotChange, Station, get_exposure_limit, get_key_period, list_station_cells,
};
use pastnet_protocol::{CellId, StationId};
use rand::CryptoRng;

use crate::change::ChangeBuilder;
use crate::issuer::{SensorIssuer, get_key_epoch};
use crate::spec::StationSpec;
use crate::upgrade::is_upgrade_unfinished;

/// About 270 KB, so that the changes of all slots fit into one recovery record.
const MAX_RECORD_ROOTS: usize = 4096;

/// A sensor that is silent for longer does not delay the next replacement.
const MAX_SETTLING_MS: u64 = 600_000;

/// An inherited vouch waits this many testimony intervals, which exceeds the usual age of a reading at its receipt.
const INHERITANCE_DELAY_INTERVALS: u64 = 12;

/// One station leaving, and the new one that takes its slots and its sensors.
#[derive(Clone, Debug)]
pub struct Succession {
    pub retired: StationId,
    pub successor: StationSpec,
    pub history: SigningHistory,
    /// The time from the signing of the record to the end of the tenure. Testimony counts only for
    /// earlier timestamps, so no reading with a later one may verify before a quorum has the record.
    pub delay_ms: u64,
    /// See [`SlotChange::is_disk_erased`].
    pub is_disk_erased: bool,
}

impl Succession {
    /// Returns a succession by a station called `name` at the same location and addresses.
    pub fn new(retired: &Station, name: &str, history: SigningHistory) -> Self {
        let successor = StationSpec {
            name: name.to_owned(),
            region: Some(retired.region.clone()),
            coordinates: retired.coordinates,
            addresses: Some(retired.get_addresses()),
            reliability: retired.reliability,
            attributes: retired.attributes.clone(),
        };
        Self {
            retired: retired.id,
            successor,
            history,
            delay_ms: 0,
            is_disk_erased: false,
        }
    }
}

/// Returns the time by which the latest change of members in `cell` no longer affects new windows:
/// every reachable sensor has sent a frame and been rekeyed, and the windows that were open at the
/// change have closed and been testified. An earlier replacement would cost their readings a second
/// slot's witness.
pub fn get_settled_time_ms(registry: &Registry, cell: CellId) -> u64 {
    let members = registry.get_members(cell).unwrap_or_default();
    let since_ms = members
        .iter()
        .map(|member| member.since_ms)
        .max()
        .unwrap_or(0);
    let windows = registry.list_cell_sensors(cell).map(|(_, sensor)| {
        sensor
            .sample_period_ms
            .saturating_mul(2 * u64::from(sensor.window_length))
    });
    since_ms
        + windows.max().unwrap_or(0).min(MAX_SETTLING_MS)
        + 2 * registry.parameters().testimony_interval_ms
}

/// Returns the terms on which the successor of `retired` gets its secret, unless that is declared captured.
fn create_inheritance(
    registry: &Registry,
    retired: StationId,
    since_ms: u64,
) -> Option<Inheritance> {
    let max_delay_ms = registry.get_max_delay_ms();
    registry
        .get_capture_period(retired)
        .is_none()
        .then(|| Inheritance {
            from_ms: since_ms.saturating_sub(max_delay_ms),
            until_ms: since_ms.saturating_add(max_delay_ms),
            delay_ms: INHERITANCE_DELAY_INTERVALS * registry.parameters().testimony_interval_ms,
        })
}

/// Returns a record that revokes the transport key of `station`.
pub fn find_revocation(registry: &Registry, station: StationId) -> Option<&Record> {
    let key = registry.get_station(station)?.transport_key;
    (registry.list_scope_records(Scope::Global))
        .find(|record| matches!(record.get_body(), RecordBody::Revocation(body) if body.key == key))
}

/// Returns the station that has replaced the member or relay `retired`.
pub fn find_successor(registry: &Registry, retired: StationId) -> Option<StationId> {
    let find_in_cell = |cell| {
        let tenure = registry.get_tenure(cell, retired)?;
        let mut tenures = registry.list_tenures(cell).iter();
        let next = tenures
            .find(|next| next.slot == tenure.slot && next.generation == tenure.generation + 1)?;
        Some(next.station)
    };
    // One change revokes a station without a slot and defines its successor.
    let find_in_change = || {
        let issued_at_ms = find_revocation(registry, retired)?.get_issued_at_ms();
        let mut records = registry.list_scope_records(Scope::Global);
        records.find_map(|record| match record.get_body() {
            RecordBody::Stations(stations) if record.get_issued_at_ms() == issued_at_ms => {
                Some(stations.first()?.id)
            }
            _ => None,
        })
    };
    (registry.list_cells().into_iter().find_map(find_in_cell)).or_else(find_in_change)
}

/// Iterates over the lists that the recoveries of `cell` made for `survivor`, each with its record id.
fn list_survivor_root_lists(
    registry: &Registry,
    cell: CellId,
    survivor: StationId,
) -> impl Iterator<Item = (Hash, &RootList)> {
    (registry.list_scope_records(Scope::Global)).filter_map(move |record| match record.get_body() {
        RecordBody::RootList(list) if (list.cell, list.survivor) == (cell, Some(survivor)) => {
            Some((record.id(), list))
        }
        _ => None,
    })
}

impl ChangeBuilder {
    /// Excludes `station` from the backhaul, unless it is excluded already. Needs the root key.
    ///
    /// Publish this before collecting a [`SigningHistory`]: only members that hold the revocation
    /// give a final list of the station's signatures.
    pub fn revoke_station(&mut self, station: StationId, reason: &str) -> Result<()> {
        let registry = self.get_registry();
        let key = registry
            .get_station(station)
            .with_context(|| format!("station {station} has no record"))?
            .transport_key;
        if registry.is_key_revoked(&key) {
            return Ok(());
        }
        self.revoke_key(key, |_| false, reason)
    }

    /// Gives the retired station's slots to a new station, and returns its id. Needs the root key.
    pub fn replace_station(
        &mut self,
        issuer: &SensorIssuer,
        succession: &Succession,
        reason: &str,
        rng: &mut impl CryptoRng,
    ) -> Result<StationId> {
        let successor = self.add_successor(succession, reason, rng)?;
        for cell in list_station_cells(self.get_registry(), succession.retired) {
            let spans = succession.history.get_closed_spans(cell);
            self.close_indices((cell, Some(succession.retired)), spans, 0)?;
            // A quorum knows no signature of the station, so none of its keys has been erased.
            let mut change = self.create_slot_change(cell, succession, successor, 0)?;
            // Relays of release 0.5.0 cannot read an inheritance. Only a recovery loses readings without one.
            if is_upgrade_unfinished(self.get_registry()) {
                change.inheritance = None;
            }
            let body = RecordBody::Replacement(Replacement {
                cell,
                change,
                reason: reason.to_owned(),
            });
            self.add_slot_changes(issuer, cell, body)?;
        }
        (self.change.coverage).apply_replacements(&self.change.registry);
        Ok(successor)
    }

    /// Replaces the lost members of `cell` at once, and returns the new stations' ids. The other
    /// members are the survivors that they copy from. Needs the root key.
    pub fn recover_cell(
        &mut self,
        issuer: &SensorIssuer,
        cell: CellId,
        successions: &[Succession],
        reason: &str,
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<StationId>> {
        let lost: BTreeSet<StationId> = successions
            .iter()
            .map(|succession| succession.retired)
            .collect();
        let members = self
            .get_registry()
            .get_members(cell)
            .with_context(|| format!("there is no cell {cell}"))?;
        let survivors = members
            .iter()
            .map(|member| member.station)
            .filter(|station| !lost.contains(station))
            .collect();
        let mut changes = Vec::new();
        for succession in successions {
            let successor = self.add_successor(succession, reason, rng)?;
            // Seals that only the archive or an exhibit holds must stay valid.
            changes.push(self.create_slot_change(cell, succession, successor, u32::MAX)?);
        }
        changes.sort_by_key(|change| change.slot);
        let successors = changes.iter().map(|change| change.station).collect();
        let recovery = Recovery {
            cell,
            at_ms: self.now_ms + self.clock_error_ms,
            survivors,
            changes,
            reason: reason.to_owned(),
        };
        self.add_slot_changes(issuer, cell, RecordBody::Recovery(recovery))?;
        (self.change.coverage).apply_replacements(&self.change.registry);
        Ok(successors)
    }

    /// Stores the `roots` of archived summaries by `survivor`, so that its later retirement keeps them
    /// valid. The recovered cell cannot prove the completeness of their time again. Needs the root key.
    pub fn add_survivor_roots(
        &mut self,
        cell: CellId,
        survivor: StationId,
        mut roots: Vec<Hash>,
    ) -> Result<()> {
        let lists = list_survivor_root_lists(self.get_registry(), cell, survivor);
        let listed = BTreeSet::from_iter(lists.flat_map(|(_, list)| list.roots.iter().copied()));
        roots.retain(|root| !listed.contains(root));
        self.add_root_lists(cell, Some(survivor), &roots).map(drop)
    }

    /// Signs `recovery` again if it omits one of `voided_ids`, or a root that a lost station of
    /// `successions` signed with a retired key. The later record applies. Needs the root key.
    pub fn amend_recovery(
        &mut self,
        recovery: &Record,
        successions: &[Succession],
        voided_ids: &[Hash],
    ) -> Result<()> {
        let RecordBody::Recovery(original) = recovery.get_body() else {
            anyhow::bail!("expected a recovery record, got {recovery:?}");
        };
        let (cell, mut amended) = (original.cell, original.clone());
        self.now_ms = self.now_ms.max(recovery.get_issued_at_ms() + 1);
        for succession in successions {
            let tenure = self.get_registry().get_tenure(cell, succession.retired);
            let tenure = tenure.context("a lost station has no tenure in the recovered cell")?;
            let period = (tenure.retirement_period).context("a lost station is not retired")?;
            let change = (amended.changes.iter_mut().find(|it| it.slot == tenure.slot))
                .context("the recovery does not change the slot of a lost station")?;
            let mut roots = succession.history.list_roots(cell, period);
            roots.retain(|root| !tenure.is_root_listed(root));
            change.listed_records.extend(voided_ids);
            (change.root_list_ids).extend(self.add_root_lists(cell, None, &roots)?);
        }
        if amended != *original {
            self.add_records(vec![RecordBody::Recovery(amended)])?;
        }
        Ok(())
    }

    /// Signs again each replacement or recovery that has retired one of `stations`, unless it already states that
    /// their disks are erased. The later record applies. Needs the root key.
    pub fn record_erased_disks(&mut self, stations: &[StationId]) -> Result<()> {
        let registry = self.get_registry().clone();
        let mut records = BTreeMap::<Hash, RecordBody>::new();
        for cell in registry.list_cells() {
            let tenures = stations
                .iter()
                .filter_map(|it| registry.get_tenure(cell, *it));
            for tenure in tenures.filter(|tenure| !tenure.is_disk_erased) {
                let Some(record) = registry.find_retirement(cell, tenure) else {
                    continue;
                };
                self.now_ms = self.now_ms.max(record.get_issued_at_ms() + 1);
                let body =
                    (records.entry(record.id())).or_insert_with(|| record.get_body().clone());
                let changes = match body {
                    RecordBody::Replacement(body) => std::slice::from_mut(&mut body.change),
                    RecordBody::Recovery(body) => body.changes.as_mut_slice(),
                    _ => &mut [],
                };
                (changes
                    .iter_mut()
                    .filter(|change| change.slot == tenure.slot))
                .for_each(|change| change.is_disk_erased = true);
            }
        }
        self.add_records(records.into_values().collect())
    }

    /// Adds `roots` in as few records as possible, and returns their ids.
    fn add_root_lists(
        &mut self,
        cell: CellId,
        survivor: Option<StationId>,
        roots: &[Hash],
    ) -> Result<Vec<Hash>> {
        let add_list = |roots: &[Hash]| {
            let list = RootList {
                cell,
                roots: roots.to_vec(),
                survivor,
            };
            Ok(self.add_record(RecordBody::RootList(list))?.id())
        };
        roots.chunks(MAX_RECORD_ROOTS).map(add_list).collect()
    }

    fn add_successor(
        &mut self,
        succession: &Succession,
        reason: &str,
        rng: &mut impl CryptoRng,
    ) -> Result<StationId> {
        self.revoke_station(succession.retired, reason)?;
        let successor = self.add_stations(std::slice::from_ref(&succession.successor), rng)?[0];
        Ok(successor)
    }

    /// Adds the root lists that the returned change names.
    fn create_slot_change(
        &mut self,
        cell: CellId,
        succession: &Succession,
        successor: StationId,
        default_period: u32,
    ) -> Result<SlotChange> {
        let registry = self.get_registry();
        let tenure = registry
            .get_tenure(cell, succession.retired)
            .filter(|tenure| tenure.until_ms.is_none());
        let tenure = tenure.with_context(|| {
            format!(
                "station {} holds no slot of cell {cell}",
                succession.retired
            )
        })?;
        let (slot, generation) = (tenure.slot, tenure.generation.checked_add(1));
        let since_ms = tenure.since_ms.max(self.now_ms + succession.delay_ms);
        ensure!(
            since_ms <= self.now_ms + succession.delay_ms.max(MAX_SETTLING_MS),
            "this machine's clock is earlier than the slot's previous replacement"
        );
        let limit = get_exposure_limit(registry, succession.retired, self.now_ms);
        let (last_proven_period, roots) =
            succession.history.get_exposure(cell, limit, default_period);
        let exposed_period = (succession.history).get_first_exposed_period(limit, default_period);
        // A key endorses times up to the end of the next period, and earlier keys are erased.
        let may_rest_on_retired_key = |record: &&Record| {
            get_key_period(record.get_issued_at_ms()).saturating_add(1) >= last_proven_period
        };
        let endorsed = registry
            .list_endorsed_records(cell)
            .filter(may_rest_on_retired_key);
        let listed_records = endorsed.map(Record::id).collect();
        let inheritance = create_inheritance(registry, succession.retired, since_ms);
        let lists = list_survivor_root_lists(registry, cell, succession.retired);
        let mut root_list_ids = Vec::from_iter(lists.map(|(id, _)| id));
        let (listed_roots, further_roots) = roots.split_at(roots.len().min(MAX_RECORD_ROOTS));
        root_list_ids.extend(self.add_root_lists(cell, None, further_roots)?);
        Ok(SlotChange {
            slot,
            generation: generation.context("the slot has had 65,535 holders")?,
            station: successor,
            since_ms,
            last_proven_period,
            listed_roots: listed_roots.to_vec(),
            listed_records,
            listed_by: succession.history.list_sources(cell),
            root_list_ids,
            inheritance,
            last_summary_period: Some(exposed_period).filter(|it| *it > last_proven_period),
            is_disk_erased: succession.is_disk_erased,
        })
    }

    /// Adds `body` and, for each of its slot changes in order, one key epoch of rekey messages.
    fn add_slot_changes(
        &mut self,
        issuer: &SensorIssuer,
        cell: CellId,
        body: RecordBody,
    ) -> Result<()> {
        self.add_missing_rekeys(issuer, cell)?;
        let first_key_epoch = get_key_epoch(self.get_registry(), cell);
        let changes = body.get_slot_changes().to_vec();
        self.add_records(vec![body])?;
        for (change, key_epoch) in changes.into_iter().zip(first_key_epoch..) {
            let tenure = self
                .get_registry()
                .get_tenure(cell, change.station)
                .cloned();
            let tenure = tenure.context("the new station has not taken its slot")?;
            self.add_rekeys(issuer, (cell, &tenure), key_epoch, |_| true)?;
        }
        self.add_value_secrets(issuer, &[cell])
    }
}
