//! The segment files of one cell.

mod name;
mod scan;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use pastnet_evidence::read::SegmentId;
use pastnet_protocol::SensorId;

use crate::file_system::{File, FileSystem, create_data_error, get_parent, join_path};
use crate::{MAX_SEGMENT_BYTES, Segment, SegmentReader};
pub use name::Partition;
use scan::ScanCache;
pub use scan::{ExcerptPage, LeafPage, SegmentScan};

/// The scrub finds further damaged segments again once these are repaired.
const MAX_DAMAGED_COUNT: usize = 1024;

/// A set of segments, which may overlap in time and in contents.
///
/// File names are the only index, so opening reads nothing and memory is constant.
pub struct SegmentStore {
    file_system: Arc<dyn FileSystem>,
    directory: String,
    damaged: RefCell<BTreeSet<SegmentId>>,
    /// What [`Self::find_leaves_cached`] keeps between calls.
    lookup_cache: RefCell<Option<ScanCache>>,
    /// The segment that the scrub checked last.
    scrub_cursor: Option<SegmentId>,
}

impl SegmentStore {
    /// Opens the store in `directory`, which is created by the first insert.
    pub fn open(file_system: Arc<dyn FileSystem>, directory: &str) -> Self {
        Self {
            file_system,
            directory: directory.to_owned(),
            damaged: RefCell::default(),
            lookup_cache: RefCell::default(),
            scrub_cursor: None,
        }
    }

    /// Atomically and durably stores `segment`, replacing any file with the same identifier.
    pub fn insert(&self, segment: &Segment) -> io::Result<()> {
        let id = segment.id();
        self.release_lookup_cache();
        self.file_system
            .replace_file(&self.get_path(&id), &segment.to_bytes())?;
        self.damaged.borrow_mut().remove(&id);
        Ok(())
    }

    /// Returns whether there is a file for `id`, damaged or not.
    pub fn contains(&self, id: &SegmentId) -> io::Result<bool> {
        Ok(self.file_system.open_file(&self.get_path(id))?.is_some())
    }

    /// Returns all partitions, sorted.
    pub fn list_partitions(&self) -> io::Result<Vec<Partition>> {
        self.list_parsed(&self.directory, Partition::parse_name)
    }

    /// Returns the segments of `partition`, sorted.
    pub fn list_partition(&self, partition: Partition) -> io::Result<Vec<SegmentId>> {
        self.list_parsed(&self.get_partition_path(partition), name::parse_file_name)
    }

    /// Returns the lowest `limit` identifiers above `after` that overlap `from_ms..to_ms`, sorted.
    pub fn list(
        &self,
        from_ms: u64,
        to_ms: u64,
        after: Option<SegmentId>,
        limit: usize,
    ) -> io::Result<Vec<SegmentId>> {
        let first_bucket = after.map_or(0, |id| Partition::from_id(&id).first_bucket);
        let mut partitions = self.list_partitions()?;
        partitions.retain(|partition| {
            partition.first_bucket >= first_bucket && partition.overlaps(from_ms, to_ms)
        });
        let mut ids = Vec::new();
        for bucket in partitions.chunk_by(|a, b| a.first_bucket == b.first_bucket) {
            if ids.len() >= limit {
                break;
            }
            for &partition in bucket {
                let listed = self.list_partition(partition)?.into_iter();
                ids.extend(listed.filter(|id| {
                    Some(*id) > after && id.first_ms < to_ms && id.last_ms >= from_ms
                }));
            }
        }
        ids.sort_unstable();
        ids.truncate(limit);
        Ok(ids)
    }

    /// Returns up to `max_bytes` of a segment file from `offset`, and the file's length. Fails with
    /// `NotFound` if there is no such segment. The bytes are not checked.
    pub fn read_chunk(
        &self,
        id: &SegmentId,
        offset: u64,
        max_bytes: usize,
    ) -> io::Result<(Vec<u8>, u64)> {
        let file = self.open_file(id)?;
        let length = file.get_length()?;
        let offset = offset.min(length);
        Ok((
            file.read_range(offset, max_bytes.min((length - offset) as usize))?,
            length,
        ))
    }

    /// Returns a whole segment file after checking its checksums.
    pub fn read_verified_bytes(&self, id: &SegmentId) -> io::Result<Vec<u8>> {
        self.read_segment(id, |reader| reader.verify_checksums())?;
        Ok(self.read_chunk(id, 0, MAX_SEGMENT_BYTES)?.0)
    }

    /// Makes the existing file of `id` durable, in case the process that inserted it was killed.
    pub fn sync_entry(&self, id: &SegmentId) -> io::Result<()> {
        let partition_path = self.get_partition_path(Partition::from_id(id));
        [
            &partition_path,
            &self.directory,
            get_parent(&self.directory),
        ]
        .into_iter()
        .try_for_each(|directory| self.file_system.sync_directory(directory))
    }

    /// Calls `read` with a reader of the segment, and records the segment as damaged if opening or
    /// reading it finds corruption. Fails with `NotFound` if there is no such segment.
    pub fn read_segment<T>(
        &self,
        id: &SegmentId,
        read: impl FnOnce(SegmentReader<'static>) -> io::Result<T>,
    ) -> io::Result<T> {
        let result = SegmentReader::from_file(self.open_file(id)?).and_then(|reader| {
            if reader.id() != *id {
                return Err(create_data_error(
                    "segment header does not match the file name",
                ));
            }
            read(reader)
        });
        self.record_damage(id, result)
    }

    /// Starts the lookups of one request, which together decode about `budget_bytes`. That also
    /// bounds the size of their results; 4 MiB is a page of about 550 hourly segments.
    pub fn begin_scan(&self, budget_bytes: usize) -> io::Result<SegmentScan<'_>> {
        SegmentScan::new(self, budget_bytes, None)
    }

    /// Does one [`SegmentScan::find_leaves`], and also returns the part of `budget_bytes` that it
    /// spent. Listings and segment headers stay in memory until the next insert or
    /// [`Self::release_lookup_cache`].
    pub fn find_leaves_cached(
        &self,
        sensor: SensorId,
        timestamps: Range<u64>,
        budget_bytes: usize,
    ) -> io::Result<(LeafPage, usize)> {
        let mut scan = SegmentScan::new(self, budget_bytes, self.lookup_cache.take())?;
        let page = scan.find_leaves(sensor, timestamps.start, timestamps.end)?;
        self.lookup_cache.replace(Some(scan.cache));
        Ok((page, budget_bytes - scan.budget_bytes))
    }

    /// Closes the segments that [`Self::find_leaves_cached`] opened.
    pub fn release_lookup_cache(&self) {
        self.lookup_cache.take();
    }

    /// Checks the checksums of the next segment in a cycle over all of them, and returns its
    /// identifier. The cycle starts at a random segment, so restarts do not starve the later ones.
    pub fn scrub_next(&mut self) -> io::Result<Option<SegmentId>> {
        let next = match self.scrub_cursor {
            Some(cursor) => match self.list(0, u64::MAX, Some(cursor), 1)?.pop() {
                None => self.list(0, u64::MAX, None, 1)?.pop(),
                next => next,
            },
            None => self.choose_random_segment()?,
        };
        self.scrub_cursor = next;
        if let Some(id) = &next {
            // A failure is recorded in `damaged`; an unreadable sector is no reason to stop.
            let _ = self.read_segment(id, |reader| reader.verify_checksums());
        }
        Ok(next)
    }

    /// Returns the segments in which a read found corruption and that were not inserted since.
    pub fn list_damaged(&self) -> Vec<SegmentId> {
        self.damaged.borrow().iter().copied().collect()
    }

    /// Durably renames the file of `id` to end in `.damaged`, which the store ignores.
    pub fn quarantine(&self, id: &SegmentId) -> io::Result<()> {
        let path = self.get_path(id);
        self.release_lookup_cache();
        self.file_system.rename(&path, &format!("{path}.damaged"))?;
        self.damaged.borrow_mut().remove(id);
        tracing::warn!(path, "renamed the damaged segment");
        self.sync_entry(id)
    }

    fn choose_random_segment(&self) -> io::Result<Option<SegmentId>> {
        let choose_index = |length: usize| {
            Ok::<_, io::Error>(self.file_system.generate_salt()? as usize % length.max(1))
        };
        let partitions = self.list_partitions()?;
        let Some(&partition) = partitions.get(choose_index(partitions.len())?) else {
            return Ok(None);
        };
        let ids = self.list_partition(partition)?;
        Ok(ids.get(choose_index(ids.len())?).copied())
    }

    fn record_damage<T>(&self, id: &SegmentId, result: io::Result<T>) -> io::Result<T> {
        result.map_err(|error| {
            let (mut damaged, path) = (self.damaged.borrow_mut(), self.get_path(id));
            if damaged.len() < MAX_DAMAGED_COUNT && damaged.insert(*id) {
                tracing::warn!(path, %error, "segment is damaged");
            }
            io::Error::new(error.kind(), format!("cannot read {path}: {error}"))
        })
    }

    fn open_file(&self, id: &SegmentId) -> io::Result<Box<dyn File>> {
        let path = self.get_path(id);
        let file = self.file_system.open_file(&path)?;
        file.ok_or_else(|| {
            io::Error::new(ErrorKind::NotFound, format!("there is no segment {path}"))
        })
    }

    fn list_parsed<T: Ord>(
        &self,
        directory: &str,
        parse: fn(&str) -> Option<T>,
    ) -> io::Result<Vec<T>> {
        let mut items: Vec<T> = self
            .file_system
            .list(directory)?
            .iter()
            .filter_map(|name| parse(name))
            .collect();
        items.sort_unstable();
        Ok(items)
    }

    fn get_partition_path(&self, partition: Partition) -> String {
        join_path(&self.directory, &partition.format_name())
    }

    fn get_path(&self, id: &SegmentId) -> String {
        join_path(
            &self.get_partition_path(Partition::from_id(id)),
            &name::format_file_name(id),
        )
    }
}
