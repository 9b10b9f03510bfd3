//! Tests a [history](crate::history) against the promises.
//!
//! The checker sees only what the clients sent and received, and imports nothing from the product's
//! crates, so a defect in the verdict function cannot hide itself. It assumes honest cells: at most `k`
//! captured stations in each. It is a single pass with about 100 bytes of state per reading.

mod declarations;
mod latency;
mod queries;
mod report;
mod sensor_log;
mod stability;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};

use crate::history::{Event, RadioTraffic, Row, Rule, Setup, Subject, Usage, read_history};
use declarations::Declarations;
pub use latency::{Delay, Percentiles};
use report::{QueryCounts, Violations};
pub use report::{Report, Violation, Yield};
use sensor_log::{ReadingKey, SensorLog};

/// A request fails at most this long after the fault that hit it has ended.
const MAX_REQUEST_MS: u64 = 20_000;

/// Checks the history file at `path`.
pub fn check_history(path: &std::path::Path) -> Result<Report> {
    let mut checker = Checker::default();
    for (event_index, event) in read_history(path)?.enumerate() {
        checker
            .observe_event(&event?)
            .with_context(|| format!("{} event {}", path.display(), event_index + 1))?;
    }
    checker.finish().with_context(|| path.display().to_string())
}

/// The state of a check in progress.
#[derive(Default)]
pub struct Checker {
    setup: Option<Setup>,
    sensors: HashMap<String, SensorLog>,
    declarations: Declarations,
    violations: Violations,
    query_counts: QueryCounts,
    /// By cell, the spans in which readers reach a quorum of honest, caught-up stations.
    quorum_spans_ms: Vec<(usize, RangeInclusive<u64>)>,
    /// The duration of each point query, or `Delay::NEVER` if it failed.
    point_query_delays: Vec<Delay>,
    usage: Vec<Usage>,
    radio: RadioTraffic,
    last_event_ms: u64,
}

impl Checker {
    /// Checks the next event. Events must come in causal order.
    ///
    /// An error means that the history is malformed, not that a promise is broken.
    pub fn observe_event(&mut self, event: &Event) -> Result<()> {
        self.last_event_ms = self.last_event_ms.max(event.get_time_ms());
        match event {
            Event::Setup(setup) => {
                ensure!(self.setup.is_none(), "the history has a second setup event");
                self.setup = Some(setup.clone());
            }
            Event::Sensor(facts) => {
                let setup = self
                    .setup
                    .as_ref()
                    .context("a sensor event precedes the setup event")?;
                let cell_count = setup.cells.len();
                ensure!(
                    facts.cell < cell_count,
                    "{} has cell {}, expected less than {cell_count}",
                    facts.sensor,
                    facts.cell
                );
                self.sensors
                    .insert(facts.sensor.clone(), SensorLog::new(facts.clone(), setup));
            }
            Event::Taken(reading) => {
                if let Err(detail) = self.get_log(&reading.sensor)?.record_taken(reading) {
                    self.violations
                        .add(Rule::Ordering, reading.at_ms, || detail);
                }
            }
            Event::Acked {
                sensor,
                index,
                requested_at_ms,
                at_ms,
            } => self
                .get_log(sensor)?
                .record_ack(*index, *requested_at_ms, *at_ms)?,
            Event::Heard {
                sensor,
                index,
                at_ms,
            } => {
                let log = self.get_log(sensor)?;
                match log.find_taken(*index) {
                    Some(offset) => log.taken[offset].record_heard(*at_ms),
                    None => _ = log.heard_forged_indices.insert(*index),
                }
            }
            Event::RunHeard {
                sensor,
                index,
                at_ms,
            } => (self.get_log(sensor)?.taken.iter_mut().rev())
                .take_while(|taken| taken.key.index >= *index)
                .for_each(|taken| taken.record_heard(*at_ms)),
            Event::HeardByCustodian { sensor, index, .. } => {
                self.get_log(sensor)?.record_custodian(*index)
            }
            Event::Certified {
                sensor,
                index,
                at_ms,
            } => self.get_log(sensor)?.record_certificate(*index, *at_ms),
            Event::SweepTraffic { bytes, .. } => self.query_counts.sweep_bytes += bytes,
            Event::Skipped { sensor, at_ms } => self.get_log(sensor)?.skipped_ms.push(*at_ms),
            Event::Deferred { sensor, index, .. } => self.get_log(sensor)?.record_deferral(*index),
            Event::Evicted { sensor, index, .. } => self.get_log(sensor)?.record_eviction(*index),
            Event::Rekeyed { sensor, at_ms } => {
                let log = self.get_log(sensor)?;
                log.has_stale_keys = false;
                log.rekey_count += 1;
                if let Some([_, rekeyed_ms]) = &mut log.recovery_times_ms {
                    *rekeyed_ms = (*at_ms).min(*rekeyed_ms);
                }
            }
            Event::Destroyed { sensor, .. } => self.get_log(sensor)?.is_destroyed = true,
            Event::Stolen {
                sensor,
                last_sample_ms,
                at_ms,
            } => {
                self.get_log(sensor)?.record_theft(*last_sample_ms, *at_ms);
            }
            Event::Forged(reading) => self.get_log(&reading.sensor)?.record_forged(reading),
            Event::Declaring {
                id,
                subject,
                compromise_ms,
                stored_ms,
                at_ms,
            } => {
                if let (Subject::Sensor(sensor), None) = (subject, stored_ms) {
                    (self.get_log(sensor)?.first_declaration)
                        .get_or_insert((*compromise_ms, *at_ms));
                }
                if let (Subject::Station(name), Some(setup)) = (subject, &self.setup)
                    && (setup.predecessors.as_ref()).is_none_or(|names| names.contains(name))
                {
                    for log in self.sensors.values_mut() {
                        log.has_declared_predecessor |= setup.cells[log.facts.cell].contains(name);
                    }
                }
                self.declarations.start_declaration(
                    id,
                    subject,
                    *compromise_ms,
                    *stored_ms,
                    *at_ms,
                );
            }
            Event::Attested { id, stored_ms, .. } => {
                self.declarations
                    .get_mut(id)?
                    .attested_ms
                    .insert(*stored_ms);
            }
            Event::Declared { id, at_ms } => self.declarations.get_mut(id)?.acked_ms = Some(*at_ms),
            Event::Withdrawing { id, at_ms } => {
                self.declarations.get_mut(id)?.withdrawal_started_ms = Some(*at_ms)
            }
            Event::Withdrawn { id, at_ms } => {
                self.declarations.get_mut(id)?.withdrawal_acked_ms = Some(*at_ms)
            }
            Event::Query(query) => {
                let setup = self
                    .setup
                    .as_ref()
                    .context("a query event precedes the setup event")?;
                let log = find_log(&mut self.sensors, &query.sensor)?;
                queries::check_query(
                    setup,
                    &self.declarations,
                    log,
                    query,
                    &mut self.violations,
                    &mut self.query_counts,
                );
                if query.is_point {
                    self.point_query_delays.push(match query.is_complete {
                        true => Delay::between(query.started_ms, query.at_ms),
                        false => Delay::NEVER,
                    });
                }
                // A follower also reports rows before it can claim that their range is complete.
                let has_failed =
                    query.is_point || query.rows.iter().any(|row| row.reason == "no_quorum");
                if !query.is_complete && has_failed {
                    let cell = log.facts.cell;
                    self.check_failure(cell, query.started_ms, query.at_ms);
                }
            }
            Event::QuerySkipped { .. } => self.query_counts.skipped_points += 1,
            Event::RadioTraffic(traffic) => {
                self.radio.uplink_count += traffic.uplink_count;
                self.radio.downlink_count += traffic.downlink_count;
                self.radio.bytes += traffic.bytes;
                self.radio.max_packet_bytes =
                    self.radio.max_packet_bytes.max(traffic.max_packet_bytes);
                self.radio.at_ms = traffic.at_ms;
            }
            Event::Usage(usage) => self.usage.push(*usage),
            Event::Recovered { cell, at_ms } => {
                for log in (self.sensors.values_mut()).filter(|log| log.facts.cell == *cell) {
                    (log.rekeyed_ms, log.has_stale_keys) = (Some(u64::MAX), true);
                    log.recovery_times_ms.get_or_insert([*at_ms, u64::MAX]);
                }
            }
            Event::QuorumAssured {
                cell,
                from_ms,
                to_ms,
                ..
            } => self.quorum_spans_ms.push((*cell, *from_ms..=*to_ms)),
            Event::SweepFailed { cell, at_ms } => {
                self.check_failure(*cell, at_ms.saturating_sub(MAX_REQUEST_MS), *at_ms)
            }
            Event::Fault { .. } => {}
            Event::Violation {
                rule,
                detail,
                at_ms,
            } => self.violations.add(*rule, *at_ms, || detail.clone()),
        }
        Ok(())
    }

    /// Returns whether every reading of `sensor` that can reach a verdict has been seen with one,
    /// other than a `tainted` that a withdrawal may have ended.
    pub fn is_settled(&self, sensor: &str) -> bool {
        let has_withdrawal = self.declarations.has_withdrawal(sensor);
        let is_undeclared = self.declarations.get_undeclared_ms(sensor).is_some();
        self.sensors.get(sensor).is_none_or(|log| {
            log.unsettled.is_empty()
                && !(is_undeclared && log.awaits_alarm(self.last_event_ms))
                && (0..log.taken.len()).rev().all(|offset| {
                    let taken = &log.taken[offset];
                    taken.has_verdict && !(taken.is_tainted && has_withdrawal)
                        || log.may_lack_verdict(offset, self.last_event_ms)
                })
        })
    }

    /// Returns whether `row` is a reading that `sensor` took and got an ack for.
    pub fn is_acked(&self, sensor: &str, row: &Row) -> bool {
        (self.sensors.get(sensor))
            .and_then(|log| log.get_genuine(ReadingKey::from_row(row)))
            .is_some_and(|taken| taken.acked_ms.is_some())
    }

    /// Ends the check. A sensor without a final query is a violation, so a truncated history cannot pass.
    pub fn finish(mut self) -> Result<Report> {
        let setup = self.setup.context("the history has no setup event")?;
        let mut logs: BTreeMap<_, _> = self.sensors.into_iter().collect();
        for (sensor, log) in &mut logs {
            log.last_withdrawal_ms = self.declarations.get_last_withdrawal_ms(sensor);
            if !log.has_final_query {
                self.violations.add(Rule::Liveness, self.last_event_ms, || {
                    format!("{sensor} has no final query")
                });
            }
        }
        let mut report = Report::new(
            &setup,
            self.last_event_ms,
            logs.values(),
            self.violations,
            self.query_counts,
            &self.usage,
            self.radio,
        );
        report.point_query_latency = Percentiles::from_samples(self.point_query_delays);
        Ok(report)
    }

    /// Checks that a reader of `cell` may have lacked a quorum between `started_ms` and `at_ms`.
    fn check_failure(&mut self, cell: usize, started_ms: u64, at_ms: u64) {
        if self.quorum_spans_ms.iter().any(|(other, span_ms)| {
            *other == cell && span_ms.contains(&started_ms) && span_ms.contains(&at_ms)
        }) {
            self.violations.add(Rule::Liveness, at_ms, || {
                format!("a reader of cell {cell} reached a quorum of intact stations, but failed")
            });
        }
    }

    fn get_log(&mut self, sensor: &str) -> Result<&mut SensorLog> {
        find_log(&mut self.sensors, sensor)
    }
}

fn find_log<'a>(
    sensors: &'a mut HashMap<String, SensorLog>,
    sensor: &str,
) -> Result<&'a mut SensorLog> {
    sensors
        .get_mut(sensor)
        .with_context(|| format!("{sensor} has no sensor event"))
}
