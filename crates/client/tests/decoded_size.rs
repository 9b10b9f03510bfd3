//! The memory that the compressed readings of one request may take on a station.

use pastnet_evidence::read::Request;
use pastnet_evidence::test_support::{CELL, TestCell, TestReading};
use pastnet_protocol::Decimal;

/// Decodes a write-back of `reading_count` equal payloads, which compress to under 1 MiB.
fn assert_decoded_leaves_fit_in_40_mib(reading_count: u32) {
    let values = [Some(Decimal::new(i64::MAX / 2, 0)); 16];
    let template = TestReading::new(0).with_values(&values);
    let readings = Vec::from_iter((0..reading_count).map(|index| TestReading {
        index,
        ..template.clone()
    }));
    let excerpts = TestCell::new(1).sign_testimony([0], &readings);
    let message = Request::WriteBack {
        cell: CELL,
        excerpts,
    }
    .encode();
    assert!(message.len() < 1 << 20);
    let leaf_bytes = match Request::decode(&message) {
        Ok(Request::WriteBack { excerpts, .. }) => excerpts[0].leaf.len(),
        _ => 0,
    };
    assert!(leaf_bytes > 0 || reading_count > 100_000);
    assert!(
        leaf_bytes <= 40 << 20,
        "the message expands to {leaf_bytes} bytes"
    );
}

#[test]
fn write_back_of_100_000_readings_stays_within_the_limit_of_decoded_lists() {
    assert_decoded_leaves_fit_in_40_mib(100_000);
}

#[test]
fn write_back_of_300_000_readings_stays_within_the_limit_of_decoded_lists() {
    assert_decoded_leaves_fit_in_40_mib(300_000);
}
