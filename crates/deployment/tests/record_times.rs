//! The times that a change signs.

use pastnet_deployment::{
    Change, ChangeBuilder, DeploymentSpec, Provisioned, SigningHistory, Succession, provision,
};
use pastnet_evidence::{AddressChange, Device, RecordBody, Registry, Withdrawal};
use pastnet_protocol::{CellId, SensorId, StationId, get_time_period};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

const NOW_MS: u64 = 1_800_000_000_000;

fn create_deployment() -> Provisioned {
    let spec = DeploymentSpec::generate(7, 1);
    provision(&spec, &mut ChaCha8Rng::seed_from_u64(1), NOW_MS - 1).unwrap()
}

fn sign_change(
    deployment: &Provisioned,
    registry: &Registry,
    now_ms: u64,
    build: impl FnOnce(&mut ChangeBuilder) -> anyhow::Result<()>,
) -> anyhow::Result<Change> {
    let (coverage, key) = (deployment.coverage.clone(), deployment.root_key.clone());
    let mut builder = ChangeBuilder::new(registry.clone(), coverage, key, now_ms);
    build(&mut builder)?;
    Ok(builder.finish())
}

#[test]
fn record_supersedes_one_that_is_dated_in_the_future() {
    let deployment = create_deployment();
    let key = deployment.operator_key.get_public_key();
    let station = deployment.registry.get_station(StationId(0)).unwrap();
    let sign_records = |registry: &Registry, now_ms, text: &str| {
        sign_change(&deployment, registry, now_ms, |builder| {
            let (mut amended, mut addresses) = (station.clone(), station.get_addresses());
            amended.region = text.to_owned();
            addresses.backhaul = vec![format!("{text}:1")];
            builder.define_stations(&[amended])?;
            builder.add_record(RecordBody::AddressChange(AddressChange {
                station: station.id,
                addresses: Some(addresses),
            }))?;
            builder.add_record(RecordBody::TimeZone(text.to_owned()))?;
            builder.revoke_key(key, |_| true, text)
        })
    };
    let first = sign_records(&deployment.registry, NOW_MS + 3_600_000, "GMT").unwrap();
    let registry = sign_records(&first.registry, NOW_MS, "UTC")
        .unwrap()
        .registry;
    let station = registry.get_station(station.id).unwrap();
    let reason = registry
        .get_revocation(&key)
        .unwrap()
        .get_body()
        .get_reason();
    assert_eq!(
        (reason, registry.get_time_zone()),
        (Some("UTC"), Some("UTC"))
    );
    assert_eq!(
        (&*station.region, &*station.backhaul_addresses[0]),
        ("UTC", "UTC:1")
    );
}

#[test]
fn end_of_service_with_a_future_date_does_not_prevent_a_retirement() {
    let deployment = create_deployment();
    let sensor = SensorId::new(CellId(0), 0);
    let mut registry = deployment.registry.clone();
    for (now_ms, expected_count) in [(NOW_MS + 86_400_000, 1), (NOW_MS, 1), (NOW_MS - 1, 0)] {
        let change = sign_change(&deployment, &registry, now_ms, |builder| {
            builder.end_service(&[Device::Sensor(sensor)], "test")
        })
        .unwrap();
        assert_eq!(change.records.len(), expected_count, "{now_ms}");
        registry = change.registry;
    }
    assert_eq!(registry.get_end_of_service_ms(sensor), Some(NOW_MS));
}

#[test]
fn only_a_withdrawal_after_the_replacement_keeps_a_replaced_sensor_in_service() {
    let deployment = create_deployment();
    let sensor = SensorId::new(CellId(0), 0);
    let end = sign_change(&deployment, &deployment.registry, NOW_MS, |builder| {
        builder.end_service(&[Device::Sensor(sensor)], "test")
    })
    .unwrap();
    let replacement = sign_change(&deployment, &end.registry, NOW_MS + 2000, |builder| {
        builder.replace_sensor(sensor, "new").map(drop)
    });
    let registry = replacement.unwrap().registry;
    for (withdrawn_at_ms, expected) in [(NOW_MS + 1000, true), (NOW_MS + 3000, false)] {
        let change = sign_change(&deployment, &registry, withdrawn_at_ms, |builder| {
            builder.add_records(vec![RecordBody::Withdrawal(Withdrawal {
                declaration: end.records[0].id(),
                scope: end.records[0].scope(),
                reason: "test".to_owned(),
            })])
        });
        assert_eq!(change.unwrap().registry.is_sensor_retired(sensor), expected);
    }
}

#[test]
fn rekey_message_carries_no_future_time() {
    let deployment = create_deployment();
    let retired = deployment.registry.get_station(StationId(0)).unwrap();
    let succession = Succession {
        delay_ms: 60_000,
        ..Succession::new(retired, "successor", SigningHistory::default())
    };
    let change = sign_change(&deployment, &deployment.registry, NOW_MS, |builder| {
        let mut rng = ChaCha8Rng::seed_from_u64(2);
        (builder.replace_station(&deployment.issuer, &succession, "test", &mut rng)).map(drop)
    });
    let records = change.unwrap().records;
    let RecordBody::Rekeys(rekeys) = records[records.len() - 2].get_body() else {
        panic!("expected rekey messages");
    };
    let rekey = &rekeys.messages[0];
    let secret = deployment.issuer.derive_rekey_secret(CellId(0));
    let (_, keys) = (secret.derive_chain(rekey.sensor, 0))
        .open(rekey.message[..].try_into().unwrap())
        .unwrap();
    let slowest_clock_ms = NOW_MS - 2 * deployment.registry.parameters().clock_tolerance_ms;
    assert!(keys.time_period <= get_time_period(slowest_clock_ms).unwrap());
}
