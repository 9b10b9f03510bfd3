//! Which of the declarations that cells made are in force.

use pastnet_protocol::{CellId, SensorId};

use super::Registry;
use crate::{CompromiseProof, Hash, Record};

impl Registry {
    /// Returns when an operator last withdrew a declaration that the cell made of `sensor`, or 0.
    /// That ends all its claims with an earlier `since_ms`, and only later readings raise a new one.
    pub fn get_cleared_time_ms(&self, sensor: SensorId) -> u64 {
        let records = self.list_sensor_declarations(sensor).iter();
        let times = records.filter_map(|record| {
            let claim = record.get_compromise_proof()?.claim;
            let withdrawals = self.list_withdrawals(&record.id()).iter();
            let effective = withdrawals.filter(|withdrawal| self.is_record_effective(withdrawal));
            Some(
                effective
                    .map(Record::get_issued_at_ms)
                    .max()?
                    .max(claim.at_ms),
            )
        });
        times.max().unwrap_or(0)
    }

    /// Returns the earliest declaration in force that the cell made of `sensor`.
    pub fn find_cell_declaration(&self, sensor: SensorId) -> Option<(&Record, &CompromiseProof)> {
        let records = self.list_sensor_declarations(sensor).iter();
        records
            .filter_map(|record| Some((record, record.get_compromise_proof()?)))
            .filter(|(record, _)| self.is_record_in_force(record))
            .min_by_key(|(record, _)| record.get_precedence())
    }

    /// Returns the cell's declaration that sets the compromise time of `sensor`, if fewer than `q`
    /// of `summary_record_ids` name it. A later reader could miss it, so this one writes it back and
    /// answers `pending` for the readings that it affects.
    pub fn list_unacknowledged_declarations(
        &self,
        sensor: SensorId,
        summary_record_ids: &[&[Hash]],
    ) -> Vec<&Record> {
        let is_unacknowledged = |(record, proof): &(&Record, &CompromiseProof)| {
            let id = record.id();
            let summaries = summary_record_ids.iter().filter(|ids| ids.contains(&id));
            self.get_compromise_time_ms(sensor) == Some(proof.claim.at_ms)
                && summaries.count() < self.parameters.quorum.size()
        };
        let declaration = self.find_cell_declaration(sensor).filter(is_unacknowledged);
        Vec::from_iter(declaration.map(|(record, _)| record))
    }

    /// Returns how many of [`Self::list_unreviewed_sensors`] belong to `cell`.
    pub fn count_unreviewed_sensors(&self, cell: CellId) -> u64 {
        let sensors = self.list_unreviewed_sensors().into_iter();
        sensors.filter(|sensor| sensor.cell() == cell).count() as u64
    }

    /// Returns, ascending, the sensors that their cell has declared, unless an operator has withdrawn
    /// that or has declared them as well.
    pub fn list_unreviewed_sensors(&self) -> Vec<SensorId> {
        let is_unreviewed = |(sensor, records): (&SensorId, &Vec<Record>)| {
            let mut by_operator = records
                .iter()
                .filter(|record| record.get_compromise_proof().is_none());
            (self.find_cell_declaration(*sensor).is_some()
                && !by_operator.any(|record| self.is_record_in_force(record)))
            .then_some(*sensor)
        };
        let mut sensors = Vec::from_iter(self.sensor_declarations.iter().filter_map(is_unreviewed));
        sensors.sort_unstable();
        sensors
    }
}
