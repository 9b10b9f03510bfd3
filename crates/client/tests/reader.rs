//! The quorum reader against failing and lying stations. Times are virtual.

mod mock;

use mock::{Behavior, FAULTY_BEHAVIORS, LATENCY_MS, MockCell, READINGS_PER_SEAL, ReadResult};
use pastnet_client::{ClientError, Operation, Query, ReaderOptions, VerdictChanges};
use pastnet_evidence::test_support::{CELL, SENSOR, START_MS, TestReading, create_readings};
use pastnet_evidence::{
    Device, EndOfService, Record, RecordBody, Revocation, SeriesEffect, SeriesEntry, SeriesRecord,
    StatementKind, UNCERTIFIED, Verdict,
};
use pastnet_protocol::{SensorId, StationId};

const SEAL_COUNT: u32 = 10;
const READING_COUNT: u32 = SEAL_COUNT * READINGS_PER_SEAL + 10;

/// Asserts that `result` holds every reading once, in order, tainted from `tainted_index` on.
#[track_caller]
fn assert_complete(result: &ReadResult, tainted_index: u32, context: &str) {
    assert_eq!(result.error, None, "{context}");
    let get_verdict = |index| {
        if index < tainted_index {
            Verdict::Verified
        } else {
            Verdict::AfterCompromise
        }
    };
    let expected = (0..READING_COUNT).map(|index| (index, get_verdict(index)));
    assert!(
        result
            .list_readings()
            .map(|reading| (reading.index, reading.verdict))
            .eq(expected),
        "{context}"
    );
}

#[test]
fn honest_cell_sends_each_page_of_evidence_once() {
    let mut cell = MockCell::new(SEAL_COUNT);
    let result = cell.read_all();
    assert_complete(&result, READING_COUNT, "honest");
    assert_eq!((result.pages.len(), cell.evidence_request_count), (3, 3));
    // Three summary rounds in sequence and one for evidence: the pages are pipelined.
    assert_eq!(cell.now_ms, 4 * LATENCY_MS);
}

#[test]
fn evidence_of_one_timestamp_is_read_in_parts() {
    let result = MockCell::with_oversized_timestamp().read_all();
    assert_eq!(result.error, None);
    let verified = (result.list_readings()).filter(|reading| reading.verdict == Verdict::Verified);
    assert_eq!(verified.count(), 15_010);
}

#[test]
fn any_two_faulty_stations_hide_nothing_and_cause_no_timeout() {
    let mut template = MockCell::new(SEAL_COUNT);
    // The declaration and the certificates are on the smallest quorum that includes both faults.
    let declaration = template
        .keys
        .declare_sensor(TestReading::new(READING_COUNT - 5).timestamp_ms);
    template.store_record(0..5, &declaration);
    template.stations[5..]
        .iter_mut()
        .for_each(|station| station.has_certificates = false);
    for (index, first) in FAULTY_BEHAVIORS.into_iter().enumerate() {
        for second in FAULTY_BEHAVIORS.into_iter().skip(index) {
            let mut cell = template.clone();
            cell.set_behavior(0, first);
            cell.set_behavior(1, second);
            let context = format!("{first:?} and {second:?}");
            assert_complete(&cell.read_all(), READING_COUNT - 5, &context);
            assert!(cell.now_ms < 1_500, "{context} took {} ms", cell.now_ms);
        }
    }
}

#[test]
fn summary_of_a_revoked_station_does_not_count() {
    let mut cell = MockCell::new(SEAL_COUNT);
    let station = cell.keys.registry.get_station(StationId(0)).unwrap();
    let revocation = RecordBody::Revocation(Revocation {
        key: station.transport_key,
        reason: "replacement".to_owned(),
        ..Revocation::default()
    });
    let revocation = cell.keys.add_root_record(revocation);
    cell.store_record(1..7, &revocation);
    cell.set_behavior(1, Behavior::Silent);
    assert_complete(&cell.clone().read_all(), READING_COUNT, "five others");
    cell.set_behavior(2, Behavior::Silent);
    let error = cell.read_all().error.unwrap().to_string();
    assert!(error.contains("it is revoked"), "{error}");
}

#[test]
fn stations_with_different_page_sizes_agree_on_ranges() {
    for behavior in FAULTY_BEHAVIORS {
        let mut cell = MockCell::new(SEAL_COUNT);
        cell.stations
            .iter_mut()
            .zip(1..)
            .for_each(|(station, leaf_count)| station.page_leaf_count = leaf_count);
        cell.set_behavior(5, behavior);
        cell.set_behavior(6, behavior);
        let sensors = vec![
            SensorId(SENSOR.0 + 1),
            SENSOR,
            SensorId(SENSOR.0 - 1),
            SENSOR,
        ];
        let mut reader = cell.start_reader(Query::new(sensors, 0, u64::MAX));
        let result = cell.finish_read(&mut reader);
        assert_complete(&result, READING_COUNT, &format!("{behavior:?}"));
        let series: Vec<_> = result.pages.iter().flat_map(|page| &page.series).collect();
        let is_adjacent =
            |first: &&pastnet_client::Series, second: &&pastnet_client::Series| match first.to_ms {
                u64::MAX => (second.sensor.0, second.from_ms) == (first.sensor.0 + 1, 0),
                to_ms => (second.sensor, second.from_ms) == (first.sensor, to_ms),
            };
        assert!(series.is_sorted_by(is_adjacent), "{behavior:?}");
        assert!(
            cell.now_ms < ReaderOptions::default().request_timeout_ms,
            "{behavior:?} took {} ms",
            cell.now_ms
        );
    }
}

#[test]
fn certificate_held_by_one_station_is_written_back_to_a_quorum() {
    let mut cell = MockCell::new(SEAL_COUNT);
    cell.stations[1..]
        .iter_mut()
        .for_each(|station| station.has_certificates = false);
    cell.set_behavior(5, Behavior::Silent);
    cell.set_behavior(6, Behavior::Silent);
    assert_complete(&cell.read_all(), READING_COUNT, "first read");
    cell.set_behavior(0, Behavior::Down);
    cell.set_behavior(6, Behavior::Honest);
    assert_complete(&cell.read_all(), READING_COUNT, "without the first holder");
}

#[test]
fn seal_with_more_undeclared_signers_is_fetched_from_any_station() {
    let mut cell = MockCell::new(1);
    cell.keys.declare_stations(0..3, 0, None);
    cell.initial_registry = cell.keys.registry.clone().into();
    cell.stations[4].seals = Some(vec![
        cell.keys
            .sign_seal(0..7, &create_readings(0..READINGS_PER_SEAL)),
    ]);
    cell.set_behavior(6, Behavior::Silent);
    let result = cell.read_all();
    let count_verdict = |verdict| {
        result
            .list_readings()
            .filter(|reading| reading.verdict == verdict)
            .count()
    };
    assert_eq!(
        [Verdict::Verified, Verdict::NotariesCompromised].map(count_verdict),
        [READINGS_PER_SEAL as usize, 10]
    );
    assert!(cell.now_ms < 2_000, "took {} ms", cell.now_ms);
}

#[test]
fn reading_without_a_certificate_is_pending() {
    let mut cell = MockCell::new(0);
    cell.unsealed
        .push(TestReading::new(10).with_received_s(UNCERTIFIED));
    let result = cell.read_all();
    assert_eq!(result.error, None);
    assert_eq!(
        result.list_readings().last().unwrap().verdict,
        Verdict::AwaitingWitnesses
    );
}

#[test]
fn three_faulty_stations_give_pending_rows_and_an_error() {
    use Behavior::*;
    for behavior in [
        Down,
        Silent,
        CatchingUp,
        StaleNonce,
        PhantomSeal,
        PhantomRecord,
    ] {
        let mut cell = MockCell::new(SEAL_COUNT);
        cell.set_behavior(0, Down);
        cell.set_behavior(1, Silent);
        cell.set_behavior(2, behavior);
        let result = cell.read_all();
        let Some(ClientError::NoQuorum {
            cell: CELL,
            failures,
            ..
        }) = &result.error
        else {
            panic!("{behavior:?}: {:?}", result.error)
        };
        assert_eq!(
            failures
                .iter()
                .map(|failure| failure.station.0)
                .collect::<Vec<_>>(),
            [0, 1, 2],
            "{behavior:?}"
        );
        assert!(
            result
                .list_readings()
                .all(|reading| reading.verdict == Verdict::NoQuorum),
            "{behavior:?}"
        );
        assert_eq!(
            result.list_readings().count(),
            READING_COUNT as usize,
            "{behavior:?}"
        );
        assert!(cell.now_ms < 15_000, "{behavior:?} took {} ms", cell.now_ms);
    }
}

#[test]
fn read_ends_when_a_quorum_needs_a_station_that_sends_tiny_pages() {
    for down_count in [2, 6] {
        let mut cell = MockCell::new(SEAL_COUNT);
        (0..down_count).for_each(|station| cell.set_behavior(station, Behavior::Down));
        cell.set_behavior(6, Behavior::TinySummaries);
        assert!(
            matches!(cell.read_all().error, Some(ClientError::NoQuorum { .. })),
            "{down_count} down"
        );
    }
}

#[test]
fn cell_that_catches_up_for_five_seconds_is_awaited() {
    let mut cell = MockCell::new(SEAL_COUNT);
    (0..7).for_each(|station| cell.set_behavior(station, Behavior::CatchingUp));
    let mut reader = cell.start_reader(Query::new(vec![SENSOR], 0, u64::MAX));
    cell.run_until(&mut reader, |reader| {
        reader
            .get_next_timeout()
            .is_none_or(|timeout_ms| (5_000..6_000).contains(&timeout_ms))
    });
    (0..7).for_each(|station| cell.set_behavior(station, Behavior::Honest));
    assert_complete(&cell.finish_read(&mut reader), READING_COUNT, "caught up");
}

#[test]
fn unreachable_cell_gives_an_error_and_no_rows() {
    let mut cell = MockCell::new(1);
    (0..7).for_each(|station| cell.set_behavior(station, Behavior::Down));
    let result = cell.read_all();
    assert_eq!(result.list_readings().count(), 0);
    assert!(
        result
            .error
            .unwrap()
            .to_string()
            .contains("station-3: connection failed")
    );
}

#[test]
fn reader_follows_a_replacement_that_it_learns_from_summaries() {
    let mut cell = MockCell::new(SEAL_COUNT);
    let listed: Vec<_> = cell.seals.iter().chain(&cell.testimony).collect();
    let replacement =
        cell.keys
            .replace_station(0, 7, TestReading::new(READING_COUNT).timestamp_ms, &listed);
    cell.store_record(1..8, &replacement);
    cell.set_behavior(1, Behavior::Down);
    cell.set_behavior(2, Behavior::Down);
    let mut reader = cell.start_reader(Query {
        keep_evidence: true,
        ..Query::new(vec![SENSOR], 0, u64::MAX)
    });
    let result = cell.finish_read(&mut reader);
    assert_complete(&result, READING_COUNT, "replacement");
    for page in &result.pages {
        let summaries = &page.evidence.as_ref().unwrap().summaries;
        assert_eq!(
            summaries
                .iter()
                .map(|summary| summary.get_station().0)
                .collect::<Vec<_>>(),
            [7, 3, 4, 5, 6]
        );
    }
}

/// Fetches all pages ahead, and then lets more than the maximum summary age pass.
fn start_slow_consumer(cell: &mut MockCell) -> pastnet_client::CellReader {
    let mut reader = cell.start_reader(Query::new(vec![SENSOR], 0, u64::MAX));
    cell.run_until(&mut reader, |reader| reader.get_next_timeout().is_none());
    cell.now_ms += 5_000;
    reader
}

#[test]
fn pages_fetched_ahead_reflect_a_later_declaration() {
    let mut cell = MockCell::new(SEAL_COUNT);
    let mut reader = start_slow_consumer(&mut cell);
    let declaration = cell.keys.declare_sensor(TestReading::new(7).timestamp_ms);
    cell.store_record(2..7, &declaration);
    assert_complete(&cell.finish_read(&mut reader), 7, "slow consumer");
}

#[test]
fn pages_fetched_ahead_become_pending_when_the_quorum_is_lost() {
    let mut cell = MockCell::new(SEAL_COUNT);
    let mut reader = start_slow_consumer(&mut cell);
    (0..3).for_each(|station| cell.set_behavior(station, Behavior::Silent));
    let result = cell.finish_read(&mut reader);
    assert!(matches!(result.error, Some(ClientError::NoQuorum { .. })));
    assert_eq!(
        result
            .list_readings()
            .filter(|reading| reading.verdict == Verdict::NoQuorum)
            .count(),
        READING_COUNT as usize
    );
}

#[test]
fn cell_with_a_three_second_round_trip_is_readable() {
    let mut cell = MockCell::new(SEAL_COUNT);
    cell.stations
        .iter_mut()
        .for_each(|station| station.latency_ms = 3_000);
    cell.stations[2..]
        .iter_mut()
        .for_each(|station| station.has_certificates = false);
    (5..7).for_each(|station| cell.set_behavior(station, Behavior::Silent));
    assert_complete(&cell.read_all(), READING_COUNT, "slow links");
}

#[test]
fn quorum_with_a_nine_second_round_trip_is_read_under_a_lease_without_repeated_evidence() {
    let mut cell = MockCell::new(SEAL_COUNT);
    (0..2).for_each(|station| cell.set_behavior(station, Behavior::Down));
    cell.stations[2].latency_ms = 9_000;
    assert_complete(&cell.read_all(), READING_COUNT, "slow member");
    assert_eq!(cell.evidence_request_count, 3);
    assert!(cell.max_lease_ms >= 9_000, "{}", cell.max_lease_ms);

    let mut cell = MockCell::new(SEAL_COUNT);
    cell.stations[2].latency_ms = 9_000;
    assert_complete(&cell.read_all(), READING_COUNT, "spare slow member");
    assert_eq!(cell.max_lease_ms, 0);
}

#[test]
fn evidence_that_every_station_sends_slowly_is_requested_from_few() {
    let mut cell = MockCell::new(1);
    cell.evidence_delay_ms = 700;
    assert_eq!(cell.read_all().error, None);
    assert_eq!(cell.evidence_request_count, 2);
}

#[test]
fn response_that_takes_a_minute_is_awaited() {
    let mut cell = MockCell::new(SEAL_COUNT);
    cell.evidence_delay_ms = 60_000;
    assert_complete(&cell.read_all(), READING_COUNT, "slow transfer");
}

#[test]
fn evidence_gives_vouches_and_a_preview() {
    let mut cell = MockCell::new(1);
    let from_ms = TestReading::new(READINGS_PER_SEAL - 1).timestamp_ms;
    let mut reader = cell.start_reader(Query {
        keep_evidence: true,
        ..Query::new(vec![SENSOR], from_ms, u64::MAX)
    });
    let page = cell.finish_read(&mut reader).pages.remove(0);
    for (reading, kind) in page.series[0]
        .readings
        .iter()
        .zip([StatementKind::Seal, StatementKind::Testimony])
    {
        let vouches = page.list_vouches(SENSOR, reading);
        assert!(
            vouches
                .iter()
                .map(|vouch| (vouch.station, vouch.kind))
                .eq((0..5).map(|id| (StationId(id), kind)))
        );
    }
    let mut changes = VerdictChanges::default();
    changes.add_page(
        &page,
        &[cell
            .keys
            .declare_sensor(TestReading::new(READINGS_PER_SEAL + 6).timestamp_ms)],
    );
    assert_eq!(
        changes,
        VerdictChanges {
            changed_counts: [(("verified", "tainted"), 4)].into()
        }
    );
}

/// Returns a cell in which three honest stations hold the certificates and two hostile ones deny them.
fn create_cell_needing_write_back() -> MockCell {
    let mut cell = MockCell::new(SEAL_COUNT);
    cell.set_behavior(0, Behavior::Omit);
    cell.set_behavior(1, Behavior::Omit);
    cell.stations[..5]
        .iter_mut()
        .for_each(|station| station.page_leaf_count = 100);
    cell.stations[5..]
        .iter_mut()
        .for_each(|station| station.has_certificates = false);
    cell
}

#[test]
fn write_back_reaches_honest_stations_whose_summaries_are_shorter() {
    assert_complete(
        &create_cell_needing_write_back().read_all(),
        READING_COUNT,
        "short summaries",
    );
}

#[test]
fn write_back_that_no_quorum_lists_is_an_error() {
    let mut cell = create_cell_needing_write_back();
    cell.set_behavior(5, Behavior::Down);
    cell.set_behavior(6, Behavior::Down);
    let result = cell.read_all();
    assert!(result.error.is_some());
    assert_eq!(
        result.list_readings().last().unwrap().verdict,
        Verdict::NoQuorum
    );
}

#[test]
fn write_back_after_the_retention_verifies_its_readings() {
    let mut cell = create_cell_needing_write_back();
    cell.now_ms = 2 * cell.keys.registry.parameters().witness_retention_ms;
    assert_complete(&cell.read_all(), READING_COUNT, "after the retention");
}

#[test]
fn certificate_that_two_stations_list_and_then_omit_is_written_back() {
    let mut cell = MockCell::new(0);
    let halves = cell.unsealed.chunks(5);
    cell.testimony = halves
        .flat_map(|readings| cell.keys.sign_testimony(0..5, readings))
        .collect();
    // The first quorum lists the first half, so only the second half needs a write-back at first.
    for station in &mut cell.stations[..2] {
        (station.certificate_limit, station.latency_ms) = (Some(5), 1);
    }
    for station in &mut cell.stations[5..] {
        (station.has_certificates, station.latency_ms) = (false, 10 * LATENCY_MS);
    }
    let result = cell.read_all();
    assert!(result.error.is_none(), "{:?}", result.error);
    let verdicts: Vec<_> = result
        .list_readings()
        .map(|reading| reading.verdict)
        .collect();
    assert_eq!(verdicts, [Verdict::Verified; 10]);
}

#[test]
fn other_evidence_with_the_leaf_of_a_seal_does_not_hide_the_seal() {
    let mut cell = MockCell::new(1);
    let sealed = create_readings(0..READINGS_PER_SEAL);
    let undersigned_seal = vec![cell.keys.sign_seal(0..2, &sealed)];
    for substitute in [cell.keys.sign_testimony(0..1, &sealed), undersigned_seal] {
        for station in &mut cell.stations[..2] {
            (station.seals, station.latency_ms) = (Some(substitute.clone()), 1);
        }
        // Each read chooses its first source of evidence at random.
        for _ in 0..10 {
            let result = cell.read_all();
            assert_eq!(result.error, None);
            let verdicts = result.list_readings().map(|reading| reading.verdict);
            assert!(verdicts.eq([Verdict::Verified; READINGS_PER_SEAL as usize + 10]));
        }
    }
}

#[test]
fn declaration_by_the_cell_counts_only_once_a_quorum_names_it() {
    let mut template = MockCell::new(SEAL_COUNT);
    let declaration = template.store_fork_declaration(0..1, TestReading::new(5).timestamp_ms);
    let mut cell = template.clone();
    assert_complete(&cell.read_all(), 5, "honest");
    assert!(cell.count_holders(&declaration) >= 5);
    (4..7).for_each(|station| template.set_behavior(station, Behavior::Omit));
    let result = template.read_all();
    assert!(result.error.is_some());
    assert!(
        result
            .list_readings()
            .all(|reading| reading.verdict.is_pending())
    );
}

#[test]
fn annotation_counts_only_once_a_quorum_names_its_attestation() {
    let mut template = MockCell::new(SEAL_COUNT);
    let exclusion = (template.keys).add_operator_record(RecordBody::Series(SeriesRecord {
        sensors: vec![SENSOR],
        entry: Some(SeriesEntry {
            site: "weir".to_owned(),
            variable: "stage".to_owned(),
            from_ms: 0,
            to_ms: None,
            effect: SeriesEffect::Exclude,
            reason: "ice".to_owned(),
        }),
    }));
    let attestation = (template.keys).attest_record(&exclusion, TestReading::new(5).timestamp_ms);
    template.store_record(0..5, &exclusion);
    template.store_record(0..1, &attestation);
    let mut cell = template.clone();
    assert_complete(&cell.read_all(), READING_COUNT, "honest");
    assert!(cell.count_holders(&attestation) >= 5);
    (4..7).for_each(|station| template.set_behavior(station, Behavior::Omit));
    assert!(template.read_all().error.is_some());
}

#[test]
fn slower_quorum_shows_no_later_receive_time() {
    let mut cell = MockCell::new(0);
    (5..7).for_each(|station| cell.set_behavior(station, Behavior::Down));
    cell.stations[4].listed_delay_s = 8;
    let result = cell.read_all();
    let received_times = result.list_readings().map(|reading| reading.received_at_s);
    let expected = cell.unsealed.iter().map(|reading| Some(reading.received_s));
    assert_eq!(Vec::from_iter(received_times), Vec::from_iter(expected));
}

#[test]
fn untimely_certificate_is_written_back_before_its_verdict_is_shown() {
    let mut cell = MockCell::new(0);
    cell.receive_after_compromise();
    (5..7).for_each(|station| cell.set_behavior(station, Behavior::Down));
    (cell.stations[1..].iter_mut()).for_each(|station| station.has_certificates = false);
    let result = cell.read_all();
    let verdicts = Vec::from_iter(result.list_readings().map(|reading| reading.verdict));
    assert_eq!(verdicts, [Verdict::ReceivedAfterCompromise; 10]);
    assert!(cell.count_certificate_holders() >= 5);
}

#[test]
fn record_that_only_the_reader_holds_counts_only_once_a_quorum_names_it() {
    type AddRecord = fn(&mut MockCell) -> Record;
    let cases: [(&str, AddRecord, u32); 5] = [
        (
            "declaration",
            |cell| cell.keys.declare_sensor(TestReading::new(5).timestamp_ms),
            5,
        ),
        (
            "withdrawal",
            |cell| {
                let declaration = cell.keys.declare_sensor(0);
                cell.store_record(0..7, &declaration);
                cell.keys.withdraw_declaration(&declaration)
            },
            READING_COUNT,
        ),
        (
            "revocation",
            |cell| {
                let declaration = cell.keys.declare_sensor(0);
                cell.store_record(0..7, &declaration);
                cell.keys.revoke_operator(&[])
            },
            READING_COUNT,
        ),
        (
            "station declaration",
            |cell| cell.keys.declare_stations(0..1, 0, None).remove(0),
            READING_COUNT,
        ),
        (
            "attestation of an end of service",
            |cell| {
                let at_ms = TestReading::new(READING_COUNT + 100).timestamp_ms;
                let end = (cell.keys).add_operator_record(RecordBody::EndOfService(EndOfService {
                    device: Device::Sensor(SENSOR),
                    at_ms,
                    reason: String::new(),
                }));
                cell.store_record(0..7, &end);
                cell.keys
                    .attest_record(&end, TestReading::new(5).timestamp_ms)
            },
            READING_COUNT,
        ),
    ];
    for (name, add_record, tainted_index) in cases {
        let mut template = MockCell::new(SEAL_COUNT);
        let record = add_record(&mut template);
        template.initial_registry = template.keys.registry.clone().into();
        let mut cell = template.clone();
        assert_complete(&cell.read_all(), tainted_index, name);
        assert!(cell.count_holders(&record) >= 5, "{name}");
        (4..7).for_each(|station| template.set_behavior(station, Behavior::Omit));
        assert!(template.read_all().error.is_some(), "{name}");
    }
}

#[test]
fn stations_with_a_wrong_clock_do_not_lower_the_as_of_time() {
    for (wrong_clock_count, honest_latency_ms) in [(1, 100), (2, 100), (1, 8_000)] {
        let mut cell = MockCell::new(0);
        for station in &mut cell.stations[..wrong_clock_count] {
            station.clock_lag_ms = 5_000;
        }
        for station in &mut cell.stations[5..] {
            station.latency_ms = honest_latency_ms;
        }
        let result = cell.read_all();
        assert_eq!(result.error, None);
        assert!(result.pages[0].as_of_ms >= START_MS, "{honest_latency_ms}");
        assert_eq!(result.pages[0].check_as_of_time(), Ok(()));
    }
}

#[test]
fn page_whose_quorum_needs_a_wrong_clock_is_refused_for_totals() {
    let mut cell = MockCell::new(0);
    for station in &mut cell.stations[..3] {
        station.clock_lag_ms = 600_000;
    }
    let result = cell.read_all();
    assert_eq!(result.error, None);
    assert!(result.pages[0].check_as_of_time().is_err());
}

#[test]
fn refuted_reading_of_a_later_page_is_in_index_order() {
    let mut cell = MockCell::new(SEAL_COUNT);
    cell.stations
        .iter_mut()
        .for_each(|station| station.page_leaf_count = 2);
    let last_ms = TestReading::new(READING_COUNT - 1).timestamp_ms;
    let refuted = TestReading::at_time(15, last_ms + 1).with_received_s(UNCERTIFIED);
    cell.unsealed.insert(0, refuted);
    let declaration = cell.keys.declare_sensor(last_ms + 60_000);
    cell.store_record(0..7, &declaration);
    let mut reader = cell.start_reader(Query::new(vec![SENSOR], 0, u64::MAX).with_index_order());
    let result = cell.finish_read(&mut reader);
    assert_eq!(result.error, None);
    let indices = Vec::from_iter(result.list_readings().map(|reading| reading.index));
    let expected = Vec::from_iter((0..=15).chain(15..READING_COUNT));
    assert!(indices == expected, "the indices do not ascend");
}

#[test]
fn ordered_pages_have_fresh_records_beside_a_faulty_station() {
    let mut template = MockCell::new(SEAL_COUNT);
    let last_ms = TestReading::new(READING_COUNT - 1).timestamp_ms;
    let declaration = template.keys.declare_sensor(last_ms);
    template.store_record(0..7, &declaration);
    let earlier = template
        .keys
        .declare_sensor(TestReading::new(7).timestamp_ms);
    for behavior in FAULTY_BEHAVIORS {
        let mut cell = template.clone();
        (cell.stations.iter_mut()).for_each(|station| station.page_leaf_count = 2);
        cell.set_behavior(0, behavior);
        let query = Query::new(vec![SENSOR], 0, u64::MAX).with_index_order();
        let mut reader = cell.start_reader(query);
        cell.run_until(&mut reader, |reader| reader.get_next_timeout().is_none());
        cell.now_ms += 5_000;
        cell.store_record(1..7, &earlier);
        let result = cell.finish_read(&mut reader);
        assert_complete(&result, 7, &format!("{behavior:?}"));
    }
}

#[test]
fn listing_from_before_a_refill_verifies_no_reading() {
    let mut cell = MockCell::new(0);
    cell.report_refill_of_first_station();
    let result = cell.clone().read_all();
    assert_eq!(result.error, None);
    let verified = (result.list_readings()).filter(|reading| reading.verdict == Verdict::Verified);
    assert_eq!(verified.count(), 10);
    // Station 0 has lost its certificates after its first summary.
    cell.stations[0].certificate_limit = Some(10);
    let result = cell.read_all();
    assert!(result.error.is_some());
    assert!((result.list_readings()).all(|reading| reading.verdict.is_pending()));
}
