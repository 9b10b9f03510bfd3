//! Which records a reader must write back before it relies on them.

use std::collections::HashSet;

use pastnet_protocol::{CellId, SensorId};

use super::Registry;
use super::index::Topic;
use crate::{Device, Hash, Record, RecordBody};

impl Registry {
    /// Returns the effective records that decide the rows or totals of `sensors`, which belong to
    /// `cell`, as far as fewer than `q` of `summary_record_ids` name them. A later reader could miss
    /// those, so this one writes them back. The ids of an honest summary ascend.
    ///
    /// Each record follows those that it depends on, and is in [`Self::list_relevant_record_ids`].
    pub fn list_unacknowledged_records(
        &self,
        cell: CellId,
        sensors: impl IntoIterator<Item = SensorId>,
        summary_record_ids: &[&[Hash]],
    ) -> Vec<&Record> {
        let is_operator_revocation = |record: &&Record| {
            matches!(record.get_body(), RecordBody::Revocation(revocation)
                if self.get_certificate(&revocation.key).is_some()
                    && self.get_revocation(&revocation.key) == Some(record))
        };
        let common_records = self.index.list_records(Topic::Common).iter();
        let mut records = Vec::from_iter(common_records.filter(is_operator_revocation));
        for tenure in self.list_tenures(cell) {
            for declaration in self.list_station_declarations(tenure.station) {
                self.add_deciding_records(declaration, cell, &mut records);
            }
        }
        for sensor in sensors {
            let ends = self.list_service_end_records(Device::Sensor(sensor));
            let declarations = self.list_sensor_declarations(sensor).iter();
            for record in declarations.chain(ends).chain(self.list_amendments(sensor)) {
                self.add_deciding_records(record, cell, &mut records);
            }
            records.extend(self.list_unacknowledged_declarations(sensor, summary_record_ids));
            records.extend(self.list_unacknowledged_series_records(sensor, summary_record_ids));
        }
        let lists = Vec::from_iter(records.iter().flat_map(|it| self.list_record_lists(it)));
        records.splice(..0, lists);
        let mut seen_ids = HashSet::new();
        records.retain(|record| {
            let id = record.id();
            let summaries =
                (summary_record_ids.iter()).filter(|ids| ids.binary_search(&id).is_ok());
            summaries.count() < self.parameters().quorum.size() && seen_ids.insert(id)
        });
        records
    }

    /// Adds to `records` what decides the effect of `record`, a declaration, an end of service or an amendment.
    /// Stations refuse void records, so those are left out.
    fn add_deciding_records<'a>(
        &'a self,
        record: &'a Record,
        cell: CellId,
        records: &mut Vec<&'a Record>,
    ) {
        if !self.is_record_effective(record) {
            return;
        }
        let withdrawal = (self.list_withdrawals(&record.id()).iter())
            .rfind(|withdrawal| self.is_record_effective(withdrawal));
        let attestation = self.find_deciding_attestation(record, cell);
        let has_effect = match record.get_body().needs_stored_time() {
            true => attestation.is_some(),
            // Of the cell's own declarations in force, only the earliest matters.
            false => record.get_claim().is_none(),
        };
        if has_effect || withdrawal.is_some() {
            for signed in [record].into_iter().chain(withdrawal) {
                records.extend(self.get_certificate(signed.get_signer()));
                records.push(signed);
            }
            // No client may add an activation.
            let is_needed = |other: &&Record| withdrawal.is_none() && other.get_claim().is_some();
            records.extend(attestation.filter(is_needed));
            // A later declaration by the cell is in force only with the attestations of future dates.
            for withdrawal in self.list_withdrawals(&record.id()) {
                let first = self.find_first_attestation(withdrawal, cell);
                let first = first.filter(|(_, at_ms)| *at_ms < withdrawal.get_issued_at_ms());
                records.extend(first.map(|(attestation, _)| attestation));
            }
        }
    }

    /// Returns the attestation or activation that sets the stored time of `record` in `cell`.
    pub(super) fn find_deciding_attestation(
        &self,
        record: &Record,
        cell: CellId,
    ) -> Option<&Record> {
        let stored_ms = self.get_stored_time_ms(record, cell)?;
        (self.list_stored_times(&record.id(), cell))
            .filter(|(other, at_ms)| *at_ms <= stored_ms && self.is_record_effective(other))
            .max_by_key(|(_, at_ms)| *at_ms)
            .map(|(attestation, _)| attestation)
    }
}
