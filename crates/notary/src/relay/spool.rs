//! The disk queue of frames that a relay could not get saved, with one queue per addressed origin.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use pastnet_protocol::{CellId, Frame, WindowLayout};
use pastnet_storage::{FileSystem, Location, Log};

use crate::Result;

const LOG_DIRECTORY: &str = "spool";
const MAX_FRAMES: usize = 500_000;
const MAX_BYTES: u64 = 256 << 20;
/// Delivered frames that may remain in the log before it is rewritten.
const MAX_GARBAGE_BYTES: u64 = 4 << 20;
/// A spooled block is remembered for one to two generations of this many.
const MAX_GENERATION_BLOCKS: usize = 1 << 17;

/// A cell and the slot that a frame addresses.
pub type Destination = (CellId, u8);

pub struct Spool {
    log: Log,
    /// The frames that are not in flight.
    queues: BTreeMap<Destination, VecDeque<Location>>,
    /// Hashes of the latest blocks, which a sensor repeats in ever different frames until their ack.
    block_hashes: [HashSet<u64>; 2],
    frame_count: usize,
    frame_bytes: u64,
}

impl Spool {
    /// Opens the spool. Frames that were delivered before a restart are sent again, which is harmless.
    pub fn open(data: Arc<dyn FileSystem>) -> Result<Self> {
        let mut entries = Vec::new();
        let (log, _) = Log::open(data, LOG_DIRECTORY, |location, bytes| {
            entries.extend(
                Frame::parse(bytes)
                    .ok()
                    .map(|frame| (get_destination(&frame), location)),
            );
        })?;
        let mut spool = Self {
            log,
            queues: BTreeMap::new(),
            block_hashes: Default::default(),
            frame_count: 0,
            frame_bytes: 0,
        };
        for (destination, location) in entries {
            spool.enqueue(destination, location);
        }
        Ok(spool)
    }

    pub fn frame_count(&self) -> usize {
        self.frame_count
    }

    /// Appends `frame` unless the spool has taken all its blocks before. They are durable after
    /// [`Self::commit`]. Returns false if the spool is full.
    pub fn append(&mut self, frame: &Frame<'_>, layout: Option<WindowLayout>) -> bool {
        let (hasher, mut hashes) = (BuildHasherDefault::<DefaultHasher>::new(), Vec::new());
        let result = layout.map(|layout| {
            frame.decode_blocks(&layout, |block| {
                let reading = block.reading;
                let fields = (reading.index, reading.timestamp_ms, reading.payload);
                hashes.push(hasher.hash_one((
                    frame.sensor(),
                    frame.key_epoch(),
                    fields,
                    block.witnesses,
                )));
            })
        });
        let is_known = |hash| self.block_hashes.iter().any(|known| known.contains(hash));
        if result == Some(Ok(())) && hashes.iter().all(is_known) {
            return true;
        }
        if self.frame_count >= MAX_FRAMES || self.frame_bytes >= MAX_BYTES {
            return false;
        }
        if self.block_hashes[0].len() >= MAX_GENERATION_BLOCKS {
            self.block_hashes = [HashSet::new(), std::mem::take(&mut self.block_hashes[0])];
        }
        self.block_hashes[0].extend(hashes);
        let location = self.log.append(frame.as_bytes());
        self.enqueue(get_destination(frame), location);
        true
    }

    pub fn commit(&mut self) -> Result<()> {
        Ok(self.log.commit()?)
    }

    /// Returns the destinations that have frames.
    pub fn list_destinations(&self) -> Vec<Destination> {
        self.queues.keys().copied().collect()
    }

    /// Returns the next frame for `destination`. The caller must remove it or requeue it.
    pub fn take_frame(&mut self, destination: Destination) -> Option<(Location, Vec<u8>)> {
        loop {
            let Some(location) = self.queues.get_mut(&destination)?.pop_front() else {
                self.queues.remove(&destination);
                return None;
            };
            match self.log.read(location) {
                Ok(frame) => return Some((location, frame)),
                Err(error) => {
                    tracing::warn!(%error, "dropping an unreadable spooled frame");
                    self.remove_frame(location);
                }
            }
        }
    }

    /// Forgets a frame that was saved or rejected.
    pub fn remove_frame(&mut self, location: Location) {
        self.frame_count -= 1;
        self.frame_bytes -= u64::from(location.length());
        if self.frame_count == 0 {
            self.block_hashes = Default::default();
        }
    }

    /// A frame that got no reply goes to the end of its queue, so that it cannot block the others.
    pub fn requeue_frame(&mut self, destination: Destination, location: Location, is_next: bool) {
        let queue = self.queues.entry(destination).or_default();
        queue.insert(if is_next { 0 } else { queue.len() }, location);
    }

    /// Rewrites the log without the settled frames if they dominate it and none is in flight.
    pub fn compact(&mut self) -> Result<()> {
        let live_bytes = self.frame_bytes + 16 * self.frame_count as u64;
        let max_log_bytes = if self.frame_count == 0 {
            4096
        } else {
            2 * live_bytes + MAX_GARBAGE_BYTES
        };
        if self.log.size_bytes() <= max_log_bytes
            || self.queues.values().map(VecDeque::len).sum::<usize>() < self.frame_count
        {
            return Ok(());
        }
        let file_number = self.log.rotate()?;
        for location in self.queues.values_mut().flatten() {
            // An unreadable frame keeps its location, and is dropped when its turn comes.
            if let Ok(frame) = self.log.read(*location) {
                *location = self.log.append(&frame);
            }
        }
        Ok(self.log.remove_files_before(file_number)?)
    }

    fn enqueue(&mut self, destination: Destination, location: Location) {
        self.requeue_frame(destination, location, false);
        self.frame_count += 1;
        self.frame_bytes += u64::from(location.length());
    }
}

pub fn get_destination(frame: &Frame<'_>) -> Destination {
    (frame.sensor().cell(), frame.origin())
}
