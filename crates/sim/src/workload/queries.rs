//! Turns the pages of one read into one history event per sensor.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_client::{Page, Reading};
use pastnet_evidence::Registry;
use pastnet_evidence::read::SensorRange;
use pastnet_protocol::{Payload, SensorId, StationId};

use super::RunContext;
use crate::history::{Event, Query, Row, Rule, Values, Verdict};

/// Why a read was started.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Sweep,
    Point,
    Final,
}

/// The answers of a read in progress.
pub struct QueryLog {
    pub purpose: Purpose,
    /// The sensors whose event has not been recorded yet.
    open_queries: BTreeMap<SensorId, Query>,
    has_failed: bool,
    /// The stations whose responses the read has received.
    responders: BTreeSet<StationId>,
}

impl QueryLog {
    pub fn new(
        context: &RunContext,
        purpose: Purpose,
        ranges: impl IntoIterator<Item = SensorRange>,
        now_ms: u64,
    ) -> Self {
        let create_query = |range: SensorRange| {
            let event = Query {
                sensor: context.topology.sensors[context.topology.find_sensor(range.sensor)?]
                    .name
                    .clone(),
                from_ms: range.from_ms,
                to_ms: range.to_ms,
                started_ms: now_ms,
                is_complete: true,
                is_cut_off: false,
                is_final: false,
                is_point: purpose == Purpose::Point,
                rows: Vec::new(),
                omitted_rows: Vec::new(),
                cell_declarations_ms: Vec::new(),
                at_ms: now_ms,
            };
            Some((range.sensor, event))
        };
        Self {
            purpose,
            open_queries: ranges.into_iter().filter_map(create_query).collect(),
            has_failed: false,
            responders: BTreeSet::new(),
        }
    }

    /// Adds a page, and returns the sensors whose final query it completed.
    pub fn add_page(&mut self, context: &RunContext, page: &Page, now_ms: u64) -> Vec<SensorId> {
        let mut finished = Vec::new();
        for series in &page.series {
            let Some(query) = self.open_queries.get_mut(&series.sensor) else {
                let detail = format!(
                    "a page holds sensor {}, which is complete or was not asked for",
                    series.sensor.0
                );
                context
                    .recorder
                    .record_violation(Rule::Soundness, detail, now_ms);
                continue;
            };
            if !page.has_quorum
                && series
                    .readings
                    .iter()
                    .any(|reading| !reading.verdict.is_pending())
            {
                let detail = format!(
                    "{}: a page without a quorum has a verdict other than pending",
                    query.sensor
                );
                context
                    .recorder
                    .record_violation(Rule::Soundness, detail, now_ms);
            }
            query.is_complete &= page.has_quorum;
            let is_last = series.to_ms >= query.to_ms;
            self.add_readings(
                context,
                &page.registry,
                (series.sensor, &series.readings),
                now_ms,
            );
            if is_last {
                finished.extend(self.record_query(context, series.sensor, now_ms));
            }
        }
        finished
    }

    /// Adds `readings` of `sensor`, whose verdicts hold under `registry`.
    pub fn add_readings(
        &mut self,
        context: &RunContext,
        registry: &Registry,
        (sensor, readings): (SensorId, &[Reading]),
        now_ms: u64,
    ) {
        let Some(query) = self.open_queries.get_mut(&sensor) else {
            return;
        };
        super::declarations::record_stored_times(context, registry, sensor, now_ms);
        let declaration = registry.find_cell_declaration(sensor);
        (query.cell_declarations_ms).push(declaration.map(|(_, proof)| proof.claim.at_ms));
        for reading in readings {
            let rows = match reading.is_omitted {
                true => &mut query.omitted_rows,
                false => &mut query.rows,
            };
            rows.extend(convert_reading(reading));
        }
    }

    /// Notes that the read is about to receive a response from `station`.
    pub fn add_responder(&mut self, station: StationId) {
        self.responders.insert(station);
    }

    /// Notes that the reader reported an error.
    pub fn add_error(&mut self) {
        self.has_failed = true;
    }

    /// Records the remaining sensors, and returns those whose final query this was. A read that ends
    /// without an error claims to be complete.
    pub fn finish(&mut self, context: &RunContext, now_ms: u64) -> Vec<SensorId> {
        let sensors: Vec<_> = self.open_queries.keys().copied().collect();
        sensors
            .into_iter()
            .filter_map(|sensor| self.record_query(context, sensor, now_ms))
            .collect()
    }

    fn record_query(
        &mut self,
        context: &RunContext,
        sensor: SensorId,
        now_ms: u64,
    ) -> Option<SensorId> {
        let RunContext {
            topology,
            timeline,
            recorder,
            ..
        } = context;
        let mut query = self.open_queries.remove(&sensor)?;
        let quorum = topology.registry.parameters().quorum;
        let (required_count, started_ms) = (usize::from(quorum.f + quorum.k), query.started_ms);
        let is_cut_off_until = |end_ms| {
            let members = topology.list_members(sensor.cell());
            let reachable =
                members.filter(|station| !timeline.is_unreachable(*station, started_ms, end_ms));
            reachable.count() < required_count
        };
        // A read can outlast the fault that lost its requests. A sweep uses earlier responses too.
        let lacks_responses =
            self.purpose != Purpose::Sweep && self.responders.len() < required_count;
        query.at_ms = now_ms;
        query.cell_declarations_ms.dedup();
        if query.cell_declarations_ms == [None] {
            query.cell_declarations_ms.clear();
        }
        query.is_complete &= !self.has_failed;
        query.is_cut_off =
            is_cut_off_until(now_ms) || (lacks_responses && is_cut_off_until(started_ms));
        query.is_final =
            self.purpose == Purpose::Final && (query.is_complete || now_ms >= timeline.deadline_ms);
        let is_final = query.is_final;
        recorder.record_event(Event::Query(query));
        is_final.then_some(sensor)
    }
}

/// Returns the values of `payload` as text, or `None` for a closing or malformed block.
pub fn format_values(payload: &[u8]) -> Option<Values> {
    let payload = Payload::decode(payload)
        .ok()
        .filter(|payload| !payload.is_closing())?;
    Some(
        payload
            .values()
            .map(|value| value.map(|value| value.to_string()))
            .collect(),
    )
}

pub(super) fn convert_reading(reading: &Reading) -> Option<Row> {
    Some(Row {
        index: reading.index,
        timestamp_ms: reading.timestamp_ms,
        values: format_values(&reading.payload)?,
        verdict: match reading.verdict.name() {
            "verified" => Verdict::Verified,
            "tainted" => Verdict::Tainted,
            "pending" => Verdict::Pending,
            _ => Verdict::Unverifiable,
        },
        reason: reading.verdict.reason().unwrap_or_default().to_owned(),
        received_at_ms: reading
            .received_at_s
            .map(|seconds| u64::from(seconds) * 1000),
        clock_error_ms: reading.get_clock_error_ms(),
    })
}
