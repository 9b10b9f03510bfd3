//! A notary copies each missing byte once, and repeats no request on a live connection.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use pastnet_evidence::{LeafRef, LeafWriter, Parameters};
use pastnet_notary::message::{CellMessage, SaveBatch, SealMessage, SetKind, SyncMessage};
use pastnet_protocol::{ClockError, Decimal, Payload, ReadingRef};
use pastnet_storage::{FileSystem, Segment};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::captured::SENSOR;
use crate::cell::{CELL, STATION_COUNT, TestCell};
use crate::conflicts::{count_listed_forgeries, save_forged_blocks};
use crate::{INTERVAL_MS, assert_all_sealed, find_chunk_request, has_items, start_cell};

/// Makes the filter record what `select` returns for each message, and deliver the message.
fn record_messages<T: 'static>(
    cell: &mut TestCell,
    select: impl Fn(usize, usize, &CellMessage<'_>) -> Option<T> + 'static,
) -> Rc<RefCell<Vec<T>>> {
    let items = Rc::new(RefCell::new(Vec::new()));
    let recorded = items.clone();
    cell.filter = Box::new(move |sender, receiver, message| {
        recorded
            .borrow_mut()
            .extend(select(sender, receiver, message));
        true
    });
    items
}

fn start_unsealed_cell() -> TestCell {
    TestCell::start(Parameters {
        testimony_interval_ms: 1000,
        ..Parameters::default()
    })
}

/// Gives every station but the first a valid seal of about 100 KB, and returns it.
fn add_large_seal(cell: &TestCell) -> Segment {
    let (mut leaf, mut random) = (LeafWriter::new(SENSOR), ChaCha8Rng::seed_from_u64(0));
    for index in 1_000_000..1_000_800 {
        let values = [(); 16].map(|()| Some(Decimal::new(random.random::<i64>() / 16, 9)));
        let payload = &Payload::encode(ClockError::from_ms(1000), 0, &values).unwrap();
        let timestamp_ms = cell.now_ms;
        leaf.push(
            ReadingRef {
                index,
                timestamp_ms,
                payload,
            },
            (timestamp_ms / 1000) as u32,
        );
    }
    let mut segment = Segment::build(CELL, &[leaf.finish()]).unwrap();
    let signatures = (1..6).map(|index| cell.sign_statement(index, &segment.statement()));
    segment.set_signatures(signatures.collect());
    (1..STATION_COUNT).for_each(|index| cell.open_store(index).insert(&segment).unwrap());
    segment
}

#[test]
fn missed_testimony_is_requested_once_and_in_short_form() {
    for is_restarted in [true, false] {
        let mut cell = start_unsealed_cell();
        cell.run_for(100_000);
        let node = cell.stations[6].node.take();
        cell.run_for(100_000);
        cell.is_sampling = false;
        cell.run_for(5000);
        let requests = record_messages(&mut cell, |sender, _, message| match message {
            CellMessage::Sync(SyncMessage {
                set: SetKind::Testimony,
                body,
                ..
            }) if sender == 6 => {
                let full_count = body
                    .list_requests()
                    .filter(|(_, hint)| !hint.is_empty())
                    .count();
                Some((
                    Vec::from_iter(body.list_requests().map(|(id, _)| id.to_vec())),
                    full_count,
                ))
            }
            _ => None,
        });
        cell.stations[6].node = node;
        if is_restarted {
            cell.restart(6);
        }
        cell.run_for(5000);
        assert!(cell.get_status(6).is_caught_up);
        assert_eq!(cell.list_unsealed(6, SENSOR), cell.list_unsealed(0, SENSOR));
        let mut request_counts = BTreeMap::new();
        for (ids, full_count) in requests.take() {
            assert_eq!(full_count, 0);
            ids.into_iter()
                .for_each(|id| *request_counts.entry(id).or_insert(0) += 1);
        }
        assert!(request_counts.len() > 400, "{}", request_counts.len());
        assert!(request_counts.values().all(|count| *count == 1));
    }
}

#[test]
fn restart_that_missed_nothing_receives_only_digests() {
    let mut cell = start_unsealed_cell();
    cell.run_for(300_000);
    cell.is_sampling = false;
    cell.run_for(5000);
    cell.copied_bytes[6] = 0;
    cell.restart(6);
    cell.run_for(3000);
    assert!(cell.get_status(6).is_caught_up);
    // The ids of the 2,100 testimonies would take 23 KB from each peer.
    assert!(cell.copied_bytes[6] < 6000, "{}", cell.copied_bytes[6]);
}

#[test]
fn only_a_stale_disk_copies_the_blocks_from_before_its_last_vouch() {
    let mut cell = start_unsealed_cell();
    let (restarted, peer) = (cell.find_holder(0), cell.find_holder(1));
    cell.run_for(30_000);
    save_forged_blocks(&mut cell, peer, 0..10);
    cell.run_for(20_000);
    cell.stations[restarted].node = None;
    save_forged_blocks(&mut cell, peer, 10..13);
    cell.run_for(10_000);
    for expected_count in [3, 13] {
        cell.restart(restarted);
        cell.run_for(5000);
        assert_eq!(count_listed_forgeries(&mut cell, restarted), expected_count);
        cell.stations[restarted].data.erase();
    }
}

#[test]
fn old_frame_that_arrives_during_a_catch_up_does_not_shorten_the_copy_of_blocks() {
    let mut cell = start_unsealed_cell();
    let (restarted, peer) = (cell.find_holder(0), cell.find_holder(1));
    let saves = record_messages(&mut cell, move |sender, receiver, message| match message {
        CellMessage::Save(batch) if receiver == restarted => Some((sender, batch.frames.to_vec())),
        _ => None,
    });
    // The first readings are packed, which drops their witnesses.
    cell.run_for(400_000);
    cell.is_sampling = false;
    cell.run_for(5000);
    cell.stations[restarted].node = None;
    save_forged_blocks(&mut cell, peer, 0..3);
    cell.run_for(70_000);
    cell.filter = Box::new(|_, _, message| !matches!(message, CellMessage::Sync(_)));
    cell.restart(restarted);
    cell.run_for(3000);
    for (sender, frames) in &saves.take()[..20] {
        let batch = SaveBatch {
            number: 0,
            stated_time_ms: cell.now_ms,
            frames,
        };
        cell.inject_cell_message(*sender, restarted, CellMessage::Save(batch));
    }
    cell.filter = Box::new(|_, _, _| true);
    cell.run_for(10_000);
    let status = cell.get_status(restarted);
    assert!(status.is_caught_up);
    assert_eq!(status.uncertified_readings, 3);
}

#[test]
fn disk_that_testimony_proves_stale_repeats_its_finished_copies() {
    let mut cell = start_unsealed_cell();
    let (restarted, peer) = (cell.find_holder(0), cell.find_holder(1));
    cell.run_for(30_000);
    save_forged_blocks(&mut cell, peer, 0..10);
    cell.run_for(20_000);
    // `peer` misses the testimony that proves the rollback of both directories.
    cell.stations[peer].node = None;
    let keys = cell.stations[restarted].keys.take_snapshot();
    let data = cell.stations[restarted].data.take_snapshot();
    cell.run_for(5000);
    cell.is_sampling = false;
    (cell.stations.iter_mut()).for_each(|station| station.node = None);
    cell.stations[restarted].keys.restore_snapshot(&keys);
    cell.stations[restarted].data.restore_snapshot(&data);
    cell.restart(peer);
    cell.restart(restarted);
    cell.run_for(5000);
    assert!(cell.get_status(restarted).is_disk_intact);
    let is_stopped = |index: &usize| ![restarted, peer].contains(index);
    ((0..STATION_COUNT).filter(is_stopped)).for_each(|index| cell.restart(index));
    cell.run_for(10_000);
    assert!(cell.get_status(restarted).is_caught_up);
    assert_eq!(count_listed_forgeries(&mut cell, restarted), 10);
}

#[test]
fn only_a_stale_disk_copies_the_many_excerpts_that_were_written_back_to_one_peer() {
    use crate::replacement::{create_certificate, is_listed_as_certified, write_back};
    for is_erased in [true, false] {
        let mut cell = start_unsealed_cell();
        cell.run_for(10_000);
        let disks = [cell.stations[0].keys.clone(), cell.stations[0].data.clone()];
        let snapshots = disks.each_ref().map(|disk| disk.take_snapshot());
        // The other signers fetch their own excerpts, and pass them on.
        cell.stations[6].node = None;
        let certificates = (4980..=5000).flat_map(|index| create_certificate(&cell, index));
        let excerpts = Vec::from_iter(certificates);
        write_back(&mut cell, 1, &excerpts);
        for _ in 0..2 {
            cell.run_for(20_000);
            assert!(!is_listed_as_certified(&mut cell, 0, 5000));
            cell.restart(0);
        }
        cell.stations[0].node = None;
        if is_erased {
            disks[1].erase();
        } else {
            // The mark is rolled back too, so only fetched testimony proves the disk stale.
            (disks.iter().zip(&snapshots))
                .for_each(|(disk, snapshot)| disk.restore_snapshot(snapshot));
        }
        cell.restart(0);
        cell.run_for(5000);
        assert!(is_listed_as_certified(&mut cell, 0, 5000));
    }
}

#[test]
fn seal_that_prunes_nothing_causes_no_checkpoint() {
    let mut cell = start_unsealed_cell();
    cell.run_for(130_000);
    let list_log_files = |cell: &TestCell| cell.stations[0].data.list("cell-0/log").unwrap();
    let (id, log_files) = (add_large_seal(&cell).id(), list_log_files(&cell));
    cell.inject_message(1, 0, SealMessage::Announce { id });
    cell.run_for(5000);
    assert_eq!(cell.list_segments(0), [id]);
    assert_eq!(list_log_files(&cell), log_files);
}

#[test]
fn silent_peer_gets_one_request_and_another_peer_delivers() {
    let mut cell = start_cell();
    cell.is_sampling = false;
    cell.run_for(3000);
    let id = add_large_seal(&cell).id();
    cell.stations[1].node = None;
    let requests = record_messages(&mut cell, |sender, receiver, message| {
        find_chunk_request(message)
            .filter(|_| sender == 0)
            .map(|(_, offset)| (receiver, offset))
    });
    cell.inject_message(1, 0, SealMessage::Announce { id });
    cell.run_for(2500);
    assert_eq!(*requests.borrow(), [(1, 0)]);
    cell.run_for(60_000);
    assert_eq!(cell.list_segments(0), cell.list_segments(2));
    let offsets: Vec<u32> = requests
        .take()
        .into_iter()
        .map(|(_, offset)| offset >> 15)
        .collect();
    assert_eq!(offsets, [0, 0, 1, 2, 3]);
}

#[test]
fn download_resumes_after_a_reset_connection() {
    let mut cell = start_cell();
    cell.is_sampling = false;
    cell.run_for(3000);
    let segment = add_large_seal(&cell);
    (2..STATION_COUNT).for_each(|index| cell.stations[index].node = None);
    let mut chunk_count = 0;
    let offsets = Rc::new(RefCell::new(Vec::new()));
    let recorded = offsets.clone();
    cell.filter = Box::new(move |_, _, message| {
        (recorded.borrow_mut()).extend(find_chunk_request(message).map(|(_, offset)| offset >> 15));
        let is_chunk = has_items(message, SetKind::Segments);
        chunk_count += usize::from(is_chunk);
        !(is_chunk && chunk_count == 3)
    });
    cell.inject_message(1, 0, SealMessage::Announce { id: segment.id() });
    cell.run_for(6000);
    assert_eq!(offsets.take(), [0, 1, 2, 2, 3]);
    let stored = cell
        .open_store(0)
        .read_verified_bytes(&segment.id())
        .unwrap();
    assert_eq!(stored, segment.to_bytes());
}

#[test]
fn empty_disk_verifies_a_copy_of_the_archive_and_fetches_only_the_rest() {
    let mut cell = start_cell();
    cell.run_for(6 * INTERVAL_MS);
    assert_all_sealed(&mut cell, 0..STATION_COUNT);
    let ids = cell.list_segments(0);
    let (source, data) = (cell.stations[0].data.clone(), cell.stations[6].data.clone());
    data.erase();
    let names = source.list_all_files().into_iter().map(|(name, _)| name);
    for (number, name) in names
        .filter(|name| name.ends_with(".seal"))
        .enumerate()
        .skip(1)
    {
        let (mut segment, _) = Segment::parse(&source.read_file(&name).unwrap().unwrap()).unwrap();
        if number == 1 {
            segment.set_signatures(segment.signatures()[..4].to_vec());
        }
        data.replace_file(&name, &segment.to_bytes()).unwrap();
    }
    let requests = record_messages(&mut cell, |_, _, message| {
        Some(find_chunk_request(message)?.0)
    });
    cell.restart(6);
    assert!(!cell.get_status(6).is_caught_up);
    cell.run_for(3000);
    assert!(cell.get_status(6).is_caught_up);
    requests.borrow_mut().sort();
    assert_eq!(requests.take(), ids[..2]);
    assert_all_sealed(&mut cell, 0..STATION_COUNT);
}

#[test]
fn signer_of_an_outline_fetches_only_the_leaves_that_it_cannot_build() {
    let mut cell = start_cell();
    cell.tuning.max_whole_proposal_bytes = 0;
    (0..STATION_COUNT).for_each(|index| cell.restart(index));
    let transfers = record_messages(&mut cell, |_, receiver, message| match message {
        CellMessage::Seal(SealMessage::Leaves { segment }) => {
            let (_, leaves) = Segment::parse(segment).unwrap();
            let sensors = leaves
                .iter()
                .map(|leaf| LeafRef::parse(leaf).unwrap().sensor());
            Some((receiver, sensors.collect::<Vec<_>>()))
        }
        CellMessage::Seal(SealMessage::Propose { .. }) => Some((receiver, Vec::new())),
        _ => has_items(message, SetKind::Segments).then_some((receiver, Vec::new())),
    });
    cell.run_for(3 * INTERVAL_MS + 2000);
    cell.is_sampling = false;
    cell.run_for(2 * INTERVAL_MS);
    assert!(cell.list_segments(0).len() >= 3 && transfers.borrow().is_empty());

    // All but one station get a certificate, which they do not pass on.
    let certificate = crate::replacement::create_certificate(&cell, 5000);
    let lagging = cell.find_holder(0);
    let mut record = std::mem::replace(&mut cell.filter, Box::new(|_, _, _| true));
    cell.filter = Box::new(move |sender, receiver, message| {
        record(sender, receiver, message) && !has_items(message, SetKind::Testimony)
    });
    for index in (0..STATION_COUNT).filter(|index| *index != lagging) {
        crate::replacement::write_back(&mut cell, index, &certificate);
    }
    cell.run_for(10 * INTERVAL_MS);
    transfers.borrow_mut().dedup();
    assert_eq!(transfers.take(), [(lagging, vec![SENSOR])]);
    assert_eq!(
        cell.list_segments(lagging),
        cell.list_segments(cell.find_holder(1))
    );
}

#[test]
fn requested_certificates_are_stored_when_they_arrive_after_their_proposal_has_expired() {
    use crate::replacement::{create_certificate, is_listed_as_certified};
    let mut cell = start_cell();
    cell.is_sampling = false;
    cell.run_for(3000);
    let (signer, proposer) = (cell.find_holder(1), cell.find_holder(0));
    cell.stations[proposer].node = None;
    let requests = record_messages(&mut cell, |sender, _, message| {
        let is_request = matches!(
            message,
            CellMessage::Seal(SealMessage::GetCertificates { .. })
        );
        is_request.then_some(sender)
    });
    let certificates = [5000, 6000].map(|index| create_certificate(&cell, index));
    let segment = Segment::build(CELL, &[&certificates[0][0].leaf]).unwrap();
    let segment = segment.to_bytes();
    cell.inject_message(proposer, signer, SealMessage::Propose { segment });
    cell.run_for(3 * INTERVAL_MS);
    assert_eq!(requests.take(), [signer]);

    for certificate in certificates {
        let testimony = certificate.into();
        cell.inject_message(proposer, signer, SealMessage::Certificates { testimony });
    }
    assert!(is_listed_as_certified(&mut cell, signer, 5000));
    // The second answer had no request.
    assert!(!is_listed_as_certified(&mut cell, signer, 6000));
}
