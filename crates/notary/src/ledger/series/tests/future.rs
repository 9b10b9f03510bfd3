//! Windows that arrive before their timestamps, and the hashing that a thief's windows cause.

use super::*;

/// The largest clock error that a payload can state.
const MAX_CLOCK_ERROR_MS: u64 = 1 << 21;

/// Runs the maintenance of the second of `wall_ms`, and returns the failed guesses that it has added.
fn run_maintenance(ledger: &mut Ledger, wall_ms: u64) -> u64 {
    let failed_count = ledger.series[0].guesses.failed_count;
    ledger.collect_repairs(0, 1000, (0, &mut RepairBudget::default()));
    ledger.vouch_changed_windows(wall_ms);
    ledger.series[0].guesses.failed_count - failed_count
}

#[test]
fn unknown_clock_gets_no_vouch_if_its_window_arrives_before_its_timestamps() {
    for (ahead_ms, expected_count) in [(1000, 3), (2000, 0), (50 * 60_000, 0)] {
        let mut ledger = create_started_ledger();
        let samples = [1, 2, 3].map(|index| (index, START_MS + ahead_ms, 1));
        let blocks = create_window_with_error(&samples, SlotId(1), ClockError::UNKNOWN);
        deliver(&mut ledger, &blocks, START_MS);
        run_maintenance(&mut ledger, START_MS + ahead_ms);
        let expected_vouches = Vec::from_iter((1..=expected_count).map(|index| (index, 0)));
        assert_eq!(take_vouches(&mut ledger), expected_vouches);
    }
}

#[test]
fn unknown_clock_gets_no_vouch_if_only_the_rest_of_its_window_arrives_after_its_timestamp() {
    let mut ledger = create_started_ledger();
    let samples = [1, 2, 3].map(|index| (index, START_MS + 3_000_000, 1));
    let blocks = create_window_with_error(&samples, SlotId(1), ClockError::UNKNOWN);
    deliver(&mut ledger, &blocks[..2], START_MS);
    deliver(&mut ledger, &blocks[2..], START_MS + 3_000_000);
    assert_eq!(take_vouches(&mut ledger), [(3, 3000)]);
}

#[test]
fn valid_window_is_not_checked_again_before_its_timestamps() {
    let mut ledger = create_started_ledger();
    let timestamp_ms = START_MS + MAX_CLOCK_ERROR_MS;
    let samples = [1, 2, 3].map(|index| (index, timestamp_ms, 1));
    let clock_error = ClockError::from_ms(MAX_CLOCK_ERROR_MS);
    // With this competitor, each search counts one failed guess.
    deliver(&mut ledger, &create_junk(1..=1, 9, SlotId(2)), START_MS);
    let blocks = create_window_with_error(&samples, SlotId(1), clock_error);
    deliver(&mut ledger, &blocks, START_MS);
    for second in 1..100 {
        assert_eq!(run_maintenance(&mut ledger, START_MS + 1000 * second), 0);
    }
    assert!(run_maintenance(&mut ledger, timestamp_ms) > 0);
    assert_eq!(take_vouches(&mut ledger).len(), 3);
}

#[test]
fn distant_windows_are_checked_within_a_budget_and_delay_no_earlier_window() {
    const WINDOW_COUNT: u32 = 1500;
    let (mut ledger, wall_ms) = (create_started_ledger(), START_MS + 100_000);
    let mut blocks = Vec::new();
    for first_index in (0..WINDOW_COUNT).map(|number| 1000 + 6 * number) {
        blocks.extend((0..3).map(|offset| {
            let reading = ReadingRef {
                index: first_index + offset,
                timestamp_ms: u64::from(offset + 1) * START_MS / 4,
                payload: &[0x5c],
            };
            let witnesses = vec![1; LAYOUT.get_witness_bytes(reading.index)];
            Row::new(reading, Some(&witnesses), Source::Origin(SlotId(2)), 0)
        }));
    }
    ledger.admit_blocks(SENSOR, &mut blocks, None, 0);
    let mut checked_counts = vec![run_maintenance(&mut ledger, wall_ms)];
    let genuine = create_window(&[1, 2, 3].map(get_sample), SlotId(1));
    let failed_count = ledger.series[0].guesses.failed_count;
    deliver(&mut ledger, &genuine, wall_ms);
    assert_eq!(take_vouches(&mut ledger).len(), 3);
    checked_counts.push(ledger.series[0].guesses.failed_count - failed_count);
    checked_counts.extend((1..10).map(|it| run_maintenance(&mut ledger, wall_ms + 1000 * it)));
    assert!(checked_counts.iter().all(|count| *count < 400));
    assert_eq!(checked_counts.iter().sum::<u64>(), u64::from(WINDOW_COUNT));
}

#[test]
fn window_that_is_dated_far_ahead_is_not_hashed() {
    for (wall_ms, expected_count) in [(START_MS, 0), (get_sample(102).1, 1)] {
        let mut ledger = create_started_ledger();
        deliver(&mut ledger, &create_junk(100..=102, 9, SlotId(2)), wall_ms);
        assert_eq!(ledger.series[0].guesses.failed_count, expected_count);
    }
}
