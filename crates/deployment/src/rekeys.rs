//! Builds the records that carry the keys of a new key epoch to the sensors and the members.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use pastnet_evidence::{RecordBody, Registry, RekeyMessage, Rekeys, Scope, Tenure, ValueSecrets};
use pastnet_protocol::{CellId, SensorId, seal_rekey, seal_value_rekey};
use rayon::prelude::*;

use crate::change::ChangeBuilder;
use crate::issuer::{SensorIssuer, get_key_epoch};
use crate::list_defined_sensors;

/// Keeps a record of rekey messages at about 300 KB.
const MAX_RECORD_REKEYS: usize = 512;

/// Exceeds the round trip, by which a clock that passed the check can be ahead of the stations'.
const REKEY_TIME_MARGIN_MS: u64 = 10_000;

/// Returns the sensors of `cell` that were defined before a recovery which made no message for them,
/// because it did not know them. They may lack the keys of a quorum, and then get no ack.
pub fn list_sensors_without_rekeys(registry: &Registry, cell: CellId) -> BTreeSet<SensorId> {
    let mut sensors = BTreeSet::new();
    for change in (registry.list_recoveries(cell)).flat_map(|recovery| &recovery.changes) {
        let mut tenures = Vec::from_iter(registry.list_tenures(cell));
        tenures.retain(|tenure| tenure.generation > 0 && tenure.since_ms <= change.since_ms);
        let is_changed = |it: &&&Tenure| (it.slot, it.since_ms) == (change.slot, change.since_ms);
        let Some(tenure) = tenures.iter().find(is_changed) else {
            continue;
        };
        let rekeys = (registry.list_rekeys(cell).into_iter())
            .filter(|(_, it)| (it.slot, it.generation) == (tenure.slot, tenure.generation));
        let messages = rekeys.flat_map(|(_, rekeys)| &rekeys.messages);
        let rekeyed = BTreeSet::from_iter(messages.map(|entry| entry.sensor));
        let defined = (registry.list_scope_records(Scope::Cell(cell)))
            .filter(|record| record.get_issued_at_ms() <= change.since_ms)
            .flat_map(list_defined_sensors);
        sensors.extend(defined.map(|(sensor, _)| sensor).filter(|sensor| {
            !rekeyed.contains(sensor)
                && registry.get_sensor(*sensor).is_some()
                && usize::from(registry.get_first_key_epoch(*sensor)) < tenures.len()
        }));
    }
    sensors
}

impl ChangeBuilder {
    /// Gives the present members of each of `cells` its value secrets, unless a record does so already.
    /// Needs the root key.
    pub fn add_value_secrets(&mut self, issuer: &SensorIssuer, cells: &[CellId]) -> Result<()> {
        let (registry, mut bodies) = (self.get_registry(), Vec::new());
        for &cell in cells {
            let (slot_secrets, key_epoch) = issuer.derive_cell_secrets(registry, cell)?;
            let derive_secret = |key_epoch| issuer.derive_value_secret(cell, key_epoch);
            let earlier = Vec::from_iter((0..key_epoch).map(derive_secret));
            let body =
                ValueSecrets::wrap(cell, (&derive_secret(key_epoch), &earlier), &slot_secrets);
            if registry
                .list_value_secrets(cell)
                .all(|other| *other != body)
            {
                bodies.push(RecordBody::ValueSecrets(body));
            }
        }
        self.add_records(bodies)
    }

    /// Adds the messages that the earlier slot changes of `cell` made for too few sensors. A sensor that
    /// was defined later may have been issued from an older registry. Needs the root key.
    pub fn add_missing_rekeys(&mut self, issuer: &SensorIssuer, cell: CellId) -> Result<()> {
        let registry = self.get_registry();
        let (mut key_epochs, mut existing) = (BTreeMap::new(), BTreeSet::new());
        for (key_epoch, rekeys) in registry.list_rekeys(cell) {
            key_epochs.insert((rekeys.slot, rekeys.generation), key_epoch);
            existing.extend(rekeys.messages.iter().map(|it| (it.sensor, key_epoch)));
        }
        let mut tenures = registry.list_tenures(cell).to_vec();
        tenures.retain(|tenure| tenure.generation > 0);
        tenures.sort_by_key(|tenure| (tenure.since_ms, tenure.slot, tenure.generation));
        // A change to a cell without sensors has no record that names its epoch.
        let mut unnamed_epochs = (0..get_key_epoch(registry, cell))
            .filter(|key_epoch| key_epochs.values().all(|named| named != key_epoch));
        for tenure in &tenures {
            let named_epoch = key_epochs.get(&(tenure.slot, tenure.generation)).copied();
            if let Some(key_epoch) = named_epoch.or_else(|| unnamed_epochs.next()) {
                let is_missing = |sensor| !existing.contains(&(sensor, key_epoch));
                self.add_rekeys(issuer, (cell, tenure), key_epoch, is_missing)?;
            }
        }
        Ok(())
    }

    /// Adds a message with the keys of `tenure` for each sensor of `cell` that `is_selected` accepts.
    pub(crate) fn add_rekeys(
        &mut self,
        issuer: &SensorIssuer,
        (cell, tenure): (CellId, &Tenure),
        key_epoch: u16,
        is_selected: impl Fn(SensorId) -> bool,
    ) -> Result<()> {
        let registry = self.get_registry();
        let sensors = registry.list_cell_sensors(cell).map(|(sensor, _)| sensor);
        // A successor distrusts the first readings of each sensor that has a message with its keys.
        let needs_message = |sensor: &SensorId| {
            is_selected(*sensor) && registry.get_first_key_epoch(*sensor) <= key_epoch
        };
        let sensors = Vec::from_iter(sensors.filter(needs_message));
        // A sensor without a clock takes a message's time as a lower bound and erases its earlier keys,
        // so that time must have passed. The new keys count only from the start of the tenure anyway.
        let margin_ms = 2 * registry.parameters().clock_tolerance_ms + REKEY_TIME_MARGIN_MS;
        let past_ms = self.now_ms.saturating_sub(margin_ms + self.clock_error_ms);
        let (slot, generation) = (tenure.slot, tenure.generation);
        let rekey_secret = issuer.derive_rekey_secret(cell);
        let secret = issuer.derive_tenure_secret(registry, cell, tenure)?;
        let value_secret = issuer.derive_value_secret(cell, key_epoch.saturating_add(1));
        let create_message = |&sensor| RekeyMessage {
            sensor,
            message: seal_rekey(&rekey_secret, sensor, key_epoch, slot.0, &secret, past_ms)
                .to_vec(),
            value_message: seal_value_rekey(
                &rekey_secret,
                sensor,
                key_epoch,
                (slot.0, &secret, past_ms),
                &value_secret.derive_key(sensor),
            )
            .to_vec(),
        };
        let bodies = sensors.par_chunks(MAX_RECORD_REKEYS).map(|chunk| {
            RecordBody::Rekeys(Rekeys {
                cell,
                slot,
                generation,
                messages: chunk.iter().map(create_message).collect(),
            })
        });
        self.add_records(bodies.collect())
    }
}
