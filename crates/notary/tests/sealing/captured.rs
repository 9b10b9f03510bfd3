//! What a captured notary or a revoked operator can make an honest station store or refuse.

use std::ops::Range;

use pastnet_evidence::read::{Request, Response, Selection, SensorRange};
use pastnet_evidence::{Excerpt, LeafWriter, NamedKey, Record, RecordBody, Revocation};
use pastnet_notary::StationLogic;
use pastnet_notary::message::{Evidence, FetchedEvidence, SetKind, encode_value};
use pastnet_protocol::{ReadingRef, SensorId};

use crate::cell::{CELL, STATION_COUNT, TestCell};
use crate::start_cell;

pub const SENSOR: SensorId = SensorId::new(CELL, 0);
const HONEST: usize = 0;
const CAPTURED: usize = 6;
pub const MISSING_VALUE: &[u8] = &[0x5c];

/// Returns testimony of the station at `signer` for readings that the sensor never took.
pub fn sign_forged_readings(
    cell: &TestCell,
    signer: usize,
    indices: Range<u32>,
    payload: &[u8],
    received_s: u32,
) -> Excerpt {
    let mut leaf = LeafWriter::new(SENSOR);
    for index in indices {
        leaf.push(
            ReadingRef {
                index,
                timestamp_ms: cell.now_ms,
                payload,
            },
            received_s,
        );
    }
    cell.sign_testimony(signer, leaf.finish())
}

/// Announces `excerpt` from `sender` to `receiver`, and answers its request.
pub fn offer_excerpt(cell: &mut TestCell, sender: usize, receiver: usize, excerpt: Excerpt) {
    let evidence = Evidence::Excerpt(excerpt);
    let (id, item) = (
        evidence.get_id(),
        encode_value(&FetchedEvidence::Full(evidence)),
    );
    // `sender` answers nothing else, so `receiver` disconnects it now and then.
    assert!((0..2).any(|_| {
        cell.announce_testimony(sender, receiver, vec![id]);
        cell.run_for(2000);
        cell.answer_requests(sender, receiver, SetKind::Testimony, &item)
    }));
}

#[test]
fn excerpts_beyond_the_signers_quota_are_not_logged() {
    let mut cell = start_cell();
    cell.is_sampling = false;
    cell.run_for(3000);
    (1..=CAPTURED).for_each(|station_index| cell.stations[station_index].node = None);
    let signed_at_ms = cell.now_ms;
    // Each excerpt lowers the signer's time for the same rows, so each changes the ledger.
    let offer_lower_time = |cell: &mut TestCell, step: u32| {
        let now_ms = std::mem::replace(&mut cell.now_ms, signed_at_ms);
        let received_s = (signed_at_ms / 1000) as u32 - step;
        let excerpt = sign_forged_readings(cell, CAPTURED, 1000..4000, MISSING_VALUE, received_s);
        cell.now_ms = now_ms;
        offer_excerpt(cell, CAPTURED, HONEST, excerpt);
        cell.run_for(100);
        cell.get_status(HONEST).log_bytes
    };
    let log_sizes: Vec<u64> = (0..100)
        .map(|step| offer_lower_time(&mut cell, step))
        .collect();
    // The quota of 262,144 entries is spent by the 88th excerpt.
    assert!(log_sizes[80] < log_sizes[85]);
    assert_eq!(log_sizes[90], log_sizes[99]);
}

#[test]
fn unusable_excerpt_does_not_void_a_write_back() {
    let mut cell = start_cell();
    cell.is_sampling = false;
    cell.run_for(3000);
    let received_s = (cell.now_ms / 1000) as u32;
    let mut excerpts = vec![sign_forged_readings(
        &cell,
        CAPTURED,
        9..10,
        &[0xff],
        received_s,
    )];
    excerpts.extend(
        (1..=5).map(|signer| sign_forged_readings(&cell, signer, 9..10, MISSING_VALUE, received_s)),
    );
    assert_eq!(
        cell.send_request(
            HONEST,
            &Request::WriteBack {
                cell: CELL,
                excerpts
            }
        ),
        Response::Stored
    );

    let sensors = vec![SensorRange {
        sensor: SENSOR,
        from_ms: 0,
        to_ms: u64::MAX,
    }];
    let request = Request::Evidence {
        selection: Selection {
            cell: CELL,
            sensors,
        },
    };
    let response = cell.send_request(HONEST, &request);
    assert!(
        matches!(&response, Response::Evidence { excerpts, .. } if excerpts.len() == 5),
        "{response:?}"
    );
}

#[test]
fn records_beyond_the_quota_of_an_operator_key_are_refused_and_its_revocation_is_not() {
    let mut cell = start_cell();
    let (fingerprint, now_ms) = (cell.provisioned.registry.fingerprint(), cell.now_ms);
    let root_key = cell.provisioned.root_key.clone();
    let operator_key = cell.provisioned.operator_key.clone();
    let mut put_records = |records: &[Record]| {
        let records = records.to_vec();
        cell.send_request(HONEST, &Request::PutRecords { records })
    };
    let records = Vec::from_iter((0..100_001).map(|issued_at_ms| {
        let body = RecordBody::TimeZone("UTC".to_owned());
        (operator_key.sign_record(&fingerprint, issued_at_ms, body)).unwrap()
    }));
    assert_eq!(put_records(&records[..50_000]), Response::Stored);
    let refusal = format!("{:?}", put_records(&records[50_000..]));
    assert!(refusal.contains("100000 records"), "{refusal}");
    let body = RecordBody::Revocation(Revocation {
        key: operator_key.get_public_key(),
        ..Revocation::default()
    });
    let revocation = root_key.sign_record(&fingerprint, now_ms, body).unwrap();
    assert_eq!(put_records(&[revocation]), Response::Stored);
}

#[test]
fn stations_keep_only_the_void_records_that_the_revocation_lists() {
    let mut cell = start_cell();
    let (fingerprint, key) = (
        cell.provisioned.registry.fingerprint(),
        cell.provisioned.operator_key.clone(),
    );
    let [retained, listed, unknown] = [0, 1, 2].map(|offset_ms| {
        let body = RecordBody::TimeZone("UTC".to_owned());
        (key.sign_record(&fingerprint, cell.now_ms + offset_ms, body)).unwrap()
    });
    let known = vec![retained.clone(), listed.clone()];
    cell.provisioned.registry.insert_all(known.clone()).unwrap();
    let mut builder = crate::start_change(&cell);
    (builder.revoke_key(key.get_public_key(), |it| *it != listed, "stolen")).unwrap();
    builder.discard_void_records(&key.get_public_key()).unwrap();
    let revocation = builder.finish().records;
    // Station 0 passes on the three records before it hears of the revocation.
    let records = [known, vec![unknown.clone()]].concat();
    assert_eq!(
        cell.send_request(0, &Request::PutRecords { records }),
        Response::Stored
    );
    crate::replacement::put_records(&mut cell, 1..STATION_COUNT, &revocation);
    for _ in 0..2 {
        cell.run_for(10_000);
        for index in 0..STATION_COUNT {
            let registry = cell.stations[index].node.as_ref().unwrap().get_registry();
            let is_held = |record: &&Record| registry.get_record(&record.id()).is_some();
            let held = Vec::from_iter([&retained, &listed, &unknown].into_iter().filter(is_held));
            assert_eq!(held, [&retained, &listed], "station {index}");
            assert!(cell.get_status(index).is_caught_up);
        }
        (0..STATION_COUNT).for_each(|index| cell.restart(index));
    }
    let data = &cell.stations[1].data;
    let content = unknown.get_content().as_bytes();
    for (name, _) in data.list_all_files() {
        let bytes = pastnet_storage::FileSystem::read_file(data, &name)
            .unwrap()
            .unwrap();
        assert!(
            bytes.windows(content.len()).all(|it| it != content),
            "{name}"
        );
    }
}

/// Each station accepts a part from a client, and the rest from its peer.
#[test]
#[should_panic(expected = "the key has exceeded its quota")]
fn records_from_peers_stay_within_the_quota_of_an_operator_key() {
    const QUOTA: usize = 100_000;
    let mut cell = start_cell();
    cell.is_sampling = false;
    (2..STATION_COUNT).for_each(|index| cell.stations[index].node = None);
    let (fingerprint, key) = (
        cell.provisioned.registry.fingerprint(),
        cell.provisioned.operator_key.clone(),
    );
    for (index, issue_times_ms) in [0..QUOTA as u64 - 100, 200_000..200_200]
        .into_iter()
        .enumerate()
    {
        let records = Vec::from_iter(issue_times_ms.map(|issued_at_ms| {
            let body = RecordBody::TimeZone("UTC".to_owned());
            key.sign_record(&fingerprint, issued_at_ms, body).unwrap()
        }));
        for chunk in records.chunks(50_000) {
            let records = chunk.to_vec();
            let response = cell.send_request(index, &Request::PutRecords { records });
            assert_eq!(response, Response::Stored);
        }
    }
    cell.run_for(3000);
    let registry = cell.stations[0].node.as_ref().unwrap().get_registry();
    let records = registry.list_records();
    let count = (records.filter(|it| *it.get_signer() == key.get_public_key())).count();
    assert!(count <= QUOTA, "the key has exceeded its quota");
}

#[test]
fn record_of_a_revoked_operator_is_not_stored() {
    let mut cell = start_cell();
    let fingerprint = cell.provisioned.registry.fingerprint();
    let (root_key, operator_key) = (&cell.provisioned.root_key, &cell.provisioned.operator_key);
    let revocation = RecordBody::Revocation(Revocation {
        key: operator_key.get_public_key(),
        reason: "stolen".to_owned(),
        ..Revocation::default()
    });
    let reader = RecordBody::Reader(NamedKey {
        name: "thief".to_owned(),
        key: [1; 32],
    });
    let revocation = root_key
        .sign_record(&fingerprint, cell.now_ms, revocation)
        .unwrap();
    let record = operator_key
        .sign_record(&fingerprint, cell.now_ms, reader)
        .unwrap();
    let mut put_record = |record| {
        cell.send_request(
            HONEST,
            &Request::PutRecords {
                records: vec![record],
            },
        )
    };
    assert_eq!(put_record(revocation), Response::Stored);
    assert!(matches!(put_record(record.clone()), Response::Refused(_)));
    let registry = cell.stations[HONEST].node.as_ref().unwrap().get_registry();
    assert_eq!(registry.get_record(&record.id()), None);
}

#[test]
fn only_an_impossible_receive_time_proves_misbehaviour() {
    let list_accused = |lead_s| {
        let mut cell = start_cell();
        cell.is_sampling = false;
        cell.run_for(3000);
        let sign_reading = |signer| {
            let received_s = (cell.now_ms / 1000) as u32 - lead_s * u32::from(signer == CAPTURED);
            sign_forged_readings(&cell, signer, 9..10, MISSING_VALUE, received_s)
        };
        let excerpts = (2..=CAPTURED).map(sign_reading).collect();
        let response = cell.send_request(
            HONEST,
            &Request::WriteBack {
                cell: CELL,
                excerpts,
            },
        );
        assert_eq!(response, Response::Stored);
        let proofs = cell
            .get_status(HONEST)
            .peers
            .into_iter()
            .filter_map(|peer| peer.false_testimony);
        Vec::from_iter(proofs.map(|proof| proof.find_false_signer(&cell.provisioned.registry)))
    };
    assert_eq!(list_accused(30), []);
    assert_eq!(
        list_accused(60),
        [Some(pastnet_protocol::StationId(CAPTURED as u16))]
    );
}
