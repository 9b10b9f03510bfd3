//! The readings that a restarted sensor lists, which a history repeats.

use super::harness::Harness;

#[test]
fn stored_readings_include_each_that_a_later_ack_reports() {
    let mut harness = Harness::new();
    harness.run_for(60_000);
    harness.loss = 1.0;
    harness.run_for(3_600_000);
    harness.restart(60_000);
    let mut indices = Vec::new();
    (harness.sensor).for_each_stored_reading(|reading| indices.push(reading.index));
    assert!(indices.is_sorted_by(|first, second| first < second));

    harness.acked.clear();
    (harness.loss, harness.is_sampling) = (0.0, false);
    harness.run_for(3_600_000);
    assert!(harness.acked.len() >= 360);
    assert!(harness.acked.iter().all(|index| indices.contains(index)));
}
