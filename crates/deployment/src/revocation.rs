//! Builds the records that revoke a key.

use std::collections::BTreeSet;

use anyhow::Result;
use pastnet_evidence::{Hash, Record, RecordBody, RecordList, Revocation, SensorBatch};
use pastnet_protocol::{CellId, StationId};

use crate::ChangeBuilder;

/// About 2.2 MB, which leaves room in a record for a reason.
const MAX_RECORD_IDS: usize = 32_768;

impl ChangeBuilder {
    /// Revokes an operator, reader or transport key. Its known records for which
    /// `is_retained` returns true stay effective. Needs the root key.
    pub fn revoke_key(
        &mut self,
        key: [u8; 32],
        is_retained: impl Fn(&Record) -> bool,
        reason: &str,
    ) -> Result<()> {
        self.revoke_key_partially(key, is_retained, reason, &[])
    }

    /// Like [`Self::revoke_key`], for a registry that may lack acknowledged records of `unreachable_cells`.
    /// Those cells are exempt, unless an earlier revocation has listed their records.
    pub fn revoke_key_partially(
        &mut self,
        key: [u8; 32],
        is_retained: impl Fn(&Record) -> bool,
        reason: &str,
        unreachable_cells: &[CellId],
    ) -> Result<()> {
        let registry = self.get_registry();
        let known = (registry.list_records())
            .filter(|record| *record.get_signer() == key && is_retained(record))
            .filter(|record| registry.is_record_effective(record));
        let unknown_ids =
            (registry.list_retained_ids(&key)).filter(|id| registry.get_record(id).is_none());
        let ids = BTreeSet::from_iter(known.map(Record::id).chain(unknown_ids.copied()));
        let mut retained_records: Vec<Hash> = ids.into_iter().collect();
        let previous = registry.get_revocation_body(&key);
        let mut exempt_cells = unreachable_cells.to_vec();
        exempt_cells.retain(|cell| {
            registry.is_operator_key(&key)
                && previous.is_none_or(|it| it.exempt_cells.contains(cell))
        });
        let exempt_stations = self.list_exclusive_stations(&exempt_cells);
        let further_ids = retained_records.split_off(retained_records.len().min(MAX_RECORD_IDS));
        let mut record_list_ids = Vec::new();
        for chunk in further_ids.chunks(MAX_RECORD_IDS) {
            let records = chunk.to_vec();
            record_list_ids.push(
                self.add_record(RecordBody::RecordList(RecordList { records }))?
                    .id(),
            );
        }
        self.add_records(vec![RecordBody::Revocation(Revocation {
            key,
            reason: reason.to_owned(),
            retained_records,
            record_list_ids,
            exempt_cells,
            exempt_stations,
        })])
    }

    /// Returns the stations that have held a slot of one of `cells`, and of no other cell.
    fn list_exclusive_stations(&self, cells: &[CellId]) -> Vec<StationId> {
        let registry = self.get_registry();
        let list_stations = |is_inside: bool| -> BTreeSet<StationId> {
            (registry.list_cells().into_iter())
                .filter(|cell| cells.contains(cell) == is_inside)
                .flat_map(|cell| registry.list_tenures(cell))
                .map(|tenure| tenure.station)
                .collect()
        };
        Vec::from_iter(&list_stations(true) - &list_stations(false))
    }

    /// Cancels the ids that a device list names although their definitions are void, except in
    /// `unreachable_cells`. A verifier could not tell such a device from one that an exhibit's maker
    /// has left out. Needs the root key.
    pub fn cancel_void_devices(&mut self, unreachable_cells: &[CellId]) -> Result<()> {
        let devices = self.get_registry().list_void_devices().into_iter();
        let create_body = |first_sensor| {
            RecordBody::Sensors(SensorBatch {
                first_sensor,
                key_epoch: 0,
                sensors: vec![None],
            })
        };
        let devices = devices.filter(|device| !unreachable_cells.contains(&device.cell()));
        self.add_records(devices.map(create_body).collect())
    }
}
