//! The records that a scenario's `declare` and `retire` faults make the operator submit.

use pastnet_evidence::{
    Declaration, Device, EndOfService, Record, RecordBody, RecordKey, Registry, Subject, Withdrawal,
};
use pastnet_protocol::{CellId, SensorId};

use super::RunContext;
use crate::history;
use crate::scenario::FaultKind;
use crate::timeline::NEVER;
use crate::topology::SensorPlan;

/// A declaration or a withdrawal to submit.
#[derive(Clone)]
pub struct Submission {
    /// The declaration, followed by its withdrawal if that is the submission.
    pub records: Vec<Record>,
    /// Each declared node, with the identifier of its declaration in the history.
    pub subjects: Vec<(String, history::Subject)>,
    /// Ascending.
    pub sensors: Vec<SensorId>,
    /// `None` for a withdrawal.
    pub compromise_ms: Option<u64>,
    /// True for an end of service, whose time is `compromise_ms`, until `records` has its attestation.
    pub awaits_attestation: bool,
    pub is_retry: bool,
}

/// Records the stored time of each end of service of `sensor` that `registry` has one for.
pub fn record_stored_times(
    context: &RunContext,
    registry: &Registry,
    sensor: SensorId,
    at_ms: u64,
) {
    for (record, _) in registry.list_service_ends(sensor) {
        if let Some(stored_ms) = registry.get_stored_time_ms(record, sensor.cell()) {
            let id = hex::encode(&record.id()[..8]);
            (context.recorder).record_event(history::Event::Attested {
                id,
                stored_ms,
                at_ms,
            });
        }
    }
}

/// Signs the submissions of the operator of `cell`, each with its due time.
pub fn create_submissions(
    context: &RunContext,
    cell: CellId,
    operator_key: &RecordKey,
) -> anyhow::Result<Vec<(u64, Submission)>> {
    let mut submissions = Vec::new();
    let RunContext {
        topology, timeline, ..
    } = context;
    let fingerprint = topology.registry.fingerprint();
    let is_first_cell = topology.sensors[0].id.cell() == cell;
    for (fault_index, fault) in timeline.faults.iter().enumerate() {
        if let FaultKind::Retire {} = fault.kind {
            for sensor in (topology.list_cell_sensors(cell).iter())
                .filter(|sensor| fault.sensors.contains(&sensor.id))
            {
                let submission = create_service_end(context, operator_key, sensor, fault.start_ms)?;
                submissions.push((fault.start_ms, submission));
            }
        }
        let FaultKind::Declare { offset } = fault.kind else {
            continue;
        };
        let compromise_ms = fault.start_ms.saturating_add_signed(offset.ms);
        let (sensors, sensor_names): (Vec<_>, Vec<_>) = (topology.list_cell_sensors(cell).iter())
            .filter(|sensor| fault.sensors.contains(&sensor.id))
            .map(|sensor| (sensor.id, history::Subject::Sensor(sensor.name.clone())))
            .unzip();
        let sensors = (!sensors.is_empty()).then_some((Subject::Sensors(sensors), sensor_names));
        let stations = fault
            .stations
            .iter()
            .filter(|_| is_first_cell)
            .map(|&station| {
                let name = topology.get_station_name(station).to_owned();
                (
                    Subject::Station {
                        station,
                        last_proven_period: None,
                    },
                    vec![history::Subject::Station(name)],
                )
            });
        for (subject, names) in sensors.into_iter().chain(stations) {
            let sensors = match &subject {
                Subject::Sensors(sensors) => sensors.clone(),
                _ => Vec::new(),
            };
            let reason = format!("fault {}", fault_index + 1);
            let body = RecordBody::Declaration(Declaration {
                subject,
                at_ms: compromise_ms,
                reason: reason.clone(),
            });
            let record = operator_key.sign_record(&fingerprint, fault.start_ms, body)?;
            let withdrawal = RecordBody::Withdrawal(Withdrawal {
                declaration: record.id(),
                scope: record.scope(),
                reason,
            });
            let id = hex::encode(&record.id()[..8]);
            let declaration = Submission {
                records: vec![record.clone()],
                subjects: (0..)
                    .map(|index| format!("{id}-{index}"))
                    .zip(names)
                    .collect(),
                compromise_ms: Some(compromise_ms),
                sensors,
                awaits_attestation: false,
                is_retry: false,
            };
            submissions.push((fault.start_ms, declaration.clone()));

            if fault.end_ms != NEVER {
                let submission = Submission {
                    records: vec![
                        record,
                        operator_key.sign_record(&fingerprint, fault.end_ms, withdrawal)?,
                    ],
                    compromise_ms: None,
                    ..declaration
                };
                submissions.push((fault.end_ms, submission));
            }
        }
    }
    Ok(submissions)
}

fn create_service_end(
    context: &RunContext,
    operator_key: &RecordKey,
    sensor: &SensorPlan,
    at_ms: u64,
) -> anyhow::Result<Submission> {
    let sign_record =
        |body| operator_key.sign_record(&context.topology.registry.fingerprint(), at_ms, body);
    let end = sign_record(RecordBody::EndOfService(EndOfService {
        device: Device::Sensor(sensor.id),
        at_ms,
        reason: "retired".to_owned(),
    }))?;
    let subject = history::Subject::Sensor(sensor.name.clone());
    Ok(Submission {
        subjects: vec![(hex::encode(&end.id()[..8]), subject)],
        records: vec![end],
        sensors: vec![sensor.id],
        compromise_ms: Some(at_ms),
        awaits_attestation: true,
        is_retry: false,
    })
}
