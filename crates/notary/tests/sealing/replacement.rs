//! The members' part in a replacement: final lists, and the data that the record voids.

use std::collections::BTreeSet;
use std::ops::Range;

use pastnet_deployment::ChangeBuilder;
use pastnet_evidence::read::{Request, Response, StatementCursor, StatementQuery};
use pastnet_evidence::{
    Excerpt, Hash, KEY_PERIOD_MS, LeafRef, Parameters, Record, RecordKey, Signature, Statement,
    is_certified,
};
use pastnet_notary::message::{CellMessage, SealMessage, SetKind, SyncBody, SyncMessage};
use pastnet_protocol::StationId;
use pastnet_storage::{FileSystem, MemoryFileSystem};

use crate::captured::{MISSING_VALUE, SENSOR, sign_forged_readings};
use crate::cell::{CELL, STATION_COUNT, TestCell};
use crate::{INTERVAL_MS, STATEMENTS_FILE, assert_all_sealed, create_replacement, start_cell};

pub const RETIRING: usize = 6;
/// An index that the sensors do not reach.
pub const INDEX: u32 = 9000;

/// Stops the retiring station and gives its revocation to the others.
pub fn revoke_retiring_station(cell: &mut TestCell) {
    cell.stations[RETIRING].node = None;
    let provisioned = &cell.provisioned;
    let mut builder = ChangeBuilder::new(
        provisioned.registry.clone(),
        provisioned.coverage.clone(),
        RecordKey::from_seed(&provisioned.root_key.to_seed()),
        cell.now_ms,
    );
    (builder.revoke_station(StationId(RETIRING as u16), "test")).unwrap();
    put_records(cell, 0..RETIRING, &builder.finish().records);
}

/// Returns the station's list, if it is final.
pub fn list_final_roots(cell: &mut TestCell, station_index: usize) -> Option<BTreeSet<Hash>> {
    let (statements, is_final) = list_statements(cell, station_index, StationId(RETIRING as u16));
    is_final.then(|| statements.iter().map(|entry| entry.0.root).collect())
}

pub fn list_statements(
    cell: &mut TestCell,
    station_index: usize,
    signer: StationId,
) -> (Vec<(Statement, Signature)>, bool) {
    let mut listed = Vec::<(Statement, Signature)>::new();
    loop {
        let request = Request::ListStatements(StatementQuery {
            cell: CELL,
            signer,
            from_period: 0,
            after: (listed.last()).map(|entry| StatementCursor::new(&entry.0, &entry.1)),
        });
        let Response::Statements {
            statements,
            has_more,
            is_final,
        } = cell.send_request(station_index, &request)
        else {
            panic!("station {station_index} lists no statements");
        };
        listed.extend(statements);
        if !has_more {
            return (listed, is_final);
        }
    }
}

/// Signs the replacement with the final lists of the stations 0 to 4, and gives it to `receivers`.
/// The successor does not run.
pub fn replace_retiring_station(cell: &mut TestCell, receivers: Range<usize>) {
    assert!((0..5).all(|station_index| list_final_roots(cell, station_index).is_some()));
    let records = create_replacement(cell, StationId(RETIRING as u16), 0..5).records;
    put_records(cell, receivers, &records);
}

pub fn put_records(cell: &mut TestCell, receivers: Range<usize>, records: &[Record]) {
    let records = records.to_vec();
    let request = Request::PutRecords { records };
    for station_index in receivers {
        assert_eq!(cell.send_request(station_index, &request), Response::Stored);
    }
}

/// Returns a certificate of exactly `q` signers for `index`. The last is the retiring station.
pub fn create_certificate(cell: &TestCell, index: u32) -> Vec<Excerpt> {
    let received_s = (cell.now_ms / 1000) as u32;
    (2..=RETIRING)
        .map(|signer| {
            sign_forged_readings(cell, signer, index..index + 1, MISSING_VALUE, received_s)
        })
        .collect()
}

pub fn write_back(cell: &mut TestCell, station_index: usize, excerpts: &[Excerpt]) {
    let request = Request::WriteBack {
        cell: CELL,
        excerpts: excerpts.to_vec(),
    };
    assert_eq!(cell.send_request(station_index, &request), Response::Stored);
}

pub fn is_listed_as_certified(cell: &mut TestCell, station_index: usize, index: u32) -> bool {
    let listing = cell.list_unsealed(station_index, SENSOR);
    let leaf = LeafRef::parse(&listing).unwrap();
    leaf.iter()
        .any(|(reading, received_s)| reading.index == index && is_certified(received_s))
}

#[test]
fn testimony_of_a_revoked_member_is_refused_also_after_a_checkpoint_and_a_restart() {
    let mut cell = start_cell();
    cell.run_for(3000);
    let certificate = create_certificate(&cell, INDEX);
    assert_eq!(list_final_roots(&mut cell, 0), None);
    revoke_retiring_station(&mut cell);
    let expected = list_final_roots(&mut cell, 0).unwrap();
    write_back(&mut cell, 0, &certificate);
    assert!(!is_listed_as_certified(&mut cell, 0, INDEX));

    // More seals than a log holds between two checkpoints.
    cell.run_for(18 * INTERVAL_MS);
    assert!(cell.list_segments(0).len() > 16);
    cell.restart(0);
    cell.run_for(3000);
    write_back(&mut cell, 0, &certificate);
    assert!(!is_listed_as_certified(&mut cell, 0, INDEX));
    assert_eq!(list_final_roots(&mut cell, 0), Some(expected));
}

#[test]
fn failed_disk_read_gives_no_list_instead_of_one_without_a_seal() {
    let mut cell = start_cell();
    cell.run_for(4 * INTERVAL_MS);
    revoke_retiring_station(&mut cell);
    let request = Request::ListStatements(StatementQuery {
        cell: CELL,
        signer: StationId(RETIRING as u16),
        from_period: 0,
        after: None,
    });
    let expected = cell.send_request(0, &request);
    let mut refusal_count = 0;
    for call_count in 0..100 {
        cell.stations[0].data.fail_call(call_count);
        match cell.send_request(0, &request) {
            Response::Refused(_) => refusal_count += 1,
            response => assert!(response == expected, "after {call_count} calls"),
        }
    }
    assert!((cell.list_segments(0).len()..100).contains(&refusal_count));
}

#[test]
fn testimony_of_a_revoked_member_is_refused_from_peers_without_blaming_them() {
    let mut cell = start_cell();
    cell.is_sampling = false;
    cell.run_for(3000);
    cell.filter = Box::new(|_, receiver, message| match message {
        CellMessage::Seal(_) => false,
        CellMessage::Heartbeat(_) => true,
        _ => receiver != 0,
    });
    let certificate = create_certificate(&cell, INDEX);
    (1..RETIRING).for_each(|station_index| write_back(&mut cell, station_index, &certificate));
    revoke_retiring_station(&mut cell);
    let expected = list_final_roots(&mut cell, 0).unwrap();
    assert!(!expected.contains(&certificate[4].statement.root));

    cell.filter = Box::new(|_, _, message| !matches!(message, CellMessage::Seal(_)));
    cell.run_for(20_000);
    assert!(is_listed_as_certified(&mut cell, 2, INDEX));
    assert!(!is_listed_as_certified(&mut cell, 0, INDEX));
    // Station 0 has received the testimony of the other four signers.
    let listing = cell.list_unsealed(0, SENSOR);
    let leaf = LeafRef::parse(&listing).unwrap();
    assert!(leaf.iter().any(|(reading, _)| reading.index == INDEX));
    assert_eq!(list_final_roots(&mut cell, 0), Some(expected));
    let peers = cell.get_status(0).peers;
    assert!(peers.iter().all(|peer| peer.invalid_messages == 0));
}

#[test]
fn member_whose_testimony_is_voided_copies_from_a_quorum() {
    let mut cell = start_cell();
    cell.is_sampling = false;
    cell.run_for(3000);
    // Station 5 holds a certificate that needs the retiring station, and station 4 one that does not.
    cell.filter = Box::new(|sender, receiver, message| {
        !matches!(message, CellMessage::Seal(SealMessage::Propose { .. }))
            && ((sender != 5 && receiver != 5) || matches!(message, CellMessage::Heartbeat(_)))
    });
    let certificate = create_certificate(&cell, INDEX);
    write_back(&mut cell, 5, &certificate);
    let received_s = (cell.now_ms / 1000) as u32;
    let independent: Vec<_> = (0..5)
        .map(|signer| {
            sign_forged_readings(&cell, signer, INDEX..INDEX + 1, MISSING_VALUE, received_s)
        })
        .collect();
    write_back(&mut cell, 4, &independent);
    revoke_retiring_station(&mut cell);
    cell.run_for(3000);

    replace_retiring_station(&mut cell, 0..RETIRING);
    cell.run_for(20_000);
    assert!((0..5).all(|station_index| cell.get_status(station_index).is_disk_intact));
    assert!(!cell.get_status(5).is_disk_intact && !cell.get_status(5).is_caught_up);
    cell.filter = Box::new(|_, _, message| {
        !matches!(message, CellMessage::Seal(SealMessage::Propose { .. }))
    });
    cell.run_for(20_000);
    assert!(is_listed_as_certified(&mut cell, 5, INDEX));
}

#[test]
fn testimony_that_a_captor_signed_makes_a_disk_stale_at_a_restart_but_not_at_a_replacement() {
    for is_restarted in [false, true] {
        let mut cell = start_cell();
        cell.is_sampling = false;
        cell.run_for(3000);
        // Station 2 is among the signers, and learns of that only in its next catch-up.
        cell.filter = Box::new(|_, receiver, message| match message {
            CellMessage::Seal(_) => false,
            _ => receiver != 2 || !crate::has_items(message, SetKind::Testimony),
        });
        let certificate = create_certificate(&cell, INDEX);
        for station_index in [0, 1, 3, 4, 5] {
            write_back(&mut cell, station_index, &certificate);
        }
        revoke_retiring_station(&mut cell);
        cell.run_for(3000);
        let records = create_replacement(&mut cell, StationId(RETIRING as u16), 0..5).records;
        put_records(&mut cell, 0..RETIRING, &records);
        if is_restarted {
            cell.restart(2);
        }
        // Station 5 is down, so a stale disk lacks `q` intact peers.
        cell.stations[5].node = None;
        cell.filter = Box::new(|_, _, message| !matches!(message, CellMessage::Seal(_)));
        cell.run_for(20_000);
        let status = cell.get_status(2);
        assert_eq!(
            (status.is_disk_intact, status.is_caught_up),
            (!is_restarted, !is_restarted)
        );
    }
}

#[test]
fn seal_that_a_replacement_voids_is_discarded_and_its_readings_are_restored() {
    let mut cell = start_cell();
    // Only station 5 receives signatures, and only those of exactly `q` stations with the retiring one.
    cell.filter = Box::new(|sender, receiver, message| match message {
        CellMessage::Seal(SealMessage::Endorse { .. }) => receiver == 5 && sender >= 2,
        CellMessage::Seal(SealMessage::Propose { .. }) => true,
        CellMessage::Seal(_)
        | CellMessage::Sync(SyncMessage {
            set: SetKind::Segments,
            body: SyncBody::Ids { .. },
            ..
        }) => sender != 5,
        _ => true,
    });
    cell.run_for(5000);
    cell.is_sampling = false;
    cell.run_for(2 * INTERVAL_MS);
    let readings = cell.read_segments(5, true);
    assert!(!readings.is_empty() && cell.list_segments(0).is_empty());

    revoke_retiring_station(&mut cell);
    replace_retiring_station(&mut cell, 0..RETIRING);
    assert!(!cell.get_status(5).is_disk_intact && cell.list_segments(5).is_empty());
    cell.restart(5);
    cell.filter = Box::new(|_, _, message| {
        !matches!(message, CellMessage::Seal(SealMessage::Propose { .. }))
    });
    cell.run_for(10_000);
    for (_, index) in readings.keys().filter(|(sensor, _)| *sensor == SENSOR) {
        assert!(is_listed_as_certified(&mut cell, 5, *index));
    }
    cell.filter = Box::new(|_, _, _| true);
    cell.run_for(2 * INTERVAL_MS);
    assert_all_sealed(&mut cell, 0..RETIRING);
}

#[test]
fn empty_disk_has_its_certificates_back_before_and_after_the_replacement() {
    let mut cell = start_cell();
    cell.is_sampling = false;
    cell.filter = Box::new(|_, _, message| {
        !matches!(message, CellMessage::Seal(SealMessage::Propose { .. }))
    });
    cell.run_for(1000);
    let certificate = create_certificate(&cell, INDEX);
    (0..RETIRING).for_each(|station_index| write_back(&mut cell, station_index, &certificate));
    revoke_retiring_station(&mut cell);
    let roots = list_final_roots(&mut cell, 5).unwrap();
    assert!(roots.contains(&certificate[4].statement.root));

    cell.stations[5].data = MemoryFileSystem::new(0);
    cell.restart(5);
    cell.run_for(20_000);
    assert!(is_listed_as_certified(&mut cell, 5, INDEX));
    assert_eq!(list_final_roots(&mut cell, 5), Some(roots));
    replace_retiring_station(&mut cell, 0..5);
    cell.run_for(20_000);
    assert!(is_listed_as_certified(&mut cell, 5, INDEX));
}

#[test]
fn roots_of_pruned_testimony_are_listed_after_a_restart_and_by_an_empty_disk() {
    let mut cell = start_cell();
    cell.run_for(3000);
    let certificate = create_certificate(&cell, INDEX);
    (0..STATION_COUNT).for_each(|station_index| write_back(&mut cell, station_index, &certificate));
    cell.run_for(18 * INTERVAL_MS);
    assert!(cell.read_segments(0, true).contains_key(&(SENSOR, INDEX)));

    (0..STATION_COUNT).for_each(|station_index| cell.restart(station_index));
    cell.run_for(5000);
    cell.stations[0].data = MemoryFileSystem::new(0);
    cell.restart(0);
    cell.run_for(10_000);
    revoke_retiring_station(&mut cell);
    cell.run_for(3000);
    for station_index in 0..RETIRING {
        let roots = list_final_roots(&mut cell, station_index).unwrap();
        assert!(
            roots.contains(&certificate[4].statement.root),
            "station {station_index}"
        );
    }
}

#[test]
fn statements_file_is_flat_after_two_key_periods() {
    let mut cell = TestCell::start(Parameters {
        testimony_interval_ms: 60_000,
        seal_interval_ms: KEY_PERIOD_MS / 6,
        ..Parameters::default()
    });
    cell.sensors.truncate(1);
    // The size depends on when the last checkpoint was, so the peaks of three periods are compared.
    let sizes: Vec<usize> = (0..6)
        .map(|_| {
            cell.run_for(KEY_PERIOD_MS);
            let bytes = cell.stations[0].data.read_file(STATEMENTS_FILE).unwrap();
            bytes.unwrap().len()
        })
        .collect();
    assert!(
        sizes[0] < sizes[1]
            && sizes[2] <= 2 * sizes[0]
            && sizes[3..].iter().max() <= sizes[..3].iter().max(),
        "{sizes:?}"
    );
}
