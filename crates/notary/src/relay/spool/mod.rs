//! The frames that a relay could not get saved, on disk. It holds every frame as it was heard, because
//! a relay cannot tell which of two frames with the same blocks is intact. See `journal/spool.md`.

mod allowance;
mod forecast;
mod import;
mod queue;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::io;
use std::sync::Arc;

use pastnet_evidence::SlotId;
use pastnet_protocol::{CellId, Frame, MAX_SLOTS, SensorId, StationId};
use pastnet_storage::{FileSystem, RECORD_HEADER_BYTES};

use self::allowance::Allowance;
use self::forecast::Forecast;
pub use self::queue::SpooledFrame;
use self::queue::{CellQueue, SharedIndex};
use super::pacing::Quota;
use crate::backlog::{BlockState, CERTIFICATE_WAIT_S};
use crate::disk_space::SPOOL_MARGIN_BYTES;
use crate::packed::push_item;
use crate::{MIN_FREE_DISK_BYTES, RelayStatus, Result, Tuning};

/// Holds the log of each cell. Until release 0.5.0 it was itself one log for all cells.
const DIRECTORY: &str = "spool";
const CELL_PREFIX: &str = "cell-";
/// The frames in the indexes of all cells, of about 50 bytes each.
const MAX_INDEXED_FRAMES: usize = 1 << 19;
/// The most frames that one call of [`Spool::take_frames`] reads.
const MAX_EXAMINED_FRAMES: usize = 1024;
/// How long the frames of a sensor wait for an origin that has deferred a probe with one of them.
const POSTPONEMENT_S: u32 = 30;
/// How long the frames beside a hole wait for other relays' stretches, at least.
const EDGE_WAIT_S: u32 = 5;

/// A cell and the slot that a frame addresses.
pub type Destination = (CellId, SlotId);

/// Frames as their entries, and as a packed list.
type FrameList = (Vec<SpooledFrame>, Vec<u8>);

/// A frame that is in flight, with its bytes.
pub struct TakenFrame {
    pub origin: SlotId,
    pub entry: SpooledFrame,
    pub bytes: Vec<u8>,
}

pub struct Spool {
    data: Arc<dyn FileSystem>,
    station: StationId,
    tuning: Tuning,
    queues: BTreeMap<CellId, CellQueue>,
    shared: SharedIndex,
    max_indexed_frames: usize,
    allowance: Allowance,
    /// The monotonic second until which a sensor's frames for an origin wait.
    postponements_s: BTreeMap<(SensorId, SlotId), u32>,
    pub forecast: Forecast,
}

impl Spool {
    /// Opens the spool. Frames that were delivered shortly before a restart are sent again, which is harmless.
    pub fn open(
        data: Arc<dyn FileSystem>,
        station: StationId,
        tuning: Tuning,
        now_ms: u64,
    ) -> Result<Self> {
        let mut spool = Self {
            data,
            station,
            tuning,
            queues: BTreeMap::new(),
            shared: SharedIndex {
                max_frame_count: MAX_INDEXED_FRAMES,
                recent_frames: Default::default(),
            },
            max_indexed_frames: MAX_INDEXED_FRAMES,
            allowance: Allowance::default(),
            postponements_s: BTreeMap::new(),
            forecast: Forecast::new(now_ms),
        };
        for name in spool.data.list(DIRECTORY)? {
            if let Some(Ok(cell)) = name.strip_prefix(CELL_PREFIX).map(str::parse) {
                spool.open_queue(CellId(cell), now_ms)?;
            }
        }
        spool.divide_index();
        spool.import_shared_log(now_ms)?;
        spool.measure_disk();
        Ok(spool)
    }

    fn open_queue(&mut self, cell: CellId, now_ms: u64) -> io::Result<()> {
        if let Entry::Vacant(entry) = self.queues.entry(cell) {
            let directory = format!("{DIRECTORY}/{CELL_PREFIX}{}", cell.0);
            entry.insert(CellQueue::open(
                self.data.clone(),
                &directory,
                self.station,
                |sensor, location| {
                    (self.allowance).add_frame(sensor, location.get_disk_bytes(), now_ms)
                },
            )?);
        }
        Ok(())
    }

    /// Gives each cell that has frames the same part of the index.
    fn divide_index(&mut self) {
        let queues = self.queues.values();
        let cell_count = queues.filter(|queue| queue.count_frames() > 0).count();
        self.shared.max_frame_count = self.max_indexed_frames / cell_count.max(1);
        if cell_count == 0 {
            self.shared.recent_frames = Default::default();
        }
    }

    /// The capacity is a share of the space that the other files of the disk leave. Where that is too little for acks,
    /// the spool is all that keeps the sensors sampling, so half of the station's margin counts too.
    fn measure_disk(&mut self) {
        let disk_bytes = self.queues.values().map(CellQueue::get_disk_bytes).sum();
        let percent = u64::from(self.tuning.spool_disk_percent.min(100));
        let space_bytes = (self.data.get_available_bytes()).zip(self.data.get_free_bytes());
        let share_bytes = space_bytes.map(|(available_bytes, free_bytes)| {
            let margin_bytes = free_bytes
                .saturating_add(disk_bytes)
                .min(MIN_FREE_DISK_BYTES);
            let share_bytes = available_bytes.saturating_add(disk_bytes) / 100 * percent;
            share_bytes.max((margin_bytes / 200 * percent).min(SPOOL_MARGIN_BYTES))
        });
        let limits_bytes = share_bytes.into_iter().chain(self.tuning.max_spool_bytes);
        self.allowance.capacity_bytes = limits_bytes.min().unwrap_or(u64::MAX);
        self.allowance.disk_bytes = disk_bytes;
    }

    pub fn count_frames(&self) -> u64 {
        self.queues.values().map(CellQueue::count_frames).sum()
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.allowance.disk_bytes
    }

    pub fn list_cells_with_frames(&self) -> impl Iterator<Item = CellId> {
        (self.queues.iter()).filter_map(|(cell, queue)| (queue.count_frames() > 0).then_some(*cell))
    }

    /// Returns `status` with the spool's figures. A contested frame awaits no quorum, so it is not counted.
    pub fn complete_status(&self, status: RelayStatus, now_ms: u64) -> RelayStatus {
        let allowance = &self.allowance;
        let capacity_bytes = Some(allowance.capacity_bytes).filter(|bytes| *bytes < u64::MAX);
        let contested_counts = self.queues.values().map(CellQueue::count_contested_frames);
        RelayStatus {
            spooled_frames: self.count_frames() - contested_counts.sum::<u64>(),
            spool_bytes: allowance.disk_bytes,
            spool_capacity_bytes: capacity_bytes,
            spool_hours: capacity_bytes.and_then(|_| {
                (self.forecast).estimate_hours(allowance.get_free_pool_bytes(), now_ms)
            }),
            ..status
        }
    }

    /// Appends `frame`, which is durable after [`Self::commit`] and due at `retry_s`. Returns false if
    /// its sensor has no space for it.
    pub fn append(&mut self, frame: &Frame<'_>, retry_s: u32, now_ms: u64) -> bool {
        let byte_count = (frame.as_bytes().len() + RECORD_HEADER_BYTES) as u64;
        let first_block = (frame.sensor(), frame.first_index().unwrap_or(0));
        (self.allowance).admit_frame(first_block, byte_count, now_ms)
            && (self.store_frame(frame, retry_s, now_ms))
                .inspect_err(|error| tracing::warn!(%error, "cannot create a log in the spool"))
                .is_ok()
    }

    fn store_frame(&mut self, frame: &Frame<'_>, retry_s: u32, now_ms: u64) -> Result<()> {
        let sensor = frame.sensor();
        self.open_queue(sensor.cell(), now_ms)?;
        let queue = (self.queues.get_mut(&sensor.cell())).expect("the queue is open");
        let location = queue.append(&mut self.shared, frame, retry_s);
        (self.allowance).add_frame(sensor, location.get_disk_bytes(), now_ms);
        Ok(())
    }

    pub fn commit(&mut self) -> Result<()> {
        Ok(self.queues.values_mut().try_for_each(CellQueue::commit)?)
    }

    /// Indexes further frames, and returns the destinations that have one which is due at `now_s`, in
    /// ascending order. Also returns whether to call again soon.
    pub fn list_destinations(&mut self, now_s: u32) -> (Vec<Destination>, bool) {
        let (mut destinations, mut has_more) = (Vec::new(), false);
        for (&cell, queue) in &mut self.queues {
            if queue.load_frames(&mut self.shared) {
                has_more = true;
                continue;
            }
            let origins = (0..MAX_SLOTS as u8).map(SlotId);
            let origins = origins.filter(|origin| queue.find_due_frame(*origin, now_s).is_some());
            destinations.extend(origins.map(|origin| (cell, origin)));
        }
        (destinations, has_more)
    }

    /// Takes the next frames of the origins of `cell`, in their common order, until one of `quotas`
    /// that [`Quota::is_awaited`] is used up. The caller must remove, restore or requeue them. `find_state`
    /// tells what this station's own notary holds. Also returns whether to call again soon.
    pub fn take_frames(
        &mut self,
        cell: CellId,
        mut quotas: Vec<(SlotId, Quota)>,
        now_s: u32,
        mut find_state: impl FnMut(&Frame<'_>) -> Option<BlockState>,
    ) -> (BTreeMap<SlotId, FrameList>, bool) {
        let mut lists = BTreeMap::<_, FrameList>::new();
        for _ in 0..MAX_EXAMINED_FRAMES {
            let queue = self.queues.get_mut(&cell).expect("no queue is ever closed");
            let open =
                (quotas.iter_mut()).filter(|(_, quota)| quota.byte_count > 0 || quota.is_awaited);
            let next = open
                .filter_map(|(slot, quota)| {
                    Some((queue.find_due_frame(*slot, now_s)?, *slot, quota))
                })
                .min_by_key(|(entry, ..)| *entry);
            let Some((entry, origin, quota)) = next.filter(|next| next.2.byte_count > 0) else {
                return (lists, false);
            };
            let postponement_s = self.postponements_s.get(&(entry.sensor, origin));
            if let Some(&retry_s) = postponement_s.filter(|retry_s| **retry_s > now_s) {
                queue.take_frame(origin, entry);
                queue.delay_frame(origin, entry, retry_s);
                continue;
            }
            let bytes = queue.read_frame(entry);
            let frame = Frame::parse(&bytes).ok();
            let Some(state) = frame.map_or(Some(BlockState::Certified), |frame| find_state(&frame))
            else {
                return (lists, false);
            };
            queue.take_frame(origin, entry);
            // On its first attempt an `Uncertified` frame waits, since it may be certified without a copy.
            let may_wait = entry.retry_s == 0 && state == BlockState::Uncertified;
            if state == BlockState::Certified {
                self.remove_frame(entry);
            } else if matches!(state, BlockState::Stored | BlockState::Halted) || may_wait {
                self.requeue_frame(origin, entry, now_s + CERTIFICATE_WAIT_S);
            } else {
                let (entries, frames) = lists.entry(origin).or_default();
                entries.push(entry);
                push_item(frames, &bytes);
                quota.byte_count = quota.byte_count.saturating_sub(bytes.len());
            }
        }
        (lists, true)
    }

    pub fn count_untried_frames(&self, cell: CellId) -> usize {
        (self.queues.get(&cell)).map_or(0, CellQueue::count_untried_frames)
    }

    /// Returns true if the spool of `cell` is longer than its index.
    pub fn has_unloaded_frames(&self, cell: CellId) -> bool {
        (self.queues.get(&cell)).is_some_and(CellQueue::has_unloaded_frames)
    }

    /// Returns true if the frames of `cell` that wait for their origins keep others out of the index.
    pub fn is_index_blocked(&self, cell: CellId) -> bool {
        self.queues.get(&cell).is_some_and(|queue| {
            let tried_count = queue.count_indexed_frames() - queue.count_untried_frames();
            queue.has_unloaded_frames() && 2 * tried_count >= self.shared.max_frame_count
        })
    }

    /// Takes about `max_bytes` of the next sensor's untried frames, whatever their origins.
    pub fn take_sensor_frames(&mut self, cell: CellId, max_bytes: usize) -> Vec<TakenFrame> {
        let (queue, mut frames, mut byte_count) = (self.get_queue(cell), Vec::new(), 0);
        for (origin, entry) in queue.list_next_sensor_frames() {
            let bytes = queue.read_frame(entry);
            byte_count += bytes.len();
            queue.take_frame(origin, entry);
            frames.push(TakenFrame {
                origin,
                entry,
                bytes,
            });
            if byte_count >= max_bytes {
                break;
            }
        }
        frames
    }

    /// Leaves `frames` to their origins.
    pub fn return_frames(&mut self, frames: Vec<TakenFrame>, now_ms: u64) {
        for frame in frames {
            self.requeue_frame(frame.origin, frame.entry, (now_ms / 1000) as u32 + 1);
        }
    }

    /// Removes those of `frames` that `are_redundant`. Other relays' stretches will certify most of the
    /// others, so in a long spool they move to its end, unless none was removed. The caller must then commit.
    pub fn finish_frames(
        &mut self,
        frames: Vec<TakenFrame>,
        are_redundant: &[bool],
        now_ms: u64,
    ) -> Result<()> {
        let has_progress = are_redundant.contains(&true);
        for (
            TakenFrame {
                origin,
                entry,
                bytes,
            },
            is_redundant,
        ) in frames.into_iter().zip(are_redundant)
        {
            let may_move =
                has_progress && self.get_queue(entry.sensor.cell()).has_unloaded_frames();
            match Frame::parse(&bytes) {
                Ok(frame) if !is_redundant && may_move => self.store_frame(&frame, 0, now_ms)?,
                Ok(_) if !is_redundant => {
                    self.requeue_frame(origin, entry, (now_ms / 1000) as u32 + EDGE_WAIT_S);
                    continue;
                }
                _ => {}
            }
            self.remove_frame(entry);
        }
        Ok(())
    }

    fn get_queue(&mut self, cell: CellId) -> &mut CellQueue {
        self.queues.get_mut(&cell).expect("no queue is ever closed")
    }

    /// Returns the bytes of `entry`, or none if they are unreadable.
    pub fn read_frame(&mut self, entry: SpooledFrame) -> Vec<u8> {
        self.get_queue(entry.sensor.cell()).read_frame(entry)
    }

    /// Records whether the cell refuses the `entry` in flight, because other blocks have taken its indices.
    pub fn set_contested(&mut self, entry: &mut SpooledFrame, is_contested: bool) {
        (self.get_queue(entry.sensor.cell())).set_contested(entry, is_contested);
    }

    /// Forgets a frame whose readings have certificates, or that `k + 1` members have confirmed.
    pub fn remove_frame(&mut self, entry: SpooledFrame) {
        self.get_queue(entry.sensor.cell()).remove_frame(entry);
        (self.allowance).remove_frame(entry.sensor, entry.location.get_disk_bytes());
    }

    /// Puts a frame back at its position, so that its sensor's readings arrive without holes.
    pub fn restore_frame(&mut self, origin: SlotId, entry: SpooledFrame) {
        (self.get_queue(entry.sensor.cell())).restore_frame(origin, entry);
    }

    /// Puts a frame back for another attempt from `retry_s` on, after the untried frames of its group.
    pub fn requeue_frame(&mut self, origin: SlotId, entry: SpooledFrame, retry_s: u32) {
        (self.get_queue(entry.sensor.cell())).delay_frame(origin, entry, retry_s);
    }

    /// Lets the other sensors' frames for `origin` pass those of `sensor`, which it cannot take yet.
    pub fn postpone_sensor(&mut self, origin: SlotId, sensor: SensorId, now_s: u32) {
        (self.postponements_s).insert((sensor, origin), now_s + POSTPONEMENT_S);
    }

    /// Gives the space of settled frames back, and updates the limits. Runs once a second.
    pub fn run_maintenance(
        &mut self,
        now_ms: u64,
        is_cell_reachable: impl Fn(CellId) -> bool,
    ) -> Result<()> {
        let now_s = (now_ms / 1000) as u32;
        for (&cell, queue) in &mut self.queues {
            for entry in queue.reclaim_space(&mut self.shared, now_s, is_cell_reachable(cell))? {
                (self.allowance).remove_frame(entry.sensor, entry.location.get_disk_bytes());
            }
        }
        self.postponements_s.retain(|_, retry_s| *retry_s > now_s);
        let has_frames = |cell| (self.queues.get(&cell)).is_some_and(|it| it.count_frames() > 0);
        self.allowance.review_accounts(has_frames);
        self.forecast.expire_counters(now_ms);
        self.divide_index();
        self.measure_disk();
        Ok(())
    }
}

pub fn compute_hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

pub fn get_destination(frame: &Frame<'_>) -> Destination {
    (frame.sensor().cell(), SlotId(frame.origin()))
}
