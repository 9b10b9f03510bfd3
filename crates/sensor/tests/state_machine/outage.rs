//! The outage buffer and custody receipts.

use crate::harness::Harness;

fn create_synchronized_harness() -> Harness {
    let mut harness = Harness::new();
    harness.run_for(60_000);
    harness
}

#[test]
fn a_30_minute_jam_loses_nothing() {
    let mut harness = create_synchronized_harness();
    let frame_count = harness.frames.len();
    harness.loss = 1.0;
    harness.run_for(1_800_000);
    assert_eq!(
        (harness.sensor.buffered_block_count(), harness.skipped_count),
        (180, 0)
    );
    assert!(
        harness.frames.len() - frame_count < 120,
        "retransmissions must back off"
    );
    harness.loss = 0.0;
    harness.run_for(22_000);
    assert!(harness.sensor.buffered_block_count() <= 1);
    harness.assert_all_verified();
}

#[test]
fn a_full_buffer_skips_samples_without_an_index_hole() {
    let mut harness = create_synchronized_harness();
    harness.loss = 1.0;
    harness.run_for(3_600_000);
    println!(
        "the buffer holds {} readings",
        harness.sensor.buffered_block_count()
    );
    harness.loss = 0.0;
    harness.run_for(60_000);
    harness.assert_all_verified();
    assert!(
        harness
            .cell
            .blocks
            .keys()
            .copied()
            .eq(0..harness.sensor.next_index())
    );
    let reported_count: u32 = harness
        .cell
        .blocks
        .values()
        .map(|block| block.decode_payload().skipped_count())
        .sum();
    assert!(reported_count > 170);
    assert_eq!(reported_count, harness.skipped_count);
}

#[test]
fn custody_receipts_allow_eviction_but_are_not_acks() {
    let mut harness = create_synchronized_harness();
    let (acked_count, frame_count) = (harness.acked.len(), harness.frames.len());
    (harness.cell.is_spooling, harness.loss) = (true, 0.1);
    harness.run_for(6 * 3_600_000);
    assert_eq!(
        (harness.acked.len(), harness.skipped_count),
        (acked_count, 0)
    );
    let spooled_bytes: usize = harness.frames[frame_count..].iter().map(Vec::len).sum();
    assert!(
        spooled_bytes < 100 * harness.taken.len(),
        "{spooled_bytes} bytes were spooled"
    );
    harness.cell.is_spooling = false;
    harness.shut_down();
    assert_eq!(harness.list_verification_delays().len(), 6 + 6 * 360);
}

#[test]
fn waiting_sources_never_evict() {
    let mut harness = create_synchronized_harness();
    harness.cell.is_spooling = true;
    harness.run_for(3_600_000);
    assert!(!harness.sensor.can_take_reading(1));
}
