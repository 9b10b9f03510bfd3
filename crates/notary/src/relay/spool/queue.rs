//! One cell's spooled frames: a log on disk, and an index in memory of only the oldest ones.
//!
//! The frames leave in groups, in their order of arrival, and within a group by sensor. The holes that
//! one relay leaves in a sensor's indices therefore stay within about one group.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::sync::Arc;

use pastnet_evidence::{SlotId, SlotSet};
use pastnet_protocol::{Frame, MAX_SLOTS, SensorId, StationId};
use pastnet_storage::{FileSystem, Location, Log};

use super::compute_hash;
use crate::recent::RecentMap;

/// The disk gets space back one file at a time.
const FILE_BYTES: u64 = 8 << 20;
/// The bytes of the log that one call of [`CellQueue::load_frames`] reads.
const LOAD_BYTES: usize = 256 << 10;
/// A group ends at this many frames of one sensor, or at half of the index.
const MAX_GROUP_SENSOR_FRAMES: u16 = 512;
/// The log may hold this many bytes of settled frames, and three for each byte of an indexed frame.
const MAX_GARBAGE_BYTES: u64 = 4 << 20;
/// How long the index may be full of frames of which none is settled, while others wait behind them.
const MAX_STALL_S: u32 = 60;
/// The pause between two files that are then moved, and that once every frame has been moved in vain.
const MOVE_INTERVAL_S: u32 = 5;
const ROTATION_INTERVAL_S: u32 = 2 * 3600;
/// A frame is recognized as a repetition for one to two times this many frames.
const MAX_REMEMBERED_FRAMES: usize = 1 << 17;

/// The groups from which one sensor's frames leave together in stretches, if the whole spool is indexed, and the most bytes of those frames.
const MAX_JOINED_GROUPS: u32 = 8;
const MAX_JOINED_BYTES: u64 = 96 << 10;

/// A repetition follows its group by this many turns.
const REPETITION_TURNS: u32 = 3;

/// The hashes of the sensor and the first index of the recent frames of all cells.
pub type RecentFrames = RecentMap<u64, (), MAX_REMEMBERED_FRAMES>;

/// An indexed frame. The order of the fields is the order of delivery.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SpooledFrame {
    /// Twice the number of the group, or an odd number for a frame that follows a group. A repetition
    /// follows the group after its own. By then its blocks are usually certified, and need no save.
    turn: u32,
    /// The monotonic second of the next attempt, or 0 while the frame has its first position.
    pub retry_s: u32,
    /// A hash of the sensor and of this station. The relays that spooled the same frames thus work on
    /// different sensors, and each skips what the others have delivered. A sensor's frames leave
    /// together, so that its windows have no holes and its readings share a leaf.
    sensor_rank: u32,
    pub location: Location,
    pub sensor: SensorId,
    /// The bits of [`Self::get_confirming_slots`].
    confirming_slots: u16,
    /// The attempts that have failed since the last recheck, although the cell answered.
    pub failure_count: u8,
    /// Whether a quorum has refused or confirmed the frame in its last recheck, and at most `k` confirmed it.
    is_contested: bool,
}

impl SpooledFrame {
    /// Returns the slots that have reported that the cell holds the frame's blocks, or cannot use them.
    pub fn get_confirming_slots(self) -> SlotSet {
        SlotSet::from_bits(self.confirming_slots)
    }

    /// The frame must be in flight.
    pub fn confirm(&mut self, slot: SlotId) {
        self.confirming_slots = self.get_confirming_slots().with(slot).bits();
    }

    /// Returns a key that follows every frame of this one's turn, and precedes those of the next.
    fn get_turn_end(self) -> Self {
        Self {
            retry_s: u32::MAX,
            ..self
        }
    }
}

/// The indexed frames for one origin that are not in flight.
#[derive(Default)]
struct OriginQueue {
    due: BTreeSet<SpooledFrame>,
    /// By `retry_s`.
    waiting: BTreeMap<u32, Vec<SpooledFrame>>,
    /// How many of `due` have their first position.
    untried_count: usize,
    /// The turn of the latest group of which a frame was taken.
    turn: u32,
}

impl OriginQueue {
    fn insert_frame(&mut self, entry: SpooledFrame) {
        self.untried_count += usize::from(entry.retry_s == 0);
        self.due.insert(entry);
    }

    /// The frame follows the present group, or one of the next two if it has been retried before. So it
    /// cannot block untried frames, and its hole does not stay open for a whole backlog.
    fn delay_frame(&mut self, entry: SpooledFrame, retry_s: u32) {
        let turn = ((entry.turn + 1) | 1).clamp(self.turn + 1, self.turn + 5);
        let waiting = self.waiting.entry(retry_s).or_default();
        waiting.push(SpooledFrame {
            turn,
            retry_s,
            ..entry
        });
    }

    /// Returns the first frame that has its first position.
    fn find_untried_frame(&self) -> Option<SpooledFrame> {
        let mut entry = *self.due.first().filter(|_| self.untried_count > 0)?;
        while entry.retry_s != 0 {
            entry = *self.due.range(entry.get_turn_end()..).next()?;
        }
        Some(entry)
    }

    /// Iterates over the untried frames of the sensor of `first` in `turn`.
    fn list_sensor_frames(
        &self,
        first: SpooledFrame,
        turn: u32,
    ) -> impl Iterator<Item = SpooledFrame> {
        let start = SpooledFrame { turn, ..first };
        let is_near = move |entry: &&SpooledFrame| {
            (entry.turn, entry.retry_s, entry.sensor_rank) == (turn, 0, first.sensor_rank)
        };
        (self.due.range(..start).rev().take_while(is_near))
            .chain(self.due.range(start..).take_while(is_near))
            .filter(move |entry| entry.sensor == first.sensor)
            .copied()
    }

    fn iterate_frames(&self) -> impl Iterator<Item = &SpooledFrame> {
        self.due.iter().chain(self.waiting.values().flatten())
    }

    fn extract_frames(&mut self, file_number: u32) -> Vec<SpooledFrame> {
        let is_in_file = |entry: &SpooledFrame| entry.location.file_number() == file_number;
        let mut entries = Vec::from_iter(self.due.extract_if(.., is_in_file));
        self.untried_count -= entries.iter().filter(|entry| entry.retry_s == 0).count();
        for waiting in self.waiting.values_mut() {
            entries.extend(waiting.extract_if(.., |entry| is_in_file(entry)));
        }
        entries
    }
}

/// The indexed frames of one file of the log.
#[derive(Default)]
struct FileUsage {
    frame_count: usize,
    live_bytes: u64,
    garbage_bytes: u64,
}

#[derive(Default)]
struct Index {
    station: StationId,
    queues: [OriginQueue; MAX_SLOTS],
    /// Includes the frames in flight.
    frame_count: usize,
    contested_count: u64,
    files: BTreeMap<u32, FileUsage>,
    group: u32,
    group_frame_count: usize,
    group_sensor_counts: HashMap<SensorId, u16>,
}

/// What the queues of all cells share.
pub struct SharedIndex {
    /// The most frames in the index of one cell.
    pub max_frame_count: usize,
    pub recent_frames: RecentFrames,
}

impl Index {
    fn insert_frame(
        &mut self,
        shared: &mut SharedIndex,
        frame: &Frame<'_>,
        location: Location,
        retry_s: u32,
    ) {
        let (sensor, recent_frames) = (frame.sensor(), &mut shared.recent_frames);
        let hash = compute_hash((sensor, frame.first_index()));
        let is_repetition = recent_frames.contains_key(&hash);
        if !is_repetition {
            recent_frames.insert(hash, (), 0);
        }
        let entry = SpooledFrame {
            retry_s: 0,
            turn: 2 * self.group + REPETITION_TURNS * u32::from(is_repetition),
            sensor_rank: compute_hash((self.station, sensor)) as u32,
            location,
            sensor,
            confirming_slots: 0,
            failure_count: 0,
            is_contested: false,
        };
        let queue = &mut self.queues[usize::from(frame.origin())];
        match retry_s {
            0 => queue.insert_frame(entry),
            _ => queue.delay_frame(entry, retry_s),
        }
        self.frame_count += 1;
        let file = self.files.entry(location.file_number()).or_default();
        file.frame_count += 1;
        file.live_bytes += location.get_disk_bytes();
        self.group_frame_count += 1;
        let sensor_count = self.group_sensor_counts.entry(sensor).or_default();
        *sensor_count += 1;
        if *sensor_count >= MAX_GROUP_SENSOR_FRAMES
            || 2 * self.group_frame_count >= shared.max_frame_count
        {
            (self.group, self.group_frame_count) = (self.group + 1, 0);
            self.group_sensor_counts = HashMap::new();
        }
    }
}

pub struct CellQueue {
    log: Log,
    index: Index,
    /// The first record that is not indexed. No later one is.
    unloaded: Option<Location>,
    /// By origin, the frames from `unloaded` on.
    unloaded_counts: [u64; MAX_SLOTS],
    /// The monotonic second at which the oldest file is moved, if the index is then still full and lacks
    /// an origin's next frame, and no frame has been settled.
    move_s: Option<u32>,
    /// The frames that were moved since one was settled.
    moved_count: u64,
}

impl CellQueue {
    /// Opens the log in `directory`, and passes each of its frames to `count_frame`.
    pub fn open(
        data: Arc<dyn FileSystem>,
        directory: &str,
        station: StationId,
        mut count_frame: impl FnMut(SensorId, Location),
    ) -> io::Result<Self> {
        let (mut unloaded, mut unloaded_counts) = (None, [0; MAX_SLOTS]);
        let (log, _) = Log::open(data, directory, |location, bytes| {
            if let Ok(frame) = Frame::parse(bytes) {
                unloaded.get_or_insert(location);
                unloaded_counts[usize::from(frame.origin())] += 1;
                count_frame(frame.sensor(), location);
            }
        })?;
        Ok(Self {
            log,
            index: Index {
                station,
                ..Index::default()
            },
            unloaded,
            unloaded_counts,
            move_s: None,
            moved_count: 0,
        })
    }

    pub fn count_frames(&self) -> u64 {
        self.index.frame_count as u64 + self.unloaded_counts.iter().sum::<u64>()
    }

    pub fn count_contested_frames(&self) -> u64 {
        self.index.contested_count
    }

    /// `entry` must be in flight.
    pub fn set_contested(&mut self, entry: &mut SpooledFrame, is_contested: bool) {
        self.index.contested_count += u64::from(is_contested);
        self.index.contested_count -=
            u64::from(std::mem::replace(&mut entry.is_contested, is_contested));
    }

    /// Counts the indexed frames that have their first position.
    pub fn count_untried_frames(&self) -> usize {
        self.index
            .queues
            .iter()
            .map(|queue| queue.untried_count)
            .sum()
    }

    /// Returns true if frames that are not indexed follow the indexed ones.
    pub fn has_unloaded_frames(&self) -> bool {
        self.unloaded.is_some()
    }

    /// Lists the untried frames of the next sensor in its group and their repetitions, in the log's order. A short
    /// spool adds those of the next groups, because no stretch can certify the readings at a group's end.
    pub fn list_next_sensor_frames(&self) -> Vec<(SlotId, SpooledFrame)> {
        let queues = (0..MAX_SLOTS as u8).map(SlotId).zip(&self.index.queues);
        let first = (queues
            .clone()
            .filter_map(|(_, queue)| queue.find_untried_frame()))
        .min();
        let (mut frames, mut byte_count) = (Vec::new(), 0);
        for offset in 0..MAX_JOINED_GROUPS {
            let start = frames.len();
            for ((origin, queue), first) in queues.clone().filter_map(|it| Some((it, first?))) {
                let turn = first.turn + 2 * offset;
                let turns = [turn, turn + REPETITION_TURNS].into_iter();
                let turns = turns.take(if turn.is_multiple_of(2) { 2 } else { 1 });
                let entries = turns.flat_map(|turn| queue.list_sensor_frames(first, turn));
                frames.extend(entries.map(|entry| (origin, entry)));
            }
            let sizes = frames[start..]
                .iter()
                .map(|it| it.1.location.get_disk_bytes());
            byte_count += sizes.sum::<u64>();
            if offset > 0 && (byte_count > MAX_JOINED_BYTES || self.has_unloaded_frames()) {
                frames.truncate(start);
                break;
            }
        }
        frames.sort_unstable_by_key(|(_, entry)| entry.location);
        frames
    }

    pub fn count_indexed_frames(&self) -> usize {
        self.index.frame_count
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.log.size_bytes()
    }

    /// Appends `frame`, which is durable after [`Self::commit`]. It is due at `retry_s`, or in its turn
    /// if the index has no space for it.
    pub fn append(
        &mut self,
        shared: &mut SharedIndex,
        frame: &Frame<'_>,
        retry_s: u32,
    ) -> Location {
        let location = self.log.append(frame.as_bytes());
        if self.unloaded.is_none() && self.index.frame_count < shared.max_frame_count {
            self.index.insert_frame(shared, frame, location, retry_s);
        } else {
            self.unloaded.get_or_insert(location);
            self.unloaded_counts[usize::from(frame.origin())] += 1;
        }
        location
    }

    pub fn commit(&mut self) -> io::Result<()> {
        self.log.commit()?;
        if self.log.get_active_file_bytes() >= FILE_BYTES {
            self.log.rotate()?;
        }
        Ok(())
    }

    /// Indexes further frames if a sixteenth of the index is free. Returns true if it has done so, and
    /// over half of the index is still free, so that the oldest group may be incomplete.
    pub fn load_frames(&mut self, shared: &mut SharedIndex) -> bool {
        let max_count = shared.max_frame_count;
        let has_space = self.index.frame_count < max_count - max_count / 16;
        let Some(start) = self.unloaded.filter(|_| has_space) else {
            return false;
        };
        let (index, counts) = (&mut self.index, &mut self.unloaded_counts);
        let mut read_bytes = 0;
        self.unloaded = self.log.scan_records(start, |location, bytes| {
            if read_bytes >= LOAD_BYTES || index.frame_count >= max_count {
                return false;
            }
            read_bytes += bytes.len();
            if let Ok(frame) = Frame::parse(bytes) {
                let count = &mut counts[usize::from(frame.origin())];
                *count = count.saturating_sub(1);
                index.insert_frame(shared, &frame, location, 0);
            }
            true
        });
        if self.unloaded.is_none() {
            // The remainder are records that have become unreadable.
            self.unloaded_counts.fill(0);
        }
        self.unloaded.is_some() && 2 * self.index.frame_count < max_count
    }

    /// Returns the next frame for `origin`, if it is due at `now_s`.
    pub fn find_due_frame(&mut self, origin: SlotId, now_s: u32) -> Option<SpooledFrame> {
        let queue = &mut self.index.queues[origin];
        while let Some(entries) = queue.waiting.first_entry().filter(|it| *it.key() <= now_s) {
            queue.due.extend(entries.remove());
        }
        queue.due.first().copied()
    }

    /// Returns the bytes of `entry`, or none if two reads fail.
    pub fn read_frame(&self, entry: SpooledFrame) -> Vec<u8> {
        (self
            .log
            .read(entry.location)
            .or_else(|_| self.log.read(entry.location)))
        .inspect_err(|error| tracing::warn!(%error, "dropping an unreadable spooled frame"))
        .unwrap_or_default()
    }

    /// Marks `entry` as in flight.
    pub fn take_frame(&mut self, origin: SlotId, entry: SpooledFrame) {
        let queue = &mut self.index.queues[origin];
        queue.due.remove(&entry);
        queue.untried_count -= usize::from(entry.retry_s == 0);
        if entry.turn.is_multiple_of(2) {
            queue.turn = queue.turn.max(entry.turn);
        }
    }

    /// Reverses [`Self::take_frame`].
    pub fn restore_frame(&mut self, origin: SlotId, entry: SpooledFrame) {
        self.index.queues[origin].insert_frame(entry);
    }

    /// Puts back an `entry` that is in flight, for another attempt from `retry_s` on.
    pub fn delay_frame(&mut self, origin: SlotId, entry: SpooledFrame, retry_s: u32) {
        self.index.queues[origin].delay_frame(entry, retry_s);
    }

    /// Forgets an `entry` that is in flight and settled.
    pub fn remove_frame(&mut self, entry: SpooledFrame) {
        (self.move_s, self.moved_count) = (None, 0);
        self.release_entry(entry);
    }

    fn release_entry(&mut self, entry: SpooledFrame) {
        let (index, byte_count) = (&mut self.index, entry.location.get_disk_bytes());
        let file = index.files.entry(entry.location.file_number()).or_default();
        file.frame_count -= 1;
        file.live_bytes -= byte_count;
        file.garbage_bytes += byte_count;
        index.frame_count -= 1;
        index.contested_count -= u64::from(entry.is_contested);
        if index.frame_count == 0 {
            (index.group_frame_count, index.group_sensor_counts) = (0, HashMap::new());
        }
    }

    /// Removes the files whose frames are all settled. Before that, it moves the frames of the oldest
    /// file to the end of the log if they retain much garbage, or keep frames that a reachable cell
    /// could save out of the index. Returns the unreadable frames that it has dropped.
    pub fn reclaim_space(
        &mut self,
        shared: &mut SharedIndex,
        now_s: u32,
        is_cell_reachable: bool,
    ) -> io::Result<Vec<SpooledFrame>> {
        self.remove_settled_files()?;
        let lacks_frames =
            |(queue, count): (&OriginQueue, &u64)| *count > 0 && queue.untried_count == 0;
        let is_stalled = is_cell_reachable
            && 2 * self.index.frame_count >= shared.max_frame_count
            && (self.index.queues.iter().zip(&self.unloaded_counts)).any(lacks_frames);
        let has_stall_expired =
            is_stalled && now_s >= *self.move_s.get_or_insert(now_s + MAX_STALL_S);
        let end_number = self.unloaded.map_or(u32::MAX, |start| start.file_number());
        let files = &self.index.files;
        let live_bytes: u64 = files.values().map(|file| file.live_bytes).sum();
        let garbage_bytes: u64 = (files
            .range(..end_number)
            .map(|(_, file)| file.garbage_bytes))
        .sum();
        let mut dropped = Vec::new();
        if has_stall_expired || garbage_bytes > 3 * live_bytes + MAX_GARBAGE_BYTES {
            dropped = self.move_oldest_frames(shared)?;
            self.remove_settled_files()?;
        }
        if has_stall_expired {
            self.move_s = Some(now_s + MOVE_INTERVAL_S);
            if self.moved_count >= self.count_frames() {
                (self.move_s, self.moved_count) = (Some(now_s + ROTATION_INTERVAL_S), 0);
            }
        }
        Ok(dropped)
    }

    pub(super) fn move_oldest_frames(
        &mut self,
        shared: &mut SharedIndex,
    ) -> io::Result<Vec<SpooledFrame>> {
        // A frame in flight can keep an older file.
        let queued = self
            .index
            .queues
            .iter()
            .flat_map(OriginQueue::iterate_frames);
        let Some(file_number) = queued.map(|entry| entry.location.file_number()).min() else {
            return Ok(Vec::new());
        };
        if file_number == self.log.file_number() {
            self.log.rotate()?;
        }
        let queues = self.index.queues.iter_mut();
        let mut entries =
            Vec::from_iter(queues.flat_map(|queue| queue.extract_frames(file_number)));
        entries.sort_unstable_by_key(|entry| entry.location);
        self.moved_count += entries.len() as u64;
        entries.retain(|entry| {
            let bytes = self.read_frame(*entry);
            self.release_entry(*entry);
            (Frame::parse(&bytes).map(|frame| self.append(shared, &frame, entry.retry_s))).is_err()
        });
        self.commit()?;
        Ok(entries)
    }

    pub(super) fn remove_settled_files(&mut self) -> io::Result<()> {
        let mut files = self.index.files.iter();
        let indexed = files.find_map(|(number, file)| (file.frame_count > 0).then_some(*number));
        let first_number = match indexed.or(self.unloaded.map(|start| start.file_number())) {
            Some(number) => number,
            None if self.log.size_bytes() > 4096 => self.log.rotate()?,
            None => return Ok(()),
        };
        if self.log.first_file_number() < first_number {
            self.index.files = self.index.files.split_off(&first_number);
            self.log.remove_files_before(first_number)?;
        }
        Ok(())
    }
}
