use std::collections::BTreeSet;

use pastnet_protocol::{
    BlockRef, FrameHeader, FrameWriter, LinkKey, MAX_FRAME_BYTES, ReadingRef, SensorId,
};
use pastnet_storage::{Log, MemoryFileSystem, PowerLoss};

use super::*;
use crate::disk_space::{DiskSpace, DiskState};
use crate::packed::iterate_items;

const CELL: CellId = CellId(0);
const INDEX_FRAMES: usize = 512;

fn create_frame(sensor: SensorId, origin: u8, index: u32, witness_bytes: usize) -> Vec<u8> {
    let header = FrameHeader {
        sensor,
        origin,
        // No frame with this epoch is compact, so all have the same length.
        key_epoch: 1000,
        ..FrameHeader::default()
    };
    let mut buffer = [0; MAX_FRAME_BYTES];
    let mut writer = FrameWriter::new(&mut buffer, header);
    assert!(writer.push(BlockRef {
        reading: ReadingRef {
            index,
            timestamp_ms: 1_800_000_000_000,
            payload: &[0x52, 0xa4, 0x09],
        },
        witnesses: &vec![7; witness_bytes],
    }));
    let length = writer.finish(&LinkKey([0; 16])).length;
    buffer[..length].to_vec()
}

/// Returns `frame_count` frames of 20 sensors of `cell`, which alternate between two origins.
fn create_frames(cell: CellId, frame_count: u32, witness_bytes: usize) -> Vec<Vec<u8>> {
    Vec::from_iter((0..frame_count).map(|count| {
        let (sensor, index) = (SensorId::new(cell, count % 20), count / 20);
        create_frame(sensor, index as u8 % 2, index, witness_bytes)
    }))
}

fn open_spool(disk: &MemoryFileSystem, station: u16) -> Result<Spool> {
    let mut spool = Spool::open(
        Arc::new(disk.clone()),
        StationId(station),
        Tuning::default(),
        0,
    )?;
    spool.max_indexed_frames = INDEX_FRAMES;
    spool.divide_index();
    Ok(spool)
}

fn append_frames(spool: &mut Spool, frames: &[Vec<u8>]) {
    for chunk in frames.chunks(100) {
        for bytes in chunk {
            assert!(spool.append(&Frame::parse(bytes).unwrap(), 0, 0));
        }
        spool.commit().unwrap();
    }
}

/// Runs one second in which the destinations that are `is_answering` save all that they get.
fn drain_step(
    spool: &mut Spool,
    now_s: u32,
    is_answering: impl Fn(Destination) -> bool,
    saved: &mut Vec<Vec<u8>>,
) -> Result<()> {
    let (destinations, _) = spool.list_destinations(now_s);
    for cell in BTreeSet::from_iter(destinations.iter().map(|destination| destination.0)) {
        let quotas = [0, 1].map(SlotId).map(|slot| {
            let is_awaited = is_answering((cell, slot));
            let byte_count = usize::from(is_awaited) << 16;
            (
                slot,
                Quota {
                    byte_count,
                    is_awaited,
                },
            )
        });
        let (lists, _) =
            spool.take_frames(cell, quotas.into(), now_s, |_| Some(BlockState::Missing));
        for (entries, frames) in lists.into_values() {
            saved.extend(iterate_items(&frames).map(<[u8]>::to_vec));
            entries
                .into_iter()
                .for_each(|entry| spool.remove_frame(entry));
        }
    }
    spool.run_maintenance(u64::from(now_s) * 1000, |_| true)
}

fn drain_spool(spool: &mut Spool, is_answering: impl Fn(Destination) -> bool) -> Vec<Vec<u8>> {
    let mut saved = Vec::new();
    for now_s in 0..2000 {
        drain_step(spool, now_s, &is_answering, &mut saved).unwrap();
        assert!((spool.queues.values()).all(|queue| queue.count_indexed_frames() <= INDEX_FRAMES));
    }
    saved
}

fn sort_frames(mut frames: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
    frames.sort_unstable();
    frames
}

#[test]
fn frames_beyond_the_index_survive_a_power_loss_and_give_their_space_back_as_they_leave() {
    let (disk, frames) = (MemoryFileSystem::new(0), create_frames(CELL, 30_000, 1000));
    append_frames(&mut open_spool(&disk, 0).unwrap(), &frames);
    disk.lose_power(PowerLoss::Tear);
    let (mut spool, mut saved) = (open_spool(&disk, 0).unwrap(), Vec::new());
    let full_bytes = disk.get_used_bytes();
    while saved.len() < 20_000 {
        drain_step(&mut spool, 0, |_| true, &mut saved).unwrap();
    }
    assert!(disk.get_used_bytes() < full_bytes / 2);
    saved.extend(drain_spool(&mut spool, |_| true));
    assert!(sort_frames(saved) == sort_frames(frames));
    assert!(spool.count_frames() == 0 && disk.get_used_bytes() < 4096);
}

#[test]
fn silent_origin_or_cell_keeps_its_frames_and_blocks_no_others() {
    let mut spool = open_spool(&MemoryFileSystem::new(0), 0).unwrap();
    let frames = [CELL, CellId(1)].map(|cell| create_frames(cell, 2000, 8));
    frames
        .iter()
        .for_each(|frames| append_frames(&mut spool, frames));
    let mut saved = drain_spool(&mut spool, |destination| destination == (CELL, SlotId(1)));
    assert_eq!(saved.len(), 1000);
    saved.extend(drain_spool(&mut spool, |_| true));
    assert!(sort_frames(saved) == sort_frames(frames.concat()));
}

#[test]
fn import_needs_less_free_space_than_the_shared_log_has_and_survives_power_loss() {
    let frames = create_frames(CELL, 24_000, 200);
    let write_log = |disk: &MemoryFileSystem| {
        let (mut log, _) = Log::open(Arc::new(disk.clone()), DIRECTORY, |_, _| {}).unwrap();
        frames.iter().for_each(|frame| _ = log.append(frame));
        log.commit().unwrap();
        assert!(log.size_bytes() > 5 << 20);
        disk.set_capacity(Some(disk.get_used_bytes() + (3 << 20)));
    };
    // Each frame is read by a call of its own.
    for call_count in [3000, 9000, 20_000, 24_100, 100_000] {
        let disk = MemoryFileSystem::new(0);
        write_log(&disk);
        disk.fail_calls_after(call_count);
        let is_complete = open_spool(&disk, 0).is_ok();
        disk.clear_faults();
        disk.lose_power(PowerLoss::Tear);
        open_spool(&disk, 0).unwrap();
        let mut imported = Vec::new();
        let read_frame = |_, bytes: &[u8]| imported.push(bytes.to_vec());
        Log::open(Arc::new(disk.clone()), "spool/cell-0", read_frame).unwrap();
        assert!(BTreeSet::from_iter(&imported) == BTreeSet::from_iter(&frames));
        assert!(!is_complete || imported == frames);
    }
}

#[test]
fn power_loss_at_any_call_of_an_import_of_two_files_loses_no_frame() {
    let frames = create_frames(CELL, 8, 8);
    for call_count in 0.. {
        let disk = MemoryFileSystem::new(0);
        let (mut log, _) = Log::open(Arc::new(disk.clone()), DIRECTORY, |_, _| {}).unwrap();
        for half in frames.chunks(4) {
            log.rotate().unwrap();
            half.iter().for_each(|frame| _ = log.append(frame));
        }
        log.commit().unwrap();
        disk.fail_calls_after(call_count);
        let is_complete = open_spool(&disk, 0).is_ok();
        disk.clear_faults();
        disk.lose_power(PowerLoss::Tear);
        open_spool(&disk, 0).unwrap();
        let mut imported = BTreeSet::new();
        let read_frame = |_, bytes: &[u8]| _ = imported.insert(bytes.to_vec());
        Log::open(Arc::new(disk.clone()), "spool/cell-0", read_frame).unwrap();
        assert!(
            imported.iter().eq(BTreeSet::from_iter(&frames)),
            "call {call_count}"
        );
        if is_complete {
            break;
        }
    }
}

/// The frames of release 0.5.0 are imported, and those of the origin 0 are moved within their log.
#[test]
fn power_loss_at_any_call_of_an_import_or_a_move_loses_no_frame() {
    let frames = [CELL, CellId(1)]
        .map(|cell| create_frames(cell, 40, 8))
        .concat();
    for call_count in 0.. {
        let (disk, mut saved) = (MemoryFileSystem::new(call_count), Vec::new());
        let (mut log, _) = Log::open(Arc::new(disk.clone()), DIRECTORY, |_, _| {}).unwrap();
        frames.iter().for_each(|frame| _ = log.append(frame));
        log.commit().unwrap();
        drop(log);
        disk.fail_calls_after(call_count);
        let result = open_spool(&disk, 0).and_then(|mut spool| {
            drain_step(&mut spool, 0, |(_, slot)| slot == SlotId(1), &mut saved)?;
            let queue = spool.queues.get_mut(&CELL).unwrap();
            Ok(queue
                .move_oldest_frames(&mut spool.shared)
                .and(queue.remove_settled_files())?)
        });
        disk.clear_faults();
        disk.lose_power(PowerLoss::Tear);
        let mut spool = open_spool(&disk, 0).unwrap();
        (0..3).for_each(|now_s| drain_step(&mut spool, now_s, |_| true, &mut saved).unwrap());
        assert!(
            BTreeSet::from_iter(&saved) == BTreeSet::from_iter(&frames),
            "{call_count}"
        );
        assert_eq!(disk.list(DIRECTORY).unwrap(), ["cell-0", "cell-1"]);
        if result.is_ok() {
            return assert!(call_count > 0);
        }
    }
}

#[test]
fn corrupt_record_beyond_the_index_costs_only_its_frame() {
    let disk = MemoryFileSystem::new(0);
    let mut spool = open_spool(&disk, 0).unwrap();
    append_frames(&mut spool, &create_frames(CELL, 2000, 8));
    assert!(disk.corrupt_byte(&disk.list_all_files()[0].0, 50_000));
    assert_eq!(drain_spool(&mut spool, |_| true).len(), 1999);
    assert_eq!(spool.count_frames(), 0);
}

#[test]
fn repetition_of_a_block_is_stored_and_follows_the_other_frames() {
    let mut spool = open_spool(&MemoryFileSystem::new(0), 0).unwrap();
    let frames = [(0, 0), (1, 0), (0, 1), (1, 1)]
        .map(|(number, index)| create_frame(SensorId::new(CELL, number), 0, index, 8));
    let mut corrupt = frames[0].clone();
    *corrupt.last_mut().unwrap() ^= 1;
    append_frames(&mut spool, &[&[corrupt], &frames[..]].concat());
    let saved = drain_spool(&mut spool, |_| true);
    assert_eq!((saved.len(), saved.last()), (5, Some(&frames[0])));
}

#[test]
fn capacity_is_a_share_of_the_disk_and_the_forecast_tells_when_the_first_frame_is_refused() {
    let disk = MemoryFileSystem::new(0);
    disk.set_capacity(Some(8_000_000));
    let (mut spool, mut hours) = (open_spool(&disk, 0).unwrap(), None);
    let get_status = |spool: &Spool, now_ms| spool.complete_status(Default::default(), now_ms);
    assert_eq!(get_status(&spool, 0).spool_capacity_bytes, Some(4_000_000));
    let frames = create_frames(CELL, 100_000, 20);
    let mut samples = frames.chunks(20).zip((10_000..).step_by(10_000));
    let (_, refusal_ms) = (samples.find(|(frames, now_ms)| {
        let frames = frames.iter().map(|bytes| Frame::parse(bytes).unwrap());
        frames
            .clone()
            .for_each(|frame| spool.forecast.record_frame(&frame));
        hours = hours.or(get_status(&spool, *now_ms).spool_hours);
        let is_refused = !frames.clone().all(|frame| spool.append(&frame, 0, *now_ms));
        spool.commit().unwrap();
        spool.run_maintenance(*now_ms, |_| false).unwrap();
        is_refused
    }))
    .unwrap();
    let ratio = refusal_ms as f64 / 3_600_000.0 / hours.unwrap();
    assert!(
        (1.0..1.2).contains(&ratio),
        "{refusal_ms} ms for {hours:?} h"
    );
}

/// Returns the sensors of the frames that each of two origins gets, given its quota in frames.
fn take_sensors(
    spool: &mut Spool,
    quotas: [(usize, bool); 2],
    now_s: u32,
    state: BlockState,
) -> [Vec<u32>; 2] {
    let frame_bytes = create_frames(CELL, 1, 8)[0].len();
    let quotas = (0..).zip(quotas).map(|(slot, (count, is_awaited))| {
        let byte_count = count * frame_bytes;
        (
            SlotId(slot),
            Quota {
                byte_count,
                is_awaited,
            },
        )
    });
    let (mut lists, _) = spool.take_frames(CELL, quotas.collect(), now_s, |_| Some(state));
    [0, 1].map(|slot| {
        let (entries, _) = lists.remove(&SlotId(slot)).unwrap_or_default();
        Vec::from_iter(entries.iter().map(|entry| entry.sensor.0))
    })
}

/// Returns a spool of `station` with one frame of 20 sensors for each of two origins.
fn fill_spool(station: u16) -> Spool {
    let mut spool = open_spool(&MemoryFileSystem::new(0), station).unwrap();
    append_frames(&mut spool, &create_frames(CELL, 40, 8));
    spool
}

#[test]
fn origins_get_the_same_sensors_together_and_relays_start_with_different_ones() {
    let take =
        |station, quotas| take_sensors(&mut fill_spool(station), quotas, 0, BlockState::Missing);
    let [first, second] = take(0, [(5, true), (20, true)]);
    assert_eq!((first.len(), &first), (5, &second));
    assert_ne!(take(1, [(5, true), (20, true)])[0], first);
    assert_eq!(take(0, [(0, false), (20, true)])[1].len(), 20);
}

#[test]
fn frame_that_the_own_notary_holds_is_sent_only_if_it_stays_uncertified() {
    for (state, expected_counts, remaining_count) in [
        (BlockState::Uncertified, [0, 0, 40], 40),
        (BlockState::Stored, [0, 0, 0], 40),
        (BlockState::Certified, [0, 0, 0], 0),
    ] {
        let mut spool = fill_spool(0);
        let counts = [0, CERTIFICATE_WAIT_S - 1, CERTIFICATE_WAIT_S].map(|now_s| {
            take_sensors(&mut spool, [(20, true); 2], now_s, state)
                .concat()
                .len()
        });
        assert_eq!(
            (counts, spool.count_frames()),
            (expected_counts, remaining_count),
            "{state:?}"
        );
    }
}

#[test]
fn postponed_sensor_lets_the_others_pass_and_follows_before_the_next_group() {
    let mut spool = open_spool(&MemoryFileSystem::new(0), 0).unwrap();
    append_frames(&mut spool, &create_frames(CELL, INDEX_FRAMES as u32, 8));
    spool.postpone_sensor(SlotId(0), SensorId(3), 0);
    let mut take = |frame_count, now_s| {
        let [sensors, _] = take_sensors(
            &mut spool,
            [(frame_count, true), (0, false)],
            now_s,
            BlockState::Missing,
        );
        sensors
    };
    // The first group has 136 frames for this origin, 7 of them of the postponed sensor.
    assert!(!take(129, 0).contains(&3));
    assert_eq!(take(7, POSTPONEMENT_S), [3; 7]);
}

#[test]
fn disk_that_is_too_full_for_acks_still_takes_frames() {
    let disk = MemoryFileSystem::new(0);
    disk.set_capacity(Some(MIN_FREE_DISK_BYTES - 1));
    let space = DiskSpace::open(Arc::new(MemoryFileSystem::new(0)), Arc::new(disk));
    let data = space.get_directories().1;
    let mut spool = Spool::open(data, StationId(0), Tuning::default(), 0).unwrap();
    append_frames(&mut spool, &create_frames(CELL, 1000, 8));
    assert!(spool.allowance.capacity_bytes <= MIN_FREE_DISK_BYTES / 4);
}

#[test]
fn spool_in_the_margin_does_not_keep_a_station_from_saving() {
    let find_state = |free_mib: u64, spool_mib: u64| {
        let disk = MemoryFileSystem::new(0);
        let mut space = DiskSpace::open(Arc::new(MemoryFileSystem::new(0)), Arc::new(disk.clone()));
        disk.set_capacity(Some(disk.get_used_bytes() + (free_mib << 20)));
        space.measure_disks(spool_mib << 20);
        space.get_state()
    };
    assert_eq!(find_state(60, 0), DiskState::Full);
    assert_eq!(find_state(60, 8), DiskState::Available);
    assert_eq!(find_state(47, 1000), DiskState::Full);
    assert_eq!(find_state(31, 1000), DiskState::Exhausted);
}
