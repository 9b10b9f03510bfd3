//! What the root key's confirmations decide: among the definitions of one id, and about the time from
//! which an operator's sensor is in service.

use pastnet_protocol::{CellId, SensorId};

use super::Registry;
use super::index::Topic;
use crate::{Confirmation, Hash, Record, RecordBody};

impl Registry {
    /// Returns whether a confirmation names the definition `id`.
    pub fn is_record_confirmed(&self, id: &Hash) -> bool {
        self.index.get_latest(Topic::Confirmation(*id)).is_some()
    }

    /// Returns the confirmations with `is_complete`. A summary that names one names every `cells` record.
    pub fn list_complete_confirmations(&self) -> &[Record] {
        self.index.list_records(Topic::CompleteConfirmation)
    }

    /// Selects again among the definitions of the cells and stations that `confirmation` names.
    pub(super) fn apply_confirmation(&mut self, confirmation: &Confirmation) {
        for id in &confirmation.records {
            if let Some(record) = self.records.get(id).cloned()
                && let RecordBody::Cells(cells) = record.get_body()
            {
                (cells.iter()).for_each(|cell| self.derive_membership(cell.id, None));
            }
        }
        self.resolve_station_collisions();
    }

    /// Returns the cells whose definition a later one could still displace. Without a complete
    /// confirmation, as before `migrate`, there are none.
    pub fn list_unconfirmed_cells(&self) -> Vec<CellId> {
        let mut cells = self.list_cells();
        cells.retain(|cell| {
            self.index.get_latest(Topic::CompleteConfirmation).is_some()
                && (self.get_cell_definition(*cell))
                    .is_some_and(|it| !self.is_record_confirmed(&it.id()))
        });
        cells
    }

    /// Returns the time from which a first attestation by `cell` can be that of an old definition, or
    /// `None` if none can. A release before 0.5.0 attested no definition, and a recovery can lose attestations.
    pub fn find_unconfirmed_since_ms(&self, cell: CellId) -> Option<u64> {
        let Some(confirmation) = self.index.get_latest(Topic::CompleteConfirmation) else {
            return Some(0);
        };
        let records = self.memberships.get(&cell).into_iter();
        (records.flat_map(|membership| &membership.records))
            .filter(|record| matches!(record.get_body(), RecordBody::Recovery(_)))
            .map(Record::get_issued_at_ms)
            .find(|issued_at_ms| *issued_at_ms >= confirmation.get_issued_at_ms())
    }

    /// Returns the effective records that state the definition of `sensor`, unless the root key signed
    /// or confirmed one, or release 0.5.0 attested one.
    fn list_undated_definitions(&self, sensor: SensorId) -> Vec<&Record> {
        let tables = self.sensor_tables.get(&sensor.cell()).into_iter();
        let records = tables.flat_map(|table| table.list_equal_records(sensor.number() as usize));
        let records = Vec::from_iter(records.filter(|record| self.is_record_effective(record)));
        let is_dated = |record: &&Record| {
            self.is_root_key(record.get_signer())
                || self.is_record_confirmed(&record.id())
                || self.get_stored_time_ms(record, sensor.cell()).is_some()
                    && !self.is_dated_by_cell(record, sensor.cell())
        };
        match records.iter().any(is_dated) {
            true => Vec::new(),
            false => records,
        }
    }

    /// Returns the first attested time of one of `records`, or `u64::MAX`.
    fn find_first_attested_ms(&self, records: &[&Record], cell: CellId) -> u64 {
        let attestations = (records.iter()).filter_map(|it| self.find_first_attestation(it, cell));
        (attestations.map(|(_, at_ms)| at_ms).min()).unwrap_or(u64::MAX)
    }

    /// Returns the time from which `sensor` is expected to have values: its installation, but not before
    /// its cell first attested it. It gets no keys until then, and an operator key chooses the installation time.
    pub fn get_service_start_ms(&self, sensor: SensorId) -> u64 {
        let installed_ms = (self.get_original_sensor(sensor)).map_or(0, |it| it.installed_at_ms);
        let records = self.list_undated_definitions(sensor);
        let attested_ms = self.find_first_attested_ms(&records, sensor.cell());
        let since_ms = self.find_unconfirmed_since_ms(sensor.cell());
        match records.is_empty() || since_ms.is_some_and(|since_ms| since_ms <= attested_ms) {
            true => installed_ms,
            false => installed_ms.max(attested_ms),
        }
    }

    /// Returns the definitions that a complete confirmation must name in order to change no
    /// [`Self::get_service_start_ms`] in `cell`.
    pub fn list_definitions_to_confirm(&self, cell: CellId) -> Vec<Hash> {
        let Some(since_ms) = self.find_unconfirmed_since_ms(cell) else {
            return Vec::new();
        };
        let lists = (self.list_cell_sensors(cell)).map(|(id, _)| self.list_undated_definitions(id));
        let lists = lists.filter(|records| since_ms <= self.find_first_attested_ms(records, cell));
        lists.flatten().map(Record::id).collect()
    }
}
