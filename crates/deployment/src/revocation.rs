//! Builds the records that revoke a key.

use std::collections::BTreeSet;

use anyhow::Result;
use pastnet_evidence::{Hash, Record, RecordBody, RecordList, Registry, Revocation, SensorBatch};
use pastnet_protocol::{CellId, StationId};

use crate::ChangeBuilder;

/// About 2.2 MB, which leaves room in a record for a reason.
const MAX_RECORD_IDS: usize = 32_768;
/// The void records of one key that the stations keep. Their ids fit into a revocation beside [`MAX_RECORD_IDS`].
const MAX_KEPT_VOID_RECORDS: usize = 8192;

/// Returns the ascending ids of the records of the operator `key` that the stations keep although they are
/// not among `retained_ids`. Those include every sensor definition, because its device can have the keys of
/// its number. Returns `None`, which keeps all records, if such a definition does not fit.
fn list_kept_void_records(
    registry: &Registry,
    (key, retained_ids): (&[u8; 32], &BTreeSet<Hash>),
) -> Option<RecordList> {
    let previous = registry.get_revocation_body(key);
    let previous_list = previous.and_then(|it| it.kept_void_records.as_ref());
    if !registry.is_operator_key(key) {
        return None;
    }
    let void_records = registry.list_records().filter(|record| {
        record.get_signer() == key
            && !retained_ids.contains(&record.id())
            && !registry.is_record_discarded(record)
    });
    let (definitions, others): (Vec<_>, Vec<_>) =
        void_records.partition(|record| matches!(record.get_body(), RecordBody::Sensors(_)));
    let previous_ids = previous_list.into_iter().flat_map(|list| &list.records);
    let unknown_ids = previous_ids.filter(|id| registry.get_record(id).is_none());
    let mut records = Vec::from_iter(
        unknown_ids
            .copied()
            .chain(definitions.into_iter().map(Record::id)),
    );
    let free_count = MAX_KEPT_VOID_RECORDS.checked_sub(records.len())?;
    records.extend(others.into_iter().take(free_count).map(Record::id));
    records.sort_unstable();
    Some(RecordList { records })
}

impl ChangeBuilder {
    /// Signs the latest revocation of `key` again with a list of the void records to keep, unless it has one.
    /// The registry must have been fetched after every cell acknowledged that revocation. Needs the root key.
    pub fn discard_void_records(&mut self, key: &[u8; 32]) -> Result<()> {
        let registry = self.get_registry();
        let (Some(record), Some(body)) = (
            registry.get_revocation(key),
            registry.get_revocation_body(key),
        ) else {
            return Ok(());
        };
        if body.kept_void_records.is_some() || !body.exempt_cells.is_empty() {
            return Ok(());
        }
        let retained_ids = BTreeSet::from_iter(registry.list_retained_ids(key).copied());
        let Some(list) = list_kept_void_records(registry, (key, &retained_ids)) else {
            return Ok(());
        };
        let revocation = Revocation {
            kept_void_records: Some(list),
            ..body.clone()
        };
        self.now_ms = self.now_ms.max(record.get_issued_at_ms() + 1);
        self.add_records(vec![RecordBody::Revocation(revocation)])
    }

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
        // Only `discard_void_records` starts a list, because the key can still get records acknowledged.
        let kept_void_records = (registry.get_revocation_body(&key))
            .filter(|previous| previous.kept_void_records.is_some())
            .and_then(|_| list_kept_void_records(registry, (&key, &ids)));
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
            kept_void_records,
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
