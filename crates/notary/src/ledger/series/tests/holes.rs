//! A backlog with holes stops before the quotas do, and the blocks that fill them release it.

use super::*;

/// Returns the blocks of the window of slot 0 with the given number, from this slot as their origin.
fn create_own_window(number: u32) -> Vec<Row> {
    let samples = Vec::from_iter((3 * number + 1..=3 * number + 3).map(get_sample));
    create_window(&samples, SlotId(0))
}

#[test]
fn backlog_with_holes_halts_below_the_quota_and_resumes_once_they_are_filled() {
    let (mut ledger, mut wall_ms) = (create_started_ledger(), START_MS + 3000 * PERIOD_MS);
    let mut window_count = 0;
    while ledger.list_halted_sensors(wall_ms).is_empty() {
        let blocks = &create_own_window(window_count)[1..];
        assert_eq!(deliver(&mut ledger, blocks, wall_ms), Admission::Stored);
        (window_count, wall_ms) = (window_count + 1, wall_ms + 1000);
    }
    assert!(window_count > 200 && !ledger.is_in_hole(SENSOR, 3 * window_count + 1));
    for number in 0..window_count {
        let blocks = &create_own_window(number)[..1];
        assert!(ledger.is_in_hole(SENSOR, blocks[0].index));
        assert_eq!(deliver(&mut ledger, blocks, wall_ms), Admission::Stored);
    }
    assert_eq!(take_vouches(&mut ledger).len() as u32, 3 * window_count);
    assert_eq!(ledger.list_halted_sensors(wall_ms), []);
}

#[test]
fn slot_without_vouch_capacity_still_joins_the_vouches_of_k_plus_1_slots() {
    let (mut ledger, wall_ms) = (create_started_ledger(), START_MS + 3000 * PERIOD_MS);
    (0..11).for_each(|number| _ = deliver(&mut ledger, &create_own_window(number), wall_ms));
    assert_eq!(take_vouches(&mut ledger).len(), 33);
    // The signers of each row of a window, the vouches that other sensors add before it, and its own.
    let steps = [
        ([0b110; 3], 196_608, 0),
        ([0b1110, 0, 0], 0, 3),
        ([0b1110, 0, 0], 32_768, 0),
        ([0b1110; 3], 0, 3),
    ];
    for (number, (signers, added_count, expected_count)) in (11..).zip(steps) {
        (ledger.state.quotas).add_open_vouches(added_count, &mut Default::default());
        let mut blocks = create_own_window(number);
        for (block, bits) in blocks.iter_mut().zip(signers) {
            block.attested = pastnet_evidence::SlotSet::from_bits(bits);
        }
        deliver(&mut ledger, &blocks, wall_ms);
        assert_eq!(
            take_vouches(&mut ledger).len(),
            expected_count,
            "window {number}"
        );
    }
}
