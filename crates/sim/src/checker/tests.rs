//! Each rule accepts a correct history and rejects a minimal incorrect one.

use super::*;
use crate::history::{HISTORY_VERSION, Query, Reading, Row, SensorFacts, Subject, Verdict};

const SENSOR: &str = "sensor-0";

fn create_reading(index: u32, timestamp_s: u64, value: &str, at_s: u64) -> Reading {
    let values = vec![Some(value.to_owned())];
    Reading {
        sensor: SENSOR.to_owned(),
        index,
        timestamp_ms: timestamp_s * 1000,
        values,
        at_ms: at_s * 1000,
    }
}

fn create_row(reading: &Reading, verdict: Verdict) -> Row {
    Row {
        index: reading.index,
        timestamp_ms: reading.timestamp_ms,
        values: reading.values.clone(),
        verdict,
        reason: String::new(),
        received_at_ms: Some(reading.at_ms),
        clock_error_ms: Some(1000),
    }
}

fn create_query(at_s: u64, rows: Vec<Row>) -> Query {
    Query {
        sensor: SENSOR.to_owned(),
        from_ms: 0,
        to_ms: u64::MAX,
        started_ms: at_s * 1000,
        is_complete: true,
        is_cut_off: false,
        is_final: false,
        is_point: false,
        rows,
        omitted_rows: Vec::new(),
        cell_declarations_ms: Vec::new(),
        at_ms: at_s * 1000 + 10,
    }
}

/// The one reading that the sensor takes in every test.
fn create_genuine() -> Reading {
    create_reading(5, 100, "1.5", 100)
}

/// A query that returns the genuine reading with `verdict`, and the `forged` readings as verified.
fn create_answer(at_s: u64, verdict: Verdict, forged: &[&Reading]) -> Event {
    let mut rows = vec![create_row(&create_genuine(), verdict)];
    rows.extend(
        forged
            .iter()
            .map(|reading| create_row(reading, Verdict::Verified)),
    );
    rows.sort_by_key(|row| row.index);
    Event::Query(create_query(at_s, rows))
}

fn create_theft(at_s: u64, forged: &[&Reading]) -> Vec<Event> {
    let theft = Event::Stolen {
        sensor: SENSOR.to_owned(),
        last_sample_ms: 100_000,
        at_ms: at_s * 1000,
    };
    std::iter::once(theft)
        .chain(
            forged
                .iter()
                .map(|reading| Event::Forged((*reading).clone())),
        )
        .collect()
}

fn create_declaration(compromise_s: u64, at_s: u64) -> Vec<Event> {
    let (id, at_ms) = ("declaration".to_owned(), at_s * 1000);
    let subject = Subject::Sensor(SENSOR.to_owned());
    vec![
        Event::Declaring {
            id: id.clone(),
            subject,
            compromise_ms: compromise_s * 1000,
            stored_ms: None,
            at_ms,
        },
        Event::Declared { id, at_ms },
    ]
}

fn start_checker() -> Checker {
    start_checker_for_cell(2)
}

fn start_checker_for_cell(member_count: usize) -> Checker {
    let setup = Setup {
        version: HISTORY_VERSION,
        k: 1,
        cells: vec![Vec::from_iter(
            (0..member_count).map(|slot| format!("station-{slot}")),
        )],
        predecessors: Some(vec!["station-0".to_owned(), "station-9".to_owned()]),
        clock_tolerance_ms: 2000,
        witness_retention_ms: 1_000_000,
        max_delivery_delay_ms: Some(500_000),
        max_sampling_delay_ms: Some(0),
        warm_up_end_ms: 0,
        seal_interval_ms: 60_000,
        at_ms: 0,
    };
    let facts = SensorFacts {
        sensor: SENSOR.to_owned(),
        cell: 0,
        window_length: 1,
        has_healthy_relay: true,
        is_isolated: false,
        may_lose_custody: false,
        copies_from_ms: None,
        certificate_loss_from_ms: None,
        at_ms: 0,
    };
    let ack = Event::Acked {
        requested_at_ms: None,
        sensor: SENSOR.to_owned(),
        index: 5,
        at_ms: 100_200,
    };
    let mut checker = Checker::default();
    for event in [
        Event::Setup(setup),
        Event::Sensor(facts),
        Event::Taken(create_genuine()),
        ack,
    ] {
        checker.observe_event(&event).unwrap();
    }
    checker
}

#[track_caller]
fn assert_rules(setup: Vec<Event>, answers: impl IntoIterator<Item = Event>, expected: &[Rule]) {
    let mut checker = start_checker();
    for event in setup.into_iter().chain(answers) {
        checker.observe_event(&event).unwrap();
    }
    assert_eq!(
        checker.violations.counts.into_keys().collect::<Vec<_>>(),
        expected
    );
}

#[test]
fn correct_history_has_yield_and_latency() {
    let mut checker = start_checker();
    let (sensor, at_ms) = (SENSOR.to_owned(), 110_000);
    let rows = vec![create_row(&create_genuine(), Verdict::Verified)];
    for event in [
        Event::Certified {
            sensor: sensor.clone(),
            index: 5,
            at_ms,
        },
        Event::Skipped { sensor, at_ms },
        Event::Query(Query {
            is_point: true,
            ..create_query(120, rows.clone())
        }),
        Event::Query(create_query(130, rows.clone())),
        Event::Query(Query {
            is_final: true,
            ..create_query(140, rows)
        }),
    ] {
        checker.observe_event(&event).unwrap();
    }
    let report = checker.finish().unwrap();
    assert_eq!(report.violations, []);
    let all = report.all_sensors;
    assert_eq!(all.to_percent(all.verified_within_60s), 50.0);
    assert_eq!(report.queries.answered_points, 1);
    assert_eq!(report.ack_latency.p99_ms, Delay(200));
    assert_eq!(report.certification_latency.p50_ms, Delay(10_000));
    assert_eq!(report.verification_latency.p50_ms, Delay(30_010));
    assert_eq!(report.verification_latency.p99_ms, Delay::NEVER);
}

#[test]
fn reading_that_only_the_final_query_shows_is_verified_but_never_seen() {
    let mut checker = start_checker();
    let query = Query {
        is_final: true,
        ..create_query(130, vec![create_row(&create_genuine(), Verdict::Verified)])
    };
    checker.observe_event(&Event::Query(query)).unwrap();
    let report = checker.finish().unwrap();
    let all = report.all_sensors;
    assert_eq!((all.verified, all.verified_within_60s), (1, 0));
    assert_eq!(report.timeliness.get_backlog_delay(110_000), Delay::NEVER);
}

#[test]
fn only_a_prompt_retired_verdict_counts_as_timely() {
    for (reason, at_s, expected_count) in
        [("retired", 150, 1), ("retired", 170, 0), ("late", 150, 0)]
    {
        let mut checker = start_checker();
        let answer = create_single_answer(at_s, Verdict::Unverifiable, reason, 120);
        checker.observe_event(&answer).unwrap();
        let all = checker.finish().unwrap().all_sensors;
        assert_eq!(
            (all.retired_within_60s, all.verified_within_60s),
            (expected_count, 0)
        );
    }
}

#[test]
fn taint_delay_counts_from_the_start_of_the_declaration() {
    for (verdict, expected) in [
        (Verdict::Tainted, Delay(5010)),
        (Verdict::Pending, Delay::NEVER),
    ] {
        let mut checker = start_checker();
        for event in create_declaration(90, 110)
            .into_iter()
            .chain([create_answer(115, verdict, &[])])
        {
            checker.observe_event(&event).unwrap();
        }
        assert_eq!(
            checker.finish().unwrap().taint_latency.unwrap().max_ms,
            expected
        );
    }
}

#[test]
fn taint_delay_without_a_taint_runs_from_the_first_frame_to_the_withdrawal() {
    for (heard_ms, expected) in [
        (100_100, Some(Delay(90_000))),
        (150_000, Some(Delay(50_000))),
        (201_000, None),
    ] {
        let mut checker = start_checker();
        let heard = Event::Heard {
            sensor: SENSOR.to_owned(),
            index: 5,
            at_ms: heard_ms,
        };
        let withdrawal = Event::Withdrawing {
            id: "declaration".to_owned(),
            at_ms: 200_000,
        };
        for event in create_declaration(90, 110)
            .into_iter()
            .chain([heard, withdrawal])
        {
            checker.observe_event(&event).unwrap();
        }
        let latency = checker.finish().unwrap().taint_latency;
        assert_eq!(latency.map(|latency| latency.max_ms), expected);
    }
}

#[test]
fn history_without_a_final_query_fails() {
    assert_eq!(
        start_checker().finish().unwrap().violations[0].rule,
        Rule::Liveness
    );
}

#[test]
fn default_output_has_the_certified_rows_and_no_refuted_one() {
    let genuine = create_row(&create_genuine(), Verdict::Verified);
    let refuted = Row {
        reason: "conflict".to_owned(),
        received_at_ms: None,
        ..create_row(&create_reading(5, 100, "999", 100), Verdict::Unverifiable)
    };
    let create_answer = |rows: &[&Row], omitted_rows: &[&Row]| {
        let copy_rows = |rows: &[&Row]| rows.iter().copied().cloned().collect();
        [Event::Query(Query {
            omitted_rows: copy_rows(omitted_rows),
            ..create_query(110, copy_rows(rows))
        })]
    };
    assert_rules(vec![], create_answer(&[&genuine], &[&refuted]), &[]);
    assert_rules(
        vec![],
        create_answer(&[&genuine, &refuted], &[]),
        &[Rule::Invention],
    );
    assert_rules(vec![], create_answer(&[], &[&genuine]), &[Rule::Invention]);
}

#[test]
fn acked_reading_must_be_in_complete_answers() {
    assert_rules(
        vec![],
        [Event::Query(create_query(110, vec![]))],
        &[Rule::Durability],
    );
    assert_rules(vec![], [Event::Query(create_query(100, vec![]))], &[]);
    assert_rules(
        vec![],
        [Event::Query(Query {
            is_complete: false,
            ..create_query(110, vec![])
        })],
        &[],
    );
}

#[test]
fn reading_without_the_sensors_keys_must_not_verify() {
    let forged = create_reading(6, 110, "9", 110);
    let answer = create_answer(120, Verdict::Verified, &[&forged]);
    assert_rules(
        vec![Event::Forged(forged.clone())],
        [answer.clone()],
        &[Rule::Authenticity],
    );
    assert_rules(create_theft(105, &[&forged]), [answer], &[]);
}

#[test]
fn thief_must_not_rewrite_or_backdate() {
    for forged in [
        create_reading(5, 100, "9", 110),
        create_reading(6, 99, "9", 110),
    ] {
        let answer = create_answer(120, Verdict::Pending, &[&forged]);
        assert_rules(
            create_theft(105, &[&forged]),
            [answer],
            &[Rule::SensorForwardSecurity],
        );
    }
}

#[test]
fn verified_readings_must_be_ordered_across_queries() {
    let first = create_reading(7, 120, "1", 120);
    for second in [
        create_reading(7, 120, "2", 120),
        create_reading(8, 110, "2", 120),
        create_reading(6, 121, "2", 121),
    ] {
        let answers =
            [&first, &second].map(|forged| create_answer(130, Verdict::Verified, &[forged]));
        assert_rules(
            create_theft(105, &[&first, &second]),
            answers,
            &[Rule::Ordering],
        );
    }
}

#[test]
fn declaration_must_taint_every_later_query() {
    for (at_s, verdict, expected) in [
        (110, Verdict::Verified, &[][..]),
        (111, Verdict::Verified, &[Rule::Taint]),
        (111, Verdict::Pending, &[Rule::Taint]),
        (111, Verdict::Tainted, &[]),
    ] {
        let answer = create_answer(at_s, verdict, &[]);
        assert_rules(create_declaration(90, 110), [answer], expected);
    }
}

#[test]
fn taint_needs_a_declaration_that_covers_the_reading() {
    assert_rules(
        vec![],
        [create_answer(115, Verdict::Tainted, &[])],
        &[Rule::Soundness],
    );
    assert_rules(
        create_declaration(101, 110),
        [create_answer(115, Verdict::Tainted, &[])],
        &[Rule::Soundness],
    );
}

#[test]
fn verified_reading_stays_verified_under_any_later_compromise_time() {
    let after = "received_after_compromise";
    for (compromise_s, verdict, reason, expected) in [
        (104, Verdict::Verified, "", &[][..]),
        (
            104,
            Verdict::Pending,
            "awaiting_witnesses",
            &[Rule::Stability],
        ),
        (104, Verdict::Unverifiable, after, &[Rule::Stability]),
        (104, Verdict::Tainted, after, &[Rule::Soundness]),
        (103, Verdict::Pending, "awaiting_witnesses", &[]),
        (103, Verdict::Unverifiable, after, &[]),
    ] {
        let mut events = vec![
            create_single_answer(110, Verdict::Verified, "", 105),
            create_single_answer(120, Verdict::Verified, "", 103),
        ];
        events.extend(create_declaration(compromise_s, 130));
        let received_s = if verdict == Verdict::Verified {
            103
        } else {
            105
        };
        assert_rules(
            events,
            [create_single_answer(140, verdict, reason, received_s)],
            expected,
        );
    }
}

#[test]
fn planted_reading_must_be_received_after_the_theft() {
    let planted = create_reading(6, 110, "9", 110);
    for (theft_s, answer_s) in [(120, 130), (400, 410)] {
        assert_rules(
            create_theft(theft_s, &[&planted]),
            [create_answer(answer_s, Verdict::Verified, &[&planted])],
            &[Rule::TimeBounds],
        );
    }
}

#[test]
fn received_at_must_not_precede_the_first_frame_that_a_station_heard() {
    for (at_ms, expected) in [(104_000, &[][..]), (105_000, &[Rule::TimeBounds])] {
        let heard = Event::Heard {
            sensor: SENSOR.to_owned(),
            index: 5,
            at_ms,
        };
        let run_heard = Event::RunHeard {
            sensor: SENSOR.to_owned(),
            index: 4,
            at_ms,
        };
        for event in [heard, run_heard] {
            assert_rules(
                vec![event],
                [create_answer(130, Verdict::Verified, &[])],
                expected,
            );
        }
    }
}

#[test]
fn cut_off_reader_must_answer_pending() {
    for (verdict, expected) in [
        (Verdict::Pending, &[][..]),
        (Verdict::Verified, &[Rule::Soundness]),
    ] {
        let query = create_query(110, vec![create_row(&create_genuine(), verdict)]);
        assert_rules(
            vec![],
            [Event::Query(Query {
                is_complete: false,
                is_cut_off: true,
                ..query
            })],
            expected,
        );
    }
}

#[test]
fn unverifiable_needs_a_cause() {
    for reason in [
        "conflict",
        "clock_unknown",
        "notaries_compromised",
        "expired",
        "received_after_compromise",
    ] {
        let row = Row {
            reason: reason.to_owned(),
            ..create_row(&create_genuine(), Verdict::Unverifiable)
        };
        assert_rules(
            vec![],
            [Event::Query(create_query(110, vec![row]))],
            &[Rule::Soundness],
        );
    }
}

#[test]
fn sweeps_must_not_fail_with_a_quorum_or_miss_a_verdict() {
    let assurance = Event::QuorumAssured {
        cell: 0,
        from_ms: 100_000,
        to_ms: 200_000,
        at_ms: 0,
    };
    for (at_ms, expected) in [(110_000, &[][..]), (130_000, &[Rule::Liveness])] {
        assert_rules(
            vec![assurance.clone()],
            [Event::SweepFailed { cell: 0, at_ms }],
            expected,
        );
    }
    for (verdict, expected) in [
        (Verdict::Verified, &[][..]),
        (Verdict::Pending, &[Rule::Liveness]),
    ] {
        let rows = vec![create_row(&create_genuine(), Verdict::Verified)];
        let query = Query {
            is_final: true,
            ..create_query(500, rows)
        };
        assert_rules(
            vec![create_answer(110, verdict, &[])],
            [Event::Query(query)],
            expected,
        );
    }
}

#[test]
fn final_answer_must_not_be_pending() {
    let query = Query {
        is_final: true,
        ..create_query(500, vec![create_row(&create_genuine(), Verdict::Pending)])
    };
    assert_rules(vec![], [Event::Query(query)], &[Rule::Liveness]);
}

#[test]
fn received_at_must_not_rise_past_a_verification_or_its_compromise_time() {
    for (compromise_s, received_s, verdict, expected) in [
        (500, 104, Verdict::Verified, &[][..]),
        (500, 120, Verdict::Verified, &[Rule::Stability]),
        (103, 104, Verdict::Pending, &[Rule::Stability]),
    ] {
        let row = Row {
            received_at_ms: Some(received_s * 1000),
            ..create_row(&create_genuine(), verdict)
        };
        let answers = [
            create_answer(110, Verdict::Verified, &[]),
            Event::Query(create_query(140, vec![row])),
        ];
        assert_rules(create_declaration(compromise_s, 105), answers, expected);
    }
}

#[test]
fn conflict_of_a_genuine_reading_needs_a_contradicting_forgery() {
    for (forged, expected) in [
        (create_reading(6, 110, "9", 110), &[Rule::Soundness][..]),
        (create_reading(6, 99, "9", 110), &[]),
        (create_reading(5, 110, "9", 110), &[]),
    ] {
        let row = Row {
            reason: "conflict".to_owned(),
            ..create_row(&create_genuine(), Verdict::Unverifiable)
        };
        let answer = Event::Query(create_query(120, vec![row]));
        assert_rules(create_theft(105, &[&forged]), [answer], expected);
    }
}

#[test]
fn copy_of_a_certified_reading_must_not_be_certified() {
    for (received_at_ms, expected) in [(None, &[][..]), (Some(100_000), &[Rule::Ordering])] {
        let copy = Row {
            received_at_ms,
            ..create_row(&create_genuine(), Verdict::Pending)
        };
        let rows = vec![copy, create_row(&create_genuine(), Verdict::Verified)];
        assert_rules(vec![], [Event::Query(create_query(110, rows))], expected);
    }
}

#[test]
fn unacked_reading_may_be_lost_only_by_eviction_from_a_full_buffer_after_a_fault_of_custody() {
    for (later_count, is_evicted, may_lose_custody, has_custodian, expected) in [
        (20, true, true, false, &[][..]),
        (20, true, true, true, &[Rule::Liveness]),
        (20, true, false, false, &[Rule::Liveness]),
        (20, false, true, false, &[Rule::Liveness]),
        (2, true, true, false, &[Rule::Liveness]),
    ] {
        let later: Vec<_> = (7..7 + later_count)
            .map(|index| create_reading(index, 110, "2", 110))
            .collect();
        let mut events = vec![Event::Taken(create_reading(6, 110, "2", 110))];
        events.extend(later.iter().cloned().map(Event::Taken));
        events.extend(has_custodian.then(|| Event::HeardByCustodian {
            sensor: SENSOR.to_owned(),
            index: 6,
            at_ms: 110_000,
        }));
        events.extend(is_evicted.then(|| Event::Evicted {
            sensor: SENSOR.to_owned(),
            index: 6,
            at_ms: 110_000,
        }));
        let rows = std::iter::once(&create_genuine())
            .chain(&later)
            .map(|reading| create_row(reading, Verdict::Verified))
            .collect();
        let query = Query {
            is_final: true,
            ..create_query(500, rows)
        };
        let mut checker = start_checker();
        checker.get_log(SENSOR).unwrap().facts.may_lose_custody = may_lose_custody;
        for event in events.into_iter().chain([Event::Query(query)]) {
            checker.observe_event(&event).unwrap();
        }
        assert_eq!(
            Vec::from_iter(checker.violations.counts.into_keys()),
            expected
        );
    }
}

#[test]
fn reading_after_a_recovery_needs_a_verdict_with_an_inherited_secret_or_the_new_keys() {
    // `station-1` stays a member, and `station-9` is a predecessor in another cell.
    for (declared_station, is_rekeyed, expected) in [
        (Some("station-0"), false, &[][..]),
        (Some("station-0"), true, &[Rule::Liveness]),
        (Some("station-1"), false, &[Rule::Liveness]),
        (Some("station-9"), false, &[Rule::Liveness]),
        (None, false, &[Rule::Liveness]),
        (None, true, &[Rule::Liveness]),
    ] {
        let create_ack = |index, at_ms| Event::Acked {
            requested_at_ms: None,
            sensor: SENSOR.to_owned(),
            index,
            at_ms,
        };
        let mut events = vec![Event::Recovered {
            cell: 0,
            at_ms: 105_000,
        }];
        events.extend(declared_station.map(|name| Event::Declaring {
            id: "station".to_owned(),
            subject: Subject::Station(name.to_owned()),
            compromise_ms: 0,
            stored_ms: None,
            at_ms: 105_000,
        }));
        events.extend(is_rekeyed.then(|| Event::Rekeyed {
            sensor: SENSOR.to_owned(),
            at_ms: 106_000,
        }));
        events.push(create_ack(5, 107_000));
        let mut readings = vec![create_genuine()];
        for index in 6..20 {
            readings.push(create_reading(index, 110, "2", 110));
            events.extend(readings.last().cloned().map(Event::Taken));
            events.push(create_ack(index, 110_000));
        }
        let rows = readings
            .iter()
            .map(|reading| create_row(reading, Verdict::Pending));
        let query = Query {
            is_final: true,
            ..create_query(500, rows.collect())
        };
        assert_rules(events, [Event::Query(query)], expected);
    }
}

#[test]
fn reading_between_rekey_messages_and_the_next_ack_needs_a_verdict_if_origins_can_pace_them() {
    for (rekey_count, expected) in [(4, &[Rule::Liveness][..]), (5, &[])] {
        let create_ack = |index| Event::Acked {
            requested_at_ms: None,
            sensor: SENSOR.to_owned(),
            index,
            at_ms: 120_000,
        };
        let mut events = vec![Event::Recovered {
            cell: 0,
            at_ms: 105_000,
        }];
        events.extend((0..rekey_count).map(|_| Event::Rekeyed {
            sensor: SENSOR.to_owned(),
            at_ms: 106_000,
        }));
        let mut rows = vec![create_row(&create_genuine(), Verdict::Verified)];
        for index in 6..20 {
            let reading = create_reading(index, 110, "2", 110);
            rows.push(create_row(&reading, Verdict::Pending));
            events.push(Event::Taken(reading));
        }
        events.extend((5..20).map(create_ack));
        events.push(Event::Query(Query {
            is_final: true,
            ..create_query(500, rows)
        }));
        let mut checker = start_checker_for_cell(6);
        for event in &events {
            checker.observe_event(event).unwrap();
        }
        let rules = Vec::from_iter(checker.violations.counts.into_keys());
        assert_eq!(rules, expected, "rekey_count {rekey_count}");
    }
}

fn create_single_answer(at_s: u64, verdict: Verdict, reason: &str, received_s: u64) -> Event {
    let row = Row {
        reason: reason.to_owned(),
        received_at_ms: Some(received_s * 1000),
        ..create_row(&create_genuine(), verdict)
    };
    Event::Query(create_query(at_s, vec![row]))
}

#[test]
fn withdrawn_taint_does_not_settle_a_reading() {
    let mut checker = start_checker();
    let mut observe_events = |events: Vec<Event>| {
        (events.iter()).for_each(|event| checker.observe_event(event).unwrap());
        checker.is_settled(SENSOR)
    };
    assert!(!observe_events(create_declaration(90, 110)));
    assert!(observe_events(vec![create_single_answer(
        120,
        Verdict::Tainted,
        "after_compromise",
        101
    )]));
    let (id, at_ms) = ("declaration".to_owned(), 130_000);
    assert!(!observe_events(vec![Event::Withdrawing { id, at_ms }]));
    assert!(observe_events(vec![create_single_answer(
        140,
        Verdict::Verified,
        "",
        101
    )]));
}

#[test]
fn only_a_verdict_about_time_may_become_verified() {
    let verified = || create_single_answer(140, Verdict::Verified, "", 101);
    let after = create_single_answer(130, Verdict::Unverifiable, "received_after_compromise", 120);
    assert_rules(create_declaration(110, 125), [after, verified()], &[]);
    let conflict = create_single_answer(130, Verdict::Unverifiable, "conflict", 120);
    let theft = create_theft(105, &[&create_reading(5, 110, "9", 110)]);
    assert_rules(theft, [conflict, verified()], &[Rule::Stability]);
}

#[test]
fn unknown_clock_needs_a_wide_interval_and_a_verified_row_needs_a_clock_error() {
    for (verdict, reason, received_at_ms, expected) in [
        (
            Verdict::Unverifiable,
            "clock_unknown",
            Some(2_190_000),
            &[][..],
        ),
        (
            Verdict::Unverifiable,
            "clock_unknown",
            Some(2_189_000),
            &[Rule::Soundness],
        ),
        (
            Verdict::Unverifiable,
            "clock_unknown",
            None,
            &[Rule::Soundness],
        ),
        (Verdict::Verified, "", Some(100_000), &[Rule::TimeBounds]),
    ] {
        let row = Row {
            reason: reason.to_owned(),
            received_at_ms,
            clock_error_ms: None,
            ..create_row(&create_genuine(), verdict)
        };
        assert_rules(
            vec![],
            [Event::Query(create_query(3000, vec![row]))],
            expected,
        );
    }
}

#[test]
fn declaration_by_the_cell_must_not_lapse() {
    let tainted = Query {
        cell_declarations_ms: vec![Some(95_000)],
        ..create_query(110, vec![create_row(&create_genuine(), Verdict::Tainted)])
    };
    let answers = [
        Event::Query(tainted),
        create_answer(120, Verdict::Verified, &[]),
    ];
    let theft = create_theft(90, &[&create_reading(6, 90, "9", 90)]);
    assert_rules(theft, answers, &[Rule::Taint]);
}

#[test]
fn cell_must_declare_a_sensor_with_two_refuted_windows() {
    for (declarations_ms, withdrawn_ms, expected) in [
        (vec![Some(200_000)], None, &[][..]),
        (vec![], None, &[Rule::MissedAlarm]),
        (vec![], Some(90_000), &[Rule::MissedAlarm]),
        (vec![], Some(105_000), &[]),
    ] {
        let readings = [create_genuine(), create_reading(6, 110, "2", 110)];
        let mut events = create_theft(105, &[&create_reading(7, 99, "9", 105)]);
        if let Some(at_ms) = withdrawn_ms {
            let id = "declaration".to_owned();
            events.extend(create_declaration(70, 80));
            events.push(Event::Query(Query {
                is_point: true,
                ..create_query(85, Vec::new())
            }));
            events.push(Event::Withdrawing {
                id: id.clone(),
                at_ms,
            });
            events.push(Event::Withdrawn { id, at_ms });
        }
        events.push(Event::Taken(readings[1].clone()));
        events.push(Event::Acked {
            sensor: SENSOR.to_owned(),
            index: 6,
            requested_at_ms: None,
            at_ms: 111_000,
        });
        let create_conflict = |reading| Row {
            reason: "conflict".to_owned(),
            ..create_row(reading, Verdict::Unverifiable)
        };
        let query = Query {
            is_final: true,
            cell_declarations_ms: declarations_ms,
            ..create_query(500, readings.iter().map(create_conflict).collect())
        };
        assert_rules(events, [Event::Query(query)], expected);
    }
}

#[test]
fn late_and_retired_need_a_cause_and_never_follow_verified() {
    let late = |received_s| create_single_answer(700, Verdict::Unverifiable, "late", received_s);
    let verified = |received_s| create_single_answer(700, Verdict::Verified, "", received_s);
    assert_rules(Vec::new(), [late(601)], &[]);
    assert_rules(Vec::new(), [late(600)], &[Rule::Soundness]);
    assert_rules(Vec::new(), [verified(601)], &[Rule::Deadline]);
    assert_rules(Vec::new(), [late(601), verified(600)], &[]);
    let earlier = create_single_answer(690, Verdict::Verified, "", 600);
    assert_rules(Vec::new(), [earlier, late(601)], &[Rule::Stability]);

    let mut end = create_declaration(100, 110);
    if let Event::Declaring { stored_ms, .. } = &mut end[0] {
        *stored_ms = Some(120_000);
    }
    let retired =
        |received_s| create_single_answer(700, Verdict::Unverifiable, "retired", received_s);
    assert_rules(end.clone(), [retired(120)], &[]);
    assert_rules(end.clone(), [verified(119)], &[]);
    assert_rules(end.clone(), [retired(119)], &[Rule::Soundness]);
    let earlier = create_single_answer(109, Verdict::Verified, "", 101);
    assert_rules(
        [vec![earlier], end.clone()].concat(),
        [retired(120)],
        &[Rule::Stability],
    );
    assert_rules(end, [verified(120)], &[Rule::Deadline]);
}

#[test]
fn declared_stations_excuse_a_missed_deadline_only_with_a_later_receive_time() {
    let declare_stations = |count| {
        (0..count).map(|number| Event::Declaring {
            id: format!("station-{number}"),
            subject: Subject::Station(format!("station-{number}")),
            compromise_ms: 100_000,
            stored_ms: None,
            at_ms: 695_000,
        })
    };
    let mut end = create_declaration(100, 696);
    if let Event::Declaring { stored_ms, .. } = &mut end[0] {
        *stored_ms = Some(120_000);
    }
    for (declared_count, verified_s, reason, received_s, expected) in [
        (2, 119, "late", 601, &[][..]),
        (2, 119, "retired", 120, &[]),
        (1, 119, "late", 601, &[Rule::Stability]),
        (1, 119, "retired", 120, &[Rule::Stability]),
        (2, 119, "late", 600, &[Rule::Soundness]),
        (2, 120, "retired", 120, &[Rule::Stability]),
    ] {
        let mut events = vec![create_single_answer(690, Verdict::Verified, "", verified_s)];
        events.extend(declare_stations(declared_count).chain(end.clone()));
        let answer = create_single_answer(700, Verdict::Unverifiable, reason, received_s);
        assert_rules(events, [answer], expected);
    }
}

#[test]
fn declared_stations_void_no_proof_of_an_earlier_key_period() {
    for (verified_s, compromises_s, expected) in [
        (110, [0, 3599], &[][..]),
        (110, [0, 3600], &[Rule::Stability]),
        (3550, [0, 3600], &[]),
    ] {
        let mut events = vec![create_single_answer(verified_s, Verdict::Verified, "", 101)];
        events.extend([0, 1].map(|number| Event::Declaring {
            id: format!("station-{number}"),
            subject: Subject::Station(format!("station-{number}")),
            compromise_ms: compromises_s[number] * 1000,
            stored_ms: None,
            at_ms: 4_000_000,
        }));
        let answer = create_single_answer(4010, Verdict::Unverifiable, "notaries_compromised", 101);
        assert_rules(events, [answer], expected);
    }
}

#[test]
fn certificate_may_vanish_only_after_a_capture_or_a_disk_loss() {
    for (loss_from_ms, expected) in [
        (Some(0), &[][..]),
        (Some(600_000), &[Rule::Liveness]),
        (None, &[Rule::Liveness]),
    ] {
        let forged = create_reading(6, 110, "9", 110);
        let mut checker = start_checker();
        let facts = &mut checker.get_log(SENSOR).unwrap().facts;
        facts.certificate_loss_from_ms = loss_from_ms;
        let answers = [(120, Some(110_000)), (500, None)].map(|(at_s, received_at_ms)| {
            let pending = Row {
                received_at_ms,
                ..create_row(&forged, Verdict::Pending)
            };
            let genuine = create_row(&create_genuine(), Verdict::Verified);
            Event::Query(Query {
                is_final: at_s == 500,
                ..create_query(at_s, vec![genuine, pending])
            })
        });
        for event in create_theft(105, &[&forged]).iter().chain(&answers) {
            checker.observe_event(event).unwrap();
        }
        let rules = Vec::from_iter(checker.violations.counts.into_keys());
        assert_eq!(rules, expected);
    }
}

#[test]
fn no_quorum_is_accepted_only_while_the_reader_lacks_one() {
    for (is_complete, to_ms, expected) in [
        (false, 110_000, &[][..]),
        (false, 111_000, &[Rule::Liveness]),
        (true, 110_000, &[Rule::Soundness]),
    ] {
        let row = Row {
            reason: "no_quorum".to_owned(),
            ..create_row(&create_genuine(), Verdict::Pending)
        };
        let query = Query {
            is_complete,
            ..create_query(110, vec![row])
        };
        let assurance = Event::QuorumAssured {
            cell: 0,
            from_ms: 0,
            to_ms,
            at_ms: 0,
        };
        assert_rules(vec![assurance], [Event::Query(query)], expected);
    }
}
