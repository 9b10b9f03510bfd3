//! Plans and changes in memory.

use std::collections::BTreeSet;

use pastnet_deployment::{
    ChangeBuilder, DeploymentSpec, MAX_CELLS_PER_RELAY, PlanReport, Provisioned, SensorClass,
    SigningHistory, Succession, generate_sensors, provision,
};
use pastnet_evidence::{
    KEY_PERIOD_MS, Record, RecordBody, RecordKey, Signature, SignatureVerifier, Statement,
    StatementKind, encode_records, get_key_period,
};
use pastnet_protocol::{CellId, SensorId, StationId};
use pastnet_storage::{FileSystem, MemoryFileSystem};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

const NOW_MS: u64 = 1_800_000_000_000;

fn provision_seeded(spec: &DeploymentSpec, seed: u64) -> Provisioned {
    provision(spec, &mut ChaCha20Rng::seed_from_u64(seed), NOW_MS).unwrap()
}

fn start_change(provisioned: &Provisioned, key: &RecordKey, now_ms: u64) -> ChangeBuilder {
    ChangeBuilder::new(
        provisioned.registry.clone(),
        provisioned.coverage.clone(),
        key.clone(),
        now_ms,
    )
}

fn compute_imbalance(report: &PlanReport) -> f64 {
    let mean_load = report.cell_loads.iter().sum::<f64>() / report.cell_loads.len() as f64;
    report.cell_loads.iter().copied().fold(0.0, f64::max) / mean_load
}

#[test]
fn uneven_basin_is_balanced_before_and_after_single_additions() {
    let busy_class = SensorClass {
        count: 400,
        sample_period_ms: 500,
        ..SensorClass::default()
    };
    let quiet_class = SensorClass {
        count: 39_600,
        ..SensorClass::default()
    };
    let spec = DeploymentSpec::generate_with_classes(300, &[busy_class, quiet_class]);
    let provisioned = provision_seeded(&spec, 1);
    let report = PlanReport::new(&provisioned.registry, &provisioned.coverage);
    assert_eq!(
        (
            report.cell_loads.len(),
            report.sensor_count,
            report.shared_region_cell_count
        ),
        (42, 40_000, 0)
    );
    assert!(compute_imbalance(&report) < 1.03, "{report}");
    assert!(report.max_cells_per_relay <= 5, "{report}");
    let risk = report
        .risks
        .iter()
        .find(|risk| risk.captured_count == 6)
        .unwrap();
    assert!((risk.above_k - 0.0064).abs() < 0.00005, "{risk:?}");

    let anchors: Vec<_> = spec
        .stations
        .iter()
        .map(|station| station.coordinates)
        .collect();
    let class = SensorClass {
        count: 100,
        sample_period_ms: 200,
        ..SensorClass::default()
    };
    let mut builder = start_change(&provisioned, &provisioned.operator_key, NOW_MS);
    for sensor in generate_sensors(40_000, &[class], &anchors[..20]) {
        builder.add_sensors(&[sensor]).unwrap();
    }
    let change = builder.finish();
    let report = PlanReport::new(&change.registry, &change.coverage);
    assert_eq!(report.sensor_count, 40_100);
    assert!(compute_imbalance(&report) < 1.25, "{report}");
    assert!(
        report.max_cells_per_relay <= MAX_CELLS_PER_RELAY,
        "{report}"
    );
}

#[test]
fn any_station_count_from_one_cell_on_is_accepted() {
    for station_count in [7, 8, 13, 14, 20] {
        let provisioned = provision_seeded(&DeploymentSpec::generate(station_count, 5), 1);
        assert_eq!(provisioned.registry.list_cells().len(), station_count / 7);
        assert_eq!(provisioned.registry.list_sensors().count(), 5);
        for (sensor, _) in provisioned.registry.list_sensors() {
            let stations: BTreeSet<_> = provisioned
                .coverage
                .get_audible_stations(sensor)
                .iter()
                .collect();
            assert_eq!(stations.len(), 3);
        }
    }
    let error = PlanReport::preview(&DeploymentSpec::generate(6, 5)).unwrap_err();
    assert!(error.to_string().contains("needs at least 7"), "{error}");
}

#[test]
fn provisioning_depends_only_on_its_arguments() {
    let spec = DeploymentSpec::generate(15, 3000);
    let encode_result = |seed| {
        let provisioned = provision_seeded(&spec, seed);
        (
            encode_records(provisioned.registry.list_records()),
            provisioned.coverage,
        )
    };
    assert!(encode_result(1) == encode_result(1));
    assert!(encode_result(1) != encode_result(2));
}

#[test]
fn no_two_stations_share_a_secret() {
    let provisioned = provision_seeded(&DeploymentSpec::generate(15, 10), 1);
    let mut secrets = Vec::new();
    for keys in &provisioned.stations {
        let files = MemoryFileSystem::new(0);
        provisioned
            .write_station_keys(keys.station, &files)
            .unwrap();
        let names = files
            .list("")
            .unwrap()
            .into_iter()
            .filter(|name| name != "registry");
        secrets.extend(names.map(|name| files.read_file(&name).unwrap().unwrap()));
    }
    // 15 signers and 14 slot secrets.
    assert_eq!(
        (secrets.len(), secrets.iter().collect::<BTreeSet<_>>().len()),
        (29, 29)
    );
}

#[test]
fn operator_key_cannot_add_stations_and_a_revoked_one_cannot_add_sensors() {
    let provisioned = provision_seeded(&DeploymentSpec::generate(7, 1), 1);
    let mut rng = ChaCha20Rng::seed_from_u64(2);
    let stations = pastnet_deployment::generate_stations(7, 1);
    let error = start_change(&provisioned, &provisioned.operator_key, NOW_MS)
        .add_stations(&stations, &mut rng)
        .unwrap_err();
    assert!(error.to_string().contains("only the root key"), "{error}");

    let mut builder = start_change(&provisioned, &provisioned.root_key, NOW_MS);
    builder
        .revoke_key(provisioned.operator_key.get_public_key(), |_| true, "test")
        .unwrap();
    let change = builder.finish();
    let mut builder = ChangeBuilder::new(
        change.registry,
        change.coverage,
        provisioned.operator_key,
        NOW_MS,
    );
    assert!(
        builder
            .replace_sensor(SensorId(0), "new")
            .unwrap_err()
            .to_string()
            .contains("revoked")
    );
}

#[test]
fn replacement_lists_only_authentic_roots_from_the_last_proven_period() {
    let provisioned = provision_seeded(&DeploymentSpec::generate(7, 1), 1);
    let (cell, retired) = (CellId(0), StationId(3));
    let first_period = get_key_period(NOW_MS);
    let sign_root = |station: usize, root_byte, period| -> (Statement, Signature) {
        let statement = Statement {
            kind: StatementKind::Testimony,
            cell,
            leaf_count: 1,
            root: [root_byte; 32],
        };
        let mut signer = provisioned.stations[station].signer.clone();
        signer.evolve_to(period).unwrap();
        (
            statement,
            signer.sign(&statement.digest(&provisioned.registry.fingerprint())),
        )
    };
    let erased = sign_root(3, 1, first_period);
    let listed = sign_root(3, 2, first_period + 1);
    let mut misattributed = sign_root(4, 3, first_period + 5);
    misattributed.1.station = retired;
    let mut history = SigningHistory::default();
    let statements = [
        erased.clone(),
        listed.clone(),
        misattributed,
        sign_root(4, 4, first_period + 5),
    ];
    history.add_statements(
        &provisioned.registry,
        &mut SignatureVerifier::default(),
        retired,
        &statements,
    );

    let mut builder = start_change(
        &provisioned,
        &provisioned.root_key,
        NOW_MS + 10 * KEY_PERIOD_MS,
    );
    let succession = Succession::new(
        provisioned.registry.get_station(retired).unwrap(),
        "new",
        history,
    );
    let successor = builder
        .replace_station(
            &provisioned.issuer,
            &succession,
            "test",
            &mut ChaCha20Rng::seed_from_u64(2),
        )
        .unwrap();
    let registry = builder.get_registry();
    assert_eq!(
        registry.get_slot(cell, successor),
        provisioned.registry.get_slot(cell, retired)
    );
    let is_counted = |(statement, signature): (Statement, Signature)| {
        registry.count_signer_slots(&statement, &[signature]) == 1
    };
    assert!(is_counted(erased) && is_counted(listed));
    // The station died in `first_period + 1`, so whoever opens it later has the keys from then on.
    for root_byte in [3, 4, 5] {
        assert!(!is_counted(sign_root(3, root_byte, first_period + 1)));
    }
}

#[test]
fn early_retirement_of_testimony_keeps_the_summaries_and_seals_of_erased_keys() {
    let provisioned = provision_seeded(&DeploymentSpec::generate(7, 1), 1);
    let (cell, retired, first_period) = (CellId(0), StationId(3), get_key_period(NOW_MS));
    let create_statement = |root| Statement {
        kind: StatementKind::Seal,
        cell,
        leaf_count: 1,
        root,
    };
    let mut history = SigningHistory::default();
    history.set_handover(cell, first_period, Vec::new());
    history.add_verified_statement(&create_statement([1; 32]), first_period + 500);
    let now_ms = NOW_MS + 600 * KEY_PERIOD_MS;
    let mut builder = start_change(&provisioned, &provisioned.root_key, now_ms);
    let station = provisioned.registry.get_station(retired).unwrap();
    let (succession, mut rng) = (
        Succession::new(station, "new", history),
        ChaCha20Rng::seed_from_u64(2),
    );
    (builder.replace_station(&provisioned.issuer, &succession, "test", &mut rng)).unwrap();
    let (registry, root) = (builder.get_registry(), [2; 32]);
    for (age, counts_for_summary) in [(0, true), (499, true), (500, false)] {
        let signature = Signature {
            period: first_period + age,
            ..provisioned.stations[3].signer.sign(&root)
        };
        let tenure = registry.get_signer_tenure(cell, &signature, &root);
        assert_eq!(tenure.is_some(), counts_for_summary, "{age}");
        let scope = registry.get_testimony_scope(cell, &signature, (&root, Some(0)));
        assert_eq!(scope, None, "{age}");
    }
}

#[test]
fn slots_go_to_the_most_reliable_stations() {
    let mut spec = DeploymentSpec::generate(42, 100);
    for (index, station) in spec.stations.iter_mut().enumerate() {
        station.region = Some(format!("region-{}", index % 7));
        station.reliability = Some([0.5, 0.92, 0.99][index / 14]);
    }
    let plan_cells = |cell_count| {
        let spec = DeploymentSpec {
            cell_count,
            ..spec.clone()
        };
        let provisioned = provision(&spec, &mut rand::rng(), 0).unwrap();
        let registry = &provisioned.registry;
        let cells = registry.list_cells().into_iter();
        let members = cells.flat_map(|cell| registry.get_members(cell).unwrap());
        let first_member = members.map(|member| member.station.0).min().unwrap();
        (
            first_member,
            PlanReport::new(registry, &provisioned.coverage),
        )
    };
    let (first_member, report) = plan_cells(None);
    assert_eq!((first_member, report.cell_loads.len()), (14, 4));
    assert_eq!(
        (report.dark_cell_count, report.shared_region_cell_count),
        (0, 0)
    );
    let (first_member, report) = plan_cells(Some(2));
    assert_eq!(first_member, 28);
    assert!(
        report
            .to_string()
            .contains("0.0034% of the time for the worst cell"),
        "{report}"
    );

    spec.stations.truncate(17);
    let report = PlanReport::preview(&spec).unwrap();
    assert_eq!((report.cell_loads.len(), report.dark_cell_count), (1, 1));
}

#[test]
fn replacement_lists_every_root_of_a_flood_and_has_no_effect_without_all_its_lists() {
    let provisioned = provision_seeded(&DeploymentSpec::generate(7, 1), 1);
    let (cell, retired, registry) = (CellId(0), StationId(3), &provisioned.registry);
    let sign_root = |number: u32| {
        let statement = Statement {
            kind: StatementKind::Testimony,
            cell,
            leaf_count: 1,
            root: pastnet_evidence::hash_leaf(&number.to_be_bytes()),
        };
        let digest = statement.digest(&registry.fingerprint());
        (statement, provisioned.stations[3].signer.sign(&digest))
    };
    let statements: Vec<_> = (0..20_000).map(sign_root).collect();
    let mut history = SigningHistory::default();
    history.add_statements(registry, &mut Default::default(), retired, &statements);
    let succession = Succession::new(registry.get_station(retired).unwrap(), "new", history);
    let mut builder = start_change(&provisioned, &provisioned.root_key, NOW_MS);
    let mut rng = ChaCha20Rng::seed_from_u64(2);
    (builder.replace_station(&provisioned.issuer, &succession, "test", &mut rng)).unwrap();

    let mut records = builder.finish().records;
    let is_list = |record: &Record| matches!(record.get_body(), RecordBody::RootList(_));
    let last_list = records.remove(records.iter().rposition(is_list).unwrap());
    let mut replaced = registry.clone();
    replaced.insert_all(records).unwrap();
    assert!(replaced.get_slot(cell, retired).is_some());
    replaced.insert_all(vec![last_list]).unwrap();
    assert_eq!(replaced.get_slot(cell, retired), None);
    let is_counted = |(statement, signature): (Statement, Signature)| {
        replaced.count_signer_slots(&statement, &[signature]) == 1
    };
    assert!(statements.into_iter().all(is_counted));
    assert!(!is_counted(sign_root(20_000)));
}

#[test]
fn preview_equals_the_plan_that_is_then_created() {
    let mut spec = DeploymentSpec::generate(30, 300);
    for (index, station) in spec.stations.iter_mut().enumerate() {
        station.region = Some(format!("region-{}", index * index % 11));
        station.reliability = Some(0.9 + 0.003 * index as f64);
    }
    let directory = tempfile::tempdir().unwrap();
    let (_, report) =
        pastnet_deployment::Deployment::create_with_report(directory.path(), &spec).unwrap();
    assert_eq!(report, Some(PlanReport::preview(&spec).unwrap()));
}
