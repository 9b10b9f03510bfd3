//! The records that apply from when a cell stored them: delivery limits and ends of service.

use pastnet_protocol::{CellId, SensorId, StationId};

use super::Registry;
use crate::{DeliveryLimit, Device, EndOfService, Hash, KEY_PERIOD_MS, Record, RecordBody, Scope};

impl Registry {
    /// Iterates over the attestations by `cell` and the activations that name `record`, effective
    /// or not, each with its time.
    pub fn list_stored_times(
        &self,
        record: &Hash,
        cell: CellId,
    ) -> impl Iterator<Item = (&Record, u64)> + use<'_> {
        let records = self.stored_times.get(record).into_iter().flatten();
        records.filter_map(move |record| match record.get_body() {
            RecordBody::Activation(body) => Some((record, body.at_ms)),
            RecordBody::Attestation(body) if body.cell == cell => Some((record, body.at_ms)),
            _ => None,
        })
    }

    /// Returns the time from which `record` applies in `cell`, which is not before its issue. Without
    /// one the record has no effect.
    ///
    /// Slots that miss an attestation make another, so the latest applies: one that surfaces late
    /// must not retire a verified reading. The limit of one key period after the earliest keeps
    /// stations that are captured later from moving the time.
    pub fn get_stored_time_ms(&self, record: &Record, cell: CellId) -> Option<u64> {
        let list_times = |is_attested: bool| {
            let times = self.list_stored_times(&record.id(), cell);
            times.filter_map(move |(record, at_ms)| {
                (record.get_claim().is_some() == is_attested && self.is_record_effective(record))
                    .then_some(at_ms)
            })
        };
        let at_ms = list_times(false).min().or_else(|| {
            let earliest_ms = list_times(true).min()?;
            (list_times(true).filter(|at_ms| at_ms - earliest_ms < KEY_PERIOD_MS)).max()
        })?;
        Some(at_ms.max(record.get_issued_at_ms()))
    }

    /// Iterates over the records in force that await an attestation by `cell`, by scope and id.
    pub fn list_unattested_records(&self, cell: CellId) -> impl Iterator<Item = &Record> {
        let scopes = [Scope::Global, Scope::Cell(cell)].into_iter();
        let records = scopes.flat_map(|scope| self.list_scope_records(scope));
        records.filter(move |record| {
            record.get_body().needs_stored_time()
                && self.is_record_in_force(record)
                && self.get_stored_time_ms(record, cell).is_none()
        })
    }

    /// Iterates over the activations whose time rests on an operator key alone. A registry that
    /// [`Self::is_migrated`] has none.
    pub fn list_unattested_activations(&self) -> impl Iterator<Item = &Record> {
        self.list_records().filter(|record| {
            matches!(record.get_body(), RecordBody::Activation(_))
                && !self.is_migrated()
                && !self.is_root_key(record.get_signer())
                && self.is_record_effective(record)
        })
    }

    /// Iterates over the delivery limits, attested or not, in ascending order of precedence.
    pub fn list_delivery_limits(
        &self,
    ) -> impl DoubleEndedIterator<Item = (&Record, &DeliveryLimit)> {
        self.delivery_limits
            .iter()
            .filter_map(|record| match record.get_body() {
                RecordBody::DeliveryLimit(limit) => Some((record, limit)),
                _ => None,
            })
    }

    /// Returns all ends of service of `device`, in force or not, in no specified order.
    pub fn list_service_end_records(&self, device: Device) -> &[Record] {
        self.service_ends.get(&device).map_or(&[], Vec::as_slice)
    }

    fn list_device_service_ends(
        &self,
        device: Device,
    ) -> impl Iterator<Item = (&Record, &EndOfService)> {
        let records = self.list_service_end_records(device).iter();
        records.filter_map(|record| match record.get_body() {
            RecordBody::EndOfService(end) if self.is_record_in_force(record) => Some((record, end)),
            _ => None,
        })
    }

    /// Iterates over the ends of service in force for `sensor`, attested or not.
    pub fn list_service_ends(
        &self,
        sensor: SensorId,
    ) -> impl Iterator<Item = (&Record, &EndOfService)> {
        self.list_device_service_ends(Device::Sensor(sensor))
    }

    /// Returns the earliest end of service in force for `sensor`.
    pub fn get_end_of_service_ms(&self, sensor: SensorId) -> Option<u64> {
        self.list_service_ends(sensor)
            .map(|(_, end)| end.at_ms)
            .min()
    }

    /// Returns whether `sensor` is expected to send no more readings: it has an end of service in
    /// force, or it was replaced without one.
    pub fn is_sensor_retired(&self, sensor: SensorId) -> bool {
        match self.list_service_end_records(Device::Sensor(sensor)) {
            [] => self.get_successor(sensor).is_some(),
            _ => self.get_end_of_service_ms(sensor).is_some(),
        }
    }

    /// Returns whether `station` has an end of service in force and holds no slot. An operator key
    /// therefore cannot exclude a notary.
    pub fn is_relay_retired(&self, station: StationId) -> bool {
        self.list_device_service_ends(Device::Station(station))
            .next()
            .is_some()
            && (self.memberships.keys()).all(|cell| self.get_slot(*cell, station).is_none())
    }

    /// Returns whether `station` is neither revoked nor a retired relay.
    pub fn is_station_in_service(&self, station: StationId) -> bool {
        !self.is_station_revoked(station) && !self.is_relay_retired(station)
    }
}
