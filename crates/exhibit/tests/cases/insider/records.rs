//! Records that the insider backdates, replaces or hides, and legitimate new ones about the past.

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::test_support::*;
use pastnet_evidence::{
    Amendment, Cell, Curve, Declaration, Device, EndOfService, FieldValue, Migration, NamedKey,
    Parameters, Record, RecordBody, Revocation, Sensor, SensorAmendment, SensorBatch, SeriesEffect,
    Subject, Withdrawal,
};
use pastnet_log::{Entry, NumberSet, RecordEntry};
use pastnet_protocol::{SensorId, StationId};
use pastnet_verify::RecordsFile;

use super::observatory::*;
use super::{ACCEPTED, CaseWriter, Expected, Scenario, TRUE_TOTAL};
use crate::cases::builder::{DAY_MS, END_MS};
use crate::cases::gauge::{create_points, create_rating};

const LATE: Expected = (3, "but was cosigned only by 2027-01-28T08:01:00.999Z");
/// The total of the first meter alone.
const ONE_METER_TOTAL: &str = "259200.000000 m3";

pub fn add_cases(cases: &mut CaseWriter<'_>, honest: &Observatory) {
    add_rating_cases(cases, honest);
    add_omission_cases(cases, honest);
    add_device_cases(cases, honest);
    add_definition_cases(cases, honest);
    add_correction_cases(cases, honest);
    add_omitted_correction_cases(cases, honest);
    add_outage_cases(cases, honest);
    add_newer_record_cases(cases, honest);
}

fn add_rating(observatory: &mut Observatory, issued_at_ms: u64) -> Record {
    let points = create_points(&[("0", "0"), ("4", "40")]);
    let mut rating = create_rating(Curve::Linear { points });
    rating.stage_unit = "m3/s".to_owned();
    observatory.add_series_record(issued_at_ms, 0..HOUR_COUNT, SeriesEffect::Rating(rating))
}

fn add_exclusion(observatory: &mut Observatory) -> [Record; 2] {
    let exclusion = observatory.add_series_record(observatory.now_ms, 0..24, SeriesEffect::Exclude);
    [observatory.attest_record(&exclusion), exclusion]
}

fn declare_meter(observatory: &mut Observatory) -> Record {
    let declaration = Declaration {
        subject: Subject::Sensors(vec![METER]),
        at_ms: get_time_ms(48),
        reason: "stolen".to_owned(),
    };
    observatory.add_operator_record(observatory.now_ms, RecordBody::Declaration(declaration))
}

fn withdraw_declaration(observatory: &mut Observatory, declaration: &Record) -> Record {
    observatory.add_root_record(RecordBody::Withdrawal(Withdrawal {
        declaration: declaration.id(),
        scope: declaration.scope(),
        reason: "false alarm".to_owned(),
    }))
}

/// Revokes the operator key, except for the records for which `is_retained` is true.
fn revoke_operator(observatory: &mut Observatory, is_retained: impl Fn(&Record) -> bool) -> Record {
    let retained = observatory
        .cell
        .registry
        .list_records()
        .filter(|it| is_retained(it));
    observatory.add_root_record(RecordBody::Revocation(Revocation {
        key: observatory.cell.operator_key.get_public_key(),
        retained_records: retained.map(Record::id).collect(),
        ..Revocation::default()
    }))
}

fn add_rating_cases(cases: &mut CaseWriter<'_>, honest: &Observatory) {
    let mut observatory = honest.clone();
    let rating = add_rating(&mut observatory, ATTACK_MS);
    observatory.attest_record(&rating);
    add_exclusion(&mut observatory);
    declare_meter(&mut observatory);
    let listed = [
        (
            0,
            "which applies from 2027-01-17T08:00:00.000Z, was cosigned by 2027-01-28T08:01:00.999Z",
        ),
        (0, "Later record           rating"),
    ];
    Scenario::new("new-records-about-the-past", observatory).add_cases(cases, "24 tainted", listed);

    let mut insider = honest.clone();
    let rating = add_rating(&mut insider, START_MS);
    insider.attest_record(&rating);
    Scenario::new("backdated-rating", insider.clone()).add_cases(cases, TRUE_TOTAL, [LATE; 2]);
    insider.pending_entries.clear();
    let unlogged = (3, "is not cosigned");
    Scenario::new("unlogged-rating", insider).add_cases(cases, TRUE_TOTAL, [unlogged; 2]);

    // The rating was logged in time and never attested. The insider has kept the stations' old keys.
    let mut insider = Observatory::create_empty();
    let (rating, old_cell) = (add_rating(&mut insider, START_MS), insider.cell.clone());
    insider.run_hours(0..HOUR_COUNT, true);
    insider.wait_for_attack();
    let mut observatory = insider.clone();
    insider.insert_record(old_cell.sign_both_rounds(&rating, START_MS));
    Scenario::new("backdated-attestation", insider).add_cases(cases, TRUE_TOTAL, [LATE; 2]);
    observatory.attest_record(&rating);
    let listed = (0, "was cosigned by 2027-01-28T08:01:00.999Z");
    Scenario::new("old-rating-attested-today", observatory).add_cases(
        cases,
        TRUE_TOTAL,
        [listed; 2],
    );

    // Only the attestation was logged in time. The rating's issue time was then in the future.
    let mut insider = Observatory::create_empty();
    let rating = add_rating(&mut insider, ATTACK_MS);
    let entry = insider.pending_entries.pop().unwrap();
    insider.attest_record(&rating);
    insider.run_hours(0..HOUR_COUNT, true);
    insider.wait_for_attack();
    insider.pending_entries.push(entry);
    Scenario::new("rating-logged-after-its-attestation", insider)
        .add_cases(cases, TRUE_TOTAL, [LATE; 2]);

    // Under an entry of other sensors, the recipient would not find the rating while it stays hidden.
    let mut insider = Observatory::create_empty();
    let rating = add_rating(&mut insider, START_MS);
    *insider.pending_entries.last_mut().unwrap() = Entry::Record(RecordEntry {
        sensors: NumberSet::from_iter([SENSOR.0]),
        ..RecordEntry::from_record(&rating)
    });
    insider.attest_record(&rating);
    insider.run_hours(0..HOUR_COUNT, true);
    Scenario::new("entry-with-other-sensors", insider).add_cases(cases, TRUE_TOTAL, [unlogged; 2]);
}

/// Adds the exhibit that lacks the logged record `hidden`.
fn add_omission_case(
    cases: &mut CaseWriter<'_>,
    (name, claim, objection): (&str, &'static str, &'static str),
    mut insider: Observatory,
    hidden: &Record,
) {
    insider.remove_records(|record| record == hidden);
    Scenario::new(name, insider).add_cases(cases, claim, [ACCEPTED, (3, objection)]);
}

fn add_omission_cases(cases: &mut CaseWriter<'_>, honest: &Observatory) {
    let mut insider = honest.clone();
    let declaration = declare_meter(&mut insider);
    let texts = (
        "omitted-declaration",
        TRUE_TOTAL,
        "omits the logged declaration",
    );
    add_omission_case(cases, texts, insider.clone(), &declaration);
    let withdrawal = withdraw_declaration(&mut insider, &declaration);
    let texts = (
        "omitted-withdrawal",
        "24 tainted",
        "omits the logged withdrawal",
    );
    add_omission_case(cases, texts, insider, &withdrawal);

    let mut insider = honest.clone();
    let [attestation, exclusion] = add_exclusion(&mut insider);
    let texts = (
        "omitted-attestation",
        TRUE_TOTAL,
        "omits the logged attestation",
    );
    add_omission_case(cases, texts, insider.clone(), &attestation);
    let texts = (
        "omitted-exclusion",
        TRUE_TOTAL,
        "omits the logged exclusion",
    );
    add_omission_case(cases, texts, insider.clone(), &exclusion);
    let revocation = revoke_operator(&mut insider, |record| *record != exclusion);
    let texts = (
        "omitted-revocation",
        "518400.000000 m3",
        "omits the logged revocation",
    );
    add_omission_case(cases, texts, insider, &revocation);

    // The root key can state that any record supersedes any other.
    let mut insider = honest.clone();
    let declaration = declare_meter(&mut insider);
    insider.remove_records(|record| *record == declaration);
    let body = RecordBody::Sensors(SensorBatch::new(METER, vec![define_meter("meter")]));
    let successor = (insider.cell.root_key).sign_successor(
        &insider.get_root(),
        ATTACK_MS,
        body,
        declaration.id(),
    );
    insider.insert_record(successor.unwrap());
    let mut scenario = Scenario::new("superseded-declaration", insider.clone());
    for page in &mut scenario.pages {
        *page = insider.create_page(page.range, &[]);
    }
    scenario.add_cases(
        cases,
        TRUE_TOTAL,
        [LATE, (3, "omits the logged declaration")],
    );
}

fn is_about_second_meter(record: &Record) -> bool {
    RecordEntry::from_record(record)
        .sensors
        .contains(SECOND_METER.0)
}

fn correct_second_meter(change: FieldValue) -> RecordBody {
    RecordBody::Amendment(Amendment {
        sensors: vec![SensorAmendment {
            sensor: SECOND_METER,
            changes: vec![change],
        }],
        corrected_from_ms: Some(0),
        reason: "typing error".to_owned(),
    })
}

fn add_device_cases(cases: &mut CaseWriter<'_>, honest: &Observatory) {
    let mut base = honest.clone();
    base.sensors = vec![METER];

    let mut insider = base.clone();
    insider.remove_records(is_about_second_meter);
    let missing = (3, "omits the logged sites");
    Scenario::new("omitted-device", insider).add_cases(cases, ONE_METER_TOTAL, [ACCEPTED, missing]);

    let installed_today = Sensor {
        installed_at_ms: ATTACK_MS,
        ..define_meter("second-meter")
    };
    let mut insider = base.clone();
    insider.add_root_record(RecordBody::Sensors(SensorBatch::new(
        SECOND_METER,
        vec![installed_today],
    )));
    Scenario::new("device-installed-later", insider).add_cases(cases, ONE_METER_TOTAL, [LATE; 2]);

    let mut insider = base.clone();
    let amendment =
        insider.add_root_record(correct_second_meter(FieldValue::Site("canal".to_owned())));
    insider.attest_record(&amendment);
    Scenario::new("device-moved-in-the-past", insider).add_cases(cases, ONE_METER_TOTAL, [LATE; 2]);

    let mut insider = honest.clone();
    let amendment = insider.add_root_record(correct_second_meter(FieldValue::Variable(
        0,
        "spare".to_owned(),
    )));
    insider.attest_record(&amendment);
    Scenario::new("variable-renamed-in-the-past", insider).add_cases(
        cases,
        ONE_METER_TOTAL,
        [LATE; 2],
    );

    // The true meters are hidden, and a device of today has the name of their site.
    let (mut insider, device) = (honest.clone(), SensorId::new(CELL, 22));
    insider.remove_records(|record| {
        is_about_second_meter(record) || RecordEntry::from_record(record).sensors.contains(METER.0)
    });
    let definition = Sensor {
        installed_at_ms: ATTACK_MS,
        ..define_meter("meter")
    };
    insider.add_root_record(RecordBody::Sensors(SensorBatch::new(
        device,
        vec![definition],
    )));
    insider.sensors = vec![device];
    let absent = (3, r#"do not show that site "weir" existed"#);
    Scenario::new("new-site-with-the-name", insider).add_cases(cases, "0 verified", [absent; 2]);

    let mut insider = base.clone();
    revoke_operator(&mut insider, |_| false);
    Scenario::new("voided-device", insider).add_cases(cases, ONE_METER_TOTAL, [LATE; 2]);

    // A thief's device that is revoked within the delay is no change of the past.
    let mut observatory = Observatory::create_empty();
    observatory.sensors = vec![METER];
    observatory.run_hours(0..12, true);
    revoke_operator(&mut observatory, |_| false);
    observatory.run_hours(12..HOUR_COUNT, true);
    Scenario::new("device-voided-in-time", observatory).add_cases(
        cases,
        ONE_METER_TOTAL,
        [ACCEPTED; 2],
    );
}

fn end_second_meter(observatory: &mut Observatory, at_ms: u64) -> Record {
    let end = EndOfService {
        device: Device::Sensor(SECOND_METER),
        at_ms,
        reason: "removed".to_owned(),
    };
    let record = observatory.add_operator_record(observatory.now_ms, RecordBody::EndOfService(end));
    observatory.attest_record(&record);
    record
}

fn add_correction_cases(cases: &mut CaseWriter<'_>, honest: &Observatory) {
    let unit = FieldValue::Unit(0, "l/s".to_owned());
    let attribute = FieldValue::Attribute("counter rollover".to_owned(), "10".to_owned());
    for (name, change, claim, expected) in [
        ("unit-corrected", unit.clone(), "259718.400000 m3", LATE),
        ("attribute-corrected", attribute, TRUE_TOTAL, LATE),
        (
            "position-corrected",
            FieldValue::Coordinates(None),
            TRUE_TOTAL,
            ACCEPTED,
        ),
    ] {
        let mut insider = honest.clone();
        let amendment = insider.add_root_record(correct_second_meter(change));
        insider.attest_record(&amendment);
        Scenario::new(name, insider).add_cases(cases, claim, [expected; 2]);
    }

    // Like the activation that `init` signs, this correction states the time 0, long before the log's start.
    let mut observatory = Observatory::create_empty();
    let limit = observatory.add_root_record(RecordBody::DeliveryLimit(Default::default()));
    let activation = observatory.add_root_record(create_activation(&limit, 0));
    observatory.add_root_record(RecordBody::Migration(Migration {
        listed_records: vec![activation.id()],
    }));
    observatory.run_hours(0..12, true);
    let amendment = observatory.add_root_record(correct_second_meter(unit));
    observatory.attest_record(&amendment);
    observatory.run_hours(12..HOUR_COUNT, true);
    let mut scenario = Scenario::new("unit-corrected-in-time", observatory);
    scenario.policy = scenario.policy.replace("log-start", "#");
    scenario.add_cases(cases, "259718.400000 m3", [ACCEPTED; 2]);

    let mut insider = honest.clone();
    end_second_meter(&mut insider, get_time_ms(10) + 1);
    Scenario::new("service-ended-in-the-past", insider).add_cases(
        cases,
        "In service until",
        [LATE; 2],
    );

    // The second meter was retired at hour 12, so its later readings are not verified.
    let mut retired = Observatory::create_empty();
    retired.run_hours(0..12, true);
    let end = end_second_meter(&mut retired, get_time_ms(12));
    let mut voided = retired.clone();
    retired.run_hours(12..HOUR_COUNT, true);
    retired.wait_for_attack();
    Scenario::new("service-ended-in-time", retired.clone()).add_cases(
        cases,
        "60 unverifiable (retired)",
        [ACCEPTED; 2],
    );
    let mut insider = retired.clone();
    withdraw_declaration(&mut insider, &end);
    Scenario::new("end-of-service-withdrawn", insider).add_cases(cases, TRUE_TOTAL, [LATE; 2]);
    revoke_operator(&mut retired, |record| *record != end);
    Scenario::new("end-of-service-voided", retired).add_cases(cases, TRUE_TOTAL, [LATE; 2]);

    revoke_operator(&mut voided, |record| *record != end);
    voided.run_hours(12..HOUR_COUNT, true);
    voided.wait_for_attack();
    revoke_operator(&mut voided, |_| true);
    Scenario::new("end-of-service-restored", voided).add_cases(
        cases,
        "60 unverifiable (retired)",
        [LATE; 2],
    );
}

/// A correction of the second meter's unit, which the exhibit does not apply.
fn add_omitted_correction_cases(cases: &mut CaseWriter<'_>, honest: &Observatory) {
    let correct_unit = |observatory: &mut Observatory| {
        let amendment = observatory
            .add_root_record(correct_second_meter(FieldValue::Unit(0, "l/s".to_owned())));
        observatory.attest_record(&amendment);
        amendment.id()
    };
    let listed = (
        0,
        r#"changes the unit 1 of sensor "second-meter" from "m3/s" to "l/s""#,
    );
    let refused = (3, "which is timely or precedes the exhibit's end");
    // The delay is one day, and the readings last for three.
    for (name, hour, expected) in [
        ("late-correction-omitted", HOUR_COUNT, listed),
        ("correction-within-the-period-omitted", 48, refused),
        ("timely-correction-omitted", 12, refused),
    ] {
        let mut observatory = Observatory::create_empty();
        observatory.run_hours(0..hour, true);
        observatory.advance_time(observatory.now_ms + 1);
        let id = correct_unit(&mut observatory);
        observatory.run_hours(hour..HOUR_COUNT, true);
        (observatory.cell.registry).set_omitted_corrections([id].into());
        let mut scenario = Scenario::new(name, observatory);
        scenario.exit_code_without_policy = 3;
        scenario.add_cases(cases, TRUE_TOTAL, [expected; 2]);
    }

    // It is cosigned in time, and dated so that it could later be omitted as late.
    let mut insider = Observatory::create_empty();
    insider.run_hours(0..12, true);
    let now_ms = std::mem::replace(&mut insider.now_ms, ATTACK_MS);
    let amendment =
        insider.add_root_record(correct_second_meter(FieldValue::Unit(0, "l/s".to_owned())));
    insider.now_ms = now_ms;
    insider.attest_record(&amendment);
    insider.run_hours(12..HOUR_COUNT, true);
    let dated = (3, "but was issued only at");
    Scenario::new("correction-dated-ahead", insider).add_cases(
        cases,
        "259718.400000 m3",
        [dated; 2],
    );

    // The exhibit precedes the correction, which only the newer records and the log have.
    let mut later = honest.clone();
    correct_unit(&mut later);
    later.log_entries();
    let mut scenario = Scenario::new("late-correction-in-newer-records", honest.clone());
    (scenario.observatory, scenario.public_log) = (honest.clone(), later.log.clone());
    scenario.records_file = Some(create_records_file(&later));
    scenario.exit_code_without_policy = 3;
    let changed = "changes from 777600.000000 m3";
    scenario.add_cases(cases, changed, [(3, changed), listed]);
}

/// Records of the day after the exhibit's end, which are cosigned nine days later.
fn add_outage_cases(cases: &mut CaseWriter<'_>, honest: &Observatory) {
    let mut observatory = Observatory::create_empty();
    observatory.run_hours(0..HOUR_COUNT, true);
    observatory.advance_time(END_MS + DAY_MS);
    let mut insider = observatory.clone();
    let operator = NamedKey {
        name: "second".to_owned(),
        key: [7; 32],
    };
    observatory.add_root_record(RecordBody::Operator(operator));
    observatory.add_root_record(RecordBody::Revocation(Revocation {
        key: [7; 32],
        ..Revocation::default()
    }));
    end_second_meter(&mut observatory, END_MS + DAY_MS);
    let exclusion = observatory.add_series_record(END_MS + DAY_MS, 96..97, SeriesEffect::Exclude);
    observatory.attest_record(&exclusion);
    observatory.advance_time(honest.now_ms);
    Scenario::new("records-of-a-later-outage", observatory).add_cases(
        cases,
        TRUE_TOTAL,
        [ACCEPTED; 2],
    );

    let rating = add_rating(&mut insider, END_MS + DAY_MS);
    insider.attest_record(&rating);
    insider.advance_time(honest.now_ms);
    Scenario::new("rating-backdated-to-after-the-period", insider)
        .add_cases(cases, TRUE_TOTAL, [LATE; 2]);
}

fn add_definition_cases(cases: &mut CaseWriter<'_>, honest: &Observatory) {
    // Under the new definition, the old seals lack a quorum.
    let mut insider = honest.clone();
    let stations = (2..9).map(StationId).collect();
    insider.add_root_record(RecordBody::Cells(vec![Cell { id: CELL, stations }]));
    insider.excerpts.clear();
    let scenario = Scenario::new("replaced-cell", insider).hide_further_leaves();
    scenario.add_cases(cases, "0 verified", [LATE; 2]);

    let mut insider = honest.clone();
    insider.add_root_record(RecordBody::Parameters(Parameters {
        witness_retention_ms: DAY_MS / 8,
        ..Parameters::default()
    }));
    Scenario::new("replaced-parameters", insider).add_cases(cases, "expired", [LATE; 2]);

    // The new unit comes with a new installation time, and the first definition is hidden.
    let mut insider = honest.clone();
    let mut definition = define_meter("meter");
    definition.variables = [pastnet_evidence::Variable {
        name: "flow".to_owned(),
        unit: "l/s".to_owned(),
    }]
    .into();
    insider.remove_records(|record| {
        matches!(record.get_body(), RecordBody::Sensors(batch) if batch.first_sensor == METER)
    });
    insider.add_root_record(RecordBody::Sensors(SensorBatch::new(
        METER,
        vec![definition],
    )));
    Scenario::new("replaced-unit", insider).add_cases(cases, "518659.200000 m3", [LATE; 2]);
}

fn create_records_file(observatory: &Observatory) -> Vec<u8> {
    let sensors = [METER, SECOND_METER];
    let create_page =
        |id| observatory.create_page(SensorRange::new(id, u64::MAX - 1, u64::MAX), &[]);
    let file = RecordsFile {
        records: observatory
            .cell
            .registry
            .disclose_records([], &sensors)
            .unwrap(),
        pages: sensors.map(create_page).to_vec(),
        evidence: Vec::new(),
    };
    file.encode()
}

/// The recipient's exhibit is older than the log.
fn add_newer_record_cases(cases: &mut CaseWriter<'_>, honest: &Observatory) {
    let create_scenario = |name, later: &Observatory, has_records: bool| {
        let mut scenario = Scenario::new(name, honest.clone());
        (scenario.observatory, scenario.public_log) = (honest.clone(), later.log.clone());
        scenario.records_file = has_records.then(|| create_records_file(later));
        scenario
    };
    let mut later = honest.clone();
    let hours = ((END_MS - START_MS) / 3_600_000) as u32;
    let flag = later.add_series_record(ATTACK_MS, hours..hours + 1, SeriesEffect::Exclude);
    later.attest_record(&flag);
    later.log_entries();
    create_scenario("exclusion-after-the-range", &later, false).add_cases(
        cases,
        TRUE_TOTAL,
        [ACCEPTED; 2],
    );

    let declaration = declare_meter(&mut later);
    later.log_entries();
    withdraw_declaration(&mut later, &declaration);
    let unlogged = (3, "is not cosigned");
    create_scenario("unlogged-newer-withdrawal", &later, true).add_cases(
        cases,
        TRUE_TOTAL,
        [ACCEPTED, unlogged],
    );
    later.advance_time(ATTACK_MS + DAY_MS / 2);
    later.log_entries();
    later.advance_time(ATTACK_MS + 9 * DAY_MS);
    later.log_entries();
    let listed = (0, "was cosigned by 2027-01-28T20:01:00.999Z");
    create_scenario("logged-newer-withdrawal", &later, true).add_cases(
        cases,
        TRUE_TOTAL,
        [ACCEPTED, listed],
    );
}
