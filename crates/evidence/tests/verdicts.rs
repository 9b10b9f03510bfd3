//! The verdict function against honest, captured, declared and retired notaries (f = 3, k = 2).

use std::sync::LazyLock;

use pastnet_evidence::Verdict::*;
use pastnet_evidence::read::{Listing, SensorRange};
use pastnet_evidence::test_support::*;
use pastnet_evidence::*;
use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use proptest::sample::subsequence;

static TEST_CELL: LazyLock<TestCell> = LazyLock::new(|| TestCell::new(1));
const ALL_TIME: SensorRange = SensorRange {
    sensor: SENSOR,
    from_ms: 0,
    to_ms: u64::MAX,
};
const START_S: u32 = (START_MS / 1000) as u32;
const NEXT_PERIOD_MS: u64 = START_MS + KEY_PERIOD_MS;

fn evaluate_slots(
    cell: &TestCell,
    range: SensorRange,
    listings: &[(u8, u64, Listing)],
    excerpts: &[Excerpt],
) -> Evaluation {
    let results = verify_excerpts(
        &cell.registry,
        &mut SignatureVerifier::default(),
        excerpts.to_vec(),
    );
    let excerpts: Vec<&VerifiedExcerpt> = results
        .iter()
        .map(|result| result.as_ref().unwrap())
        .collect();
    let listings: Vec<SlotListing<'_>> = listings
        .iter()
        .map(|(slot, as_of_ms, listing)| SlotListing {
            slot: SlotId(*slot),
            station: pastnet_protocol::StationId((*slot).into()),
            as_of_ms: *as_of_ms,
            listing,
        })
        .collect();
    evaluate_sensor(&cell.registry, range, &listings, &excerpts)
}

/// Evaluates with slot `i` listing the unsealed readings `listed[i]`.
fn evaluate_listed(
    cell: &TestCell,
    listed: &[Vec<TestReading>],
    excerpts: &[Excerpt],
) -> Evaluation {
    let listings: Vec<_> = (0..)
        .zip(listed)
        .map(|(slot, readings)| (slot, START_MS, create_listing(readings, &[])))
        .collect();
    evaluate_slots(cell, ALL_TIME, &listings, excerpts)
}

/// Returns the verdicts when five slots list `readings`.
fn compute_verdicts(
    cell: &TestCell,
    readings: &[TestReading],
    excerpts: &[Excerpt],
) -> Vec<Verdict> {
    list_verdicts(&evaluate_listed(
        cell,
        &vec![readings.to_vec(); 5],
        excerpts,
    ))
}

/// Returns the verdicts when five slots list `seals`.
fn compute_sealed_verdicts(cell: &TestCell, seals: &[Excerpt]) -> Vec<Verdict> {
    let listings = [0, 1, 2, 3, 4].map(|slot| (slot, START_MS, create_listing(&[], seals)));
    list_verdicts(&evaluate_slots(cell, ALL_TIME, &listings, seals))
}

fn list_verdicts(evaluation: &Evaluation) -> Vec<Verdict> {
    evaluation
        .readings
        .iter()
        .map(|reading| reading.verdict)
        .collect()
}

/// Returns reading 0 as received `delay_s` after its timestamp.
fn receive_after(delay_s: u32) -> Vec<TestReading> {
    vec![TestReading::new(0).with_received_s(START_S + delay_s)]
}

fn create_uncertified() -> Vec<TestReading> {
    vec![TestReading::new(0).with_received_s(UNCERTIFIED)]
}

/// Returns testimony for reading 0 in which station `i` states `delays_s[i]`.
fn sign_delays(cell: &TestCell, delays_s: &[u32]) -> Vec<Excerpt> {
    (0..)
        .zip(delays_s)
        .flat_map(|(station, delay_s)| cell.sign_testimony([station], &receive_after(*delay_s)))
        .collect()
}

#[test]
fn certificate_needs_q_distinct_member_slots() {
    let (cell, readings) = (&*TEST_CELL, receive_after(1));
    assert_eq!(
        compute_verdicts(cell, &readings, &cell.sign_testimony(0..5, &readings)),
        [Verified]
    );
    for stations in [
        vec![0, 1, 2, 3],
        vec![0, 1, 2, 3, 3, 3],
        vec![0, 1, 2, 3, 7, 8],
    ] {
        let evaluation = evaluate_listed(
            cell,
            &vec![readings.clone(); 5],
            &cell.sign_testimony(stations, &readings),
        );
        assert_eq!(
            (list_verdicts(&evaluation), evaluation.undelivered_slots),
            (vec![NoQuorum], [0, 1, 2, 3, 4].map(SlotId).into())
        );
    }
}

#[test]
fn uncertified_readings_are_omitted_if_refuted_or_listed_only_by_declared_stations() {
    let mut cell = TestCell::new(1);
    let genuine = receive_after(1);
    let invent = |index| {
        TestReading::new(index)
            .with_values(&[Some(pastnet_protocol::Decimal::new(999, 0))])
            .with_received_s(UNCERTIFIED)
    };
    let mut listed = vec![genuine.clone(); 5];
    listed[0].extend([invent(0), invent(1), invent(2)]);
    listed[0].sort_by_key(|reading| (reading.index, reading.payload.clone()));
    listed[1].push(invent(2));
    let testimony = cell.sign_testimony(0..5, &genuine);
    let list_omitted = |cell: &TestCell| -> Vec<(u32, bool)> {
        let readings = evaluate_listed(cell, &listed, &testimony).readings;
        let omitted = readings.iter().filter(|reading| reading.is_omitted);
        omitted
            .map(|reading| (reading.index, reading.is_certified()))
            .collect()
    };
    assert_eq!(list_omitted(&cell), [(0, false)]);
    cell.declare_stations(0..1, START_MS, None);
    assert_eq!(list_omitted(&cell), [(0, false), (1, false)]);
    cell.declare_sensor(START_MS + 3_600_000);
    assert_eq!(list_omitted(&cell), [(0, false), (1, false)]);

    let mut cell = TestCell::new(1);
    cell.declare_sensor(START_MS + 3_600_000);
    assert_eq!(list_omitted(&cell), []);
}

#[test]
fn seal_counts_without_listings_but_not_without_a_quorum_of_them() {
    let seals = [TEST_CELL.sign_seal(0..5, &receive_after(1))];
    assert_eq!(compute_verdicts(&TEST_CELL, &[], &seals), [Verified]);
    let listings = [0, 1, 2, 3, 3, 7].map(|slot| (slot, START_MS, create_listing(&[], &seals)));
    let evaluation = evaluate_slots(&TEST_CELL, ALL_TIME, &listings, &seals);
    assert_eq!(
        (evaluation.has_quorum, list_verdicts(&evaluation)),
        (false, vec![NoQuorum])
    );
}

#[test]
fn certificate_that_fewer_than_q_slots_list_is_written_back() {
    let mut listed = vec![receive_after(1); 5];
    listed[4] = create_uncertified();
    let mut excerpts = vec![TEST_CELL.sign_seal(0..5, &create_readings(1..2))];
    excerpts.extend(sign_delays(&TEST_CELL, &[1; 5]));
    let evaluation = evaluate_listed(&TEST_CELL, &listed, &excerpts);
    assert_eq!(
        (list_verdicts(&evaluation), evaluation.write_back),
        (vec![AwaitingWitnesses, Verified], vec![1, 2, 3, 4, 5])
    );
}

#[test]
fn testimony_that_notaries_refuse_completes_no_certificate() {
    let mut invalid = create_readings(0..2);
    invalid[1].payload = vec![0xff];
    for padded in [invalid, create_readings(0..4000)] {
        let mut testimony = TEST_CELL.sign_testimony(0..4, &padded[..1]);
        testimony.extend(TEST_CELL.sign_testimony([4], &padded));
        let mut listed = vec![create_uncertified(); 6];
        listed[4] = padded[..1].to_vec();
        let evaluation = evaluate_listed(&TEST_CELL, &listed, &testimony);
        assert!(evaluation.has_quorum && evaluation.unstable_readings.is_empty());
        assert_eq!(evaluation.undelivered_slots, [SlotId(4)]);
    }
}

#[test]
fn listing_that_is_not_delivered_adds_no_reading() {
    let mut listed = vec![receive_after(5); 7];
    listed[0] = receive_after(4);
    listed[1].push(TestReading::new(1));
    let evaluation = evaluate_listed(&TEST_CELL, &listed, &sign_delays(&TEST_CELL, &[5; 5]));
    assert_eq!(
        (list_verdicts(&evaluation), evaluation.undelivered_slots),
        (vec![Verified], vec![SlotId(0), SlotId(1)])
    );
}

#[test]
fn taint_starts_exactly_at_the_compromise_time() {
    let readings = [
        TestReading::at_time(0, START_MS + 999).with_received_s(START_S),
        TestReading::at_time(1, START_MS + 999),
        TestReading::at_time(2, START_MS + 1000),
    ];
    let mut cell = TEST_CELL.clone();
    let seals = [cell.sign_seal(0..5, &readings)];
    let declaration = cell.declare_sensor(START_MS + 1000);
    assert_eq!(
        compute_sealed_verdicts(&cell, &seals),
        [Verified, ReceivedAfterCompromise, AfterCompromise]
    );
    cell.withdraw_declaration(&declaration);
    assert_eq!(compute_verdicts(&cell, &[], &seals), [Verified; 3]);
}

#[test]
fn second_that_contains_the_compromise_time_is_not_timely() {
    let mut cell = TEST_CELL.clone();
    cell.declare_sensor(START_MS + 30_999);
    for (delay_s, expected) in [(29, Verified), (30, ReceivedAfterCompromise)] {
        let seals = [cell.sign_seal(0..5, &receive_after(delay_s))];
        assert_eq!(compute_sealed_verdicts(&cell, &seals), [expected]);
    }
}

#[test]
fn reading_without_a_timely_proof_is_unverifiable_whatever_testimony_is_missing() {
    let mut cell = TEST_CELL.clone();
    cell.declare_sensor(START_MS + 50_000);
    for delays_s in [
        &[90, 90, 90, 90, 90][..],
        &[1, 1, 90, 90, 90],
        &[1, 1, 90, 90, 90, 90, 90],
    ] {
        for listed in [receive_after(90), create_uncertified()] {
            let verdicts = compute_verdicts(&cell, &listed, &sign_delays(&cell, delays_s));
            assert_eq!(verdicts, [ReceivedAfterCompromise], "{delays_s:?}");
        }
    }
    assert_eq!(ReceivedAfterCompromise.name(), "unverifiable");
}

#[test]
fn timely_certificate_is_pending_until_q_slots_list_a_timely_time() {
    let mut cell = TEST_CELL.clone();
    cell.declare_sensor(START_MS + 50_000);
    let excerpts = sign_delays(&cell, &[1, 1, 1, 90, 90, 90, 90]);
    for lister_count in 0..=5 {
        let mut listed = vec![receive_after(90); 7];
        listed[..lister_count].fill(receive_after(1));
        let evaluation = evaluate_listed(&cell, &listed, &excerpts);
        let unstable =
            (evaluation.unstable_readings.first()).map(|unstable| unstable.listing_slots);
        let expected = match lister_count {
            5 => (Verified, None),
            _ => (AwaitingWitnesses, Some((1 << lister_count) - 1)),
        };
        assert_eq!((evaluation.readings[0].verdict, unstable), expected);
    }
}

/// Returns `listing_slots` and `is_new` of the first unstable reading.
fn get_instability(evaluation: &Evaluation) -> Option<(u16, bool)> {
    (evaluation.unstable_readings.first()).map(|unstable| (unstable.listing_slots, unstable.is_new))
}

#[test]
fn verified_reading_is_written_back_if_an_earlier_reader_may_have_shown_an_earlier_time() {
    let excerpts = sign_delays(&TEST_CELL, &[1, 1, 1, 40, 40, 40, 40]);
    for (delays_s, expected) in [
        (&[1, 1, 1, 1, 1][..], None),
        (&[1, 1, 1, 1, 2], Some((0b1111, false))),
        (&[1, 40, 40, 40, 40], Some((0b1, false))),
        (&[1, 1, 40, 40, 40, 40, 40], None),
        (&[1, 1, 1, 40, 40, 40, 40], Some((0b111, false))),
    ] {
        let listed = Vec::from_iter(delays_s.iter().copied().map(receive_after));
        let evaluation = evaluate_listed(&TEST_CELL, &listed, &excerpts);
        assert_eq!(
            (list_verdicts(&evaluation), get_instability(&evaluation)),
            (vec![Verified], expected),
            "{delays_s:?}"
        );
    }
}

#[test]
fn unlisted_certificate_is_new_only_if_the_reading_has_no_verdict_without_it() {
    let mut cell = TEST_CELL.clone();
    cell.declare_sensor(START_MS + 50_000);
    let excerpts = sign_delays(&cell, &[1, 1, 1, 90, 90, 90, 90]);
    for (listed, is_new) in [(create_uncertified(), true), (receive_after(90), false)] {
        let evaluation = evaluate_listed(&cell, &vec![listed; 5], &excerpts);
        assert_eq!(get_instability(&evaluation), Some((0, is_new)));
    }
    let retention_ms = TEST_CELL.registry.parameters().witness_retention_ms;
    let mut cell = TEST_CELL.clone();
    cell.evolve_keys(START_MS + retention_ms - 1000);
    let excerpts = sign_delays(&cell, &[(retention_ms / 1000) as u32 - 1; 5]);
    for (age_ms, is_new) in [(retention_ms, true), (retention_ms + 1, false)] {
        let listing = create_listing(&create_uncertified(), &[]);
        let listings = [0, 1, 2, 3, 4].map(|slot| (slot, START_MS + age_ms, listing.clone()));
        let evaluation = evaluate_slots(&cell, ALL_TIME, &listings, &excerpts);
        assert_eq!(get_instability(&evaluation), Some((0, is_new)));
    }
}

#[test]
fn facts_lack_an_untimely_certificate_until_q_slots_list_it() {
    let mut cell = TEST_CELL.clone();
    cell.declare_sensor(START_MS + 50_000);
    let verifier = &mut SignatureVerifier::default();
    let results = verify_excerpts(&cell.registry, verifier, sign_delays(&cell, &[90; 5]));
    let excerpts = Vec::from_iter(results.iter().map(|result| result.as_ref().unwrap().into()));
    let mut forked = create_uncertified();
    forked.push(forked[0].clone().with_values(&[None]));
    forked.sort_by_key(|reading| reading.payload.clone());
    let [certified, uncertified] =
        [receive_after(90), forked].map(|readings| create_listing(&readings, &[]));
    for (lister_count, mut expected) in [
        (4, [AwaitingWitnesses; 2]),
        (5, [ReceivedAfterCompromise, Conflict]),
    ] {
        let listings = Vec::from_iter((0..6).map(|slot| SlotListing {
            slot: SlotId(slot),
            station: pastnet_protocol::StationId(slot.into()),
            as_of_ms: START_MS,
            listing: if slot < lister_count {
                &certified
            } else {
                &uncertified
            },
        }));
        let evaluation = evaluate_sensor_with_facts(&cell.registry, ALL_TIME, &listings, &excerpts);
        let mut verdicts = list_verdicts(&evaluation);
        verdicts.sort();
        expected.sort();
        assert_eq!(verdicts, expected);
        assert_eq!(
            get_instability(&evaluation),
            (lister_count < 5).then_some((0b1111, false))
        );
    }
}

#[test]
fn listing_reports_a_refutation_from_outside_a_narrower_range() {
    let range = SensorRange {
        sensor: SENSOR,
        from_ms: START_MS,
        to_ms: START_MS + 1,
    };
    for (index, timestamp_ms, listed_s, expected) in [
        (4, START_MS - 1, START_S, false),
        (6, START_MS - 1, START_S, true),
        (6, START_MS - 1, UNCERTIFIED, false),
        (4, START_MS + 1, START_S, true),
        (6, START_MS + 1, START_S, false),
    ] {
        let mut readings = [
            TestReading::at_time(5, START_MS).with_received_s(UNCERTIFIED),
            TestReading::at_time(index, timestamp_ms).with_received_s(listed_s),
        ];
        readings.sort_by_key(|reading| reading.index);
        let listing = create_listing(&readings, &[]);
        assert_eq!(
            listing.as_listing_ref().has_outer_refutation(range),
            expected
        );
    }
}

#[test]
fn listing_is_not_enclosed_by_a_certificate_that_shares_its_timestamp_with_an_outer_index() {
    let range = SensorRange {
        sensor: SENSOR,
        from_ms: START_MS,
        to_ms: START_MS + 1,
    };
    for (listed_times, expected) in [
        ([START_S, UNCERTIFIED, START_S], true),
        ([UNCERTIFIED, START_S, START_S], false),
        ([START_S, START_S, UNCERTIFIED], false),
    ] {
        let readings = Vec::from_iter((0..).zip(listed_times).map(|(index, listed_s)| {
            TestReading::at_time(index, START_MS).with_received_s(listed_s)
        }));
        assert_eq!(create_listing(&readings, &[]).is_enclosed(range), expected);
    }
}

#[test]
fn received_at_is_a_time_that_q_slots_list_and_survives_any_later_compromise_time() {
    let mut cell = TEST_CELL.clone();
    let mut excerpts = sign_delays(&cell, &[1, 1, 1, 40, 40, 90, 90]);
    excerpts.push(cell.sign_seal(0..5, &receive_after(90)));
    for (delays_s, expected_s) in [
        ([1, 1, 1, 1, 1], 1),
        ([1, 1, 1, 1, 40], 40),
        ([1, 1, 1, 1, 95], 90),
    ] {
        let listed = delays_s.map(receive_after);
        let reading = evaluate_listed(&cell, &listed, &excerpts)
            .readings
            .remove(0);
        assert_eq!(
            (reading.verdict, reading.received_at_s),
            (Verified, Some(START_S + expected_s))
        );
        cell.declare_sensor(START_MS + u64::from(expected_s + 1) * 1000);
        assert_eq!(
            list_verdicts(&evaluate_listed(&cell, &listed, &excerpts)),
            [Verified]
        );
        cell = TEST_CELL.clone();
    }
}

#[test]
fn listing_of_a_later_time_than_any_certificate_has_does_not_count() {
    let testimony = sign_delays(&TEST_CELL, &[900, 900, 1, 1, 1, 1, 30]);
    for (delay_s, expected) in [(40, vec![]), (41, vec![0])] {
        let mut listed = vec![receive_after(1); 5];
        listed[0] = receive_after(delay_s);
        assert_eq!(
            evaluate_listed(&TEST_CELL, &listed, &testimony).undelivered_slots,
            Vec::from_iter(expected.into_iter().map(SlotId))
        );
    }
}

#[test]
fn testimony_proves_no_receipt_more_than_an_hour_before_its_key_period() {
    let mut cell = TEST_CELL.clone();
    cell.declare_sensor(START_MS + 50_000);
    let mut testimony = cell.sign_testimony(3..7, &receive_after(90));
    cell.evolve_keys(NEXT_PERIOD_MS);
    let recent = [testimony.clone(), sign_delays(&cell, &[1; 3])].concat();
    cell.evolve_keys(NEXT_PERIOD_MS + KEY_PERIOD_MS);
    testimony.extend(sign_delays(&cell, &[1; 3]));
    assert_eq!(
        compute_verdicts(&cell, &receive_after(1), &testimony),
        [Verified]
    );
    cell.migrate_registry(&[]);
    assert_eq!(
        compute_verdicts(&cell, &receive_after(1), &recent),
        [Verified]
    );
    assert_eq!(
        compute_verdicts(&cell, &receive_after(90), &testimony),
        [ReceivedAfterCompromise]
    );
}

#[test]
fn testimony_of_q_slots_proves_its_time_in_any_key_period() {
    let mut cell = TEST_CELL.clone();
    cell.declare_sensor(START_MS + 50_000);
    cell.migrate_registry(&[]);
    cell.evolve_keys(NEXT_PERIOD_MS + 2 * KEY_PERIOD_MS);
    let bound = receive_after(2 * (KEY_PERIOD_MS / 1000) as u32);
    let testimony = sign_delays(&cell, &[1, 1, 1, 1, 20_000]);
    assert_eq!(
        compute_verdicts(&cell, &bound, &testimony),
        [ReceivedAfterCompromise]
    );
    let testimony = sign_delays(&cell, &[1, 1, 1, 1, 20_000, 2]);
    assert_eq!(
        compute_verdicts(&cell, &receive_after(2), &testimony),
        [Verified]
    );
    let listed = vec![receive_after(1); 5];
    assert!(!evaluate_listed(&cell, &listed, &testimony).has_quorum);
}

#[test]
fn facts_give_the_verdict_under_later_records() {
    let mut cell = TEST_CELL.clone();
    let testimony = sign_delays(&cell, &[1; 5]);
    cell.evolve_keys(NEXT_PERIOD_MS);
    let seals = [cell.sign_seal(0..5, &receive_after(90))];
    let collect_facts = |excerpts: &[Excerpt]| {
        let results = verify_excerpts(
            &cell.registry,
            &mut SignatureVerifier::default(),
            excerpts.to_vec(),
        );
        let excerpts = Vec::from_iter(results.iter().map(|result| result.as_ref().unwrap()));
        let mut evaluation = evaluate_sensor_with_facts(
            &cell.registry,
            ALL_TIME,
            &[],
            &Vec::from_iter(excerpts.iter().map(|excerpt| (*excerpt).into())),
        );
        *evaluation.readings.remove(0).facts.unwrap()
    };
    let (sealed, certified) = (collect_facts(&seals), collect_facts(&testimony));
    let combined = collect_facts(&[&seals[..], &testimony].concat());
    let list_fact_verdicts = |cell: &TestCell| {
        let context = VerdictContext::new(&cell.registry, SENSOR, START_MS);
        [&sealed, &certified, &combined].map(|facts| context.evaluate(facts).verdict)
    };
    assert_eq!(
        list_fact_verdicts(&cell),
        [Verified, AwaitingWitnesses, Verified]
    );
    cell.declare_stations(0..3, NEXT_PERIOD_MS, None);
    assert_eq!(
        list_fact_verdicts(&cell),
        [NotariesCompromised, AwaitingWitnesses, Verified]
    );
    cell.declare_sensor(START_MS + 50_000);
    assert_eq!(
        list_fact_verdicts(&cell),
        [
            ReceivedAfterCompromise,
            AwaitingWitnesses,
            AwaitingWitnesses
        ]
    );
}

#[test]
fn declared_testimony_does_not_lower_the_time_that_its_station_signed_before() {
    let mut cell = TEST_CELL.clone();
    let mut testimony = sign_delays(&cell, &[90; 7]);
    cell.evolve_keys(NEXT_PERIOD_MS);
    cell.declare_stations(0..3, NEXT_PERIOD_MS, None);
    testimony.extend(sign_delays(&cell, &[70; 3]));
    let readings = evaluate_listed(&cell, &vec![receive_after(90); 5], &testimony).readings;
    assert_eq!(readings[0].received_at_s, Some(START_S + 90));
}

#[test]
fn conflict_with_a_reading_outside_the_range_needs_and_uses_its_proof() {
    let (cell, genuine) = (&*TEST_CELL, receive_after(1));
    let fork = TestReading::at_time(0, START_MS + 60_000);
    let range = SensorRange {
        from_ms: fork.timestamp_ms,
        ..ALL_TIME
    };
    for (marker, is_omitted) in [(UNCERTIFIED, true), (read::FORKED, false)] {
        let listed = [genuine[0].clone(), fork.clone().with_received_s(marker)];
        let listings = [0, 1, 2, 3, 4].map(|slot| (slot, START_MS, create_listing(&listed, &[])));
        assert!(!evaluate_slots(cell, range, &listings, &[]).has_quorum);
        let testimony = cell.sign_testimony(0..5, &genuine);
        let evaluation = evaluate_slots(cell, range, &listings, &testimony);
        assert_eq!(
            (
                list_verdicts(&evaluation),
                evaluation.readings[0].is_omitted
            ),
            (vec![Conflict], is_omitted)
        );
    }
}

#[test]
fn delivery_limit_applies_only_to_readings_received_after_the_cell_stored_it() {
    let mut cell = TEST_CELL.clone();
    let list_delay_verdicts = |cell: &TestCell| {
        [60, 61, 99, 100, 199, 200, 301].map(|delay_s| {
            compute_sealed_verdicts(cell, &[cell.sign_seal(0..5, &receive_after(delay_s))])[0]
        })
    };
    let create_limit = |max_delay_ms| RecordBody::DeliveryLimit(DeliveryLimit::new(max_delay_ms));
    let limit = cell.add_root_record(create_limit(60_000));
    assert_eq!(list_delay_verdicts(&cell), [Verified; 7]);
    cell.activate_record(&limit, START_MS + 100_000);
    assert_eq!(
        list_delay_verdicts(&cell),
        [Verified, Verified, Verified, Late, Late, Late, Late]
    );
    let limit = cell.add_root_record(create_limit(300_000));
    cell.activate_record(&limit, START_MS + 200_000);
    assert_eq!(
        list_delay_verdicts(&cell),
        [Verified, Verified, Verified, Late, Late, Verified, Late]
    );
}

#[test]
fn earlier_testimony_makes_no_verified_reading_late_under_a_raised_limit() {
    // The reading is overdue from 60 s on.
    for (raised_ms, expected) in [(60_000, Verified), (100_000, Late)] {
        let mut cell = TEST_CELL.clone();
        let limit = cell.add_root_record(RecordBody::DeliveryLimit(DeliveryLimit::new(60_000)));
        cell.activate_record(&limit, START_MS);
        let limit = cell.add_root_record(RecordBody::DeliveryLimit(DeliveryLimit {
            max_delay_ms: 300_000,
            keeps_overdue: true,
        }));
        cell.activate_record(&limit, START_MS + raised_ms);
        let delays_s = [90, 90, 110, 110, 110, 90];
        for signer_count in [5, 6] {
            let testimony = sign_delays(&cell, &delays_s[..signer_count]);
            assert_eq!(
                compute_verdicts(&cell, &receive_after(110), &testimony),
                [expected]
            );
        }
    }
}

#[test]
fn reading_is_retired_if_dated_after_the_end_and_received_after_the_cell_stored_it() {
    let mut cell = TEST_CELL.clone();
    let readings =
        [(0, 9_999, 200), (1, 10_000, 99), (2, 10_000, 100)].map(|(index, age_ms, delay_s)| {
            TestReading::at_time(index, START_MS + age_ms).with_received_s(START_S + delay_s)
        });
    let seals = [cell.sign_seal(0..5, &readings)];
    let end = cell.add_operator_record(RecordBody::EndOfService(EndOfService {
        device: Device::Sensor(SENSOR),
        at_ms: START_MS + 10_000,
        reason: "replaced".to_owned(),
    }));
    cell.activate_record(&end, START_MS + 100_000);
    assert_eq!(
        compute_sealed_verdicts(&cell, &seals),
        [Verified, Verified, Retired]
    );
    cell.withdraw_declaration(&end);
    assert_eq!(compute_sealed_verdicts(&cell, &seals), [Verified; 3]);
}

#[test]
fn certificate_counts_after_the_retention() {
    let (cell, readings) = (&*TEST_CELL, receive_after(1));
    let as_of_ms = START_MS + Parameters::default().witness_retention_ms + 1;
    let testimony = cell.sign_testimony(0..5, &readings);
    for (lister_count, excerpts, expected) in [
        (0, &testimony[..4], Expired),
        (1, &testimony[..], AwaitingWitnesses),
        (5, &testimony[..], Verified),
    ] {
        let create_entry = |slot| match slot < lister_count {
            true => (slot, as_of_ms, create_listing(&readings, &[])),
            false => (slot, as_of_ms, create_listing(&create_uncertified(), &[])),
        };
        let listings = Vec::from_iter((0..7).map(create_entry));
        assert_eq!(
            list_verdicts(&evaluate_slots(cell, ALL_TIME, &listings, excerpts)),
            [expected]
        );
    }
}

#[test]
fn k_captured_notaries_cannot_backdate_a_receipt() {
    let mut cell = TEST_CELL.clone();
    cell.declare_sensor(START_MS + 50_000);
    let excerpts = sign_delays(&cell, &[0, 0, 90, 91, 92, 93, 94]);
    assert_eq!(
        compute_verdicts(&cell, &receive_after(90), &excerpts),
        [ReceivedAfterCompromise]
    );
}

#[test]
fn declared_notaries_cannot_backdate_a_receipt() {
    let mut cell = TEST_CELL.clone();
    cell.declare_sensor(START_MS + 50_000);
    cell.declare_stations(0..4, START_MS, None);
    let testimony = sign_delays(&cell, &[0, 0, 0, 0, 90, 91, 92]);
    assert_eq!(
        compute_verdicts(&cell, &receive_after(0), &testimony),
        [ReceivedAfterCompromise]
    );
    let seals = [
        cell.sign_seal(0..5, &receive_after(0)),
        cell.sign_seal(2..7, &receive_after(90)),
    ];
    assert_eq!(
        compute_sealed_verdicts(&cell, &seals),
        [ReceivedAfterCompromise]
    );
}

#[test]
fn earlier_certificate_overrides_a_late_seal_once_q_slots_list_it() {
    let mut cell = TEST_CELL.clone();
    cell.declare_sensor(START_MS + 50_000);
    let mut excerpts = sign_delays(&cell, &[1, 1, 1, 90, 90]);
    excerpts.push(cell.sign_seal(0..5, &receive_after(90)));
    let mut listed = vec![receive_after(1); 5];
    assert_eq!(
        list_verdicts(&evaluate_listed(&cell, &listed, &excerpts)),
        [Verified]
    );
    for last_listing in [receive_after(90), Vec::new()] {
        listed[4] = last_listing;
        let evaluation = evaluate_listed(&cell, &listed, &excerpts);
        assert_eq!(
            (list_verdicts(&evaluation), evaluation.write_back.len()),
            (vec![AwaitingWitnesses], 5)
        );
    }
}

#[test]
fn declaring_stations_affects_only_the_exposed_key_periods() {
    let mut cell = TEST_CELL.clone();
    let earlier_seal = cell.sign_seal(0..5, &create_readings(0..1));
    cell.evolve_keys(NEXT_PERIOD_MS);
    let seals = [earlier_seal, cell.sign_seal(0..5, &create_readings(1..2))];
    cell.declare_stations(0..2, NEXT_PERIOD_MS + 1, None);
    assert_eq!(compute_verdicts(&cell, &[], &seals), [Verified, Verified]);
    cell.declare_stations(2..7, NEXT_PERIOD_MS + 1, None);
    assert_eq!(
        compute_verdicts(&cell, &[], &seals),
        [Verified, NotariesCompromised]
    );
    cell.declare_stations(0..3, NEXT_PERIOD_MS + 1, Some(get_key_period(START_MS)));
    assert_eq!(
        compute_verdicts(&cell, &[], &seals),
        [NotariesCompromised; 2]
    );
}

#[test]
fn signature_counts_only_within_the_retention() {
    let mut cell = TEST_CELL.clone();
    let signing_time_ms = NEXT_PERIOD_MS + Parameters::default().witness_retention_ms;
    cell.evolve_keys(signing_time_ms);
    let readings = [
        TestReading::at_time(0, NEXT_PERIOD_MS - 1),
        TestReading::at_time(1, NEXT_PERIOD_MS),
    ];
    let seals = [cell.sign_seal(0..7, &readings)];
    let evaluate_at = |as_of_times: [u64; 6]| {
        let listings: Vec<_> = (0..)
            .zip(as_of_times)
            .map(|(slot, as_of_ms)| (slot, as_of_ms, create_listing(&[], &seals)))
            .collect();
        list_verdicts(&evaluate_slots(&cell, ALL_TIME, &listings, &seals))
    };
    assert_eq!(evaluate_at([signing_time_ms; 6]), [Expired, Verified]);
    assert_eq!(
        evaluate_at([START_MS, START_MS, START_MS, START_MS, u64::MAX, u64::MAX]),
        [AwaitingWitnesses, Verified]
    );
}

#[test]
fn retired_keys_verify_only_erased_periods_and_listed_roots() {
    let mut cell = TEST_CELL.clone();
    let erased = cell.sign_seal(0..5, &create_readings(0..1));
    cell.evolve_keys(NEXT_PERIOD_MS);
    let (listed, unlisted) = (
        cell.sign_seal(0..5, &create_readings(1..2)),
        cell.sign_seal(0..5, &create_readings(2..3)),
    );
    // The station died long before its retirement, so its last key was never erased.
    cell.replace_station(0, 7, NEXT_PERIOD_MS + 100 * KEY_PERIOD_MS, &[&listed]);
    assert_eq!(
        compute_verdicts(&cell, &[], &[erased, listed, unlisted]),
        [Verified, Verified]
    );
}

#[test]
fn slot_counts_once_and_only_within_each_tenure() {
    let mut cell = TEST_CELL.clone();
    let readings = create_readings(0..2);
    let testimony = cell.sign_testimony([0, 7, 1, 2, 3, 4], &readings);
    cell.replace_station(0, 7, readings[1].timestamp_ms, &[&testimony[0]]);
    let list_certified = |excerpts: &[Excerpt]| {
        Vec::from_iter(
            evaluate_listed(&cell, &[], excerpts)
                .readings
                .iter()
                .map(|reading| reading.index),
        )
    };
    assert_eq!(list_certified(&testimony), [0, 1]);
    assert_eq!(list_certified(&testimony[1..]), [1]);
    assert_eq!(
        list_certified(&[&testimony[..1], &testimony[2..]].concat()),
        [0]
    );
    assert_eq!(list_certified(&testimony[..5]), [0_u32; 0]);
    assert_eq!(
        list_certified(&[cell.sign_seal([0, 7, 1, 2, 3], &readings)]),
        [0_u32; 0]
    );
}

#[test]
fn witness_mismatch_needs_an_honest_report() {
    let mut listed = vec![create_uncertified(); 5];
    for (slot, expected) in [AwaitingWitnesses, AwaitingWitnesses, WitnessMismatch]
        .into_iter()
        .enumerate()
    {
        listed[slot][0].received_s = WITNESS_MISMATCH;
        assert_eq!(
            list_verdicts(&evaluate_listed(&TEST_CELL, &listed, &[])),
            [expected]
        );
    }
}

#[test]
fn range_includes_its_start_and_excludes_its_end() {
    let readings = create_readings(0..4);
    let range = SensorRange {
        sensor: SENSOR,
        from_ms: readings[1].timestamp_ms,
        to_ms: readings[3].timestamp_ms,
    };
    let evaluation = evaluate_slots(
        &TEST_CELL,
        range,
        &[],
        &[TEST_CELL.sign_seal(0..5, &readings)],
    );
    assert_eq!(
        Vec::from_iter(evaluation.readings.iter().map(|reading| reading.index)),
        [1, 2]
    );
}

/// Returns the `received_s` that an honest station lists if it holds the testimony `delays_s`.
fn compute_listed(mut delays_s: Vec<u32>) -> Vec<TestReading> {
    delays_s.sort_unstable();
    if delays_s.len() >= 5 {
        receive_after(delays_s[2])
    } else {
        create_uncertified()
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(300))]

    /// Even if the whole cell seals forks, exactly the readings without a contradiction verify.
    #[test]
    fn verified_readings_are_strictly_ordered(keys in btree_set((0..6_u32, 0..6_u64), 0..6)) {
        let readings: Vec<_> = keys.iter().map(|(index, offset_ms)| TestReading::at_time(*index, START_MS + offset_ms)).collect();
        let seals: Vec<_> = readings.chunks(1).map(|reading| TEST_CELL.sign_seal(0..5, reading)).collect();
        let expected = keys.iter().map(|own| {
            let contradicts = |other: &(u32, u64)| other != own && (other.0 == own.0 || own.min(other).1 > own.max(other).1);
            if keys.iter().any(contradicts) { Conflict } else { Verified }
        });
        prop_assert_eq!(compute_verdicts(&TEST_CELL, &[], &seals), expected.collect::<Vec<_>>());
    }

    /// Stations 0 and 1 are captured. They sign and list anything, and two honest stations have
    /// vouched for the forgery too, as they may for one branch of a fork.
    #[test]
    fn forgery_below_a_quorum_never_verifies(
        seal_signers in vec(vec(prop::sample::select(vec![0, 1, 7, 8]), 1..8), 0..3),
        testimony_signers in vec(prop::sample::select(vec![0, 1, 2, 3, 7, 8]), 0..12),
        hostile_received_s in prop::sample::select(vec![UNCERTIFIED, WITNESS_MISMATCH, 2, START_S]),
    ) {
        let (cell, genuine) = (&*TEST_CELL, receive_after(1));
        let forged = [TestReading::new(0).with_values(&[None]), TestReading::new(1)];
        let mut excerpts = cell.sign_testimony(2..7, &genuine);
        excerpts.extend(cell.sign_testimony(testimony_signers, &forged));
        excerpts.extend(seal_signers.into_iter().map(|signers| cell.sign_seal(signers, &forged)));
        let mut listed = vec![genuine.clone(); 7];
        listed[..2].fill(forged.map(|reading| reading.with_received_s(hostile_received_s)).to_vec());
        let evaluation = evaluate_listed(cell, &listed, &excerpts);
        let verified = evaluation.readings.iter().filter(|reading| reading.verdict == Verified);
        prop_assert_eq!(Vec::from_iter(verified.map(|reading| reading.payload.to_vec())), [genuine[0].payload.clone()]);
    }

    /// Stations hold different subsets of the testimony. Stations 0 and 1 are captured: they show
    /// everything to the first reader and nothing to the second.
    #[test]
    fn reading_that_one_quorum_verifies_is_verified_or_written_back_by_another(
        delays_s in vec(prop::sample::select(vec![1, 90]), 7),
        holdings in vec(subsequence(Vec::from_iter(0..7_usize), 4..=7), 7),
        quorums in vec(subsequence(Vec::from_iter(0..7_u8), 5), 2),
    ) {
        let mut cell = TEST_CELL.clone();
        cell.declare_sensor(START_MS + 50_000);
        let testimony = sign_delays(&cell, &delays_s);
        let read = |slots: &[u8], captured_holding: Vec<usize>| {
            let (mut listings, mut excerpts) = (Vec::new(), Vec::new());
            for &slot in slots {
                let held = if slot < 2 { &captured_holding } else { &holdings[usize::from(slot)] };
                let listed = compute_listed(held.iter().map(|signer| delays_s[*signer]).collect());
                listings.push((slot, START_MS, create_listing(&listed, &[])));
                excerpts.extend(held.iter().filter(|_| held.len() >= 5).map(|signer| testimony[*signer].clone()));
            }
            evaluate_slots(&cell, ALL_TIME, &listings, &excerpts)
        };
        let (first, second) = (read(&quorums[0], Vec::from_iter(0..7)), read(&quorums[1], Vec::new()));
        prop_assert!(first.has_quorum && second.has_quorum);
        if list_verdicts(&first) == [Verified] {
            prop_assert!(delays_s[2..].contains(&1), "an honest station received it in time");
            prop_assert!(list_verdicts(&second) == [Verified] || !second.write_back.is_empty(), "{second:?}");
        }
    }
}

/// Returns a cell whose limit is raised at 100 s, for a reading that is overdue from 60 s on.
fn create_cell_with_raised_limit(keeps_overdue: bool) -> TestCell {
    let mut cell = TEST_CELL.clone();
    let limit = cell.add_root_record(RecordBody::DeliveryLimit(DeliveryLimit::new(60_000)));
    cell.activate_record(&limit, START_MS);
    let limit = cell.add_root_record(RecordBody::DeliveryLimit(DeliveryLimit {
        max_delay_ms: 300_000,
        keeps_overdue,
    }));
    cell.activate_record(&limit, START_MS + 100_000);
    cell
}

#[test]
fn timely_seal_keeps_its_verdict_beside_an_overdue_proof() {
    for declared_count in [0, 3] {
        let mut cell = create_cell_with_raised_limit(false);
        let seals = [110, 90].map(|delay_s| cell.sign_seal(0..7, &receive_after(delay_s)));
        let mut excerpts = sign_delays(&cell, &[90, 90, 110, 110, 110, 90]);
        excerpts.push(seals[0].clone());
        cell.declare_stations(0..declared_count, START_MS, None);
        let listing = create_listing(&receive_after(90), &seals[..1]);
        let listings = [0, 1, 2, 3, 4].map(|slot| (slot, START_MS, listing.clone()));
        let reading = &evaluate_slots(&cell, ALL_TIME, &listings, &excerpts).readings[0];
        assert_eq!(
            (reading.verdict, reading.received_at_s),
            (Verified, Some(START_S + 110))
        );
        assert_eq!(compute_sealed_verdicts(&cell, &seals), [Verified]);
    }
}

#[test]
fn timely_seal_needs_k_plus_one_listings_to_replace_an_overdue_proof() {
    for (keeps_overdue, listing_count, expected) in
        [(false, 2, Late), (false, 3, Verified), (true, 5, Late)]
    {
        let cell = create_cell_with_raised_limit(keeps_overdue);
        let seals = [90, 110].map(|delay_s| cell.sign_seal(0..5, &receive_after(delay_s)));
        let listings = [0, 1, 2, 3, 4].map(|slot| {
            let listed = &seals[..1 + usize::from(slot < listing_count)];
            (slot, START_MS, create_listing(&[], listed))
        });
        let evaluation = evaluate_slots(&cell, ALL_TIME, &listings, &seals);
        assert_eq!(
            list_verdicts(&evaluation),
            [expected],
            "{listing_count} listings"
        );
    }
}

/// The reading is unsealed. Its first certificate states 110 s, and a sixth testimony lowers that to 90 s.
fn assert_earlier_testimony_keeps_the_verdict(keeps_overdue: bool) {
    let cell = create_cell_with_raised_limit(keeps_overdue);
    let testimony = sign_delays(&cell, &[90, 90, 110, 110, 110, 90]);
    let first = compute_verdicts(&cell, &receive_after(110), &testimony[..5]);
    let second = compute_verdicts(&cell, &receive_after(90), &testimony);
    assert!(
        first != [Verified] || second != [Late],
        "a verified reading became late"
    );
}

#[test]
fn earlier_testimony_keeps_the_verdict_under_a_limit_with_keeps_overdue() {
    assert_earlier_testimony_keeps_the_verdict(true);
}

/// An expected failure: only a seal preserves the timely proof.
#[test]
#[should_panic(expected = "a verified reading became late")]
fn earlier_testimony_keeps_the_verdict_under_a_limit_without_keeps_overdue() {
    assert_earlier_testimony_keeps_the_verdict(false);
}

/// The cell stores a limit of 60 s that is dated `issued_at_ms`, and 10 s later one of 300 s.
fn assert_last_stored_limit_applies(issued_at_ms: u64) {
    // An earlier release can have attested the first limit.
    for is_first_of_version_3 in [false, true] {
        let mut cell = TEST_CELL.clone();
        let fingerprint = cell.registry.fingerprint();
        for (max_delay_ms, issued_at_ms, stored_ms) in [
            (60_000, issued_at_ms, START_MS + 1000),
            (300_000, START_MS + 10_000, START_MS + 11_000),
        ] {
            let body = RecordBody::DeliveryLimit(DeliveryLimit::new(max_delay_ms));
            let limit = (cell.root_key.sign_record(&fingerprint, issued_at_ms, body)).unwrap();
            cell.registry.insert_all(vec![limit.clone()]).unwrap();
            let attestation = match is_first_of_version_3 && max_delay_ms == 60_000 {
                true => cell.sign_attestation(0..5, &limit, stored_ms),
                false => cell.sign_both_rounds(&limit, stored_ms),
            };
            cell.registry.insert_all(vec![attestation]).unwrap();
        }
        let reading = TestReading::at_time(0, START_MS + 2_000_000).with_received_s(START_S + 2100);
        assert_eq!(
            compute_sealed_verdicts(&cell, &[cell.sign_seal(0..5, &[reading])]),
            [Verified],
            "the limit of 60 s applies"
        );
    }
}

#[test]
fn delivery_limit_replaces_an_earlier_one() {
    assert_last_stored_limit_applies(START_MS);
}

#[test]
fn delivery_limit_replaces_an_earlier_one_with_a_future_date() {
    assert_last_stored_limit_applies(START_MS + 1_000_000);
}

/// Returns a cell in which stations 7 and 8 have inherited the secrets of 5 and 6, for the readings 10 to 29.
fn create_inheriting_cell() -> TestCell {
    let mut cell = TEST_CELL.clone();
    let get_timestamp_ms = |index| TestReading::new(index).timestamp_ms;
    for slot in [5, 6] {
        let change = SlotChange {
            inheritance: Some(Inheritance {
                from_ms: get_timestamp_ms(10),
                until_ms: get_timestamp_ms(30),
                delay_ms: 60_000,
            }),
            ..cell.create_change(slot, u16::from(slot) + 2, get_timestamp_ms(20), &[])
        };
        cell.add_root_record(RecordBody::Replacement(Replacement {
            cell: CELL,
            change,
            reason: "burned".to_owned(),
        }));
    }
    cell
}

fn create_delayed_reading(index: u32, delay_s: u32) -> TestReading {
    let reading = TestReading::new(index);
    let received_s = (reading.timestamp_ms / 1000) as u32 + delay_s;
    reading.with_received_s(received_s)
}

#[test]
fn successors_testimony_counts_from_the_start_of_its_inherited_range() {
    let cell = create_inheriting_cell();
    let readings = [9, 10].map(|index| create_delayed_reading(index, 60));
    let testimony = cell.sign_testimony([0, 1, 2, 7, 8], &readings);
    let listed = [
        readings[0].clone().with_received_s(UNCERTIFIED),
        readings[1].clone(),
    ];
    let verdicts = compute_verdicts(&cell, &listed, &testimony);
    assert_eq!(verdicts, [AwaitingWitnesses, Verified]);
}

#[test]
fn declared_predecessor_distrusts_only_what_can_rest_on_its_secret() {
    // The index, the delay of the receipt, the declared present members, the predecessors' capture.
    for (index, delay_s, members, captured_ms, expected) in [
        (25, 60, 0..1, START_MS, NotariesCompromised),
        (25, 59, 0..1, START_MS, Verified),
        (30, 60, 0..1, START_MS, Verified),
        (25, 60, 0..1, NEXT_PERIOD_MS, Verified),
        (25, 60, 0..0, START_MS, Verified),
        // More than `k` captured holders can give a seal a prompt time.
        (15, 1, 0..1, START_MS, NotariesCompromised),
    ] {
        let mut cell = create_inheriting_cell();
        cell.declare_stations(members, START_MS, None);
        cell.declare_stations(5..7, captured_ms, Some(0));
        let (signers, readings) = ([0, 1, 2, 7, 8], [create_delayed_reading(index, delay_s)]);
        let testimony = cell.sign_testimony(signers, &readings);
        let seals = [cell.sign_seal(signers, &readings)];
        let context = format!("index {index}, delay_s {delay_s}, captured_ms {captured_ms}");
        assert_eq!(
            compute_verdicts(&cell, &readings, &testimony),
            [expected],
            "{context}"
        );
        assert_eq!(
            compute_sealed_verdicts(&cell, &seals),
            [expected],
            "{context}"
        );
    }
}

#[test]
fn nothing_is_inherited_from_a_declared_station() {
    let mut cell = create_inheriting_cell();
    let list_generations = |cell: &TestCell| {
        let tenure = cell
            .registry
            .get_tenure(CELL, pastnet_protocol::StationId(7));
        let secrets = cell.registry.list_inherited_secrets(CELL, tenure.unwrap());
        Vec::from_iter(secrets.iter().map(|secret| secret.tenure.generation))
    };
    assert_eq!(list_generations(&cell), [0]);
    cell.declare_stations(5..6, START_MS, None);
    assert!(list_generations(&cell).is_empty());
}

#[test]
fn unknown_clock_is_verified_only_once_q_slots_list_a_narrow_interval() {
    use pastnet_protocol::{ClockError, Payload};
    let receive_after = |delay_s| TestReading {
        payload: Payload::encode(ClockError::UNKNOWN, 0, &[None])
            .unwrap()
            .to_vec(),
        ..create_delayed_reading(0, delay_s)
    };
    let ([narrow, wide], cell) = (
        [2089, 2090].map(|delay_s| [receive_after(delay_s)]),
        &*TEST_CELL,
    );
    let wide_testimony = cell.sign_testimony(0..5, &wide);
    assert_eq!(
        compute_verdicts(cell, &wide, &wide_testimony),
        [ClockUnknown]
    );
    let testimony = [wide_testimony, cell.sign_testimony(4..7, &narrow)].concat();
    let evaluation = evaluate_listed(cell, &vec![wide.to_vec(); 5], &testimony);
    assert_eq!(list_verdicts(&evaluation), [AwaitingWitnesses]);
    assert!(!evaluation.write_back.is_empty());
    let reading = &evaluate_listed(cell, &vec![narrow.to_vec(); 5], &testimony).readings[0];
    assert_eq!(
        (reading.verdict, reading.get_clock_error_ms()),
        (Verified, Some(2_100_000))
    );
}
