//! Revocations of keys with many records, and with cells whose records are unknown.

use pastnet_deployment::{ChangeBuilder, DeploymentSpec, Provisioned, provision};
use pastnet_evidence::{Declaration, Record, RecordBody, Registry, Subject};
use pastnet_protocol::{CellId, SensorId};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

const NOW_MS: u64 = 1_800_000_000_000;

fn create_deployment() -> Provisioned {
    let spec = DeploymentSpec::generate(14, 4);
    provision(&spec, &mut ChaCha8Rng::seed_from_u64(1), NOW_MS - 1).unwrap()
}

fn sign_declaration(deployment: &Provisioned, subject: Subject, at_ms: u64) -> Record {
    let reason = String::new();
    let body = RecordBody::Declaration(Declaration {
        subject,
        at_ms,
        reason,
    });
    let fingerprint = deployment.registry.fingerprint();
    (deployment
        .operator_key
        .sign_record(&fingerprint, NOW_MS, body))
    .unwrap()
}

/// Revokes the operator key in `deployment`, retains its known records, and returns the new records.
fn revoke_operator(deployment: &mut Provisioned, unreachable_cells: &[CellId]) -> Vec<Record> {
    let (registry, coverage) = (deployment.registry.clone(), deployment.coverage.clone());
    let mut builder = ChangeBuilder::new(registry, coverage, deployment.root_key.clone(), NOW_MS);
    let key = deployment.operator_key.get_public_key();
    (builder.revoke_key_partially(key, |_| true, "stolen", unreachable_cells)).unwrap();
    let change = builder.finish();
    deployment.registry = change.registry;
    change.records
}

fn list_effects<const N: usize>(registry: &Registry, records: &[Record; N]) -> [bool; N] {
    records
        .each_ref()
        .map(|record| registry.is_record_effective(record))
}

#[test]
fn revocation_retains_more_records_than_one_record_can_name() {
    let mut deployment = create_deployment();
    let subject = Subject::Sensors(vec![SensorId::new(CellId(0), 0)]);
    let mut records = Vec::from_iter(
        (0..47_001).map(|at_ms| sign_declaration(&deployment, subject.clone(), at_ms)),
    );
    let unknown = records.pop().unwrap();
    deployment.registry.insert_all(records.clone()).unwrap();
    let mut registry = deployment.registry.clone();
    let mut change = revoke_operator(&mut deployment, &[]);
    change.reverse();
    assert!(registry.insert_all(change[..1].to_vec()).is_err());
    assert!(registry.is_record_effective(&unknown));
    registry.insert_all(change).unwrap();
    assert!(
        records
            .iter()
            .all(|record| registry.is_record_effective(record))
    );
    assert!(!registry.is_record_effective(&unknown));
}

#[test]
fn unseen_records_of_an_unreachable_cell_stay_until_a_revocation_lists_them() {
    let mut deployment = create_deployment();
    let sign_sensor = |cell, at_ms| {
        sign_declaration(
            &deployment,
            Subject::Sensors(vec![SensorId::new(CellId(cell), 0)]),
            at_ms,
        )
    };
    let sign_station = |cell| {
        let station = deployment.registry.get_members(CellId(cell)).unwrap()[0].station;
        sign_declaration(
            &deployment,
            Subject::Station {
                station,
                last_proven_period: None,
            },
            0,
        )
    };
    let records = [
        sign_sensor(0, 0),
        sign_station(0),
        sign_sensor(1, 0),
        sign_station(1),
        sign_sensor(1, 1),
    ];
    revoke_operator(&mut deployment, &[CellId(1)]);
    assert_eq!(
        list_effects(&deployment.registry, &records),
        [false, false, true, true, true]
    );

    // Another machine sees cell 1, while cell 0 is unreachable.
    let earlier_registry = deployment.registry.clone();
    deployment
        .registry
        .insert_all(records[2..4].to_vec())
        .unwrap();
    let change = revoke_operator(&mut deployment, &[CellId(0)]);
    let expected = [false, false, true, true, false];
    assert_eq!(list_effects(&deployment.registry, &records), expected);

    // The first machine lacks the retained records, and still cannot reach them.
    deployment.registry = earlier_registry;
    deployment.registry.insert_all(change).unwrap();
    revoke_operator(&mut deployment, &[CellId(1)]);
    assert_eq!(list_effects(&deployment.registry, &records), expected);
}
