//! The testimony that a member keeps for one reading can be the only valid proof of its neighbors in a void seal.

use pastnet_evidence::read::{ChangeKind, Request, Response, Selection, SensorRange};
use pastnet_evidence::{StatementKind, Subject, encode_leaf_entries};
use pastnet_notary::message::CellMessage;
use pastnet_protocol::{ReadingRef, StationId};
use pastnet_storage::Segment;

use crate::captured::{MISSING_VALUE, SENSOR};
use crate::cell::{CELL, STATION_COUNT, TestCell};
use crate::replacement::write_back;
use crate::sessions::poll_changes;
use crate::start_cell;
use crate::undefined_sensors::put_seal;
use crate::verdicts::create_declaration;

const MEMBER: usize = 6;

/// Returns a cell in which `MEMBER` has a seal by five signers of three readings, and their testimony,
/// which it keeps for the last one alone. Also returns the timestamp of the first.
fn start_with_kept_testimony() -> (TestCell, u64) {
    let mut cell = start_cell();
    cell.sampled_sensors = 1..3;
    cell.filter = Box::new(|_, _, message| !matches!(message, CellMessage::Seal(_)));
    cell.run_for(3000);
    let first_ms = cell.now_ms - 2000;
    let encode_leaf = |delays_s: [u32; 3]| {
        let create_entry = |(index, delay_s): (u32, u32)| {
            let reading = ReadingRef {
                index,
                timestamp_ms: first_ms + u64::from(index),
                payload: MISSING_VALUE,
            };
            (reading, (first_ms / 1000) as u32 + delay_s)
        };
        encode_leaf_entries(SENSOR, (0..).zip(delays_s).map(create_entry))
    };
    let sign_testimony = |signer| cell.sign_testimony(signer, encode_leaf([1, 1, 1]));
    let testimony = Vec::from_iter((0..MEMBER).map(sign_testimony));
    write_back(&mut cell, MEMBER, &testimony);
    let mut seal = Segment::build(CELL, &[encode_leaf([1, 1, 2])]).unwrap();
    let signatures = (0..5).map(|signer| cell.sign_statement(signer, &seal.statement()));
    seal.set_signatures(signatures.collect());
    put_seal(&mut cell, MEMBER, &seal);
    (cell, first_ms)
}

fn declare_three_signers(cell: &mut TestCell) {
    for station in 0..3 {
        let subject = Subject::Station {
            station: StationId(station),
            last_proven_period: None,
        };
        let request = create_declaration(cell, subject, cell.now_ms);
        for station_index in 0..STATION_COUNT {
            assert_eq!(cell.send_request(station_index, &request), Response::Stored);
        }
    }
    cell.run_for(3000);
}

fn count_testimony(cell: &mut TestCell, timestamp_ms: u64) -> usize {
    let selection = Selection {
        cell: CELL,
        sensors: vec![SensorRange::new(SENSOR, timestamp_ms, timestamp_ms + 1)],
    };
    let request = Request::Evidence { selection };
    let Response::Evidence { excerpts, .. } = cell.send_request(MEMBER, &request) else {
        panic!("station {MEMBER} gave no evidence");
    };
    let excerpts = excerpts.into_vec().into_iter();
    excerpts
        .filter(|it| it.statement.kind == StatementKind::Testimony)
        .count()
}

#[test]
fn evidence_of_a_void_seal_has_the_testimony_that_is_kept_for_a_neighbor() {
    let (mut cell, first_ms) = start_with_kept_testimony();
    assert_eq!(count_testimony(&mut cell, first_ms), 0);
    declare_three_signers(&mut cell);
    let kept_count = count_testimony(&mut cell, first_ms + 2);
    assert!(kept_count >= 5, "{kept_count}");
    assert_eq!(count_testimony(&mut cell, first_ms), kept_count);
    assert_eq!(count_testimony(&mut cell, first_ms - 1), 0);
}

/// A follower may have read the range again before this member had the declaration.
#[test]
fn third_declaration_logs_the_neighbors_of_kept_testimony() {
    let (mut cell, first_ms) = start_with_kept_testimony();
    let cursor = poll_changes(&mut cell, MEMBER, None).cursor;
    cell.run_for(3000);
    declare_three_signers(&mut cell);
    let report = poll_changes(&mut cell, MEMBER, Some(cursor));
    let mut changes = report.changes.iter().filter(|it| it.range.sensor == SENSOR);
    assert!(!report.is_reset);
    assert!(
        changes.any(|it| it.kind == ChangeKind::Revised && it.range.contains(first_ms)),
        "{:?}",
        report.changes
    );
}
