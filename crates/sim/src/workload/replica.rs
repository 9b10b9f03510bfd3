//! The gateway's replica behind a cell's follower, and a client's copy of its change feed. The quorum
//! reader is their oracle.
//!
//! A copy that is complete as of a later time than a read has each reading that the read has verified.
//! After the faults, it also has the other rows and the receive times of the final read.

use std::collections::BTreeMap;
use std::sync::Arc;

use pastnet_client::{CellFollower, CellUpdate, FollowerStart, Page, Proof, Reading};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Deadlines, Registry, Verdict};
use pastnet_protocol::{CellId, SensorId};
use pastnet_replica::{CellCursor, ChangedRange, DetachedCell, create_range};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::RunContext;
use super::queries::convert_reading;
use crate::history::Rule;

/// The time after the final read in which the copy must equal it. It covers a few rate-limited reads.
const CONVERGENCE_MS: u64 = 180_000;
/// After an update, the replica is stored with the first probability, and restarted with the second.
const STORE_PROBABILITY: f64 = 0.2;
const RESTART_PROBABILITY: f64 = 0.04;

/// A row's index, timestamp and payload.
type RowKey = (u32, u64, Vec<u8>);

/// The records besides the evidence that a sensor's verdicts depend on.
type Records = (Deadlines, Vec<Option<u32>>);

/// Readings of one sensor that a quorum read has returned.
struct Answer {
    sensor: SensorId,
    readings: Vec<Reading>,
    records: Records,
    returned_ms: u64,
    is_final: bool,
    /// How the copy last differed.
    difference: Option<String>,
}

pub struct ReplicaCheck {
    replica: DetachedCell,
    sensors: Vec<SensorId>,
    rows: BTreeMap<SensorId, BTreeMap<RowKey, Reading>>,
    mark: Option<CellCursor>,
    answers: Vec<Answer>,
    random: ChaCha8Rng,
    /// From this time a member may lie, so that a row of a read need not be in an honest station's log.
    lies_from_ms: u64,
    pub is_restart_due: bool,
}

fn get_row_key(reading: &Reading) -> RowKey {
    let payload = reading.payload.to_vec();
    (reading.index, reading.timestamp_ms, payload)
}

fn collect_records(registry: &Registry, sensor: SensorId) -> Records {
    let tenures = registry.list_tenures(sensor.cell()).iter();
    let periods = tenures.map(|tenure| registry.get_capture_period(tenure.station));
    (Deadlines::new(registry, sensor), periods.collect())
}

impl ReplicaCheck {
    pub fn new(context: &RunContext, cell: CellId) -> anyhow::Result<Self> {
        let RunContext {
            topology, timeline, ..
        } = context;
        let sensors = topology.list_cell_sensors(cell).iter();
        Ok(Self {
            replica: DetachedCell::new(topology.registry.clone(), cell)?,
            sensors: sensors.map(|sensor| sensor.id).collect(),
            rows: BTreeMap::new(),
            mark: None,
            answers: Vec::new(),
            random: timeline.create_random("replica", cell.0.into()),
            lies_from_ms: (timeline.faults.iter())
                .filter(|fault| fault.kind.falsifies_evidence())
                .filter(|fault| {
                    (topology.list_members(cell)).any(|id| fault.stations.contains(&id))
                })
                .map(|fault| fault.start_ms)
                .fold(u64::MAX, u64::min),
            is_restart_due: false,
        })
    }

    /// Loses what has not been stored. Returns the replica, and what its next follower starts with.
    pub fn restart(mut self) -> (Self, Arc<Registry>, FollowerStart) {
        (self.replica, self.is_restart_due) = (self.replica.restart(), false);
        // The client's cursor is then of another process.
        self.mark = self.mark.map(|mark| mark.merge(&mark));
        let (registry, start) = (
            self.replica.get_registry(),
            self.replica.cell.create_follower_start(),
        );
        (self, registry, start)
    }

    /// Returns whether the copy has yet to be compared with a final read.
    pub fn has_final_answers(&self) -> bool {
        self.answers.iter().any(|answer| answer.is_final)
    }

    pub fn add_page(&mut self, page: &Page, is_final: bool, now_ms: u64) {
        let series = page.series.iter().filter(|_| page.has_quorum);
        self.answers.extend(series.map(|series| Answer {
            sensor: series.sensor,
            readings: series.readings.clone(),
            records: collect_records(&page.registry, series.sensor),
            returned_ms: now_ms,
            is_final,
            difference: None,
        }));
    }

    /// Applies `update`, polls the feed, and compares the copy with the answers that it must include.
    pub fn apply_update(&mut self, context: &RunContext, update: CellUpdate, now_ms: u64) {
        let (proof, lagging) = (update.proof, update.lagging.clone());
        self.replica.apply_update(update);
        if self.poll_feed() {
            self.compare_answers(context, (proof, &lagging), now_ms);
        }
        self.is_restart_due |=
            self.random.random_bool(RESTART_PROBABILITY) && now_ms < context.timeline.end_ms;
    }

    /// Does what the gateway's tasks do after the updates so far.
    pub fn serve_follower(&mut self, follower: &mut CellFollower, has_updates: bool) {
        self.replica.cell.pass_requests(follower);
        if has_updates && let Some(positions) = follower.list_log_positions() {
            self.replica.cell.set_log_positions(positions);
            if self.random.random_bool(STORE_PROBABILITY) {
                self.replica.store_all_series();
            }
        }
    }

    /// Reports each final answer that the copy has not equalled in time.
    pub fn check_deadline(&mut self, context: &RunContext, now_ms: u64) {
        let is_overdue =
            |answer: &mut Answer| answer.is_final && now_ms > answer.returned_ms + CONVERGENCE_MS;
        for answer in self.answers.extract_if(.., is_overdue) {
            let difference = answer
                .difference
                .as_deref()
                .unwrap_or("it is never complete");
            let detail = format!("the replica of sensor {}: {difference}", answer.sensor.0);
            (context.recorder).record_violation(Rule::Liveness, detail, now_ms);
        }
    }

    /// Applies the changes as a client of the feed does. Returns whether the replica has read every range.
    fn poll_feed(&mut self) -> bool {
        let cell = &self.replica.cell;
        let snapshot = cell.create_snapshot(cell.get_proof());
        if !snapshot.are_records_acknowledged(|_| true) {
            return false;
        }
        let mut mark = snapshot.create_mark(&self.sensors, 0);
        for &sensor in &self.sensors {
            let whole = ChangedRange {
                range_ms: 0..u64::MAX,
                has_removal: false,
            };
            let changes = (self.mark.as_ref()).map_or(vec![whole], |copied| {
                snapshot.list_changes((sensor, 0), copied, false).ranges
            });
            let rows = self.rows.entry(sensor).or_default();
            for changed in changes {
                let loaded =
                    snapshot.load_range(create_range(sensor, &changed.range_ms), usize::MAX);
                rows.retain(|(_, time_ms, _), _| {
                    !(changed.has_removal && changed.range_ms.contains(time_ms))
                        || loaded.unknown_ms.contains(time_ms)
                });
                if loaded.has_reopened_part || !loaded.unknown_ms.is_empty() {
                    mark.as_of_ms = 0;
                }
                rows.extend((loaded.readings.into_iter()).map(|row| (get_row_key(&row), row)));
            }
        }
        let is_complete = mark.as_of_ms > 0;
        if !is_complete {
            mark.as_of_ms = self.mark.map_or(0, |copied| copied.as_of_ms);
        }
        self.mark = Some(mark);
        is_complete
    }

    fn compare_answers(
        &mut self,
        context: &RunContext,
        (proof, lagging): (Proof, &[(SensorRange, Option<Proof>)]),
        now_ms: u64,
    ) {
        let registry = self.replica.get_registry();
        self.answers.retain_mut(|answer| {
            let own = (lagging.iter()).filter(|(range, _)| range.sensor == answer.sensor);
            let mut proofs = own.map(|(_, proof)| *proof).chain([Some(proof)]);
            if !proofs
                .all(|proof| proof.is_some_and(|own| own.requested_at_ms > answer.returned_ms))
            {
                return true;
            } else if answer.records != collect_records(&registry, answer.sensor) {
                return false;
            }
            let rows = &self.rows[&answer.sensor];
            let find_difference = |is_equal: &dyn Fn(&Reading, Option<&Reading>) -> bool| {
                answer.readings.iter().find_map(|expected| {
                    let actual = rows.get(&get_row_key(expected));
                    (!is_equal(expected, actual))
                        .then(|| format!("expected {expected:?}, found {actual:?}"))
                })
            };
            // Beyond `k` declared stations, a void seal can replace the testimony after the read.
            let declared_count = answer.records.1.iter().flatten().count();
            let may_lose_proofs = declared_count > registry.parameters().quorum.k.into();
            if let Some(difference) = find_difference(&|expected, actual| {
                expected.verdict != Verdict::Verified
                    || actual.is_some_and(|actual| {
                        actual.verdict == Verdict::Verified
                            || actual.verdict == Verdict::NotariesCompromised && may_lose_proofs
                    })
            }) {
                let detail = format!("the replica of sensor {}: {difference}", answer.sensor.0);
                (context.recorder).record_violation(Rule::Stability, detail, now_ms);
                return false;
            }
            let sensor_index = context.topology.find_sensor(answer.sensor);
            let name =
                &context.topology.sensors[sensor_index.expect("a read is of known sensors")].name;
            let is_acked = |reading: &Reading| {
                convert_reading(reading).is_some_and(|row| context.recorder.is_acked(name, &row))
            };
            answer.difference = find_difference(&|expected, actual| {
                is_converged(expected, actual, answer.returned_ms < self.lies_from_ms)
                    && (actual.is_some() || !is_acked(expected))
            });
            answer.is_final && answer.difference.is_some()
        });
    }
}

/// Returns whether the copy's row `actual` is that of the final read, or what further evidence makes of it.
fn is_converged(expected: &Reading, actual: Option<&Reading>, are_stations_honest: bool) -> bool {
    match (expected.received_at_s, actual) {
        // A captured station can give its testimony to one reader alone.
        (Some(_), _) if !expected.is_anchored && !are_stations_honest => true,
        (Some(expected_s), Some(actual)) => actual.received_at_s.is_some_and(|actual_s| {
            actual_s < expected_s
                || actual_s == expected_s
                    && (actual.verdict == expected.verdict || expected.verdict.is_pending())
        }),
        (Some(_), None) => false,
        (None, Some(actual)) => {
            !actual.verdict.is_pending() || expected.verdict.is_pending() || !are_stations_honest
        }
        (None, None) => !are_stations_honest,
    }
}
