//! A reading's row and position do not depend on the quorum, the range or the pages of a read.

mod mock;

use mock::{Behavior, FAULTY_BEHAVIORS, MockCell, READINGS_PER_SEAL, ReadResult};
use pastnet_client::{Query, Reading};
use pastnet_evidence::test_support::{SENSOR, TestReading};
use pastnet_evidence::{UNCERTIFIED, Verdict};
use proptest::collection::btree_set;
use proptest::prelude::*;

const SEAL_COUNT: u32 = 4;
const READING_COUNT: u32 = SEAL_COUNT * READINGS_PER_SEAL + 10;

/// Reads from the stations 0 to 4, and then from 2 to 6. Stations 5 and 6 list later times.
#[test]
fn receive_time_does_not_rise_for_another_quorum() {
    for delay_s in 1..=3 {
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
        assert_eq!(second_s, first_s, "delay_s is {delay_s}");
    }
}

/// Returns an uncertified reading with `index`, just after the genuine reading `time_index`.
fn create_forgery(index: u32, time_index: u32) -> TestReading {
    let timestamp_ms = TestReading::new(time_index).timestamp_ms + 1;
    TestReading::at_time(index, timestamp_ms).with_received_s(UNCERTIFIED)
}

fn read_in_order(cell: &mut MockCell, page_leaf_count: usize) -> ReadResult {
    (cell.stations.iter_mut()).for_each(|station| station.page_leaf_count = page_leaf_count);
    let mut reader = cell.start_reader(Query::new(vec![SENSOR], 0, u64::MAX).with_index_order());
    cell.finish_read(&mut reader)
}

fn list_rows(result: &ReadResult) -> Vec<Reading> {
    assert_eq!(result.error, None);
    let remove_facts = |reading: &Reading| Reading {
        facts: None,
        ..reading.clone()
    };
    result.list_readings().map(remove_facts).collect()
}

fn create_cell(forgeries: &[TestReading]) -> MockCell {
    let mut cell = MockCell::new(SEAL_COUNT);
    (cell.stations.iter_mut()).for_each(|station| station.own_readings = forgeries.to_vec());
    cell
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]
    #[test]
    fn several_pages_have_the_rows_of_one_page(
        positions in btree_set((0..READING_COUNT + 300, 0..READING_COUNT), 1..8),
        old_count in 0..=7usize,
    ) {
        let forgeries = Vec::from_iter(positions.iter().map(|own| create_forgery(own.0, own.1)));
        let mut cell = create_cell(&forgeries);
        (cell.stations[..old_count].iter_mut()).for_each(|station| station.is_release_0_5 = true);
        let expected = list_rows(&read_in_order(&mut cell.clone(), 100));
        prop_assert_eq!(expected.len(), READING_COUNT as usize + forgeries.len());
        let result = read_in_order(&mut cell, 1);
        prop_assert!(result.pages.len() > 3);
        prop_assert!(list_rows(&result) == expected, "the rows differ");
    }
}

#[test]
fn uncertified_reading_is_in_index_order_beside_a_faulty_station() {
    let template = create_cell(&[create_forgery(15, READING_COUNT - 1)]);
    let expected = list_rows(&read_in_order(&mut template.clone(), 100));
    for behavior in FAULTY_BEHAVIORS {
        let mut cell = template.clone();
        cell.set_behavior(0, behavior);
        let rows = list_rows(&read_in_order(&mut cell, 2));
        assert!(rows == expected, "{behavior:?}");
    }
}

#[test]
fn station_with_too_many_uncertified_readings_does_not_count() {
    let mut cell = MockCell::new(SEAL_COUNT);
    let flood = Vec::from_iter((0..250_001).map(|index| create_forgery(index, 1205)));
    (cell.stations[0].own_readings, cell.stations[0].latency_ms) = (flood, 1);
    (cell.stations.iter_mut()).for_each(|station| station.page_leaf_count = 1);
    let query = Query::new(vec![SENSOR], 0, u64::MAX).with_index_order();
    let (mut reader, mut page) = (cell.start_reader(query), None);
    cell.run_until(&mut reader, |reader| {
        page = reader.poll_page();
        page.is_some()
    });
    let page = page.unwrap().unwrap();
    assert!(page.has_quorum);
    assert_eq!(page.series[0].readings.len() as u32, READINGS_PER_SEAL);
}

#[test]
fn reading_of_one_station_is_a_conflict_in_a_range_without_the_refuting_reading() {
    // The first is refuted by an earlier reading, and the second by a later one.
    for index in [5, 1100] {
        let (mut cell, forgery) = (MockCell::new(SEAL_COUNT), create_forgery(index, 599));
        let query = Query::new(vec![SENSOR], forgery.timestamp_ms, forgery.timestamp_ms + 1);
        (cell.stations[0].own_readings, cell.stations[0].latency_ms) = (vec![forgery], 1);
        let mut reader = cell.start_reader(query);
        let rows = list_rows(&cell.finish_read(&mut reader));
        let verdicts = Vec::from_iter(rows.iter().map(|row| row.verdict));
        assert_eq!(verdicts, [Verdict::Conflict], "index is {index}");
    }
}
