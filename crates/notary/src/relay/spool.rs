//! The disk queue of frames that a relay could not get saved, with one queue per addressed origin.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;

use pastnet_evidence::SlotId;
use pastnet_protocol::{CellId, Frame, StationId, WindowLayout};
use pastnet_storage::{FileSystem, Location, Log};

use super::pacing::Quota;
use crate::Result;
use crate::backlog::{BlockState, CERTIFICATE_WAIT_S};
use crate::packed::push_item;
use crate::recent::RecentMap;

const LOG_DIRECTORY: &str = "spool";
const MAX_FRAMES: usize = 500_000;
const MAX_BYTES: u64 = 256 << 20;
/// Delivered frames that may remain in the log before it is rewritten.
const MAX_GARBAGE_BYTES: u64 = 4 << 20;
/// A spooled block is remembered for one to two generations of this many.
const MAX_GENERATION_BLOCKS: usize = 1 << 17;
/// The most frames that one call of [`Spool::take_frames`] reads.
const MAX_EXAMINED_FRAMES: usize = 1024;

/// A cell and the slot that a frame addresses.
pub type Destination = (CellId, SlotId);

/// Frames as their entries, and as a packed list.
type FrameList = (Vec<SpooledFrame>, Vec<u8>);

/// A spooled frame. The order of the fields is the order of delivery.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SpooledFrame {
    /// The monotonic second of the next attempt, or 0 while the frame has its first position.
    retry_s: u32,
    /// A hash of the sensor and of this station. The relays that spooled the same frames thus work on
    /// different sensors, and each skips what the others have delivered. A sensor's frames leave
    /// together, so that its windows have no holes and its readings share a leaf.
    sensor_rank: u32,
    location: Location,
}

/// How sure the spool is that it holds a block as its sensor sent it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Custody {
    /// It came in one reassembled frame. A relay cannot tell whether the fragments belong together.
    Tentative,
    /// It came in one packet, or in two reassembled frames, which are both kept.
    Confirmed,
}

pub struct Spool {
    station: StationId,
    log: Log,
    /// The frames that are not in flight.
    queues: BTreeMap<Destination, BTreeSet<SpooledFrame>>,
    /// Hashes of the latest blocks, which a sensor repeats in ever different frames until their ack.
    block_hashes: RecentMap<u64, Custody, MAX_GENERATION_BLOCKS>,
    frame_count: usize,
    frame_bytes: u64,
}

impl Spool {
    /// Opens the spool. Frames that were delivered before a restart are sent again, which is harmless.
    pub fn open(data: Arc<dyn FileSystem>, station: StationId) -> Result<Self> {
        let mut queues = BTreeMap::<_, BTreeSet<_>>::new();
        let (mut frame_count, mut frame_bytes) = (0, 0);
        let (log, _) = Log::open(data, LOG_DIRECTORY, |location, bytes| {
            if let Ok(frame) = Frame::parse(bytes) {
                let queue = queues.entry(get_destination(&frame)).or_default();
                queue.insert(create_entry(station, &frame, location));
                frame_count += 1;
                frame_bytes += u64::from(location.length());
            }
        })?;
        Ok(Self {
            station,
            log,
            queues,
            block_hashes: Default::default(),
            frame_count,
            frame_bytes,
        })
    }

    pub fn frame_count(&self) -> usize {
        self.frame_count
    }

    /// Appends `frame` unless the custody of all its blocks is confirmed. They are durable after
    /// [`Self::commit`], and due at `retry_s`. Returns `None` if the spool is full.
    pub fn append(
        &mut self,
        frame: &Frame<'_>,
        layout: Option<WindowLayout>,
        is_reassembled: bool,
        retry_s: u32,
    ) -> Option<Custody> {
        let (mut hashes, source) = (Vec::new(), (frame.sensor(), frame.key_epoch()));
        let is_hashed = match layout {
            Some(layout) => (frame.decode_blocks(&layout, |block| {
                hashes.push(compute_hash((source, block.reading, block.witnesses)));
            }))
            .is_ok(),
            // A fragmented frame has one block, which its retransmissions encode alike.
            None if is_reassembled => {
                let first_block = (frame.first_index(), frame.first_timestamp_ms());
                hashes.push(compute_hash((source, first_block, frame.block_bytes())));
                true
            }
            None => false,
        };
        let mut get_custody = |hash: &u64| self.block_hashes.get_mut(*hash).copied();
        // The least custody of the blocks, or `None` if one is new.
        let previous = (hashes.iter().map(&mut get_custody).min().flatten()).filter(|_| is_hashed);
        if previous == Some(Custody::Confirmed) {
            return previous;
        }
        if self.frame_count >= MAX_FRAMES || self.frame_bytes >= MAX_BYTES {
            return None;
        }
        let select_custody = |is_known: bool| match is_known || !is_reassembled {
            true => Custody::Confirmed,
            false => Custody::Tentative,
        };
        for hash in hashes {
            let custody = select_custody(self.block_hashes.contains_key(&hash));
            self.block_hashes.insert(hash, custody, 0);
        }
        let location = self.log.append(frame.as_bytes());
        let entry = create_entry(self.station, frame, location);
        self.requeue_frame(get_destination(frame), entry, retry_s);
        self.frame_count += 1;
        self.frame_bytes += u64::from(location.length());
        Some(select_custody(previous.is_some()))
    }

    pub fn commit(&mut self) -> Result<()> {
        Ok(self.log.commit()?)
    }

    /// Returns the destinations that have a frame which is due at `now_s`, in ascending order.
    pub fn list_destinations(&self, now_s: u32) -> Vec<Destination> {
        let destinations = self.queues.keys().copied();
        (destinations.filter(|destination| self.find_due_entry(*destination, now_s).is_some()))
            .collect()
    }

    /// Takes the next frames of one cell's destinations, in their common order, until one of `quotas`
    /// that [`Quota::is_awaited`] is used up. The caller must remove, restore or requeue them. `find_state`
    /// tells what this station's own notary holds. Also returns whether to call again soon.
    pub fn take_frames(
        &mut self,
        mut quotas: Vec<(Destination, Quota)>,
        now_s: u32,
        mut find_state: impl FnMut(&Frame<'_>) -> Option<BlockState>,
    ) -> (BTreeMap<Destination, FrameList>, bool) {
        let mut lists = BTreeMap::<_, FrameList>::new();
        for _ in 0..MAX_EXAMINED_FRAMES {
            let open =
                (quotas.iter_mut()).filter(|(_, quota)| quota.byte_count > 0 || quota.is_awaited);
            let next = open
                .filter_map(|(key, quota)| Some((self.find_due_entry(*key, now_s)?, *key, quota)))
                .min_by_key(|(entry, ..)| *entry);
            let Some((entry, destination, quota)) = next.filter(|next| next.2.byte_count > 0)
            else {
                return (lists, false);
            };
            let bytes = (self.log.read(entry.location))
                .inspect_err(|error| tracing::warn!(%error, "dropping an unreadable spooled frame"))
                .unwrap_or_default();
            let frame = Frame::parse(&bytes).ok();
            let Some(state) = frame.map_or(Some(BlockState::Certified), |frame| find_state(&frame))
            else {
                return (lists, false);
            };
            self.queues.entry(destination).or_default().remove(&entry);
            // On its first attempt an `Uncertified` frame waits, since it may be certified without a copy.
            let may_wait = entry.retry_s == 0 && state == BlockState::Uncertified;
            if state == BlockState::Certified {
                self.remove_frame(entry);
            } else if state == BlockState::Stored || may_wait {
                self.requeue_frame(destination, entry, now_s + CERTIFICATE_WAIT_S);
            } else {
                let (entries, frames) = lists.entry(destination).or_default();
                entries.push(entry);
                push_item(frames, &bytes);
                quota.byte_count = quota.byte_count.saturating_sub(bytes.len());
            }
        }
        (lists, true)
    }

    fn find_due_entry(&self, destination: Destination, now_s: u32) -> Option<SpooledFrame> {
        (self.queues.get(&destination)?.first().copied()).filter(|entry| entry.retry_s <= now_s)
    }

    /// Forgets a frame that was saved or rejected.
    pub fn remove_frame(&mut self, entry: SpooledFrame) {
        self.frame_count -= 1;
        self.frame_bytes -= u64::from(entry.location.length());
        if self.frame_count == 0 {
            self.block_hashes = Default::default();
        }
    }

    /// Puts a frame back at its position, so that its sensor's readings arrive without holes.
    pub fn restore_frame(&mut self, destination: Destination, entry: SpooledFrame) {
        self.queues.entry(destination).or_default().insert(entry);
    }

    /// Puts a frame back. It follows all untried frames, so that it cannot block them.
    pub fn requeue_frame(&mut self, destination: Destination, entry: SpooledFrame, retry_s: u32) {
        self.restore_frame(destination, SpooledFrame { retry_s, ..entry });
    }

    /// Rewrites the log without the settled frames if they dominate it and none is in flight.
    pub fn compact(&mut self) -> Result<()> {
        let live_bytes = self.frame_bytes + 16 * self.frame_count as u64;
        let max_log_bytes = match self.frame_count {
            0 => 4096,
            _ => 2 * live_bytes + MAX_GARBAGE_BYTES,
        };
        if self.log.size_bytes() <= max_log_bytes
            || self.queues.values().map(BTreeSet::len).sum::<usize>() < self.frame_count
        {
            return Ok(());
        }
        let file_number = self.log.rotate()?;
        for queue in self.queues.values_mut() {
            for mut entry in std::mem::take(queue) {
                // An unreadable frame keeps its `location`, and `take_frames` drops it.
                if let Ok(frame) = self.log.read(entry.location) {
                    entry.location = self.log.append(&frame);
                }
                queue.insert(entry);
            }
        }
        Ok(self.log.remove_files_before(file_number)?)
    }
}

fn create_entry(station: StationId, frame: &Frame<'_>, location: Location) -> SpooledFrame {
    SpooledFrame {
        retry_s: 0,
        sensor_rank: compute_hash((station, frame.sensor())) as u32,
        location,
    }
}

fn compute_hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

pub fn get_destination(frame: &Frame<'_>) -> Destination {
    (frame.sensor().cell(), SlotId(frame.origin()))
}

#[cfg(test)]
mod tests {
    use pastnet_protocol::{
        BlockRef, FrameHeader, FrameWriter, LinkKey, MAX_FRAME_BYTES, ReadingRef, SensorId,
    };
    use pastnet_storage::MemoryFileSystem;

    use super::*;
    use crate::packed::iterate_items;

    const FRAME_BYTES: usize = 10;

    /// Returns a spool of `station` with one frame of 20 sensors for each of two origins.
    fn fill_spool(station: u16) -> Spool {
        let mut spool =
            Spool::open(Arc::new(MemoryFileSystem::new(0)), StationId(station)).unwrap();
        for (origin, number) in (0..40).map(|count| (count as u8 / 20, count % 20)) {
            let header = FrameHeader {
                sensor: SensorId(number),
                origin,
                ..FrameHeader::default()
            };
            let mut buffer = [0; MAX_FRAME_BYTES];
            let length = FrameWriter::new(&mut buffer, header)
                .finish(&LinkKey([0; 16]))
                .length;
            assert_eq!(length, FRAME_BYTES);
            let frame = Frame::parse(&buffer[..length]).unwrap();
            assert_eq!(
                spool.append(&frame, None, false, 0),
                Some(Custody::Confirmed)
            );
        }
        spool
    }

    /// Returns the sensors of the frames that each origin gets, given its quota in frames.
    fn take_sensors(
        spool: &mut Spool,
        quotas: [(usize, bool); 2],
        now_s: u32,
        state: BlockState,
    ) -> [Vec<u32>; 2] {
        let quotas = (0..).zip(quotas).map(|(slot, (count, is_awaited))| {
            (
                (CellId(0), SlotId(slot)),
                Quota {
                    byte_count: count * FRAME_BYTES,
                    is_awaited,
                },
            )
        });
        let (mut lists, _) = spool.take_frames(quotas.collect(), now_s, |_| Some(state));
        [0, 1].map(|slot| {
            let (_, frames) = lists.remove(&(CellId(0), SlotId(slot))).unwrap_or_default();
            Vec::from_iter(
                iterate_items(&frames).map(|bytes| Frame::parse(bytes).unwrap().sensor().0),
            )
        })
    }

    #[test]
    fn second_reassembly_of_a_block_confirms_its_custody_without_a_layout() {
        let mut spool = fill_spool(0);
        // The index and the witness byte of each attempt, its custody, and the frames that it adds.
        let attempts = [
            (7, 1, Custody::Tentative, 1),
            (7, 2, Custody::Tentative, 1),
            (8, 1, Custody::Tentative, 1),
            (7, 1, Custody::Confirmed, 1),
            (7, 1, Custody::Confirmed, 0),
        ];
        for (attempt, (index, witness_byte, expected_custody, added_count)) in (1..).zip(attempts) {
            let header = FrameHeader {
                origin: attempt as u8,
                attempt,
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
                witnesses: &[witness_byte; 56],
            }));
            let length = writer.finish(&LinkKey([0; 16])).length;
            let (frame, frame_count) = (
                Frame::parse(&buffer[..length]).unwrap(),
                spool.frame_count(),
            );
            let custody = spool.append(&frame, None, true, 0);
            assert_eq!(
                (custody, spool.frame_count() - frame_count),
                (Some(expected_custody), added_count),
                "attempt {attempt}"
            );
        }
    }

    #[test]
    fn origins_get_the_same_sensors_together_and_relays_start_with_different_ones() {
        let take = |station, quotas| {
            take_sensors(&mut fill_spool(station), quotas, 0, BlockState::Missing)
        };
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
                (counts, spool.frame_count()),
                (expected_counts, remaining_count),
                "{state:?}"
            );
        }
    }
}
