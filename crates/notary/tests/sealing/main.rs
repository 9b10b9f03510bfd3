//! The seal protocol among production nodes: pruning, crashes, hostile slots, expiry and replacement.

mod alarms;
mod attestations;
mod captured;
mod catch_up;
mod cell;
mod clock;
mod conflicts;
mod custody;
mod full_disk;
mod golden;
mod handover;
mod history;
mod inheritance;
mod known_issues;
mod lora;
mod loss;
mod membership;
mod negative_acks;
mod overload;
mod paging;
mod redundancy;
mod refill;
mod rekey;
mod replacement;
mod sealed_summaries;
mod sessions;
mod silences;
mod split_blocks;
mod stale_disks;
mod stretches;
mod undefined_sensors;
mod verdicts;
mod void_seals;

use std::cell::RefCell;
use std::rc::Rc;

use cell::{CELL, SENSOR_COUNT, STATION_COUNT, TestCell};
use std::ops::Range;

use pastnet_deployment::{Change, ChangeBuilder, SigningHistory, StationSpec, Succession};
use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{LeafRef, LeafWriter, Parameters, RecordKey};
use pastnet_notary::message::{
    CellMessage, SealMessage, SetKind, SyncBody, SyncMessage, decode_value, encode_value,
};
use pastnet_protocol::{ReadingRef, StationId};
use pastnet_storage::{FileSystem, PowerLoss, Segment, get_segment_directory};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

const INTERVAL_MS: u64 = 10_000;
/// Fills for two key periods; `statements_file_is_flat_after_two_key_periods` checks its size.
const STATEMENTS_FILE: &str = "cell-0/statements";

/// Returns true if `message` delivers items of `expected_set`.
fn has_items(message: &CellMessage<'_>, expected_set: SetKind) -> bool {
    matches!(message, CellMessage::Sync(SyncMessage { set, body: SyncBody::Items(_), .. }) if *set == expected_set)
}

/// Returns the segment and the offset that `message` asks for.
fn find_chunk_request(
    message: &CellMessage<'_>,
) -> Option<(pastnet_evidence::read::SegmentId, u32)> {
    let CellMessage::Sync(SyncMessage {
        set: SetKind::Segments,
        body,
        ..
    }) = message
    else {
        return None;
    };
    let (id, hint) = body.list_requests().next()?;
    decode_value(id).zip(decode_value(hint))
}

fn start_cell() -> TestCell {
    TestCell::start(Parameters {
        testimony_interval_ms: 1000,
        seal_interval_ms: INTERVAL_MS,
        ..Parameters::default()
    })
}

/// Stops sampling, and checks that `station_indices` then hold every acked reading in the same seals.
#[track_caller]
fn assert_all_sealed(
    cell: &mut TestCell,
    station_indices: impl IntoIterator<Item = usize> + Clone,
) {
    cell.is_sampling = false;
    cell.run_for(4 * INTERVAL_MS);
    if station_indices
        .clone()
        .into_iter()
        .any(|station_index| cell.get_status(station_index).unsealed_readings > 0)
    {
        // Readings that lack the testimony of a live slot wait for it.
        cell.run_for(8 * INTERVAL_MS);
    }
    let expected = cell.list_segments(station_indices.clone().into_iter().next().unwrap());
    for station_index in station_indices {
        assert_eq!(
            cell.read_segments(station_index, true).len(),
            cell.acked_count,
            "station {station_index}"
        );
        assert_eq!(
            cell.list_segments(station_index),
            expected,
            "station {station_index}"
        );
        assert_eq!(
            cell.get_status(station_index).unsealed_readings,
            0,
            "station {station_index}"
        );
    }
}

/// Runs until the station at `proposer` proposes, withholds its proposal and returns the leaves.
fn intercept_proposal(cell: &mut TestCell, proposer: usize) -> Vec<Vec<u8>> {
    let proposal = Rc::new(RefCell::new(None));
    let captured = proposal.clone();
    cell.filter = Box::new(move |sender, _, message| match message {
        CellMessage::Seal(SealMessage::Propose { segment }) if sender == proposer => {
            captured.replace(Some(Segment::parse(segment).unwrap().1));
            false
        }
        _ => true,
    });
    for _ in 0..2000 {
        cell.run_for(100);
        if let Some(leaves) = proposal.take() {
            return leaves;
        }
    }
    panic!("station {proposer} did not propose");
}

/// Proposes `leaves` to all from the stations at `hostile`, who also sign them.
fn propose_seal(cell: &mut TestCell, hostile: &[usize], leaves: &[Vec<u8>]) -> SegmentId {
    let segment = Segment::build(CELL, leaves).unwrap();
    for receiver in (0..STATION_COUNT).filter(|station_index| !hostile.contains(station_index)) {
        cell.inject_message(
            hostile[0],
            receiver,
            SealMessage::Propose {
                segment: segment.to_bytes(),
            },
        );
        for &signer in hostile {
            let signature = cell.sign_statement(signer, &segment.statement());
            cell.inject_message(
                signer,
                receiver,
                SealMessage::Endorse {
                    root: segment.id().root,
                    signature,
                },
            );
        }
    }
    SegmentId {
        is_signed: !segment.is_uncertified(),
        ..segment.id()
    }
}

/// Signs the replacement of `retired` with the statements that the stations `listers` hold.
fn create_replacement(cell: &mut TestCell, retired: StationId, listers: Range<usize>) -> Change {
    let number = cell.provisioned.registry.list_tenures(CELL).len() - STATION_COUNT + 1;
    let succession = create_succession(cell, retired, listers, number);
    let mut builder = start_change(cell);
    builder
        .replace_station(
            &cell.provisioned.issuer,
            &succession,
            "test",
            &mut ChaCha8Rng::seed_from_u64(number as u64),
        )
        .unwrap();
    builder.finish()
}

fn start_change(cell: &TestCell) -> ChangeBuilder {
    let provisioned = &cell.provisioned;
    let root_key = RecordKey::from_seed(&provisioned.root_key.to_seed());
    ChangeBuilder::new(
        provisioned.registry.clone(),
        provisioned.coverage.clone(),
        root_key,
        cell.now_ms,
    )
}

/// Returns the succession of `retired` by the successor `number`, with the statements that `listers` hold.
fn create_succession(
    cell: &mut TestCell,
    retired: StationId,
    listers: Range<usize>,
    number: usize,
) -> Succession {
    let mut history = SigningHistory::default();
    for station_index in listers {
        history.add_source(CELL, StationId(station_index as u16));
        let (statements, _) = replacement::list_statements(cell, station_index, retired);
        let registry = &cell.provisioned.registry;
        history.add_statements(registry, &mut Default::default(), retired, &statements);
    }
    let successor = StationSpec {
        name: format!("successor-{number}"),
        region: None,
        coordinates: None,
        addresses: None,
        ..StationSpec::default()
    };
    Succession {
        retired,
        successor,
        history,
        delay_ms: 0,
        is_disk_erased: cell.are_disks_erased,
    }
}

type Edit = fn(usize, &mut ReadingRef<'_>, &mut u32);

/// Applies `edit` to each reading of the first leaf, with its index.
fn edit_first_leaf(leaves: &mut [Vec<u8>], edit: Edit) {
    let leaf = LeafRef::parse(&leaves[0]).unwrap();
    let mut writer = LeafWriter::new(leaf.sensor());
    for (station_index, (mut reading, mut received_s)) in leaf.iter().enumerate() {
        edit(station_index, &mut reading, &mut received_s);
        writer.push(reading, received_s);
    }
    leaves[0] = writer.finish();
}

#[test]
fn unsealed_storage_is_flat_over_sixty_intervals_with_and_without_an_absent_notary() {
    for live_count in [STATION_COUNT, STATION_COUNT - 1] {
        let mut cell = start_cell();
        cell.stations[live_count..]
            .iter_mut()
            .for_each(|station| station.node = None);
        let mut samples = Vec::new();
        for _ in 0..60 {
            cell.run_for(INTERVAL_MS);
            let files = cell.stations[0].data.list_all_files().into_iter();
            let file_bytes: u64 = files
                .filter(|(name, _)| !name.contains("segments") && name != STATEMENTS_FILE)
                .map(|(_, length)| length)
                .sum();
            samples.push((cell.get_status(0).unsealed_readings, file_bytes));
        }
        let get_peaks = |samples: &[(u64, u64)]| {
            samples.iter().fold((0, 0), |peaks, sample| {
                (sample.0.max(peaks.0), sample.1.max(peaks.1))
            })
        };
        let (early, late) = (get_peaks(&samples[..20]), get_peaks(&samples[40..]));
        assert!(
            2 * late.0 <= 3 * early.0 && 2 * late.1 <= 3 * early.1,
            "{early:?} grew to {late:?}"
        );
        assert!(late.0 <= 2 * SENSOR_COUNT as u64 * INTERVAL_MS / 1000);

        (live_count..STATION_COUNT).for_each(|station_index| cell.restart(station_index));
        assert_all_sealed(&mut cell, 0..STATION_COUNT);
        assert!((60..=62).contains(&cell.list_segments(0).len()));
        assert!(
            cell.read_segments(0, true)
                .values()
                .all(|copies| copies.len() == 1)
        );
    }
}

#[test]
fn power_loss_at_each_disk_call_of_a_seal_loses_nothing() {
    // Runs are deterministic, so one of them finds the 100 ms step in which the first seal is stored.
    let (mut probe, mut sealed_ms) = (start_cell(), 0);
    while probe.list_segments(3).is_empty() {
        assert!(sealed_ms < INTERVAL_MS + 1000, "the first seal is late");
        probe.run_for(100);
        sealed_ms += 100;
    }
    let start_before_seal = || {
        let mut cell = start_cell();
        cell.run_for(sealed_ms - 100);
        cell
    };
    let mut reference = start_before_seal();
    let first_call = reference.stations[3].data.get_call_count();
    // The seal starts at the end of the first batch window of the next interval.
    let seal_delay_ms = 100 + pastnet_notary::Tuning::default().batch_window_ms;
    reference.run_for(seal_delay_ms);
    assert_eq!(reference.list_segments(3).len(), 1);
    for call in 0..reference.stations[3].data.get_call_count() - first_call {
        let mut cell = start_before_seal();
        let (acked_count, data) = (cell.acked_count, cell.stations[3].data.clone());
        data.fail_calls_after(call);
        cell.run_for(seal_delay_ms);
        data.clear_faults();
        // The process restarts first, on whatever the page cache holds, and loses power after that.
        cell.filter = Box::new(|sender, receiver, _| sender != 3 && receiver != 3);
        cell.restart(3);
        let applied_ids = cell.list_segments(3);
        data.lose_power(PowerLoss::Tear);
        cell.restart(3);
        // Replay pruned the rows of these seals, so a checkpoint could have dropped them from the log.
        assert_eq!(cell.list_segments(3), applied_ids, "call {call}");
        let status = cell.get_status(3);
        assert!(status.is_disk_intact, "call {call}");
        assert!(
            cell.read_segments(3, true).len() + status.unsealed_readings as usize >= acked_count,
            "call {call}"
        );
        cell.filter = Box::new(|_, _, _| true);
        assert_all_sealed(&mut cell, 0..STATION_COUNT);
    }
}

#[test]
fn false_backdated_and_fragmentary_proposals_are_refused() {
    let forgeries: [fn(&mut Vec<Vec<u8>>); 4] = [
        |leaves| {
            edit_first_leaf(leaves, |station_index, reading, _| {
                reading.timestamp_ms -= u64::from(station_index == 0)
            })
        },
        |leaves| {
            edit_first_leaf(leaves, |station_index, _, received_s| {
                *received_s -= u32::from(station_index == 0)
            })
        },
        |leaves| {
            (0..leaves.len()).for_each(|number| {
                edit_first_leaf(&mut leaves[number..], |_, _, received_s| *received_s += 9)
            })
        },
        |leaves| {
            let leaf = LeafRef::parse(&leaves[0]).unwrap();
            let mut writer = LeafWriter::new(leaf.sensor());
            leaf.iter()
                .take(2)
                .for_each(|(reading, received_s)| writer.push(reading, received_s));
            *leaves = vec![writer.finish()];
        },
    ];
    for (number, forge) in forgeries.into_iter().map(Some).chain([None]).enumerate() {
        let mut cell = start_cell();
        let mut leaves = intercept_proposal(&mut cell, 2);
        forge.inspect(|forge| forge(&mut leaves));
        let id = propose_seal(&mut cell, &[2, 5], &leaves);
        assert_all_sealed(&mut cell, [0, 1, 3, 4, 6]);
        assert_eq!(
            cell.list_segments(0).contains(&id),
            forge.is_none(),
            "forgery {number}"
        );
    }
}

#[test]
fn reading_sealed_with_a_late_time_is_sealed_again_with_the_earliest() {
    let mut cell = start_cell();
    let mut leaves = intercept_proposal(&mut cell, 2);
    let leaf = LeafRef::parse(&leaves[0]).unwrap();
    let (key, received_s) = leaf
        .iter()
        .map(|(reading, received_s)| ((leaf.sensor(), reading.index), received_s))
        .next()
        .unwrap();
    edit_first_leaf(&mut leaves, |station_index, _, received_s| {
        *received_s += 500 * u32::from(station_index == 0)
    });
    propose_seal(&mut cell, &[2, 5], &leaves);
    // A notary that knows the reading only from the first seal must get the certificate to sign.
    cell.run_for(1000);
    cell.stations[0].data.erase();
    cell.restart(0);
    cell.run_for(3000);
    cell.stations[2].node = None;
    cell.stations[5].node = None;
    assert_all_sealed(&mut cell, [0, 1, 3, 4, 6]);
    let mut times = cell.read_segments(0, true).remove(&key).unwrap();
    times.sort_unstable();
    assert_eq!(times, [received_s, received_s + 500]);
}

#[test]
fn slots_that_never_propose_or_sign_do_not_stop_sealing() {
    let mut cell = start_cell();
    let hostile = [cell.find_holder(0), cell.find_holder(1)];
    cell.filter = Box::new(move |sender, _, message| {
        !hostile.contains(&sender) || !matches!(message, CellMessage::Seal(_))
    });
    cell.run_for(14 * INTERVAL_MS + 9000);
    let honest: Vec<usize> = (0..STATION_COUNT)
        .filter(|station_index| !hostile.contains(station_index))
        .collect();
    assert_eq!(cell.list_segments(honest[0]).len(), 14);
    assert_all_sealed(&mut cell, honest);
}

#[test]
fn seal_completed_at_one_notary_reaches_the_others() {
    let mut cell = start_cell();
    cell.filter = Box::new(|_, receiver, message| {
        receiver == 4 || !matches!(message, CellMessage::Seal(SealMessage::Endorse { .. }))
    });
    cell.run_for(3 * INTERVAL_MS);
    assert_all_sealed(&mut cell, 0..STATION_COUNT);
    assert!(
        cell.read_segments(0, true)
            .values()
            .all(|copies| copies.len() == 1)
    );
}

#[test]
fn announced_segment_without_a_quorum_of_signatures_is_not_stored() {
    let mut cell = start_cell();
    let mut segment = Segment::build(CELL, &intercept_proposal(&mut cell, 2)[..1]).unwrap();
    let mut signatures: Vec<_> = [0, 1, 2, 3, 3, 4]
        .map(|station_index| cell.sign_statement(station_index, &segment.statement()))
        .into();
    signatures[5].bytes[0] ^= 1;
    segment.set_signatures(signatures);
    let is_requested = Rc::new(RefCell::new(false));
    let (request_flag, segment_id) = (is_requested.clone(), segment.id());
    cell.filter = Box::new(move |sender, _, message| {
        *request_flag.borrow_mut() |=
            sender == 0 && find_chunk_request(message).is_some_and(|(id, _)| id == segment_id);
        true
    });
    cell.stations[2].node = None;
    cell.inject_message(2, 0, SealMessage::Announce { id: segment.id() });
    // The request is sent by the first maintenance, which runs each second, after 1 s.
    for _ in 0..27 {
        if !*is_requested.borrow() {
            cell.run_for(100);
        }
    }
    assert!(*is_requested.borrow(), "the segment was not requested");
    let bytes = &segment.to_bytes();
    cell.answer_requests(
        2,
        0,
        SetKind::Segments,
        &encode_value(&(bytes.len(), bytes)),
    );
    assert_eq!(
        cell.get_status(0)
            .peers
            .iter()
            .map(|peer| peer.invalid_messages)
            .sum::<u64>(),
        1
    );
    assert!(!cell.list_segments(0).contains(&segment.id()));
}

#[test]
fn lost_segments_or_a_lost_log_make_the_disk_stale_until_it_is_rebuilt() {
    let segment_directories = vec![get_segment_directory(CELL), "cell-0/catalog".to_owned()];
    for lost_directories in [segment_directories, vec!["cell-0/log".to_owned()]] {
        let mut cell = start_cell();
        cell.run_for(3 * INTERVAL_MS + 5000);
        let data = cell.stations[1].data.clone();
        for (name, _) in data.list_all_files().iter().filter(|(name, _)| {
            lost_directories
                .iter()
                .any(|directory| name.starts_with(directory))
        }) {
            data.remove(name).unwrap();
        }
        cell.restart(1);
        assert!(!cell.get_status(1).is_disk_intact);
        while !cell.get_status(1).is_caught_up {
            cell.run_for(100);
        }
        assert_eq!(cell.list_segments(1), cell.list_segments(0));
        assert_all_sealed(&mut cell, 0..STATION_COUNT);
    }
}

#[test]
fn uncertified_readings_expire_to_uncertified_seals_that_an_empty_disk_recovers() {
    let parameters = Parameters {
        testimony_interval_ms: 1000,
        seal_interval_ms: INTERVAL_MS,
        witness_retention_ms: 60_000,
        ..Parameters::default()
    };
    let mut cell = TestCell::start(parameters);
    cell.filter = Box::new(|_, _, message| {
        !matches!(message, CellMessage::Testimony { .. }) && !has_items(message, SetKind::Testimony)
    });
    cell.run_for(5000);
    cell.is_sampling = false;
    cell.run_for(100_000);
    assert_eq!(
        cell.get_status(0).uncertified_readings as usize,
        cell.acked_count
    );
    cell.run_for(40_000);
    cell.filter = Box::new(|_, _, _| true);
    cell.stations[1].data.erase();
    cell.stations[0].data.lose_power(PowerLoss::DropUnsynced);
    (0..2).for_each(|station_index| cell.restart(station_index));
    cell.run_for(10_000);
    for station_index in 0..2 {
        assert_eq!(cell.get_status(station_index).unsealed_readings, 0);
        assert_eq!(
            cell.read_segments(station_index, false).len(),
            cell.acked_count
        );
    }
}
