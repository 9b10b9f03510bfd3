//! The sink of a run's events: checks each at once and optionally writes it to a file.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::Result;

use crate::checker::{Checker, Report};
use crate::history::{Event, HISTORY_VERSION, HistoryWriter, Row, Rule, SensorFacts, Setup};
use crate::scenario::FaultKind;
use crate::timeline::Timeline;
use crate::topology::Topology;

#[derive(Default)]
struct State {
    checker: Checker,
    writer: Option<HistoryWriter>,
    first_error: Option<anyhow::Error>,
}

/// Clones share one history.
#[derive(Clone)]
pub struct Recorder(Arc<Mutex<State>>);

impl Recorder {
    /// Starts a history with the deployment's parameters and sensors.
    pub fn start(topology: &Topology, timeline: &Timeline, writer: Option<HistoryWriter>) -> Self {
        let recorder = Self(Arc::new(Mutex::new(State {
            writer,
            ..State::default()
        })));
        let parameters = topology.registry.parameters();
        let cells = topology.registry.list_cells();
        let list_names = |cell| {
            topology
                .list_members(cell)
                .map(|station| topology.get_station_name(station).to_owned())
                .collect()
        };
        recorder.record_event(Event::Setup(Setup {
            version: HISTORY_VERSION,
            k: parameters.quorum.k.into(),
            cells: cells.iter().copied().map(list_names).collect(),
            predecessors: Some(Vec::from_iter(
                (timeline.faults.iter())
                    .filter(|fault| fault.kind.is_succession())
                    .flat_map(|fault| &fault.stations)
                    .map(|station| topology.get_station_name(*station).to_owned()),
            )),
            clock_tolerance_ms: parameters.clock_tolerance_ms,
            witness_retention_ms: parameters.witness_retention_ms,
            max_delivery_delay_ms: (topology.registry.list_delivery_limits().next_back())
                .map(|(_, limit)| limit.max_delay_ms),
            max_sampling_delay_ms: Some(0),
            warm_up_end_ms: timeline.warm_up_end_ms,
            seal_interval_ms: parameters.seal_interval_ms,
            at_ms: timeline.start_ms,
        }));
        let find_first_faults = |predicate: fn(&FaultKind) -> bool| {
            Vec::from_iter(cells.iter().map(|cell| {
                let members = Vec::from_iter(topology.list_members(*cell));
                (timeline.faults.iter())
                    .filter(|fault| predicate(&fault.kind))
                    .filter(|fault| members.iter().any(|id| fault.stations.contains(id)))
                    .map(|fault| fault.start_ms)
                    .min()
            }))
        };
        let copies_from_ms = find_first_faults(FaultKind::forges_rows);
        let certificate_loss_from_ms = find_first_faults(FaultKind::may_lose_certificates);
        for sensor in &topology.sensors {
            let cell = topology.find_cell(sensor.id.cell());
            recorder.record_event(Event::Sensor(SensorFacts {
                sensor: sensor.name.clone(),
                cell,
                window_length: sensor.window_length.into(),
                has_healthy_relay: sensor
                    .audible_stations
                    .iter()
                    .any(|station| timeline.is_always_healthy(*station)),
                is_isolated: timeline.is_isolated(sensor),
                may_lose_custody: timeline.may_lose_custody(sensor),
                copies_from_ms: copies_from_ms[cell],
                certificate_loss_from_ms: certificate_loss_from_ms[cell],
                at_ms: timeline.start_ms,
            }));
        }
        recorder
    }

    /// Checks and writes `event`. [`Self::finish`] returns the first error.
    pub fn record_event(&self, event: Event) {
        tracing::debug!(target: "history", "{}", serde_json::to_string(&event).unwrap_or_default());
        let state = &mut *self.lock();
        let written = state
            .writer
            .as_mut()
            .map_or(Ok(()), |writer| writer.write_event(&event));
        if let Err(error) = written.and(state.checker.observe_event(&event)) {
            state.first_error.get_or_insert(error);
        }
    }

    /// Records a violation that the driver observed directly.
    pub fn record_violation(&self, rule: Rule, detail: String, at_ms: u64) {
        self.record_event(Event::Violation {
            rule,
            detail,
            at_ms,
        });
    }

    /// Returns whether every reading of `sensor` that can reach a verdict has been seen with one.
    pub fn is_settled(&self, sensor: &str) -> bool {
        self.lock().checker.is_settled(sensor)
    }

    /// Returns whether `row` is a reading that `sensor` took and got an ack for.
    pub fn is_acked(&self, sensor: &str, row: &Row) -> bool {
        self.lock().checker.is_acked(sensor, row)
    }

    /// Ends the history and returns the checker's report.
    pub fn finish(&self) -> Result<Report> {
        let State {
            checker,
            writer,
            first_error,
        } = std::mem::take(&mut *self.lock());
        writer.map_or(Ok(()), |mut writer| writer.flush())?;
        first_error.map_or_else(|| checker.finish(), Err)
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
