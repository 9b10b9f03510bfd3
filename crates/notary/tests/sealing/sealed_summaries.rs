//! A summary that takes several requests lists what an ordinary one would list at the last of them.

use pastnet_evidence::read::{
    ListedLeaf, Refusal, Request, Response, SealedEntries, SealedSummary, SealedSummaryQuery,
    Selection, SensorRange, SignatureQuery,
};
use pastnet_evidence::{SignatureTable, SignatureVerifier, encode_leaf_entries, hash_leaf};
use pastnet_protocol::{ReadingRef, SensorId};
use pastnet_storage::Segment;

use crate::captured::SENSOR;
use crate::cell::{CELL, TestCell};
use crate::{INTERVAL_MS, assert_all_sealed, start_cell};

fn create_query(number: u8, range: SensorRange) -> Request {
    Request::SealedSummary(SealedSummaryQuery {
        nonce: [number; 16],
        selection: Selection {
            cell: CELL,
            sensors: vec![range],
        },
    })
}

fn read_summary(cell: &mut TestCell, query: &Request) -> SealedSummary {
    loop {
        match cell.send_request(0, query) {
            Response::SealedSummary(None) => {}
            Response::SealedSummary(Some(summary)) => return *summary,
            response => panic!("expected a summary, found {response:?}"),
        }
    }
}

/// Gives station 0 a seal of five stations with one reading of `sensor`.
fn put_seal(cell: &mut TestCell, sensor: SensorId, index: u32, timestamp_ms: u64) -> Segment {
    let reading = ReadingRef {
        index,
        timestamp_ms,
        payload: &[0x50],
    };
    let leaf = encode_leaf_entries(sensor, [(reading, (timestamp_ms / 1000) as u32)]);
    let mut segment = Segment::build(CELL, &[leaf]).unwrap();
    let signatures = (0..5).map(|signer| cell.sign_statement(signer, &segment.statement()));
    segment.set_signatures(signatures.collect());
    let request = Request::PutSegment {
        cell: CELL,
        id: segment.id(),
        bytes: segment.to_bytes(),
    };
    assert_eq!(cell.send_request(0, &request), Response::Stored);
    segment
}

#[test]
fn seal_that_arrives_between_two_requests_is_listed() {
    let mut cell = start_cell();
    let range = SensorRange::new(SENSOR, cell.now_ms, cell.now_ms + 1000);
    let put_seal = |cell: &mut TestCell, index: u32| {
        put_seal(cell, SENSOR, index, range.from_ms + u64::from(index))
    };
    let mut segments = Vec::from_iter((1..200).map(|index| put_seal(&mut cell, index)));
    let queries = [0, 1, 2].map(|number| create_query(number, range));
    let responses = queries.each_ref().map(|query| cell.send_request(0, query));
    let unfinished = Response::SealedSummary(None);
    assert_eq!(
        responses,
        [
            unfinished.clone(),
            unfinished,
            Response::Refused(Refusal::Overloaded)
        ]
    );
    segments.insert(0, put_seal(&mut cell, 0));

    let (summary, range_ms) = (
        read_summary(&mut cell, &queries[0]),
        range.from_ms..range.to_ms,
    );
    let leaves = segments.iter().filter_map(|segment| {
        let (id, leaf) = (segment.id(), segment.list_leaves().next()?);
        ListedLeaf::new(&range_ms, (id.first_ms, id.last_ms), &leaf)
    });
    let hashes = Vec::from_iter(
        segments
            .iter()
            .flat_map(Segment::list_leaves)
            .map(|it| hash_leaf(&it)),
    );
    let entries = SealedEntries::new(SENSOR, &range_ms, &Vec::from_iter(leaves));
    let (excerpt, registry) = (
        summary
            .extract_excerpt(&entries, range_ms, &hashes)
            .unwrap(),
        &cell.provisioned.registry,
    );
    assert_eq!((excerpt.range, excerpt.listing.sealed.len()), (range, 200));
    let digest = excerpt.compute_digest(&registry.fingerprint()).unwrap();
    (SignatureVerifier::default().verify(registry, &digest, &excerpt.signature)).unwrap();
}

#[test]
fn sensor_is_omitted_while_a_reading_is_outside_the_signed_seals() {
    let mut cell = start_cell();
    let query = create_query(0, SensorRange::new(SENSOR, 0, u64::MAX));
    cell.run_for(INTERVAL_MS + 5000);
    assert_eq!(read_summary(&mut cell, &query).body.sensor_roots, []);
    assert_all_sealed(&mut cell, [0]);
    assert_eq!(read_summary(&mut cell, &query).body.sensor_roots.len(), 1);
}

#[test]
fn station_sends_only_the_signatures_that_the_reader_lacks() {
    let mut cell = start_cell();
    let now_ms = cell.now_ms;
    let segment = put_seal(&mut cell, SENSOR, 0, now_ms);
    let missing_signature = &segment.signatures()[3];
    let slot = (cell
        .provisioned
        .registry
        .get_slot(CELL, missing_signature.station))
    .unwrap();
    let query = SignatureQuery {
        id: segment.id(),
        held_slots: !(1 << slot.0),
    };
    let mut unknown = query;
    unknown.id.root[0] ^= 1;
    let queries = vec![unknown, query];
    let request = Request::GetSignatures {
        cell: CELL,
        queries,
    };
    let Response::Signatures { table, numbers } = cell.send_request(0, &request) else {
        panic!("expected signatures");
    };
    let mut signatures = SignatureTable::default();
    signatures.append(&table).unwrap();
    assert_eq!(numbers, [vec![], vec![0]]);
    assert_eq!(
        signatures.get_signature(0).as_ref(),
        Some(missing_signature)
    );
}
