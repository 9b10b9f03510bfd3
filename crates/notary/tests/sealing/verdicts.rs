//! What notaries list and seal so that all readers find one verdict.

use std::cell::Cell;
use std::rc::Rc;

use pastnet_evidence::read::{
    FORKED, Listing, Refusal, Request, Response, Selection, SensorRange, Summary,
};
use pastnet_evidence::{
    Declaration, KEY_PERIOD_MS, LeafRef, LeafWriter, Parameters, RecordBody, RecordKey,
    SlotListing, StatementKind, Subject, UNCERTIFIED, Verdict, evaluate_sensor, verify_excerpts,
};
use pastnet_notary::message::{CellMessage, SealMessage, SetKind};
use pastnet_protocol::{Decimal, ReadingRef, StationId};
use pastnet_storage::{FileSystem, MemoryFileSystem, Segment};

use crate::captured::{MISSING_VALUE, SENSOR, offer_excerpt};
use crate::cell::{CELL, STATION_COUNT, TestCell};
use crate::conflicts::save_forged_blocks;
use crate::redundancy::{create_sealed_cell, create_twin_write_back};
use crate::{INTERVAL_MS, assert_all_sealed, has_items, start_cell};

fn send_to_all(cell: &mut TestCell, request: &Request) {
    for station_index in 0..STATION_COUNT {
        assert_eq!(cell.send_request(station_index, request), Response::Stored);
    }
}

pub fn create_declaration(cell: &TestCell, subject: Subject, at_ms: u64) -> Request {
    let root_key = RecordKey::from_seed(&cell.provisioned.root_key.to_seed());
    let body = RecordBody::Declaration(Declaration {
        subject,
        at_ms,
        reason: "test".to_owned(),
    });
    let record = root_key.sign_record(&cell.provisioned.registry.fingerprint(), cell.now_ms, body);
    Request::PutRecords {
        records: vec![record.unwrap()],
    }
}

fn block_proposals(cell: &mut TestCell) {
    cell.filter = Box::new(|_, _, message| {
        !matches!(
            message,
            CellMessage::Seal(SealMessage::Propose { .. } | SealMessage::Endorse { .. })
        )
    });
}

fn request_summary(cell: &mut TestCell, station_index: usize, from_ms: u64) -> Summary {
    let range = SensorRange {
        sensor: SENSOR,
        from_ms,
        to_ms: u64::MAX,
    };
    let request = Request::Summary {
        nonce: [0; 16],
        lease_ms: 0,
        selection: Selection {
            cell: CELL,
            sensors: vec![range],
        },
    };
    match cell.send_request(station_index, &request) {
        Response::Summary(summary, _) => summary,
        response => panic!("expected a summary, found {response:?}"),
    }
}

/// Returns the index and `received_s` of each unsealed reading.
fn list_entries(listing: &Listing) -> Vec<(u32, u32)> {
    let entries = LeafRef::parse(&listing.unsealed).unwrap().iter();
    entries
        .map(|(reading, listed_s)| (reading.index, listed_s))
        .collect()
}

fn get_first_listed_s(cell: &mut TestCell, station_index: usize) -> Option<u32> {
    let entries = list_entries(&request_summary(cell, station_index, 0).body.listings[0]);
    Some(entries.first().filter(|(index, _)| *index == 0)?.1)
}

#[test]
fn seal_has_the_time_that_stations_signed_before_their_capture() {
    let (twin, ids) = create_sealed_cell();
    let mut cell = start_cell();
    block_proposals(&mut cell);
    cell.run_for(3 * INTERVAL_MS);
    cell.is_sampling = false;
    cell.run_for(KEY_PERIOD_MS);
    let backdated = create_twin_write_back(&cell, &twin, &ids[..1], &[-20, -20, -20, 0, 0]);
    send_to_all(&mut cell, &backdated);
    for id in 1..=3 {
        let subject = Subject::Station {
            station: StationId(id),
            last_proven_period: None,
        };
        let declaration = create_declaration(&cell, subject, cell.now_ms);
        send_to_all(&mut cell, &declaration);
    }
    cell.filter = Box::new(|_, _, _| true);
    cell.run_for(12 * INTERVAL_MS);
    assert_eq!(
        cell.read_segments(0, true)[&(SENSOR, 0)],
        twin.read_segments(0, true)[&(SENSOR, 0)]
    );
}

#[test]
fn overdue_seal_keeps_its_testimony_through_a_lost_disk() {
    let mut cell = start_cell();
    block_proposals(&mut cell);
    cell.run_for(INTERVAL_MS);
    cell.is_sampling = false;
    cell.run_for(KEY_PERIOD_MS);
    cell.filter = Box::new(|_, _, _| true);
    assert_all_sealed(&mut cell, 0..STATION_COUNT);
    cell.stations[0].data = MemoryFileSystem::new(0);
    cell.restart(0);
    let mut registry = cell.provisioned.registry.clone();
    for id in 2..7 {
        let subject = Subject::Station {
            station: StationId(id),
            last_proven_period: None,
        };
        cell.run_for(INTERVAL_MS);
        let declaration = create_declaration(&cell, subject, cell.now_ms);
        send_to_all(&mut cell, &declaration);
        if let Request::PutRecords { records } = declaration {
            registry.insert_all(records).unwrap();
        }
    }
    cell.run_for(INTERVAL_MS);

    let summaries: Vec<_> = (0..5)
        .map(|station_index| request_summary(&mut cell, station_index, 0))
        .collect();
    let selection = summaries[0].body.selection.clone();
    let range = selection.sensors[0];
    let Response::Evidence { excerpts, .. } =
        cell.send_request(0, &Request::Evidence { selection })
    else {
        panic!("station 0 gave no evidence");
    };
    let excerpts = verify_excerpts(&registry, &mut Default::default(), excerpts.into_vec());
    let mut excerpts: Vec<_> = excerpts.iter().flatten().collect();
    let listings: Vec<_> = (summaries.iter())
        .map(|summary| SlotListing {
            slot: registry.get_slot(CELL, summary.get_station()).unwrap(),
            station: summary.get_station(),
            as_of_ms: summary.body.as_of_ms,
            listing: &summary.body.listings[0],
        })
        .collect();
    for expected in [Verdict::Verified, Verdict::NotariesCompromised] {
        let readings = evaluate_sensor(&registry, range, &listings, &excerpts).readings;
        assert_eq!(
            Vec::from_iter(readings.iter().map(|reading| reading.verdict)),
            [expected; 10]
        );
        excerpts.retain(|excerpt| excerpt.statement.kind == StatementKind::Seal);
    }
}

#[test]
fn declaration_is_listed_at_once_and_acknowledged_when_a_lease_ends() {
    let mut cell = start_cell();
    let selection = request_summary(&mut cell, 0, 0).body.selection;
    cell.send_request(
        0,
        &Request::Summary {
            nonce: [0; 16],
            selection,
            lease_ms: 8000,
        },
    );
    let record_count = request_summary(&mut cell, 0, 0).body.record_ids.len();
    let declaration = create_declaration(&cell, Subject::Sensors(vec![SENSOR]), cell.now_ms);
    for expected in [
        Response::Refused(Refusal::Leased),
        Response::Refused(Refusal::Leased),
        Response::Stored,
    ] {
        assert_eq!(cell.send_request(0, &declaration), expected);
        assert_eq!(
            request_summary(&mut cell, 0, 0).body.record_ids.len(),
            record_count + 1
        );
        cell.run_for(4000);
    }
}

/// Declares [`SENSOR`] compromised from the middle of the Unix second `at_s`.
fn declare_sensor(cell: &mut TestCell, at_s: u32) {
    let at_ms = u64::from(at_s) * 1000 + 500;
    let declaration = create_declaration(cell, Subject::Sensors(vec![SENSOR]), at_ms);
    send_to_all(cell, &declaration);
}

#[test]
fn slot_lists_its_best_certificate_whatever_the_deadlines() {
    let (twin, ids) = create_sealed_cell();
    let received_s = twin.read_segments(0, true)[&(SENSOR, 0)][0];
    let mut cell = start_cell();
    block_proposals(&mut cell);
    cell.is_sampling = false;
    cell.run_for(3 * INTERVAL_MS);
    declare_sensor(&mut cell, received_s + 10);
    for (offsets_s, expected_s) in [
        ([0, 20, 20, 20, 20], 20),
        ([0, 0, 0, 20, 20], 0),
        ([5; 5], 0),
    ] {
        let testimony = create_twin_write_back(&cell, &twin, &ids[..1], &offsets_s);
        send_to_all(&mut cell, &testimony);
        assert_eq!(
            get_first_listed_s(&mut cell, 0),
            Some(received_s + expected_s)
        );
    }
}

#[test]
fn certificate_that_arrives_after_the_retention_is_listed_across_a_restart() {
    let (twin, ids) = create_sealed_cell();
    let mut cell = TestCell::start(Parameters {
        witness_retention_ms: 60 * INTERVAL_MS,
        ..*twin.provisioned.registry.parameters()
    });
    block_proposals(&mut cell);
    cell.is_sampling = false;
    cell.run_for(70 * INTERVAL_MS);
    let write_back = create_twin_write_back(&cell, &twin, &ids[..1], &[0; 5]);
    assert_eq!(cell.send_request(0, &write_back), Response::Stored);
    cell.restart(0);
    cell.run_for(2 * INTERVAL_MS);
    let received_s = twin.read_segments(0, true)[&(SENSOR, 0)][0];
    assert_eq!(get_first_listed_s(&mut cell, 0), Some(received_s));
}

#[test]
fn earlier_certificate_is_kept_after_the_retention_only_if_it_changes_a_verdict() {
    let mut cell = TestCell::start(Parameters {
        witness_retention_ms: 12 * INTERVAL_MS,
        ..*start_cell().provisioned.registry.parameters()
    });
    cell.run_for(3 * INTERVAL_MS);
    assert_all_sealed(&mut cell, 0..STATION_COUNT);
    let sealed_s = cell.read_segments(0, true)[&(SENSOR, 0)][0];
    let write_back = create_twin_write_back(&cell, &cell, &cell.list_segments(0)[..1], &[-1; 5]);
    cell.run_for(KEY_PERIOD_MS);
    send_to_all(&mut cell, &write_back);
    assert_eq!(get_first_listed_s(&mut cell, 0), None);
    declare_sensor(&mut cell, sealed_s);
    send_to_all(&mut cell, &write_back);
    wipe_each_disk(&mut cell);
    assert_eq!(get_first_listed_s(&mut cell, 0), Some(sealed_s - 1));
}

#[test]
fn only_certificates_that_no_seal_can_replace_are_listed_as_unsealable() {
    let mut cell = TestCell::start(Parameters {
        witness_retention_ms: 12 * INTERVAL_MS,
        ..*start_cell().provisioned.registry.parameters()
    });
    let list_scores = |cell: &mut TestCell| {
        let to_ms = u64::MAX;
        match cell.send_request(0, &Request::ListUnsealable { cell: CELL, to_ms }) {
            Response::Unsealable(scores) => scores,
            response => panic!("expected ranges, found {response:?}"),
        }
    };
    cell.run_for(3 * INTERVAL_MS + 5000);
    assert!(cell.get_status(0).unsealed_readings > 0);
    assert_eq!(list_scores(&mut cell), []);
    assert_all_sealed(&mut cell, 0..STATION_COUNT);
    let (id, sealed_s) = (
        cell.list_segments(0)[0],
        cell.read_segments(0, true)[&(SENSOR, 0)][0],
    );
    let write_backs =
        [-1, -3].map(|offset_s| create_twin_write_back(&cell, &cell, &[id], &[offset_s; 5]));
    cell.run_for(KEY_PERIOD_MS);
    declare_sensor(&mut cell, sealed_s);
    let [first, second] = write_backs.map(|write_back| {
        send_to_all(&mut cell, &write_back);
        let [(range, score)] = list_scores(&mut cell)[..] else {
            panic!("expected one range");
        };
        assert!(range.sensor == SENSOR && range.contains(id.first_ms));
        score
    });
    // The earlier times make more readings timely.
    assert!(first < second);
}

#[test]
fn copy_of_an_overdue_seal_does_not_replace_the_testimony_that_a_station_holds() {
    let mut cell = start_cell();
    block_proposals(&mut cell);
    cell.run_for(INTERVAL_MS);
    cell.is_sampling = false;
    cell.run_for(KEY_PERIOD_MS);
    let mut segment = Segment::build(CELL, &[cell.list_unsealed(0, SENSOR)]).unwrap();
    let signatures = (1..=5).map(|signer| cell.sign_statement(signer, &segment.statement()));
    segment.set_signatures(signatures.collect());
    // A captured station attaches as much as a copy may have.
    (segment.set_testimony(vec![0; 4096 * segment.reading_count() as usize])).unwrap();
    let (id, bytes) = (segment.id(), segment.to_bytes());
    let request = Request::PutSegment {
        cell: CELL,
        id,
        bytes,
    };
    assert_eq!(cell.send_request(0, &request), Response::Stored);
    let testimony =
        (cell.open_store(0)).read_segment(&id, |reader| reader.read_testimony(&[SENSOR].into()));
    assert!(!testimony.unwrap().is_empty());
}

#[test]
fn copy_of_an_overdue_seal_without_its_testimony_is_replaced_by_a_peers() {
    let mut cell = start_cell();
    block_proposals(&mut cell);
    cell.run_for(INTERVAL_MS);
    cell.is_sampling = false;
    cell.run_for(KEY_PERIOD_MS);
    cell.filter = Box::new(|_, _, _| true);
    assert_all_sealed(&mut cell, 0..STATION_COUNT);
    let (id, store) = (cell.list_segments(1)[0], cell.open_store(1));
    let (mut segment, _) = Segment::parse(&store.read_verified_bytes(&id).unwrap()).unwrap();
    segment.set_testimony(Vec::new()).unwrap();
    store.insert(&segment).unwrap();
    cell.restart(1);
    let has_testimony = |cell: &TestCell| {
        (cell.open_store(0)).read_segment(&id, |reader| Ok(reader.has_testimony()))
    };
    // The captured station 1 delivers its copy first.
    cell.filter = Box::new(|sender, _, message| {
        sender == 1
            || !(has_items(message, SetKind::Segments) || has_items(message, SetKind::History))
    });
    cell.stations[0].data.erase();
    cell.restart(0);
    cell.run_for(2 * INTERVAL_MS);
    assert!(!has_testimony(&cell).unwrap());
    cell.filter = Box::new(|_, _, _| true);
    cell.run_for(2 * INTERVAL_MS);
    assert!(has_testimony(&cell).unwrap());
}

#[test]
fn earlier_of_two_certificates_on_both_sides_of_a_declaration_is_sealed() {
    let (twin, ids) = create_sealed_cell();
    let twin_times = twin.read_segments(0, true);
    let mut cell = start_cell();
    block_proposals(&mut cell);
    cell.is_sampling = false;
    cell.run_for(3 * INTERVAL_MS);
    let at_ms = u64::from(twin_times[&(SENSOR, 0)][0] + 10) * 1000;
    let declaration = create_declaration(&cell, Subject::Sensors(vec![SENSOR]), at_ms);
    send_to_all(&mut cell, &declaration);
    // Stations 2 and 3 sign two times, and each part of the cell gets one of them.
    for station_index in 0..STATION_COUNT {
        let offset_s = if station_index < 4 { 0 } else { 20 };
        let offsets_s = [0, offset_s, offset_s, 20, 20, 20];
        let testimony = create_twin_write_back(&cell, &twin, &ids[..1], &offsets_s);
        cell.send_request(station_index, &testimony);
    }
    let testimony = create_twin_write_back(&cell, &twin, &ids[1..2], &[20; 6]);
    send_to_all(&mut cell, &testimony);
    cell.filter = Box::new(|_, _, _| true);
    cell.run_for(16 * INTERVAL_MS);
    for station_index in 0..STATION_COUNT {
        let sealed_times = &cell.read_segments(station_index, true)[&(SENSOR, 0)];
        assert_eq!(sealed_times.iter().min(), twin_times[&(SENSOR, 0)].first());
        assert_eq!(cell.get_status(station_index).unsealed_readings, 0);
    }
}

#[test]
fn timely_certificate_is_sealed_after_a_seal_that_is_not_timely() {
    let (mut cell, ids) = create_sealed_cell();
    let sealed_s = cell.read_segments(0, true)[&(SENSOR, 0)][0];
    let write_back = create_twin_write_back(&cell, &cell, &ids[..1], &[-20; 5]);
    for station_index in 0..4 {
        cell.send_request(station_index, &write_back);
    }
    declare_sensor(&mut cell, sealed_s);
    cell.is_sampling = true;
    cell.run_for(8 * INTERVAL_MS);
    assert_all_sealed(&mut cell, 0..STATION_COUNT);
    let mut sealed_times = cell.read_segments(6, true)[&(SENSOR, 0)].clone();
    sealed_times.sort_unstable();
    assert_eq!(sealed_times, [sealed_s - 20, sealed_s]);
}

/// Erases each station's data in turn, and lets it catch up.
fn wipe_each_disk(cell: &mut TestCell) {
    for station_index in 0..STATION_COUNT {
        cell.stations[station_index].data.erase();
        cell.restart(station_index);
        cell.run_for(INTERVAL_MS);
    }
}

#[test]
fn certificate_that_precedes_its_seal_survives_the_loss_of_every_disk_in_turn() {
    let (mut cell, ids) = create_sealed_cell();
    let sealed_s = cell.read_segments(0, true)[&(SENSOR, 0)][0];
    // Testimony arrives only after the seals have closed its indices.
    let has_seals = Rc::new(Cell::new(false));
    let is_open = Rc::clone(&has_seals);
    cell.filter = Box::new(move |sender, _, message| match message {
        CellMessage::Seal(SealMessage::Propose { .. }) => false,
        _ if crate::has_items(message, SetKind::Testimony) => is_open.get() || sender == 0,
        _ => true,
    });
    let write_back = create_twin_write_back(&cell, &cell, &ids, &[-20; 5]);
    for station_index in 1..STATION_COUNT {
        assert_eq!(
            cell.send_request(station_index, &write_back),
            Response::Stored
        );
    }
    for station_index in 1..STATION_COUNT {
        cell.stations[station_index].data.erase();
        cell.restart(station_index);
        for is_testimony_delivered in [false, true] {
            has_seals.set(is_testimony_delivered);
            cell.run_for(INTERVAL_MS);
            assert_eq!(cell.list_segments(station_index), ids);
        }
        let listing = request_summary(&mut cell, station_index, 0)
            .body
            .listings
            .remove(0);
        let entries = list_entries(&listing);
        assert_eq!((entries.len(), entries[0]), (30, (0, sealed_s - 20)));
    }
}

#[test]
fn index_with_the_testimony_of_k_plus_1_slots_stays_closed_after_expiry_and_wipes() {
    let mut cell = TestCell::start(Parameters {
        witness_retention_ms: 6 * INTERVAL_MS,
        ..*start_cell().provisioned.registry.parameters()
    });
    cell.is_sampling = false;
    cell.run_for(3000);
    let first_state = cell.sensors[0].clone();
    // Only stations 0 to 2 testify. With two captured ones they would form a certificate.
    let mut leaf = LeafWriter::new(SENSOR);
    for index in 0..3 {
        let reading = ReadingRef {
            index,
            timestamp_ms: cell.now_ms,
            payload: MISSING_VALUE,
        };
        leaf.push(reading, (cell.now_ms / 1000) as u32);
    }
    let leaf = leaf.finish();
    cell.stations[6].node = None;
    for signer in 0..3 {
        let excerpt = cell.sign_testimony(signer, leaf.clone());
        offer_excerpt(&mut cell, 6, 3, excerpt);
    }
    assert_eq!(cell.get_status(3).uncertified_readings, 3);
    cell.restart(6);
    cell.run_for(20 * INTERVAL_MS);
    wipe_each_disk(&mut cell);
    (cell.sensors[0], cell.is_sampling) = (first_state, true);
    cell.run_for(5000);
    cell.is_sampling = false;
    cell.run_for(4 * INTERVAL_MS);
    let sealed = cell.read_segments(0, true);
    let indices = sealed
        .keys()
        .filter_map(|(sensor, index)| (*sensor == SENSOR).then_some(*index));
    assert_eq!(Vec::from_iter(indices), [3, 4]);
}

#[test]
fn second_copy_of_a_reading_whose_seal_is_unreadable_is_no_fork() {
    let mut cell = start_cell();
    let first_state = cell.sensors[0].clone();
    let start_ms = cell.now_ms;
    cell.run_for(3 * INTERVAL_MS);
    assert_all_sealed(&mut cell, 0..STATION_COUNT);
    for station_index in 0..STATION_COUNT {
        let data = &cell.stations[station_index].data;
        let files = data.list_all_files().into_iter();
        for (name, _) in files.filter(|(name, _)| name.ends_with(".seal")) {
            data.remove(&name).unwrap();
        }
    }
    // The sensor sends its first reading again.
    cell.sensors[0] = first_state;
    let value = Decimal::new(((start_ms / 1000 + 1) % 97) as i64, 1);
    cell.sensors[0]
        .take_reading(start_ms + 1000, &[Some(value)])
        .unwrap();
    cell.run_for(2000);
    let after_seals_ms = cell.now_ms;
    assert_eq!(cell.get_status(0).uncertified_readings, 1);
    save_forged_blocks(&mut cell, 0, 9000..9001);
    let listing = request_summary(&mut cell, 0, after_seals_ms)
        .body
        .listings
        .remove(0);
    assert_eq!(list_entries(&listing), [(9000, UNCERTIFIED)]);
}

#[test]
fn listing_of_a_fork_names_the_refuting_reading_outside_its_range() {
    for is_sealed in [false, true] {
        let mut cell = start_cell();
        if !is_sealed {
            block_proposals(&mut cell);
        }
        cell.run_for(3000);
        let older_state = cell.sensors[0].clone();
        cell.run_for(3 * INTERVAL_MS);
        cell.is_sampling = false;
        cell.run_for(4 * INTERVAL_MS);
        let from_ms = cell.now_ms;
        (cell.sensors[0], cell.is_sampling) = (older_state, true);
        cell.run_for(5000);
        cell.is_sampling = false;
        cell.run_for(4 * INTERVAL_MS);
        cell.restart(0);
        cell.run_for(5000);

        let listing = request_summary(&mut cell, 0, from_ms)
            .body
            .listings
            .remove(0);
        let (forked, refuting): (Vec<_>, Vec<_>) =
            (list_entries(&listing).into_iter()).partition(|(_, listed_s)| *listed_s == FORKED);
        assert!(forked.len() >= 4, "{forked:?}");
        assert_eq!(
            (listing.sealed.len(), refuting.len()),
            (is_sealed.into(), (!is_sealed).into())
        );
    }
}

#[test]
fn refilled_disks_do_not_certify_a_reading_that_arrived_before_its_timestamp() {
    let mut cell = start_cell();
    cell.is_sampling = false;
    cell.run_for(3000);
    let ahead_ms = cell.now_ms + 40_000;
    cell.sensors[0].set_clock(cell.now_ms, ahead_ms, 1);
    cell.sensors[0].take_reading(cell.now_ms, &[None]).unwrap();
    cell.run_for(60_000);
    assert_eq!(
        get_first_listed_s(&mut cell, 0).map(|listed_s| listed_s <= 1),
        Some(true)
    );
    wipe_each_disk(&mut cell);
    assert_eq!(get_first_listed_s(&mut cell, 0), Some(UNCERTIFIED));
    assert!(cell.read_segments(0, true).is_empty());
}
