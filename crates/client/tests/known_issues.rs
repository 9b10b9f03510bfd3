//! Expected failures for the README's known issues. Each asserts the correct behaviour, and follows a
//! test that makes the same assertion without the trigger.

mod mock;

use mock::{Behavior, MockCell, READINGS_PER_SEAL};
use pastnet_client::Query;
use pastnet_evidence::read::Request;
use pastnet_evidence::test_support::{CELL, SENSOR, TestCell, TestReading};
use pastnet_evidence::{UNCERTIFIED, Verdict};
use pastnet_protocol::Decimal;

/// Reads from the stations 0 to 4, and then from 2 to 6. Stations 5 and 6 list times that are `delay_s` later.
fn assert_receive_time_does_not_rise(delay_s: u32) {
    let mut cell = MockCell::new(0);
    (cell.stations[5..].iter_mut()).for_each(|station| station.listed_delay_s = delay_s);
    let [first_s, second_s] = [5..7, 0..2].map(|down| {
        let mut cell = cell.clone();
        down.for_each(|station| cell.set_behavior(station, Behavior::Down));
        let result = cell.read_all();
        let reading = result.list_readings().next().unwrap();
        assert_eq!(reading.verdict, Verdict::Verified);
        reading.received_at_s
    });
    assert_eq!(second_s, first_s, "received_at_s rose");
}

#[test]
fn receive_time_does_not_rise_if_listings_differ_by_3_s() {
    assert_receive_time_does_not_rise(3);
}

/// J33.
#[test]
#[should_panic(expected = "received_at_s rose")]
fn receive_time_does_not_rise_if_listings_differ_by_2_s() {
    assert_receive_time_does_not_rise(2);
}

/// An uncertified reading of an undeclared sensor has the index 15 and the last timestamp.
fn assert_indices_ascend(page_leaf_count: usize) {
    let mut cell = MockCell::new(4);
    (cell.stations.iter_mut()).for_each(|station| station.page_leaf_count = page_leaf_count);
    let last_ms = cell.unsealed.last().unwrap().timestamp_ms;
    let refuted = TestReading::at_time(15, last_ms + 1).with_received_s(UNCERTIFIED);
    cell.unsealed.insert(0, refuted);
    let mut reader = cell.start_reader(Query::new(vec![SENSOR], 0, u64::MAX).with_index_order());
    let result = cell.finish_read(&mut reader);
    assert_eq!(result.error, None);
    let indices = Vec::from_iter(result.list_readings().map(|reading| reading.index));
    assert_eq!(indices.len() as u32, 4 * READINGS_PER_SEAL + 11);
    assert!(indices.is_sorted(), "the indices do not ascend");
}

#[test]
fn uncertified_reading_is_in_index_order_in_one_page() {
    assert_indices_ascend(100);
}

#[test]
#[should_panic(expected = "the indices do not ascend")]
fn uncertified_reading_is_in_index_order_in_several_pages() {
    assert_indices_ascend(2);
}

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

/// J24.
#[test]
#[should_panic(expected = "the message expands to")]
fn write_back_of_300_000_readings_stays_within_the_limit_of_decoded_lists() {
    assert_decoded_leaves_fit_in_40_mib(300_000);
}
