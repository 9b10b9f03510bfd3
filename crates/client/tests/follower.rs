//! The follower against failing and lying stations. Times are virtual.

mod mock;

use std::collections::BTreeMap;

use mock::{Behavior, FAULTY_BEHAVIORS, MockCell, READINGS_PER_SEAL};
use pastnet_client::{
    CellFollower, CellUpdate, ClientError, FollowerOptions, FollowerStart, Reading,
};
use pastnet_evidence::read::{Change, ChangeKind, SensorRange};
use pastnet_evidence::test_support::{CELL, SENSOR, START_MS, TestReading, create_readings};
use pastnet_evidence::{UNCERTIFIED, Verdict};
use pastnet_protocol::Decimal;
use rangemap::RangeSet;

const SEAL_COUNT: u32 = 10;
const READING_COUNT: u32 = SEAL_COUNT * READINGS_PER_SEAL + 10;
const INTERVAL_MS: u64 = 2000;
const OPTIONS: FollowerOptions = FollowerOptions {
    poll_interval_ms: INTERVAL_MS,
    proof_lifetime_ms: INTERVAL_MS,
    max_idle_ms: FollowerOptions::DEFAULT_MAX_IDLE_MS,
};

/// A follower, and what its updates have shown of [`SENSOR`].
struct Replica {
    follower: CellFollower,
    readings: BTreeMap<u32, Reading>,
    open_ms: RangeSet<u64>,
    gaps_ms: RangeSet<u64>,
    /// The number of readings in all updates, repeats included.
    delivered_count: usize,
    latest: Option<Result<CellUpdate, ClientError>>,
}

impl Replica {
    fn new(cell: &mut MockCell) -> Self {
        // The stations' clocks are an hour past the last reading.
        cell.now_ms = u64::from(READING_COUNT) * 10_000 + 3_600_000;
        let registry = cell.initial_registry.clone();
        Self {
            follower: CellFollower::new(registry, CELL, FollowerStart::default(), OPTIONS, [1; 32]),
            readings: BTreeMap::new(),
            open_ms: RangeSet::new(),
            gaps_ms: RangeSet::new(),
            delivered_count: 0,
            latest: None,
        }
    }

    /// Runs until the next update or error.
    fn receive_update(&mut self, cell: &mut MockCell) {
        cell.run_until(&mut self.follower, |follower| {
            self.latest = follower.poll_update();
            self.latest.is_some()
        });
        let updates = self
            .latest
            .iter()
            .flatten()
            .flat_map(|update| &update.ranges);
        for update in updates.filter(|update| update.range.sensor == SENSOR) {
            self.delivered_count += update.readings.len();
            (self.readings).retain(|_, reading| !update.range.contains(reading.timestamp_ms));
            let readings = update.readings.iter().cloned();
            (self.readings).extend(readings.map(|reading| (reading.index, reading)));
            self.gaps_ms
                .remove(update.range.from_ms..update.range.to_ms);
            self.open_ms
                .remove(update.range.from_ms..update.range.to_ms);
            (self.open_ms).extend(
                update
                    .open_ranges
                    .iter()
                    .map(|open| open.from_ms..open.to_ms),
            );
        }
        let released = self
            .latest
            .iter()
            .flatten()
            .flat_map(|update| &update.released);
        for range in released.filter(|range| range.sensor == SENSOR) {
            self.open_ms.remove(range.from_ms..range.to_ms);
            self.gaps_ms.insert(range.from_ms..range.to_ms);
        }
    }

    /// Replaces the follower by one that continues where it is.
    fn restart(&mut self, cell: &mut MockCell) {
        let convert = |ranges_ms: &RangeSet<u64>| {
            Vec::from_iter(
                (ranges_ms.iter()).map(|own| SensorRange::new(SENSOR, own.start, own.end)),
            )
        };
        let start = FollowerStart {
            open_ranges: convert(&self.open_ms),
            gaps: convert(&self.gaps_ms),
            log_positions: self.follower.list_log_positions().unwrap(),
            ..FollowerStart::default()
        };
        cell.discard_responses();
        let registry = cell.initial_registry.clone();
        self.follower = CellFollower::new(registry, CELL, start, OPTIONS, [2; 32]);
        (self.latest, self.delivered_count) = (None, 0);
    }

    /// Runs until an update of a later round has no lagging range. Returns the time that it took.
    fn catch_up(&mut self, cell: &mut MockCell) -> u64 {
        let started_ms = cell.now_ms;
        let is_current = |update: &CellUpdate| {
            update.lagging.is_empty() && update.proof.requested_at_ms > started_ms
        };
        while !self.latest.iter().flatten().any(is_current) {
            self.receive_update(cell);
            assert!(cell.now_ms < started_ms + 60_000, "a range lags for good");
        }
        cell.now_ms - started_ms
    }

    /// Runs until `is_expected` accepts the verdict of some reading.
    fn wait_for_verdict(&mut self, cell: &mut MockCell, is_expected: fn(Verdict) -> bool) {
        let deadline_ms = cell.now_ms + 60_000;
        while !self.list_verdicts().into_iter().any(is_expected) {
            self.receive_update(cell);
            assert!(cell.now_ms < deadline_ms, "{:?}", self.list_verdicts());
        }
    }

    /// Reads the history, and waits for the rounds in which its parts merge and close.
    fn close_history(&mut self, cell: &mut MockCell) {
        for _ in 0..3 {
            self.catch_up(cell);
        }
    }

    fn list_verdicts(&self) -> Vec<Verdict> {
        self.readings
            .values()
            .map(|reading| reading.verdict)
            .collect()
    }
}

fn create_verdicts(verified_count: u32, other: Verdict, other_count: usize) -> Vec<Verdict> {
    [
        vec![Verdict::Verified; verified_count as usize],
        vec![other; other_count],
    ]
    .concat()
}

#[test]
fn any_two_faulty_stations_hide_nothing_and_cause_no_timeout() {
    let mut template = MockCell::new(SEAL_COUNT);
    // The declaration and the certificates are on the smallest quorum that includes both faults.
    let compromise_ms = TestReading::new(READING_COUNT - 5).timestamp_ms;
    let declaration = template.keys.declare_sensor(compromise_ms);
    template.store_record(0..5, &declaration);
    (template.stations[5..].iter_mut()).for_each(|station| station.has_certificates = false);
    let expected = create_verdicts(READING_COUNT - 5, Verdict::AfterCompromise, 5);
    for (index, first) in FAULTY_BEHAVIORS.into_iter().enumerate() {
        for second in FAULTY_BEHAVIORS.into_iter().skip(index) {
            let mut cell = template.clone();
            cell.set_behavior(0, first);
            cell.set_behavior(1, second);
            let mut replica = Replica::new(&mut cell);
            let duration_ms = replica.catch_up(&mut cell);
            assert!(
                replica.list_verdicts() == expected,
                "{first:?} and {second:?}"
            );
            assert!(
                duration_ms < 10_000,
                "{first:?} and {second:?} took {duration_ms} ms"
            );
        }
    }
}

#[test]
fn a_declaration_causes_no_closed_reading_to_be_read_again() {
    let mut cell = MockCell::new(SEAL_COUNT);
    let mut replica = Replica::new(&mut cell);
    replica.close_history(&mut cell);
    let counts = (cell.evidence_request_count, replica.delivered_count);
    let declaration = cell.keys.declare_sensor(TestReading::new(1).timestamp_ms);
    cell.store_record(2..7, &declaration);
    assert!(replica.catch_up(&mut cell) < INTERVAL_MS + 100);
    let last = &replica.readings[&(READING_COUNT - 1)];
    assert_eq!(last.verdict, Verdict::AfterCompromise);
    assert_eq!(
        (cell.evidence_request_count, replica.delivered_count),
        (counts.0, counts.1 + 1)
    );
}

#[test]
fn a_hole_stays_open_until_its_reading_is_certified() {
    let mut cell = MockCell::new(0);
    let late_reading = cell.unsealed.remove(4);
    cell.testimony = cell.keys.sign_testimony(0..5, &cell.unsealed);
    let mut replica = Replica::new(&mut cell);
    replica.close_history(&mut cell);
    assert_eq!(replica.readings.len(), 9);
    (cell.testimony).extend(
        cell.keys
            .sign_testimony(0..5, std::slice::from_ref(&late_reading)),
    );
    cell.unsealed = create_readings(0..10);
    replica.catch_up(&mut cell);
    assert_eq!(replica.list_verdicts(), [Verdict::Verified; 10]);
}

#[test]
fn a_reading_received_after_the_compromise_verifies_with_later_evidence() {
    let mut cell = MockCell::new(0);
    let (timely, compromise_ms) = (cell.unsealed[4].clone(), TestReading::new(20).timestamp_ms);
    cell.unsealed[4].received_s = (compromise_ms / 1000) as u32 + 1;
    cell.testimony = cell.keys.sign_testimony(0..5, &cell.unsealed);
    let declaration = cell.keys.declare_sensor(compromise_ms);
    cell.store_record(0..7, &declaration);
    let mut replica = Replica::new(&mut cell);
    replica.close_history(&mut cell);
    assert_eq!(
        replica.readings[&4].verdict,
        Verdict::ReceivedAfterCompromise
    );
    (cell.testimony).extend(
        cell.keys
            .sign_testimony(2..7, std::slice::from_ref(&timely)),
    );
    cell.unsealed[4] = timely;
    replica.catch_up(&mut cell);
    assert_eq!(replica.list_verdicts(), [Verdict::Verified; 10]);
}

fn certify_readings(cell: &mut MockCell, readings: Vec<TestReading>) {
    let testimony = (readings.chunks(100)).flat_map(|leaf| cell.keys.sign_testimony(0..5, leaf));
    cell.testimony.extend(Vec::from_iter(testimony));
    cell.unsealed.extend(readings);
    cell.unsealed.sort_by_key(|reading| reading.index);
}

/// Returns a cell that lacks every third of 3,000 readings, a replica that has released those holes, and the
/// missing readings.
fn follow_holes() -> (MockCell, Replica, Vec<TestReading>) {
    let mut cell = MockCell::new(0);
    let (missing, present): (Vec<_>, _) =
        (create_readings(10..3000).into_iter()).partition(|reading| reading.index % 3 == 1);
    certify_readings(&mut cell, present);
    let mut replica = Replica::new(&mut cell);
    replica.close_history(&mut cell);
    run_rounds(&mut replica, &mut cell, 20);
    (cell, replica, missing)
}

fn count_polled_ranges(cell: &MockCell) -> usize {
    let sessions = cell.stations.iter().flat_map(|station| &station.session);
    (sessions.flat_map(|mirror| mirror.get_ranges()))
        .filter(|range| range.get_requested_range().sensor == SENSOR)
        .count()
}

#[test]
fn idle_holes_are_not_polled_and_a_filled_one_is_read_at_once() {
    for behavior in [Behavior::Honest, Behavior::Omit] {
        let (mut cell, mut replica, missing) = follow_holes();
        // Each station has the last range, and at most a few of the 1,000 holes.
        assert!(count_polled_ranges(&cell) <= 7 * 8);
        (0..2).for_each(|station| cell.set_behavior(station, behavior));
        let counts = (replica.readings.len(), replica.delivered_count);
        certify_readings(&mut cell, vec![missing[3].clone(), missing[900].clone()]);
        assert!(replica.catch_up(&mut cell) <= 2 * INTERVAL_MS);
        assert!(replica.list_verdicts() == vec![Verdict::Verified; counts.0 + 2]);
        assert!(replica.delivered_count - counts.1 <= 10);
        // A backlog fills many holes together.
        certify_readings(&mut cell, missing[100..130].to_vec());
        replica.catch_up(&mut cell);
        assert!(replica.list_verdicts() == vec![Verdict::Verified; counts.0 + 32]);
    }
}

#[test]
fn a_dead_sensor_is_released_once_it_has_been_read_and_a_silent_one_is_not() {
    for (silent_days, is_released) in [(7, false), (9, true)] {
        let mut cell = MockCell::new(1);
        let mut replica = Replica::new(&mut cell);
        cell.now_ms += silent_days * 86_400_000;
        replica.close_history(&mut cell);
        assert_eq!(replica.open_ms.is_empty(), is_released, "{silent_days}");
        assert_eq!(replica.readings.len() as u32, READINGS_PER_SEAL + 10);
    }
}

#[test]
fn a_follower_continues_at_its_positions_and_lists_the_gaps_for_new_logs() {
    for has_same_logs in [true, false] {
        let (mut cell, mut replica, missing) = follow_holes();
        let known_count = replica.readings.len();
        certify_readings(&mut cell, vec![missing[3].clone()]);
        for station in &mut cell.stations {
            station.change_log.incarnation += u32::from(!has_same_logs);
        }
        replica.restart(&mut cell);
        replica.catch_up(&mut cell);
        assert!(replica.list_verdicts() == vec![Verdict::Verified; known_count + 1]);
        assert_eq!(replica.delivered_count <= 10, has_same_logs);
    }
}

#[test]
fn lowered_times_are_read_again_unless_the_caller_has_the_readings_from_their_seals() {
    let mut cell = MockCell::new(SEAL_COUNT);
    let mut replica = Replica::new(&mut cell);
    replica.close_history(&mut cell);
    let history = SensorRange::new(SENSOR, 0, TestReading::new(READING_COUNT - 1).timestamp_ms);
    let sealed_ms = RangeSet::from_iter(Some(history.from_ms..history.to_ms));
    replica.follower.set_sealed_ranges(SENSOR, sealed_ms);
    let mut count_repeated_readings = |kind| {
        for station in &mut cell.stations {
            let range = history;
            (station.change_log.added_changes).push(Change { kind, range });
        }
        replica.delivered_count = 0;
        replica.close_history(&mut cell);
        replica.delivered_count as u32
    };
    assert_eq!(count_repeated_readings(ChangeKind::Lowered(0)), 0);
    assert!(count_repeated_readings(ChangeKind::Revised) >= READING_COUNT - 1);
    // The caller now has them from the follower.
    assert!(count_repeated_readings(ChangeKind::Lowered(0)) >= READING_COUNT - 1);
}

#[test]
fn a_gap_lags_while_the_only_honest_holder_of_a_quorum_is_unread() {
    let (mut cell, mut replica, missing) = follow_holes();
    (0..2).for_each(|station| cell.set_behavior(station, Behavior::Omit));
    (5..7).for_each(|station| cell.set_behavior(station, Behavior::Down));
    let reading = missing[3].clone().with_received_s(UNCERTIFIED);
    cell.stations[2].own_readings.push(reading.clone());
    let added_ms = cell.now_ms;
    while !replica.readings.contains_key(&reading.index) {
        let update = replica.latest.clone().unwrap().unwrap();
        let lagging = update
            .lagging
            .iter()
            .filter(|(range, _)| range.contains(reading.timestamp_ms));
        let proofs = lagging.map(|(_, proof)| *proof).chain([Some(update.proof)]);
        let times_ms = proofs.map(|proof| proof.map(|proof| proof.requested_at_ms));
        assert!(times_ms.min().flatten() <= Some(added_ms));
        assert!(cell.now_ms < added_ms + 60_000, "the change is never read");
        replica.receive_update(&mut cell);
    }
}

#[test]
fn a_refuted_reading_that_one_slow_station_holds_is_read_in_a_settled_span() {
    let mut cell = MockCell::new(SEAL_COUNT);
    let mut replica = Replica::new(&mut cell);
    replica.close_history(&mut cell);
    let time_ms = TestReading::new(700).timestamp_ms + 1;
    let refuted = TestReading::at_time(999_999, time_ms).with_received_s(UNCERTIFIED);
    cell.stations[6].latency_ms = 900;
    cell.stations[6].own_readings.push(refuted);
    run_rounds(&mut replica, &mut cell, 6);
    assert_eq!(replica.readings[&999_999].verdict, Verdict::Conflict);
}

#[test]
fn two_stations_that_name_everything_cause_no_lag_and_little_work() {
    let mut cell = MockCell::new(SEAL_COUNT);
    let mut replica = Replica::new(&mut cell);
    replica.close_history(&mut cell);
    (0..2).for_each(|station| cell.set_behavior(station, Behavior::NameEverything));
    // This uses up their bursts.
    run_rounds(&mut replica, &mut cell, 100);
    let (started_ms, delivered_count) = (cell.now_ms, replica.delivered_count);
    while cell.now_ms < started_ms + 200_000 {
        assert!(replica.catch_up(&mut cell) <= INTERVAL_MS + 100);
    }
    // Each station has 1,000 readings read in 10 s.
    assert!(replica.delivered_count - delivered_count <= 2 * 2 * 20_000);
    assert!(replica.list_verdicts() == [Verdict::Verified; READING_COUNT as usize]);
    assert!(replica.gaps_ms.iter().all(|gap_ms| gap_ms.end == u64::MAX));
}

#[test]
fn an_opened_range_is_reported_again() {
    let mut cell = MockCell::new(SEAL_COUNT);
    let mut replica = Replica::new(&mut cell);
    replica.close_history(&mut cell);
    let expected = replica.readings.remove(&700).unwrap();
    replica.follower.open_range(SensorRange {
        sensor: SENSOR,
        from_ms: expected.timestamp_ms,
        to_ms: expected.timestamp_ms + 1,
    });
    replica.catch_up(&mut cell);
    assert_eq!(replica.readings.get(&700), Some(&expected));
}

#[test]
fn without_a_quorum_each_round_is_an_error_and_restarted_stations_count_again() {
    let mut cell = MockCell::new(0);
    let mut replica = Replica::new(&mut cell);
    replica.close_history(&mut cell);
    (0..3).for_each(|station| cell.set_behavior(station, Behavior::Down));
    for _ in 0..3 {
        replica.receive_update(&mut cell);
        assert!(matches!(
            replica.latest,
            Some(Err(ClientError::NoQuorum { .. }))
        ));
    }
    (0..3).for_each(|station| cell.set_behavior(station, Behavior::Honest));
    (cell.stations.iter_mut()).for_each(|station| station.session = None);
    assert!(replica.catch_up(&mut cell) < INTERVAL_MS);
}

/// The driver gives the follower new records, such as a recovery, only when it yields.
#[test]
fn each_round_is_an_error_while_revocations_leave_no_quorum() {
    for revoked_count in [7, 3] {
        let mut cell = MockCell::new(SEAL_COUNT);
        let mut replica = Replica::new(&mut cell);
        replica.catch_up(&mut cell);
        let stations = cell.initial_registry.list_stations().take(revoked_count);
        for key in Vec::from_iter(stations.map(|station| station.transport_key)) {
            let revocation = pastnet_evidence::Revocation {
                key,
                reason: "lost".to_owned(),
                ..Default::default()
            };
            (cell.keys).add_root_record(pastnet_evidence::RecordBody::Revocation(revocation));
        }
        (replica.follower).merge_registry(&cell.keys.registry.clone().into());
        let mut error_count = 0;
        let deadline_ms = cell.now_ms + 10 * INTERVAL_MS;
        cell.run_until(&mut replica.follower, |follower| {
            let result = follower.poll_update();
            error_count += u32::from(matches!(result, Some(Err(ClientError::NoQuorum { .. }))));
            error_count == 3
                || pastnet_client::Operation::get_next_timeout(follower) > Some(deadline_ms)
        });
        assert_eq!(error_count, 3, "{revoked_count} stations are revoked");
    }
}

#[test]
fn a_slow_quorum_gives_a_leased_proof_that_lasts_until_the_next_poll() {
    let mut cell = MockCell::new(0);
    (cell.stations.iter_mut()).for_each(|station| station.latency_ms = 6000);
    let mut replica = Replica::new(&mut cell);
    replica.receive_update(&mut cell);
    let proof = replica.latest.unwrap().unwrap().proof;
    assert!(proof.expires_at_ms >= cell.now_ms + INTERVAL_MS);
    assert!(proof.expires_at_ms <= proof.requested_at_ms + 5000 + cell.max_lease_ms);
}

#[test]
fn a_declaration_by_the_cell_counts_once_it_is_written_back() {
    let mut cell = MockCell::new(0);
    let declaration = cell.store_fork_declaration(0..1, TestReading::new(5).timestamp_ms);
    let mut replica = Replica::new(&mut cell);
    while !(replica.list_verdicts().iter()).any(|verdict| verdict.is_tainted()) {
        assert_eq!(replica.list_verdicts(), []);
        replica.receive_update(&mut cell);
    }
    assert!(cell.count_holders(&declaration) >= 5);
}

#[test]
fn a_flood_of_invented_rows_is_left_out_while_the_other_slots_suffice() {
    let mut cell = MockCell::new(0);
    let mut replica = Replica::new(&mut cell);
    replica.close_history(&mut cell);
    cell.set_behavior(0, Behavior::InventedRows);
    replica.close_history(&mut cell);
    assert_eq!(replica.list_verdicts(), [Verdict::Verified; 10]);
}

#[test]
fn a_later_receive_time_is_written_back_before_its_range_is_complete() {
    let mut cell = MockCell::new(0);
    (5..7).for_each(|station| cell.set_behavior(station, Behavior::Down));
    cell.stations[4].listed_delay_s = 8;
    let mut replica = Replica::new(&mut cell);
    replica.catch_up(&mut cell);
    let received_times = (replica.readings.values()).map(|reading| reading.received_at_s);
    let expected = cell.unsealed.iter().map(|reading| Some(reading.received_s));
    assert_eq!(Vec::from_iter(received_times), Vec::from_iter(expected));
}

#[test]
fn an_untimely_certificate_is_written_back_before_its_verdict_is_shown() {
    let mut cell = MockCell::new(0);
    cell.receive_after_compromise();
    (5..7).for_each(|station| cell.set_behavior(station, Behavior::Down));
    (cell.stations[1..].iter_mut()).for_each(|station| station.has_certificates = false);
    let mut replica = Replica::new(&mut cell);
    replica.wait_for_verdict(&mut cell, |verdict| !verdict.is_pending());
    assert_eq!(
        replica.list_verdicts(),
        [Verdict::ReceivedAfterCompromise; 10]
    );
    assert!(cell.count_certificate_holders() >= 5);
}

#[test]
fn a_verdict_that_a_withdrawal_restores_is_not_pending_in_a_complete_range() {
    for was_listed in [true, false] {
        let mut cell = MockCell::new(0);
        (5..7).for_each(|station| cell.set_behavior(station, Behavior::Down));
        let declarations = cell.keys.declare_stations(0..3, START_MS, None);
        (declarations.iter()).for_each(|record| cell.store_record(0..7, record));
        let mut replica = Replica::new(&mut cell);
        if was_listed {
            replica.catch_up(&mut cell);
        }
        cell.set_behavior(0, Behavior::Omit);
        replica.catch_up(&mut cell);
        assert_eq!(replica.list_verdicts(), [Verdict::NotariesCompromised; 10]);
        let withdrawal = cell.keys.withdraw_declaration(&declarations[0]);
        cell.store_record(0..7, &withdrawal);
        replica.wait_for_verdict(&mut cell, |verdict| verdict != Verdict::NotariesCompromised);
        let update = &replica.latest.as_ref().unwrap().as_ref().unwrap().ranges[0];
        let expected = match was_listed {
            true => (Verdict::Verified, true),
            false => (Verdict::AwaitingWitnesses, false),
        };
        assert_eq!(
            (update.readings[0].verdict, update.proof.is_some()),
            expected
        );
    }
}

#[test]
fn evidence_of_one_timestamp_is_followed_in_parts() {
    let mut cell = MockCell::with_oversized_timestamp();
    let mut replica = Replica::new(&mut cell);
    replica.catch_up(&mut cell);
    let verified =
        (replica.readings.values()).filter(|reading| reading.verdict == Verdict::Verified);
    assert_eq!(verified.count(), 15_010);
}

#[test]
fn a_record_of_a_minority_is_written_back_before_it_counts() {
    for is_known_elsewhere in [false, true] {
        let mut cell = MockCell::new(0);
        let mut replica = Replica::new(&mut cell);
        replica.close_history(&mut cell);
        let declaration = cell.keys.declare_sensor(TestReading::new(1).timestamp_ms);
        match is_known_elsewhere {
            true => replica
                .follower
                .merge_registry(&cell.keys.registry.clone().into()),
            false => cell.store_record(0..2, &declaration),
        }
        replica.wait_for_verdict(&mut cell, Verdict::is_tainted);
        let get_sensors = |replica: &Replica| {
            replica
                .latest
                .clone()
                .unwrap()
                .unwrap()
                .unacknowledged_sensors
        };
        assert_eq!(get_sensors(&replica), [SENSOR]);
        replica.close_history(&mut cell);
        assert_eq!(get_sensors(&replica), []);
        assert!(cell.count_holders(&declaration) >= 5);
    }
}

/// Returns a cell with four declared stations. A copy of its one seal has one undeclared signer, and
/// `k + 1 = 3` are needed. Only the last two stations have the second and the third.
fn create_cell_with_seal_copies(reading_count: u32) -> MockCell {
    let (mut cell, readings) = (MockCell::new(0), create_readings(0..reading_count));
    cell.keys.declare_stations(0..4, 0, None);
    cell.initial_registry = cell.keys.registry.clone().into();
    (cell.unsealed, cell.testimony) = Default::default();
    cell.seals = vec![cell.keys.sign_seal(0..5, &readings)];
    for signer in [5, 6] {
        let seal = cell.keys.sign_seal([0, 1, 2, 3, signer], &readings);
        cell.stations[usize::from(signer)].seals = Some(vec![seal]);
    }
    for station in &mut cell.stations {
        station.registry = cell.keys.registry.clone();
    }
    cell
}

fn run_rounds(replica: &mut Replica, cell: &mut MockCell, round_count: usize) {
    for _ in 0..round_count {
        replica.catch_up(cell);
    }
}

#[test]
fn seal_signatures_are_merged_across_the_copies_of_all_stations() {
    // A copy of 5,000 readings evicts the previous one. With a delay of 1,500 ms the fetches take several rounds.
    for (reading_count, evidence_delay_ms) in [(300, 0), (5000, 0), (300, 1500)] {
        let mut cell = create_cell_with_seal_copies(reading_count);
        cell.evidence_delay_ms = evidence_delay_ms;
        let mut replica = Replica::new(&mut cell);
        cell.now_ms += u64::from(reading_count) * 10_000;
        run_rounds(&mut replica, &mut cell, 20);
        assert!(
            replica.list_verdicts() == vec![Verdict::Verified; reading_count as usize],
            "reading_count = {reading_count}, evidence_delay_ms = {evidence_delay_ms}"
        );
    }
}

#[test]
fn testimony_that_the_stations_have_dropped_verifies_nothing() {
    let mut cell = MockCell::new(0);
    cell.testimony = cell.keys.sign_testimony(0..7, &cell.unsealed);
    let mut replica = Replica::new(&mut cell);
    replica.close_history(&mut cell);
    cell.seals = vec![cell.keys.sign_seal(0..5, &cell.unsealed)];
    (cell.unsealed, cell.testimony) = Default::default();
    replica.close_history(&mut cell);
    let declarations = cell.keys.declare_stations(0..3, 0, None);
    (declarations.iter()).for_each(|record| cell.store_record(0..7, record));
    replica.close_history(&mut cell);
    assert_eq!(replica.readings[&9].verdict, Verdict::NotariesCompromised);
}

#[test]
fn no_void_verdict_is_reported_before_the_other_copies_of_a_seal_have_arrived() {
    let mut cell = create_cell_with_seal_copies(300);
    (cell.stations[5..].iter_mut()).for_each(|station| station.latency_ms = 50);
    let mut replica = Replica::new(&mut cell);
    replica.wait_for_verdict(&mut cell, |_| true);
    assert!(replica.list_verdicts() == [Verdict::Verified; 300]);
}

#[test]
fn a_seal_copy_is_fetched_from_a_station_that_recovers() {
    for behavior in [Behavior::Down, Behavior::WithholdEvidence] {
        let mut cell = create_cell_with_seal_copies(300);
        cell.stations[6].behavior = behavior;
        let mut replica = Replica::new(&mut cell);
        run_rounds(&mut replica, &mut cell, 20);
        assert_eq!(replica.list_verdicts(), [Verdict::NotariesCompromised; 300]);
        cell.stations[6].behavior = Behavior::Honest;
        run_rounds(&mut replica, &mut cell, 40);
        assert!(
            replica.list_verdicts() == [Verdict::Verified; 300],
            "{behavior:?}"
        );
    }
}

#[test]
fn copies_of_a_void_seal_are_fetched_again_only_for_a_later_seal() {
    let mut cell = create_cell_with_seal_copies(300);
    let copies = [5, 6].map(|station| cell.stations[station].seals.take().unwrap());
    let mut replica = Replica::new(&mut cell);
    run_rounds(&mut replica, &mut cell, 10);
    let request_count = cell.evidence_request_count;
    run_rounds(&mut replica, &mut cell, 10);
    assert_eq!(cell.evidence_request_count, request_count);
    assert_eq!(replica.list_verdicts(), [Verdict::NotariesCompromised; 300]);
    let readings = create_readings(300..310);
    cell.seals.push(cell.keys.sign_seal(0..5, &readings));
    for (signer, mut seals) in [5, 6].into_iter().zip(copies) {
        seals.push(cell.keys.sign_seal([0, 1, 2, 3, signer], &readings));
        cell.stations[usize::from(signer)].seals = Some(seals);
    }
    run_rounds(&mut replica, &mut cell, 10);
    assert!(replica.list_verdicts() == [Verdict::Verified; 310]);
}

#[test]
fn testimony_lowers_the_receive_time_of_a_reading_that_was_sealed_meanwhile() {
    let mut cell = MockCell::new(0);
    let early = cell.unsealed.clone();
    (cell.unsealed.iter_mut()).for_each(|reading| reading.received_s += 3);
    cell.testimony = cell.keys.sign_testimony(0..2, &early);
    (cell.testimony).extend(cell.keys.sign_testimony(2..5, &cell.unsealed));
    let mut replica = Replica::new(&mut cell);
    // The last reading is 10 s old.
    cell.now_ms = 100_000;
    replica.close_history(&mut cell);
    assert_eq!(
        replica.readings[&8].received_at_s,
        Some(early[8].received_s + 3)
    );
    let sealed = std::mem::take(&mut cell.unsealed);
    cell.seals = vec![cell.keys.sign_seal(0..5, &sealed)];
    replica.close_history(&mut cell);
    (cell.testimony).extend(cell.keys.sign_testimony(5..6, &early));
    cell.unsealed.clone_from(&early);
    replica.close_history(&mut cell);
    assert_eq!(
        replica.readings[&8].received_at_s,
        Some(early[8].received_s)
    );
}

#[test]
fn two_stations_with_early_clocks_lower_no_proof() {
    let mut cell = MockCell::new(SEAL_COUNT);
    for station in &mut cell.stations[..2] {
        (station.clock_lag_ms, station.latency_ms) = (365 * 86_400_000, 1);
    }
    // The first quorum of each round includes both.
    (cell.stations[5..].iter_mut()).for_each(|station| station.latency_ms = 500);
    let mut replica = Replica::new(&mut cell);
    for _ in 0..20 {
        replica.receive_update(&mut cell);
        let update = replica.latest.as_ref().unwrap().as_ref().unwrap();
        assert!(update.proof.as_of_ms + 2 * INTERVAL_MS >= START_MS + cell.now_ms);
        let proofs = (update.ranges.iter().map(|range| range.proof))
            .chain(update.lagging.iter().map(|it| it.1));
        assert!(proofs.flatten().all(|proof| proof.as_of_ms >= START_MS));
    }
    assert_eq!(replica.readings.len(), READING_COUNT as usize);
}

#[test]
fn station_with_an_early_clock_counts_if_the_quorum_needs_it() {
    let mut cell = MockCell::new(SEAL_COUNT);
    cell.stations[0].clock_lag_ms = 3_600_000;
    (cell.stations[5..].iter_mut()).for_each(|station| station.behavior = Behavior::Down);
    let mut replica = Replica::new(&mut cell);
    replica.close_history(&mut cell);
    assert_eq!(replica.readings.len(), READING_COUNT as usize);
}

#[test]
fn testimony_lowers_the_receive_time_of_a_reading_that_was_read_from_a_seal() {
    let mut cell = MockCell::new(0);
    let early = std::mem::take(&mut cell.unsealed);
    let mut sealed = early.clone();
    (sealed.iter_mut()).for_each(|reading| reading.received_s += 3);
    cell.seals = vec![cell.keys.sign_seal(0..5, &sealed)];
    let mut replica = Replica::new(&mut cell);
    // The last reading is 10 s old.
    cell.now_ms = 100_000;
    replica.close_history(&mut cell);
    assert_eq!(
        replica.readings[&8].received_at_s,
        Some(sealed[8].received_s)
    );
    cell.unsealed.clone_from(&early);
    replica.close_history(&mut cell);
    assert_eq!(
        replica.readings[&8].received_at_s,
        Some(early[8].received_s),
        "received_at_s is that of the seal"
    );
}

/// Follows `seal_count` seals of 1 MiB, each with `old_count` readings at [`START_MS`], which no page can split.
fn assert_large_seals_are_followed(seal_count: u32, old_count: u32) {
    const SEAL_READING_COUNT: u32 = 6500;
    /// Twice the responses in which one station sends everything.
    const MAX_REQUEST_COUNT: usize = 20;
    let mut cell = MockCell::new(0);
    cell.unsealed.clear();
    let template = TestReading::new(0).with_values(&[Some(Decimal::new(i64::MAX / 2, 0)); 16]);
    for number in 0..seal_count {
        let create_reading = |offset| {
            let (index, age_ms) = match offset < old_count {
                true => (number * old_count + offset, 0),
                false => ((seal_count + number) * SEAL_READING_COUNT + offset, 1),
            };
            TestReading {
                index,
                timestamp_ms: START_MS + age_ms * u64::from(number + 1),
                ..template.clone()
            }
        };
        let readings = Vec::from_iter((0..SEAL_READING_COUNT).map(create_reading));
        cell.seals.push(cell.keys.sign_seal(0..5, &readings));
    }
    for station in &mut cell.stations {
        (station.page_leaf_count, station.part_excerpt_count) = (usize::MAX, 16);
    }
    // The follower then gives an update between a few responses.
    cell.evidence_delay_ms = 2000;
    (5..7).for_each(|station| cell.set_behavior(station, Behavior::Down));
    let mut replica = Replica::new(&mut cell);
    while cell.evidence_request_count < MAX_REQUEST_COUNT && replica.readings.is_empty() {
        replica.receive_update(&mut cell);
    }
    assert!(!replica.readings.is_empty(), "the evidence exceeds a page");
}

#[test]
fn timestamp_with_100_mib_of_readings_is_followed() {
    assert_large_seals_are_followed(100, 6500);
}

/// An expected failure for gateway-5: only an earlier release seals so many readings with one timestamp.
#[test]
#[should_panic(expected = "the evidence exceeds a page")]
fn timestamp_with_150_mib_of_readings_is_followed() {
    assert_large_seals_are_followed(150, 6500);
}

/// An expected failure: a page holds every leaf that has its first timestamp.
#[test]
#[should_panic(expected = "the evidence exceeds a page")]
fn timestamp_with_one_reading_in_each_of_150_large_seals_is_followed() {
    assert_large_seals_are_followed(150, 1);
}

#[test]
fn listing_from_before_a_refill_verifies_no_reading() {
    let mut cell = MockCell::new(0);
    cell.report_refill_of_first_station();
    // Each of its summaries is then requested before the reported refill.
    cell.stations[0].latency_ms = 500;
    let mut replica = Replica::new(&mut cell);
    replica.wait_for_verdict(&mut cell, |_| true);
    assert!(replica.list_verdicts().iter().all(|it| it.is_pending()));
    (cell.stations.iter_mut()).for_each(|station| station.refill_ages = Default::default());
    replica.wait_for_verdict(&mut cell, |verdict| verdict == Verdict::Verified);
}
