//! The reader that follows everything in one cell, and records what it sees.

use std::sync::Arc;

use pastnet_client::{CellFollower, CellUpdate, FollowerOptions};
use pastnet_evidence::Registry;
use pastnet_protocol::CellId;

use super::RunContext;
use super::queries::{Purpose, QueryLog};
use crate::history::Event;

/// The poll interval after the workload has ended, if the scenario's is longer.
pub const SETTLE_INTERVAL_MS: u64 = 12_000;

/// The production follower, with the scenario's interval.
pub struct Sweeps {
    pub follower: CellFollower,
    cell_index: usize,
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
            follower: CellFollower::new(registry, cell, Vec::new(), options, seed),
            cell_index: context.topology.find_cell(cell),
        }
    }

    /// Records one query for each range that has changed.
    pub fn collect_updates(&mut self, context: &RunContext, now_ms: u64) {
        self.follower.set_options(get_options(context, now_ms));
        while let Some(result) = self.follower.poll_update() {
            match result {
                Ok(update) => self.record_update(context, update, now_ms),
                Err(error) => {
                    tracing::debug!("a sweep failed: {error}");
                    let (cell, at_ms) = (self.cell_index, now_ms);
                    (context.recorder).record_event(Event::SweepFailed { cell, at_ms });
                }
            }
        }
    }

    fn record_update(&mut self, context: &RunContext, update: CellUpdate, now_ms: u64) {
        for range in update.ranges {
            let started_ms = range.proof.unwrap_or(update.proof).requested_at_ms;
            let mut log = QueryLog::new(context, Purpose::Sweep, [range.range], started_ms);
            log.add_readings(
                context,
                &update.registry,
                (range.range.sensor, &range.readings),
                now_ms,
            );
            if range.proof.is_none() {
                log.add_error();
            }
            log.finish(context, now_ms);
        }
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
    }
}
