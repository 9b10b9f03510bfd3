//! The reader that follows everything in one cell, and records what it sees.
//!
//! Like the gateway it keeps the facts of closed readings, and derives their verdicts again when the
//! records change.

use std::collections::BTreeMap;
use std::sync::Arc;

use pastnet_client::{
    CellFollower, CellUpdate, FollowerOptions, FollowerStart, Operation, RangeUpdate, Reading,
};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Registry, VerdictContext};
use pastnet_protocol::{CellId, SensorId};

use super::RunContext;
use super::queries::{Purpose, QueryLog};
use super::replica::ReplicaCheck;
use crate::history::Event;
use crate::scenario::Expectations;

/// The poll interval after the workload has ended, if the scenario's is longer.
pub const SETTLE_INTERVAL_MS: u64 = 12_000;

/// The latest closed readings that the sweeps of all cells keep, in about 700 MB.
const MAX_CLOSED_READINGS: usize = 2_000_000;

/// The production follower, with the scenario's interval.
pub struct Sweeps {
    pub follower: CellFollower,
    cell_index: usize,
    /// By sensor and index.
    closed_readings: BTreeMap<SensorId, BTreeMap<u32, Reading>>,
    /// The length of the registry under which their verdicts hold.
    record_count: usize,
}

impl Sweeps {
    pub fn new(
        context: &RunContext,
        registry: Arc<Registry>,
        cell: CellId,
        seed: [u8; 32],
    ) -> Self {
        let options = get_options(context, context.timeline.start_ms);
        Self {
            follower: CellFollower::new(registry, cell, Default::default(), options, seed),
            cell_index: context.topology.find_cell(cell),
            closed_readings: BTreeMap::new(),
            record_count: 0,
        }
    }

    /// Records one query for each range that has changed.
    pub fn collect_updates(
        &mut self,
        context: &RunContext,
        mut replica: Option<&mut ReplicaCheck>,
        now_ms: u64,
    ) {
        let mut has_updates = false;
        self.follower.set_options(get_options(context, now_ms));
        while let Some(result) = self.follower.poll_update() {
            let mut update = match result {
                Ok(update) => update,
                Err(error) => {
                    tracing::debug!("a sweep failed: {error}");
                    let (cell, at_ms) = (self.cell_index, now_ms);
                    (context.recorder).record_event(Event::SweepFailed { cell, at_ms });
                    continue;
                }
            };
            if let Some(replica) = &mut replica {
                replica.apply_update(context, update.clone(), now_ms);
                has_updates = true;
            }
            for range in std::mem::take(&mut update.ranges) {
                record_range(context, &update, &range, now_ms);
                self.store_closed_readings(context, range);
            }
            if self.record_count != update.registry.len()
                && update.unacknowledged_sensors.is_empty()
            {
                self.record_count = update.registry.len();
                for range in self.reevaluate_closed_readings(&update) {
                    record_range(context, &update, &range, now_ms);
                }
            }
        }
        if let Some(replica) = replica {
            replica.serve_follower(&mut self.follower, has_updates);
            replica.check_deadline(context, now_ms);
        }
    }

    /// Replaces the follower by one that continues from `start`.
    pub fn restart_follower(
        &mut self,
        context: &RunContext,
        (registry, cell, start): (Arc<Registry>, CellId, FollowerStart),
        seed: [u8; 32],
        now_ms: u64,
    ) {
        let options = get_options(context, now_ms);
        self.follower = CellFollower::new(registry, cell, start, options, seed);
        (self.follower).merge_registry(&context.topology.get_latest_registry());
        self.follower.handle_timeout(now_ms);
    }

    fn store_closed_readings(&mut self, context: &RunContext, update: RangeUpdate) {
        let closed = self.closed_readings.entry(update.range.sensor).or_default();
        for reading in update.readings.into_iter().filter(Reading::is_certified) {
            if !(update.open_ranges.iter()).any(|range| range.contains(reading.timestamp_ms)) {
                closed.insert(reading.index, reading);
            }
        }
        while closed.len() > MAX_CLOSED_READINGS / context.topology.sensors.len() {
            closed.pop_first();
        }
    }

    /// Returns the closed readings that have another final verdict, and opens those that have none.
    fn reevaluate_closed_readings(&mut self, update: &CellUpdate) -> Vec<RangeUpdate> {
        let mut changes = Vec::new();
        for (&sensor, closed) in &mut self.closed_readings {
            let verdicts = VerdictContext::new(&update.registry, sensor, update.proof.as_of_ms);
            let create_range = |from_ms, to_ms| SensorRange {
                sensor,
                from_ms,
                to_ms,
            };
            let mut readings = Vec::new();
            closed.retain(|_, stored| {
                let facts = stored.facts.as_ref().expect("a follower keeps the facts");
                let reading = verdicts.evaluate(facts);
                let is_final = reading.is_final();
                if !is_final {
                    (self.follower)
                        .open_range(create_range(reading.timestamp_ms, reading.timestamp_ms + 1));
                } else if std::mem::replace(&mut stored.verdict, reading.verdict) != reading.verdict
                {
                    readings.push(reading);
                }
                is_final
            });
            changes.extend((!readings.is_empty()).then(|| RangeUpdate {
                range: create_range(0, u64::MAX),
                readings,
                open_ranges: Vec::new(),
                proof: None,
            }));
        }
        changes
    }
}

fn record_range(context: &RunContext, update: &CellUpdate, range: &RangeUpdate, now_ms: u64) {
    let started_ms = range.proof.unwrap_or(update.proof).requested_at_ms;
    let mut log = QueryLog::new(context, Purpose::Sweep, [range.range], started_ms);
    let series = (range.range.sensor, &range.readings[..]);
    log.add_readings(context, &update.registry, series, now_ms);
    if range.proof.is_none() {
        log.add_error();
    }
    log.finish(context, now_ms);
}

/// Returns whether the scenario expects nothing of the sweeps' latency or traffic.
pub fn has_no_limits(context: &RunContext) -> bool {
    let expect = &context.scenario.expect;
    *expect
        == Expectations {
            is_sealed: expect.is_sealed,
            max_lost: expect.max_lost,
            max_skipped: expect.max_skipped,
            max_unverified: expect.max_unverified,
            max_gap: expect.max_gap,
            ..Expectations::default()
        }
}

fn get_options(context: &RunContext, now_ms: u64) -> FollowerOptions {
    let queries = &context.scenario.queries;
    let interval_ms = queries.sweep_interval.ms;
    FollowerOptions {
        poll_interval_ms: match now_ms < context.timeline.end_ms {
            true => interval_ms,
            false => interval_ms.min(SETTLE_INTERVAL_MS),
        },
        proof_lifetime_ms: if queries.keeps_proof { interval_ms } else { 0 },
        // Every other random schedule releases its ranges early, so that it has gaps although it is short.
        max_idle_ms: match context.scenario.seed % 2 == 1 && has_no_limits(context) {
            true => 1,
            false => FollowerOptions::DEFAULT_MAX_IDLE_MS,
        },
    }
}
