//! Builds the records that revoke keys, replace a station and recover a cell.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use pastnet_evidence::{
    Hash, Record, RecordBody, Recovery, Registry, RekeyMessage, Rekeys, Replacement, Revocation,
    Signature, SignatureVerifier, SlotChange, Statement, StatementKind, Station, get_key_period,
};
use pastnet_protocol::{CellId, StationId, seal_rekey};
use rand::CryptoRng;
use rayon::prelude::*;

use crate::change::ChangeBuilder;
use crate::issuer::{SensorIssuer, get_key_epoch};
use crate::spec::{StationAddresses, StationSpec};

/// Keeps a record of rekey messages at about 300 KB.
const MAX_RECORD_REKEYS: usize = 1024;

/// A sensor that is silent for longer does not delay the next replacement.
const MAX_SETTLING_MS: u64 = 600_000;

/// About 1.1 MB, or 22 months of hourly seals. A captured station could otherwise sign enough
/// statements to make its replacement record too large. Seals are kept first, and then the
/// roots that most sources hold.
const MAX_LISTED_ROOTS: usize = 16_384;

/// The statements that one station is proven to have signed.
#[derive(Clone, Debug, Default)]
pub struct SigningHistory {
    entries: BTreeMap<(CellId, Hash), HistoryEntry>,
}

#[derive(Clone, Copy, Debug, Default)]
struct HistoryEntry {
    /// The latest key period of a signature.
    period: u32,
    source_count: usize,
    is_seal: bool,
}

impl SigningHistory {
    /// Adds those of one source's `statements` that carry a valid signature of `signer`, so that
    /// the source cannot get a root listed that the station has not signed.
    pub fn add_statements(
        &mut self,
        registry: &Registry,
        verifier: &mut SignatureVerifier,
        signer: StationId,
        statements: &[(Statement, Signature)],
    ) {
        let mut counted_keys = BTreeSet::new();
        for (statement, signature) in statements {
            let digest = statement.digest(&registry.fingerprint());
            if signature.station == signer && verifier.verify(registry, &digest, signature).is_ok()
            {
                let key = (statement.cell, statement.root);
                let entry = self.entries.entry(key).or_default();
                entry.period = entry.period.max(signature.period);
                entry.is_seal |= statement.kind == StatementKind::Seal;
                entry.source_count += usize::from(counted_keys.insert(key));
            }
        }
    }

    /// Returns the latest key period in which the station is proven to have signed.
    pub fn get_latest_period(&self) -> Option<u32> {
        self.entries.values().map(|entry| entry.period).max()
    }

    /// Returns the first key period whose keys may still exist, which is at most `limit`, and the
    /// roots of `cell` that were signed from that period on. A station that is not known to have
    /// signed anything gets `default_period`.
    fn get_exposure(&self, cell: CellId, limit: u32, default_period: u32) -> (u32, Vec<Hash>) {
        let first_period = self
            .get_latest_period()
            .unwrap_or(default_period)
            .min(limit);
        let mut entries: Vec<_> = self
            .entries
            .iter()
            .filter(|((other, _), entry)| *other == cell && entry.period >= first_period)
            .collect();
        // Honest members store flooded testimony too, but a seal only with a quorum's signatures.
        entries.sort_by_key(|(_, entry)| {
            (
                Reverse((entry.is_seal && entry.source_count > 1, entry.source_count)),
                entry.period,
            )
        });
        let roots = entries
            .iter()
            .take(MAX_LISTED_ROOTS)
            .map(|((_, root), _)| *root);
        (first_period, roots.collect())
    }
}

/// Returns the latest key period that a replacement at `now_ms` can treat as the first exposed one.
/// The station's statements must be collected from this period on.
pub fn get_exposure_limit(registry: &Registry, station: StationId, now_ms: u64) -> u32 {
    get_key_period(now_ms).min(registry.get_capture_period(station).unwrap_or(u32::MAX))
}

/// One station leaving, and the new one that takes its slots and its sensors.
#[derive(Clone, Debug)]
pub struct Succession {
    pub retired: StationId,
    pub successor: StationSpec,
    pub history: SigningHistory,
}

impl Succession {
    /// Returns a succession by a station called `name` at the same location and addresses.
    pub fn new(retired: &Station, name: &str, history: SigningHistory) -> Self {
        let addresses = StationAddresses {
            radio: retired.radio_address,
            backhaul: retired.backhaul_address,
            metrics: retired.metrics_address,
        };
        let successor = StationSpec {
            name: name.to_owned(),
            region: Some(retired.region.clone()),
            coordinates: retired.coordinates,
            addresses: Some(addresses),
        };
        Self {
            retired: retired.id,
            successor,
            history,
        }
    }
}

/// Returns the cells in which `station` holds a slot at present.
pub fn list_station_cells(registry: &Registry, station: StationId) -> Vec<CellId> {
    let mut cells = registry.list_cells();
    cells.retain(|cell| registry.get_slot(*cell, station).is_some());
    cells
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

impl ChangeBuilder {
    /// Revokes an operator, reader or transport key. Its known records for which
    /// `is_retained` returns true stay effective. Needs the root key.
    pub fn revoke_key(
        &mut self,
        key: [u8; 32],
        is_retained: impl Fn(&Record) -> bool,
        reason: &str,
    ) -> Result<()> {
        let registry = self.get_registry();
        let retained_records = registry
            .list_records()
            .filter(|record| *record.get_signer() == key && is_retained(record))
            .filter(|record| registry.is_record_effective(record))
            .map(|record| record.id())
            .collect();
        self.add_records(vec![RecordBody::Revocation(Revocation {
            key,
            reason: reason.to_owned(),
            retained_records,
        })])
    }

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
            // A quorum knows no signature of the station, so none of its keys has been erased.
            let change = self.create_slot_change(cell, succession, successor, 0)?;
            let body = RecordBody::Replacement(Replacement {
                cell,
                change,
                reason: reason.to_owned(),
            });
            self.add_slot_changes(issuer, cell, body)?;
        }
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
            at_ms: self.now_ms,
            survivors,
            changes,
            reason: reason.to_owned(),
        };
        self.add_slot_changes(issuer, cell, RecordBody::Recovery(recovery))?;
        Ok(successors)
    }

    fn add_successor(
        &mut self,
        succession: &Succession,
        reason: &str,
        rng: &mut impl CryptoRng,
    ) -> Result<StationId> {
        self.revoke_station(succession.retired, reason)?;
        let successor = self.add_stations(std::slice::from_ref(&succession.successor), rng)?[0];
        self.change
            .coverage
            .replace_station(succession.retired, successor);
        Ok(successor)
    }

    fn create_slot_change(
        &self,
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
        ensure!(
            tenure.since_ms <= self.now_ms,
            "this machine's clock is earlier than the slot's previous replacement"
        );
        let limit = get_exposure_limit(registry, succession.retired, self.now_ms);
        let (last_proven_period, listed_roots) =
            succession.history.get_exposure(cell, limit, default_period);
        Ok(SlotChange {
            slot: tenure.slot,
            generation: tenure
                .generation
                .checked_add(1)
                .context("the slot has had 65,535 holders")?,
            station: successor,
            since_ms: self.now_ms,
            last_proven_period,
            listed_roots,
        })
    }

    /// Adds `body` and, for each of its slot changes in order, one key epoch of rekey messages.
    fn add_slot_changes(
        &mut self,
        issuer: &SensorIssuer,
        cell: CellId,
        body: RecordBody,
    ) -> Result<()> {
        let first_key_epoch = get_key_epoch(self.get_registry(), cell);
        let changes = body.get_slot_changes().to_vec();
        self.add_records(vec![body])?;
        let registry = self.get_registry();
        let rekey_secret = issuer.derive_rekey_secret(cell);
        let sensors: Vec<_> = registry
            .list_cell_sensors(cell)
            .map(|(sensor, _)| sensor)
            .collect();
        let mut bodies = Vec::new();
        for (
            SlotChange {
                slot,
                generation,
                since_ms,
                ..
            },
            key_epoch,
        ) in changes.into_iter().zip(first_key_epoch..)
        {
            let secret = issuer.derive_slot_secret(registry, cell, slot)?;
            let create_message = |&sensor| RekeyMessage {
                sensor,
                message: seal_rekey(&rekey_secret, sensor, key_epoch, slot, &secret, since_ms)
                    .to_vec(),
            };
            bodies.par_extend(sensors.par_chunks(MAX_RECORD_REKEYS).map(|chunk| {
                RecordBody::Rekeys(Rekeys {
                    cell,
                    slot,
                    generation,
                    messages: chunk.iter().map(create_message).collect(),
                })
            }));
        }
        self.add_records(bodies)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn floods_do_not_displace_corroborated_roots() {
        let create_entry = |number: usize, (source_count, is_seal)| {
            let mut root = [0; 32];
            root[..8].copy_from_slice(&(number as u64).to_be_bytes());
            (
                (CellId(0), root),
                HistoryEntry {
                    period: 7,
                    source_count,
                    is_seal,
                },
            )
        };
        for (flood_kind, genuine_kind) in [((1, true), (2, false)), ((6, false), (2, true))] {
            let genuine = create_entry(usize::MAX, genuine_kind);
            let flood = (0..2 * MAX_LISTED_ROOTS).map(|number| create_entry(number, flood_kind));
            let history = SigningHistory {
                entries: flood.chain([genuine]).collect(),
            };
            let (period, roots) = history.get_exposure(CellId(0), 9, 0);
            assert_eq!((period, roots.len()), (7, MAX_LISTED_ROOTS));
            assert!(roots.contains(&genuine.0.1));
        }
    }
}
