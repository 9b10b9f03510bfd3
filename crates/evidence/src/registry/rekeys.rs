//! Which rekey messages belong to a cell's tenures. Those of an overridden or discarded replacement stay
//! in the registry, and a sensor that opened one would miss the real message of that key epoch.

use std::collections::BTreeMap;

use pastnet_protocol::{CellId, SensorId, SlotSecret, ValueSecret, get_rekey_epoch};

use super::Registry;
use crate::{RecordBody, Rekeys, Scope, ValueSecrets};

impl Registry {
    /// Returns the lowest key epoch for which any definition lets the state of `sensor` be issued.
    pub fn get_first_key_epoch(&self, sensor: SensorId) -> u16 {
        let (sensors, table) = ([sensor], self.sensor_tables.get(&sensor.cell()));
        let records = (table.into_iter()).flat_map(|table| table.list_covering_records(&sensors));
        let key_epochs = records.filter_map(|record| match record.get_body() {
            RecordBody::Sensors(batch) => Some(batch.key_epoch),
            _ => None,
        });
        key_epochs.min().unwrap_or(0)
    }

    /// Iterates over the `value_secrets` records of `cell`. Without one, its sensors get no value key.
    pub fn list_value_secrets(&self, cell: CellId) -> impl Iterator<Item = &ValueSecrets> {
        (self.list_scope_records(Scope::Cell(cell))).filter_map(|record| match record.get_body() {
            RecordBody::ValueSecrets(secrets) => Some(secrets),
            _ => None,
        })
    }

    /// Returns the value secrets of `cell` that the holder of `slot_secret` can read, by key epoch.
    pub fn unwrap_value_secrets(&self, cell: CellId, slot_secret: &SlotSecret) -> Vec<ValueSecret> {
        let mut records = Vec::from_iter(self.list_value_secrets(cell));
        records.sort_by_key(|it| it.earlier_secrets.len());
        (records.iter().rev().find_map(|it| it.unwrap(slot_secret))).unwrap_or_default()
    }

    /// Returns the `rekeys` records of `cell` with their key epochs, earliest issued first. It omits those
    /// without a tenure, and those whose tenure has another key epoch in a later record.
    pub fn list_rekeys(&self, cell: CellId) -> Vec<(u16, &Rekeys)> {
        let mut records = Vec::from_iter(self.list_scope_records(Scope::Cell(cell)));
        records.retain(|record| matches!(record.get_body(), RecordBody::Rekeys(_)));
        records.sort_by_key(|record| record.get_precedence());
        let mut all = Vec::from_iter(records.iter().filter_map(|record| match record.get_body() {
            RecordBody::Rekeys(it) => Some((get_rekey_epoch(&it.messages.first()?.message)?, it)),
            _ => None,
        }));
        let mut key_epochs = BTreeMap::new();
        for (key_epoch, it) in &all {
            key_epochs.insert((it.slot, it.generation), *key_epoch);
        }
        all.retain(|(key_epoch, it)| {
            let (key, mut tenures) = ((it.slot, it.generation), self.list_tenures(cell).iter());
            key_epochs[&key] == *key_epoch && tenures.any(|it| (it.slot, it.generation) == key)
        });
        all
    }
}
