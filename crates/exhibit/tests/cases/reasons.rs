//! The reason of a record that also concerns another site.

use pastnet_evidence::test_support::SENSOR;
use pastnet_evidence::{Declaration, RecordBody, Subject};
use pastnet_protocol::SensorId;

use super::CaseWriter;
use super::builder::END_MS;

pub fn add_cases(cases: &mut CaseWriter<'_>) {
    cases.add_case(
        "shared-reason",
        (0, "Compromised from"),
        |directory, mut history| {
            history
                .cell
                .add_operator_record(RecordBody::Declaration(Declaration {
                    subject: Subject::Sensors(vec![SENSOR, SensorId(SENSOR.0 + 1)]),
                    at_ms: END_MS,
                    reason: "taken with the ranch's meter".to_owned(),
                }));
            history.write(directory);
            let records = std::fs::read_to_string(directory.join("registry.txt")).unwrap();
            assert!(!records.contains("ranch"));
            None
        },
    );
}
