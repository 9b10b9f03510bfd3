//! Readings that the insider makes, voids or hides after the logging delay, and honest ones near those rules.

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::test_support::*;
use pastnet_evidence::{Declaration, RecordBody, Subject};
use pastnet_log::{Entry, SealEntry};
use pastnet_protocol::StationId;

use super::observatory::*;
use super::{ACCEPTED, CaseWriter, Expected, Scenario, TRUE_TOTAL};
use crate::cases::builder::{DAY_MS, END_MS};

const UNLOGGED: Expected = (3, "verified by evidence that is not cosigned");
const LATE: Expected = (3, "not cosigned within the policy's delay");
const SUPPRESSED: Expected = (3, "the exhibit omits them or contradicts their seal");
const MISSING: Expected = (3, "it omits the logged seal");
/// The total without six hours of the first meter, of which the reading before holds half an hour.
const REDUCED_TOTAL: &str = "757800.000000 m3";

pub fn add_cases(cases: &mut CaseWriter<'_>, honest: &Observatory) {
    add_replacement_cases(cases, honest);
    add_conflict_cases(cases, honest);
    add_omission_cases(cases, honest);
    add_signature_cases(cases, honest);
    add_prepared_cases(cases);
    add_honest_cases(cases, honest);
    add_certificate_cases(cases);
}

fn add_replacement_cases(cases: &mut CaseWriter<'_>, honest: &Observatory) {
    let mut insider = honest.clone();
    insider.remove_leaves(0..HOUR_COUNT);
    insider.add_seal(&[(METER, create_flow(0..HOUR_COUNT, "0.5"))]);
    let scenario = Scenario::new("another-history", insider.clone()).hide_further_leaves();
    scenario.add_cases(cases, "648000.000000 m3", [LATE, MISSING]);

    insider.pending_entries.clear();
    let scenario = Scenario::new("another-unlogged-history", insider).hide_further_leaves();
    scenario.add_cases(cases, "648000.000000 m3", [UNLOGGED, UNLOGGED]);

    // The readings of hours 30 to 35 arrived after the declared time, and a new seal states an earlier receipt.
    let mut insider = Observatory::create_empty();
    insider.run_hours(0..30, true);
    insider.advance_time(get_time_ms(42));
    let delay = |reading: TestReading| reading.with_received_s((get_time_ms(41) / 1000) as u32);
    insider.add_seal(&[(
        METER,
        create_flow(30..36, "1").into_iter().map(delay).collect(),
    )]);
    let declaration = Declaration {
        subject: Subject::Sensors(vec![METER]),
        at_ms: get_time_ms(40),
        reason: "stolen".to_owned(),
    };
    insider.add_operator_record(insider.now_ms, RecordBody::Declaration(declaration));
    insider.log_entries();
    insider.wait_for_attack();
    let scenario = Scenario::new("declared", insider.clone());
    scenario.add_cases(
        cases,
        "6 unverifiable (received_after_compromise)",
        [ACCEPTED; 2],
    );
    insider.add_seal(&[(METER, create_flow(30..36, "1"))]);
    Scenario::new("earlier-receipt", insider).add_cases(cases, "36 verified", [LATE; 2]);
}

fn add_conflict_cases(cases: &mut CaseWriter<'_>, honest: &Observatory) {
    let mut insider = honest.clone();
    insider.add_seal(&[(METER, create_flow(10..11, "9"))]);
    let scenario = Scenario::new("conflicting-reading", insider.clone());
    scenario.add_cases(cases, "2 unverifiable (conflict)", [SUPPRESSED; 2]);

    // The exhibit that the recipient already has stays accepted.
    insider.log_entries();
    let mut scenario = Scenario::new("honest-before-conflict", honest.clone());
    (scenario.observatory, scenario.public_log) = (honest.clone(), insider.log);
    scenario.add_cases(
        cases,
        TRUE_TOTAL,
        [
            ACCEPTED,
            (0, "1 seals that the exhibit lacks were logged after"),
        ],
    );

    // This reading is of today, so it is logged in time. Its index refutes every reading from hour 10 on.
    let mut insider = honest.clone();
    insider.add_seal(&[(METER, vec![TestReading::at_time(10, ATTACK_MS)])]);
    let mut scenario = Scenario::new("conflict-of-today", insider.clone());
    scenario.pages[3]
        .excerpts
        .push(insider.excerpts.pop().unwrap().into());
    scenario.add_cases(cases, "39 unverifiable (conflict)", [SUPPRESSED; 2]);
}

fn add_omission_cases(cases: &mut CaseWriter<'_>, honest: &Observatory) {
    let mut insider = honest.clone();
    insider.remove_leaves(12..13);
    let scenario = Scenario::new("omitted-hours", insider.clone()).hide_further_leaves();
    scenario.add_cases(cases, REDUCED_TOTAL, [(0, "which --log checks"), MISSING]);
    let scenario = Scenario::new("omitted-hours-with-their-leaf", insider.clone());
    scenario.add_cases(cases, REDUCED_TOTAL, [SUPPRESSED; 2]);

    // A new summary can call the same readings uncertified, which removes their values.
    let mut scenario = Scenario::new("readings-without-certificates", insider.clone());
    let claims = create_flow(12..18, "1")
        .into_iter()
        .map(|it| it.with_received_s(0));
    scenario.pages[2] = insider.create_page(scenario.pages[2].range, &Vec::from_iter(claims));
    scenario.add_cases(cases, "6 pending", [SUPPRESSED; 2]);

    // The seal of hours 30 to 35 is in the first page only.
    let (mut insider, mut scenario) = (
        honest.clone(),
        Scenario::new("seal-in-one-page", honest.clone()),
    );
    insider.remove_leaves(33..34);
    scenario.pages[3] = insider.create_page(scenario.pages[3].range, &[]);
    scenario.add_cases(
        cases,
        "69 verified",
        [(3, "omits its readings in the logged seal"); 2],
    );

    // Summaries that claim an early time for the last page hide its end, and the other sensor's do not.
    let mut insider = honest.clone();
    insider.remove_leaves(66..HOUR_COUNT);
    let mut scenario = Scenario::new("early-summaries", insider.clone()).hide_further_leaves();
    insider.now_ms = get_time_ms(66);
    scenario.pages[3] = insider.create_page(scenario.pages[3].range, &[]);
    scenario.add_cases(cases, "66 verified", [ACCEPTED, MISSING]);
}

fn declare_stations(observatory: &mut Observatory, at_ms: u64) {
    for station in (0..3).map(StationId) {
        let declaration = Declaration {
            subject: Subject::Station {
                station,
                last_proven_period: None,
            },
            at_ms,
            reason: "opened".to_owned(),
        };
        observatory.add_root_record(RecordBody::Declaration(declaration));
    }
}

/// An entry does not cover a seal's signatures, so the insider can exchange them.
fn add_signature_cases(cases: &mut CaseWriter<'_>, honest: &Observatory) {
    // With the declared keys of today, a seal is no longer trusted. The summaries precede the declaration.
    let mut insider = honest.clone();
    declare_stations(&mut insider, ATTACK_MS + DAY_MS);
    let mut scenario = Scenario::new("seal-with-declared-keys", insider.clone());
    insider.advance_time(ATTACK_MS + DAY_MS);
    let excerpt = &mut scenario.pages[2].excerpts[2].excerpt;
    excerpt.signatures = insider.sign_statement(&excerpt.statement);
    scenario.add_cases(
        cases,
        "6 unverifiable (notaries_compromised)",
        [SUPPRESSED; 2],
    );

    // Signatures from after the retention prove no reading.
    let mut insider = honest.clone();
    insider.advance_time(END_MS + 200 * DAY_MS);
    let mut scenario = Scenario::new("seal-with-expired-signatures", insider.clone());
    let excerpt = &mut scenario.pages[2].excerpts[2].excerpt;
    excerpt.signatures = insider.sign_statement(&excerpt.statement);
    scenario.add_cases(cases, "6 unverifiable (expired)", [SUPPRESSED; 2]);
}

/// Entries that the log's writer prepared in time, so that it could choose later.
fn add_prepared_cases(cases: &mut CaseWriter<'_>) {
    let mut start = Observatory::create_empty();
    start.run_hours(0..66, true);
    start.advance_time(END_MS);

    let mut insider = start.clone();
    insider.add_seal(&[
        (METER, create_flow(66..72, "1")),
        (METER, create_flow(66..72, "9")),
    ]);
    insider.log_entries();
    insider.wait_for_attack();
    insider.excerpts.remove(insider.excerpts.len() - 2);
    Scenario::new("two-leaves-of-one-sensor", insider).add_cases(
        cases,
        "72 verified",
        [UNLOGGED; 2],
    );

    let mut insider = start;
    insider.add_seal(&[(METER, create_flow(66..72, "9"))]);
    let Some(Entry::Seal(entry)) = insider.pending_entries.last_mut() else {
        panic!("add_seal adds no entry");
    };
    let other_times = [encode_leaf(METER, &create_flow(72..78, "9"))];
    *entry = SealEntry::from_leaves(CELL, entry.commitment, &other_times);
    insider.log_entries();
    insider.wait_for_attack();
    Scenario::new("entry-with-other-times", insider).add_cases(cases, "72 verified", [UNLOGGED; 2]);
}

/// A certificate that the stations keep beside a seal with a later receipt has no entry.
fn add_certificate_cases(cases: &mut CaseWriter<'_>) {
    let mut observatory = Observatory::create_empty();
    let reading = TestReading::at_time(0, START_MS);
    let (received_s, readings) = (reading.received_s, [reading.clone()]);
    let testimony = observatory.cell.sign_testimony(0..5, &readings);
    observatory.add_seal(&[(SENSOR, vec![reading.with_received_s(received_s + 60)])]);
    observatory.run_hours(0..HOUR_COUNT, true);
    let mut add_cases = |name, observatory: &Observatory, expected| {
        let mut page =
            observatory.create_page(SensorRange::new(SENSOR, START_MS, END_MS), &readings);
        (page.excerpts).extend(testimony.iter().cloned().map(Into::into));
        let mut scenario = Scenario::new(name, observatory.clone());
        scenario.pages.push(page);
        scenario.add_cases(cases, "1 verified", [expected; 2]);
    };
    add_cases("kept-certificate", &observatory, ACCEPTED);

    // Only the certificate precedes the declared time.
    let declaration = Declaration {
        subject: Subject::Sensors(vec![SENSOR]),
        at_ms: START_MS + 30_000,
        reason: "stolen".to_owned(),
    };
    observatory.add_root_record(RecordBody::Declaration(declaration));
    add_cases("kept-certificate-that-decides", &observatory, LATE);
}

fn add_honest_cases(cases: &mut CaseWriter<'_>, honest: &Observatory) {
    // The seal of hours 72 to 77 also has a delayed reading, of another device, from inside the range.
    let mut observatory = Observatory::create_empty();
    observatory.run_hours(0..66, true);
    observatory.advance_time(get_time_ms(73));
    observatory.add_seal(&[
        (METER, create_flow(66..72, "1")),
        (SECOND_METER, create_flow(66..71, "2")),
    ]);
    observatory.add_seal(&[
        (METER, create_flow(72..73, "1")),
        (SECOND_METER, create_flow(71..73, "2")),
    ]);
    observatory.log_entries();
    observatory.wait_for_attack();
    Scenario::new("leaf-outside-the-range", observatory).add_cases(
        cases,
        TRUE_TOTAL,
        [ACCEPTED; 2],
    );

    // A late seal of a reading that is already proved changes nothing.
    let mut observatory = honest.clone();
    observatory.add_seal(&[(METER, create_flow(10..11, "1"))]);
    Scenario::new("reading-sealed-twice", observatory).add_cases(cases, TRUE_TOTAL, [ACCEPTED; 2]);

    let mut observatory = Observatory::create_empty();
    observatory.run_hours(0..48, false);
    observatory.run_hours(48..HOUR_COUNT, true);
    observatory.wait_for_attack();
    let scenario = Scenario::new("log-without-its-start", observatory.clone());
    scenario.add_cases(cases, TRUE_TOTAL, [LATE; 2]);
    let mut scenario = Scenario::new("history-before-the-log", observatory);
    scenario.policy = scenario
        .policy
        .replace("log-start 2027-01-15", "log-start 2027-01-17");
    let notice = "96 verified rows, dated 2027-01-15T08:00:00.000Z to 2027-01-17T07:00:00.000Z, precede the log's start, and are proved to exist only by 2027-01-17T08:01:00.999Z";
    scenario.add_cases(cases, TRUE_TOTAL, [(0, notice); 2]);

    let mut observatory = Observatory::create_empty();
    observatory.run_hours(0..66, true);
    observatory.run_hours(66..HOUR_COUNT, false);
    observatory.pending_entries.clear();
    let mut scenario = Scenario::new("last-seal-not-cosigned", observatory.clone());
    scenario.add_cases(cases, TRUE_TOTAL, [UNLOGGED; 2]);
    observatory.period_ms.end = get_time_ms(66);
    scenario = Scenario::new("range-before-the-last-seal", observatory.clone());
    scenario.add_cases(cases, "712800.000000 m3", [ACCEPTED; 2]);

    // Testimony has no entry.
    let mut observatory = honest.clone();
    observatory.sensors = vec![SENSOR];
    let readings = [TestReading::at_time(0, ATTACK_MS - 10_000)];
    let mut page =
        observatory.create_page(SensorRange::new(SENSOR, START_MS, ATTACK_MS), &readings);
    (page.excerpts).extend(
        observatory
            .cell
            .sign_testimony(0..5, &readings)
            .into_iter()
            .map(Into::into),
    );
    let mut scenario = Scenario::new("unsealed-reading", honest.clone());
    scenario.pages.push(page);
    scenario.add_cases(cases, "1 verified", [UNLOGGED; 2]);
}
