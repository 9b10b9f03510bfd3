//! Responses stay within a message, whatever the stored seals hold.

use std::collections::BTreeSet;

use pastnet_evidence::read::{MAX_MESSAGE_BYTES, Request, Response, Selection, SensorRange};
use pastnet_evidence::{LeafWriter, hash_leaf};
use pastnet_protocol::{ClockError, Decimal, Payload, ReadingRef};
use pastnet_storage::Segment;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::captured::SENSOR;
use crate::cell::CELL;
use crate::start_cell;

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
