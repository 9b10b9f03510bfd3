//! A forged reading within a silence of its sensor is refuted by the reading that ends the silence.

use pastnet_evidence::LeafWriter;
use pastnet_evidence::read::{Request, Response, Selection, SensorRange};
use pastnet_protocol::{ReadingRef, SensorId};
use pastnet_storage::Segment;

use crate::captured::{MISSING_VALUE, SENSOR};
use crate::cell::{CELL, TestCell};
use crate::start_cell;
use crate::undefined_sensors::{put_seal, sign_seal};

const MEMBER: usize = 0;

/// Gives `MEMBER` a seal of one reading, and returns its leaf.
fn seal_reading(cell: &mut TestCell, sensor: SensorId, index: u32, timestamp_ms: u64) -> Vec<u8> {
    let mut leaf = LeafWriter::new(sensor);
    let reading = ReadingRef {
        index,
        timestamp_ms,
        payload: MISSING_VALUE,
    };
    leaf.push(reading, (timestamp_ms / 1000) as u32);
    let leaf = leaf.finish();
    let mut seal = Segment::build(CELL, std::slice::from_ref(&leaf)).unwrap();
    sign_seal(cell, &mut seal);
    put_seal(cell, MEMBER, &seal);
    leaf
}

/// `seal_count` seals of another sensor lie between a forged index 1 of `SENSOR` and the genuine one.
fn assert_forgery_is_refuted(seal_count: u32) {
    let mut cell = start_cell();
    cell.is_sampling = false;
    let forged_ms = cell.now_ms + 1;
    cell.run_for(3000);
    seal_reading(&mut cell, SENSOR, 0, forged_ms - 1);
    for index in 0..seal_count {
        let timestamp_ms = forged_ms + 1 + u64::from(index);
        seal_reading(&mut cell, SensorId::new(CELL, 1), index, timestamp_ms);
    }
    let genuine = seal_reading(&mut cell, SENSOR, 1, forged_ms + 2000);
    let request = Request::Contradictions {
        selection: Selection {
            cell: CELL,
            sensors: vec![SensorRange::new(SENSOR, forged_ms, forged_ms + 1)],
        },
        indices: vec![(1, 1)],
    };
    let Response::Evidence { excerpts, .. } = cell.send_request(MEMBER, &request) else {
        panic!("station {MEMBER} gave no evidence");
    };
    let excerpts = excerpts.into_vec();
    assert!(
        (excerpts.iter()).any(|excerpt| excerpt.leaf == genuine),
        "the evidence lacks the refuting reading"
    );
}

#[test]
fn forgery_in_a_silence_of_100_seals_is_refuted() {
    assert_forgery_is_refuted(100);
}

#[test]
#[should_panic(expected = "the evidence lacks the refuting reading")]
fn forgery_in_a_silence_of_1200_seals_is_refuted() {
    assert_forgery_is_refuted(1200);
}
