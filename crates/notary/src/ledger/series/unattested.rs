//! Holds back the vouches that an attestation could make untimely, until this notary knows its time.
//!
//! Captured members and one that is cut off can complete an attestation in secret. It needs `f` honest members that
//! store the record, and every certificate needs one of those.

use std::collections::BTreeMap;

use pastnet_evidence::{Device, KEY_PERIOD_MS, Record, RecordBody, Registry, Scope};
use pastnet_protocol::{SensorId, get_clock_error_ms};

use super::vouch::VouchOutcome;
use crate::clock::MAX_CLOCK_OFFSET_MS;
use crate::ledger::Ledger;
use crate::ledger::row::Row;

/// The latest attestation within a key period of the earliest applies. So a secret one can displace only an
/// attestation that took longer than this. The rest of the period covers the signer's clock error.
const MAX_PROMPT_ATTESTATION_MS: u64 = KEY_PERIOD_MS / 2;

/// A bound of a record, with the record's stored time if it has one.
type Deadline = (u64, Option<u64>);

/// The records that affect timeliness, and whose stored time is missing or can still fall.
#[derive(Default, PartialEq)]
pub struct UnattestedDeadlines {
    /// The time of each end of service.
    service_ends: BTreeMap<SensorId, Vec<Deadline>>,
    /// The longest delay of each delivery limit.
    delivery_limits: Vec<Deadline>,
}

impl UnattestedDeadlines {
    /// Returns the least receive time that a vouch for `row` at `wall_ms` may state.
    #[inline]
    pub(super) fn check_vouch(
        &self,
        sensor: SensorId,
        row: &Row,
        wall_ms: u64,
    ) -> Result<u32, VouchOutcome> {
        let is_after_end = |(end_ms, _): &&Deadline| match get_clock_error_ms(row.reading().payload)
        {
            Some(_) => row.timestamp_ms >= *end_ms,
            None => wall_ms + 2 * MAX_CLOCK_OFFSET_MS >= *end_ms,
        };
        let is_overdue = |(max_delay_ms, _): &&Deadline| {
            wall_ms.saturating_sub(row.timestamp_ms) > *max_delay_ms
        };
        let ends = self.service_ends.get(&sensor).into_iter().flatten();
        let mut deadlines =
            (ends.filter(is_after_end)).chain(self.delivery_limits.iter().filter(is_overdue));
        deadlines.try_fold(0, |earliest_s, (_, stored_ms)| match stored_ms {
            None => Err(VouchOutcome::AwaitingTestimony),
            Some(stored_ms) if stored_ms.next_multiple_of(1000) > wall_ms => {
                Err(VouchOutcome::Deferred {
                    due_s: stored_ms.div_ceil(1000) as u32,
                })
            }
            Some(stored_ms) => Ok(earliest_s.max(stored_ms.div_ceil(1000) as u32)),
        })
    }
}

impl Ledger {
    pub(in crate::ledger) fn load_unattested_deadlines(&mut self, registry: &Registry) {
        let (cell, mut deadlines) = (self.rules().cell, UnattestedDeadlines::default());
        let is_slowly_attested = |record: &&Record| {
            record.get_body().needs_stored_time()
                && (registry.get_stored_time_ms(record, cell)).is_some_and(|stored_ms| {
                    stored_ms.abs_diff(record.get_issued_at_ms()) > MAX_PROMPT_ATTESTATION_MS
                })
                && registry.is_dated_by_cell(record, cell)
                && registry.is_record_in_force(record)
        };
        let affects_timeliness = |record: &&Record| {
            matches!(
                record.get_body(),
                RecordBody::EndOfService(_) | RecordBody::DeliveryLimit(_)
            )
        };
        let scopes = [Scope::Global, Scope::Cell(cell)].into_iter();
        let records = scopes.flat_map(|scope| registry.list_scope_records(scope));
        let attested = records
            .filter(affects_timeliness)
            .filter(is_slowly_attested);
        for record in registry.list_unattested_records(cell).chain(attested) {
            let stored_ms = registry.get_stored_time_ms(record, cell);
            match record.get_body() {
                RecordBody::EndOfService(end) if let Device::Sensor(sensor) = end.device => {
                    (deadlines.service_ends.entry(sensor).or_default()).push((end.at_ms, stored_ms))
                }
                RecordBody::DeliveryLimit(limit) => {
                    (deadlines.delivery_limits).push((limit.max_delay_ms, stored_ms))
                }
                _ => {}
            }
        }
        if deadlines != self.state.unattested_deadlines {
            self.state.unattested_deadlines = deadlines;
            self.resume_all_windows();
        }
    }
}
