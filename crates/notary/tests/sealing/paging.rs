//! Responses stay within a message, whatever the stored seals hold.

use std::collections::BTreeSet;

use pastnet_deployment::create_sensor_config;
use pastnet_evidence::read::{MAX_MESSAGE_BYTES, Request, Response, Selection, SensorRange};
use pastnet_evidence::{LeafWriter, hash_leaf};
use pastnet_notary::Input;
use pastnet_protocol::{ClockError, Decimal, MAX_FRAME_BYTES, Payload, ReadingRef, SensorId};
use pastnet_storage::Segment;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cell::{CELL, TestCell};
use crate::{INTERVAL_MS, start_cell};

/// The last of the cell's sensors.
const SENSOR: SensorId = SensorId::new(CELL, 2);

#[test]
fn sealed_readings_of_one_timestamp_are_sent_in_parts() {
    let (mut cell, mut random) = (start_cell(), ChaCha8Rng::seed_from_u64(0));
    let (timestamp_ms, mut expected) = (cell.now_ms, BTreeSet::new());
    for first_index in (0..30).map(|number| number * 5000) {
        let mut leaf = LeafWriter::new(SENSOR);
        for index in first_index..first_index + 5000 {
            let values = [(); 16].map(|()| Some(Decimal::new(random.random::<i64>() / 2, 0)));
            let payload = &Payload::encode(ClockError::from_ms(1000), 0, &values).unwrap();
            let reading = ReadingRef {
                index,
                timestamp_ms,
                payload,
            };
            leaf.push(reading, (timestamp_ms / 1000) as u32);
        }
        let leaves = [leaf.finish()];
        expected.insert(hash_leaf(&leaves[0]));
        let mut segment = Segment::build(CELL, &leaves).unwrap();
        let signatures = (0..5).map(|signer| cell.sign_statement(signer, &segment.statement()));
        segment.set_signatures(signatures.collect());
        let request = Request::PutSegment {
            cell: CELL,
            id: segment.id(),
            bytes: segment.to_bytes(),
        };
        assert_eq!(cell.send_request(0, &request), Response::Stored);
    }
    let sensors = vec![SensorRange::new(SENSOR, timestamp_ms, timestamp_ms + 1)];
    let (selection, mut actual) = (
        Selection {
            cell: CELL,
            sensors,
        },
        BTreeSet::new(),
    );
    loop {
        let request = Request::new_evidence(selection.clone(), actual.len());
        let response = cell.send_request(0, &request);
        assert!(response.encode().len() <= MAX_MESSAGE_BYTES);
        let Response::Evidence { excerpts, complete } = response else {
            panic!("expected evidence");
        };
        assert!(!excerpts.is_empty());
        assert!(
            (excerpts.into_vec().iter()).all(|excerpt| actual.insert(hash_leaf(&excerpt.leaf)))
        );
        if complete == selection.get_end_cursor() {
            break;
        }
    }
    assert_eq!(actual, expected);
}

/// Sends a reading of [`SENSOR`] at `index` and `timestamp_ms`, as its thief can.
fn send_reading(cell: &mut TestCell, index: u32, timestamp_ms: u64) {
    let (issuer, registry) = (&cell.provisioned.issuer, &cell.provisioned.registry);
    let config = create_sensor_config(registry, SENSOR).unwrap();
    let mut sensor =
        (issuer.issue_configured_state(registry, config, index, timestamp_ms)).unwrap();
    sensor.set_clock(0, timestamp_ms, 1);
    sensor.take_reading(0, &[Some(Decimal::new(1, 0))]).unwrap();
    sensor.skip_persist();
    let mut frame = [0; MAX_FRAME_BYTES];
    let length = sensor.poll_transmit(0, &mut frame).unwrap().length;
    let (source, datagram) = (([127, 0, 0, 1], 99).into(), &frame[..length]);
    cell.handle_input(0, Input::Radio { source, datagram });
    cell.deliver_outputs();
    cell.run_for(1000);
}

#[test]
fn readings_of_one_timestamp_span_at_most_16384_indices() {
    // The first readings are still unsealed, or sealed, or only in a checkpoint and on a refilled disk.
    for interval_count in [0, 2, 18] {
        let mut cell = start_cell();
        cell.sensors.truncate(2);
        let timestamp_ms = cell.now_ms + 1000;
        cell.run_for(2000);
        send_reading(&mut cell, 19_999, timestamp_ms - 1);
        send_reading(&mut cell, 20_000, timestamp_ms);
        send_reading(&mut cell, 20_001, timestamp_ms);
        cell.run_for(interval_count * INTERVAL_MS);
        if interval_count == 18 {
            cell.stations[1].data.erase();
            (0..7).for_each(|station_index| cell.restart(station_index));
            cell.run_for(INTERVAL_MS);
        }
        send_reading(&mut cell, 36_384, timestamp_ms);
        send_reading(&mut cell, 36_383, timestamp_ms);
        send_reading(&mut cell, 40_000, timestamp_ms + 1);
        send_reading(&mut cell, 60_000, timestamp_ms + 2);
        send_reading(&mut cell, 43_616, timestamp_ms + 2);
        send_reading(&mut cell, 43_617, timestamp_ms + 2);
        // A certificate that lacks a live slot waits a minute for its seal.
        cell.run_for(10 * INTERVAL_MS);
        let sealed = cell.read_segments(0, true).into_keys();
        let indices = sealed.filter_map(|(sensor, index)| (sensor == SENSOR).then_some(index));
        let expected = [19_999, 20_000, 20_001, 36_383, 40_000, 43_617, 60_000];
        assert_eq!(Vec::from_iter(indices), expected, "{interval_count}");
    }
}
