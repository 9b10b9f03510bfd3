//! Applies the verdict function to all sensors of a page.

use std::collections::BTreeMap;

use pastnet_evidence::read::{RefillConflicts, Request, Selection, SensorRange, SummaryTimes};
use pastnet_evidence::{
    Evaluation, Excerpt, ExcerptRef, Record, Registry, SlotId, SlotListing, UnstableReading,
    evaluate_live_sensor,
};
use pastnet_protocol::SensorId;

use super::evidence_pool::EvidencePool;
use super::slot::HeldSummary;

/// Identifies a reading by sensor, index and timestamp.
pub(super) type ReadingKey = (SensorId, u32, u64);

pub(super) struct PageEvaluation {
    /// One for each sensor of the selection.
    pub(super) sensors: Vec<Evaluation>,
    /// The slots that delivered all that they listed.
    pub(super) counted_slots: Vec<u8>,
    /// For each other slot, the ranges whose evidence is missing.
    pub(super) undelivered_ranges: BTreeMap<u8, Vec<SensorRange>>,
    pub(super) has_quorum: bool,
    /// Whether another source might supply evidence that changes a verdict.
    pub(super) lacks_evidence: bool,
    /// The certified readings that fewer than `q` slots list.
    pub(super) unstable_readings: BTreeMap<ReadingKey, UnstableReading>,
    /// The records that decide a verdict or a total, and that fewer than `q` counted summaries name.
    pub(super) unacknowledged_records: Vec<Record>,
    /// The bitmap of the counted slots that do not name one of those.
    pub(super) unaware_slots: u16,
    /// The request for what refutes [`Evaluation::unchecked_indices`], if a sensor has any.
    pub(super) contradiction_request: Option<Request>,
}

impl PageEvaluation {
    /// Evaluates `summaries`, each with its slot. Each must cover `selection`. Without a `pool`
    /// they list only uncertified readings, which keep their facts.
    pub(super) fn compute(
        registry: &Registry,
        selection: &Selection,
        summaries: &[(u8, &HeldSummary)],
        pool: Option<&EvidencePool>,
    ) -> Self {
        let mut sensors = evaluate_sensors(registry, selection, summaries, pool);
        let mut undelivered_ranges = BTreeMap::<u8, Vec<SensorRange>>::new();
        for (range, evaluation) in selection.sensors.iter().zip(&sensors) {
            for (&slot, &from_ms) in
                (evaluation.undelivered_slots.iter()).zip(&evaluation.undelivered_from_ms)
            {
                (undelivered_ranges.entry(slot.0).or_default())
                    .push(SensorRange { from_ms, ..*range });
            }
        }
        let mut counted = summaries.to_vec();
        counted.retain(|(slot, _)| !undelivered_ranges.contains_key(slot));
        let has_quorum = counted.len() >= registry.parameters().quorum.size();
        // The verdicts must follow from the counted summaries alone, for every sensor.
        if has_quorum
            && undelivered_ranges
                .values()
                .any(|ranges| ranges.len() < sensors.len())
        {
            sensors = evaluate_sensors(registry, selection, &counted, pool);
        }
        let (mut unstable_readings, mut lacks_evidence) = (BTreeMap::new(), false);
        for (range, evaluation) in selection.sensors.iter().zip(&sensors) {
            lacks_evidence |= evaluation.lacks_evidence;
            for unstable in &evaluation.unstable_readings {
                let reading = &evaluation.readings[unstable.reading_index];
                let key = (range.sensor, reading.index, reading.timestamp_ms);
                unstable_readings.insert(key, *unstable);
            }
        }
        let named_ids: Vec<_> = (counted
            .iter()
            .map(|(_, held)| &held.summary.body.record_ids[..]))
        .collect();
        let selected = selection.sensors.iter().map(|range| range.sensor);
        let unacknowledged_records: Vec<Record> = registry
            .list_unacknowledged_records(selection.cell, selected, &named_ids)
            .into_iter()
            .cloned()
            .collect();
        let is_unaware = |(_, HeldSummary { summary, .. }): &&(u8, &HeldSummary)| {
            (unacknowledged_records.iter())
                .any(|record| summary.body.record_ids.binary_search(&record.id()).is_err())
        };
        let unaware_slots =
            (counted.iter().filter(is_unaware)).fold(0, |slots, (slot, _)| slots | 1 << slot);
        let counted_slots = counted.iter().map(|(slot, _)| *slot).collect();
        let unchecked = (selection
            .sensors
            .iter()
            .zip(&sensors)
            .filter(|_| pool.is_some()))
        .filter_map(|(range, evaluation)| Some((*range, evaluation.unchecked_indices?)));
        let (ranges, indices): (Vec<_>, Vec<_>) = unchecked.unzip();
        let contradiction_request = (!ranges.is_empty()).then_some(Request::Contradictions {
            selection: Selection {
                cell: selection.cell,
                sensors: ranges,
            },
            indices,
        });
        Self {
            sensors,
            contradiction_request,
            counted_slots,
            undelivered_ranges,
            has_quorum,
            lacks_evidence,
            unstable_readings,
            unacknowledged_records,
            unaware_slots,
        }
    }

    /// Returns, in ascending order, the readings that have a certificate or a seal, whatever their
    /// verdict: more evidence or a new record can still make one unstable. A pending one with a new
    /// certificate is left out, since no earlier reader has shown a verdict for it.
    pub(super) fn list_certified_readings(&self, selection: &Selection) -> Vec<ReadingKey> {
        let sensors = selection.sensors.iter().zip(&self.sensors);
        sensors
            .flat_map(|(range, evaluation)| {
                let certified = evaluation
                    .readings
                    .iter()
                    .filter(|reading| reading.received_at_s.is_some());
                certified.filter_map(|reading| {
                    let key = (range.sensor, reading.index, reading.timestamp_ms);
                    (self.unstable_readings.get(&key))
                        .is_none_or(|unstable| !unstable.is_new || !reading.verdict.is_pending())
                        .then_some(key)
                })
            })
            .collect()
    }

    /// Returns the certificates of [`Self::unstable_readings`].
    pub(super) fn list_write_back_excerpts(
        &self,
        selection: &Selection,
        pool: &EvidencePool,
    ) -> Vec<Excerpt> {
        let sensors = selection.sensors.iter().zip(&self.sensors);
        sensors
            .flat_map(|(range, evaluation)| {
                let excerpts = pool.get_excerpts(range.sensor);
                evaluation
                    .write_back
                    .iter()
                    .map(|&index| Excerpt::clone(&excerpts[index]))
            })
            .collect()
    }
}

fn evaluate_sensors(
    registry: &Registry,
    selection: &Selection,
    summaries: &[(u8, &HeldSummary)],
    pool: Option<&EvidencePool>,
) -> Vec<Evaluation> {
    let times = Vec::from_iter(summaries.iter().map(|&(slot, held)| SummaryTimes {
        slot: SlotId(slot),
        requested_at_ms: held.requested_at_ms,
        refills_ms: held.refill_ages.convert_to_times(held.received_at_ms),
    }));
    let conflicts = RefillConflicts::find(registry.parameters().quorum, &times);
    let ranges = selection.sensors.iter().enumerate();
    ranges
        .map(|(index, &range)| {
            let listings: Vec<SlotListing<'_>> = summaries
                .iter()
                .map(|&(slot, HeldSummary { summary, .. })| SlotListing {
                    slot: SlotId(slot),
                    station: summary.get_station(),
                    as_of_ms: summary.body.as_of_ms,
                    listing: &summary.body.listings[index],
                })
                .collect();
            let excerpts = pool.iter().flat_map(|pool| pool.get_excerpts(range.sensor));
            let excerpts = Vec::from_iter(excerpts.map(ExcerptRef::from));
            evaluate_live_sensor(
                registry,
                range,
                (&listings, &conflicts),
                &excerpts,
                pool.is_none(),
            )
        })
        .collect()
}
