//! The segment files of one cell.

mod catalog;
mod name;
mod page;
mod scan;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use pastnet_evidence::read::{
    MAX_DIGEST_RANGES, MAX_DIGESTED_SEGMENTS, SegmentDigest, SegmentId, SensorRange,
    compute_segment_digest,
};
use pastnet_protocol::CellId;

use crate::file_system::{File, FileSystem, create_data_error, get_parent, join_path};
use crate::{MAX_SEGMENT_BYTES, Segment, SegmentReader};
pub use name::Partition;
use scan::ScanCache;
pub use scan::{ExcerptPage, LeafPage, SegmentScan};

/// Returns the directory of a cell's segments within a station's data directory.
pub fn get_segment_directory(cell: CellId) -> String {
    format!("cell-{}/segments", cell.0)
}

/// A set of segments, which may overlap in time and in contents.
///
/// File names are the index, so opening reads nothing and only damaged segments take memory. The catalog repeats
/// them, so that a deleted segment is listed and fails to read, as a corrupt one does.
pub struct SegmentStore {
    file_system: Arc<dyn FileSystem>,
    directory: String,
    catalog_directory: String,
    damaged: RefCell<BTreeSet<SegmentId>>,
    /// What [`Self::find_leaves_cached`] keeps between calls.
    lookup_cache: RefCell<Option<ScanCache>>,
    /// See [`Self::take_earliest_added_time_ms`].
    earliest_added_ms: std::cell::Cell<Option<u64>>,
    /// See [`Self::set_horizon_ms`].
    horizon_ms: u64,
    /// The segment that the scrub checked last.
    scrub_cursor: Option<SegmentId>,
    /// The partition that was compared with the catalog last.
    audit_cursor: Option<Partition>,
}

impl SegmentStore {
    /// Opens the store in `directory`, which is created by the first insert, as is its sibling `catalog`.
    pub fn open(file_system: Arc<dyn FileSystem>, directory: &str) -> Self {
        Self {
            file_system,
            directory: directory.to_owned(),
            catalog_directory: join_path(get_parent(directory), "catalog"),
            damaged: RefCell::default(),
            lookup_cache: RefCell::default(),
            earliest_added_ms: Default::default(),
            horizon_ms: 0,
            scrub_cursor: None,
            audit_cursor: None,
        }
    }

    /// Makes every lookup fail that starts before `horizon_ms`, because segments may be missing there.
    pub fn set_horizon_ms(&mut self, horizon_ms: u64) {
        self.horizon_ms = horizon_ms;
    }

    /// Atomically and durably stores `segment`, replacing any file with the same identifier.
    pub fn insert(&self, segment: &Segment) -> io::Result<()> {
        let id = segment.id();
        self.release_lookup_cache();
        self.file_system
            .replace_file(&self.get_path(&id), &segment.to_bytes())?;
        self.damaged.borrow_mut().remove(&id);
        self.add_to_catalog(&[id])
    }

    /// Atomically and durably stores `bytes` as the file of `id`. The catalog does not list it, so a
    /// station with an empty log verifies it.
    pub fn insert_unverified(&self, id: &SegmentId, bytes: &[u8]) -> io::Result<()> {
        self.file_system.replace_file(&self.get_path(id), bytes)
    }

    /// Returns whether there is a file for `id`, damaged or not.
    pub fn contains(&self, id: &SegmentId) -> io::Result<bool> {
        Ok(self.file_system.open_file(&self.get_path(id))?.is_some())
    }

    /// Returns all partitions, sorted.
    pub fn list_partitions(&self) -> io::Result<Vec<Partition>> {
        self.list_parsed(&self.get_directories(), "", Partition::parse_name)
    }

    /// Returns the segments of `partition` that have a file or a catalog entry, sorted.
    pub fn list_partition(&self, partition: Partition) -> io::Result<Vec<SegmentId>> {
        self.list_ids(&self.get_directories(), partition)
    }

    /// Returns the lowest `limit` identifiers above `after` that overlap `from_ms..to_ms`, sorted.
    pub fn list(
        &self,
        from_ms: u64,
        to_ms: u64,
        after: Option<SegmentId>,
        limit: usize,
    ) -> io::Result<Vec<SegmentId>> {
        self.list_page(from_ms..to_ms, after, limit, |partition| {
            self.list_partition(partition)
        })
    }

    /// Like [`Self::list`], without the segments that are missing or known to be corrupt.
    pub fn list_intact(
        &self,
        from_ms: u64,
        to_ms: u64,
        after: Option<SegmentId>,
        limit: usize,
    ) -> io::Result<Vec<SegmentId>> {
        self.list_page(from_ms..to_ms, after, limit, |partition| {
            let mut ids = self.list_ids(&[&self.directory], partition)?;
            ids.retain(|id| !self.is_damaged(id));
            Ok(ids)
        })
    }

    /// Returns the digest of the intact segments that start in each of the first of the ascending `ranges_ms`.
    pub fn digest_ranges(&self, ranges_ms: &[Range<u64>]) -> io::Result<Vec<SegmentDigest>> {
        let ranges_ms = &ranges_ms[..ranges_ms.len().min(MAX_DIGEST_RANGES)];
        let (Some(first), Some(last)) = (ranges_ms.first(), ranges_ms.last()) else {
            return Ok(Vec::new());
        };
        let ids = self.list_intact(first.start, last.end, None, MAX_DIGESTED_SEGMENTS)?;
        let compute_digest = |range_ms| compute_segment_digest(&ids, range_ms);
        Ok(ranges_ms.iter().map(compute_digest).collect())
    }

    fn list_page(
        &self,
        Range {
            start: from_ms,
            end: to_ms,
        }: Range<u64>,
        after: Option<SegmentId>,
        limit: usize,
        list_partition: impl Fn(Partition) -> io::Result<Vec<SegmentId>>,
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
                let listed = list_partition(partition)?.into_iter();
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

    /// Calls `read` with a reader of the segment. Fails with `NotFound` if there is no such file.
    /// Records the segment as damaged if it is corrupt or unreadable, or missing although the catalog lists it.
    pub fn read_segment<T>(
        &self,
        id: &SegmentId,
        read: impl FnOnce(SegmentReader<'static>) -> io::Result<T>,
    ) -> io::Result<T> {
        let file = match self.open_file(id) {
            Err(error) if error.kind() != ErrorKind::NotFound || self.is_in_catalog(id)? => {
                return self.record_damage(id, Err(error));
            }
            file => file?,
        };
        let result = SegmentReader::from_file(file).and_then(|reader| {
            if reader.id() != *id {
                return Err(create_data_error(
                    "segment header does not match the file name",
                ));
            }
            read(reader)
        });
        self.record_damage(id, result)
    }

    /// Like [`Self::read_segment`], but returns `None` if the file is missing or its content is invalid.
    /// After any other error the segment may be intact, so the caller must not treat it as absent.
    pub fn read_undamaged_segment<T>(
        &self,
        id: &SegmentId,
        read: impl FnOnce(SegmentReader<'static>) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        use ErrorKind::{InvalidData, NotFound, UnexpectedEof};
        match self.read_segment(id, read) {
            Err(error) if matches!(error.kind(), InvalidData | NotFound | UnexpectedEof) => {
                Ok(None)
            }
            result => result.map(Some),
        }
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
        range: SensorRange,
        budget_bytes: usize,
    ) -> io::Result<(LeafPage, usize)> {
        let mut scan = SegmentScan::new(self, budget_bytes, self.lookup_cache.take())?;
        let page = scan.find_leaves(range)?;
        let cost_bytes = budget_bytes - scan.budget_bytes;
        self.lookup_cache.replace(Some(scan.into_cache()));
        Ok((page, cost_bytes))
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

    /// Returns true if [`Self::list_damaged`] has `id`.
    pub fn is_damaged(&self, id: &SegmentId) -> bool {
        self.damaged.borrow().contains(id)
    }

    /// Returns the segments that were found corrupt or missing, and were not inserted since.
    pub fn list_damaged(&self) -> Vec<SegmentId> {
        self.damaged.borrow().iter().copied().collect()
    }

    /// Durably renames the file of `id` to end in `.damaged`, which the store ignores.
    pub fn quarantine(&self, id: &SegmentId) -> io::Result<()> {
        self.release_lookup_cache();
        self.damaged.borrow_mut().remove(id);
        self.quarantine_file(&self.get_path(id))
    }

    /// Returns the paths of the version 1 `.unsigned` files.
    pub fn list_legacy_files(&self) -> io::Result<Vec<String>> {
        let mut paths = Vec::new();
        for partition in self.list_partitions()? {
            let directory = self.get_partition_path(partition);
            let mut names = self.file_system.list(&directory)?;
            names.retain(|name| {
                name.ends_with(name::LEGACY_EXTENSION) && name::parse_file_name(name).is_none()
            });
            paths.extend(names.iter().map(|name| join_path(&directory, name)));
        }
        Ok(paths)
    }

    /// Returns the leaves of such a file, or `None` if it is corrupt.
    pub fn read_legacy_file(&self, path: &str) -> io::Result<Option<Vec<Vec<u8>>>> {
        let bytes = self.file_system.read_file(path)?.unwrap_or_default();
        Ok(Segment::parse(&bytes).ok().map(|(_, leaves)| leaves))
    }

    /// Durably removes such a file, or renames it if it `is_corrupt`.
    pub fn remove_legacy_file(&self, path: &str, is_corrupt: bool) -> io::Result<()> {
        if is_corrupt {
            return self.quarantine_file(path);
        }
        self.file_system.remove(path)?;
        self.file_system.sync_directory(get_parent(path))
    }

    fn quarantine_file(&self, path: &str) -> io::Result<()> {
        self.file_system.rename(path, &format!("{path}.damaged"))?;
        tracing::warn!(path, "renamed the damaged segment");
        self.file_system.sync_directory(get_parent(path))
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
            if damaged.insert(*id) {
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

    fn get_directories(&self) -> [&str; 2] {
        [&self.directory, &self.catalog_directory]
    }

    fn list_ids(&self, roots: &[&str], partition: Partition) -> io::Result<Vec<SegmentId>> {
        self.list_parsed(roots, &partition.format_name(), name::parse_file_name)
    }

    /// Returns the sorted, distinct values of the names in `subdirectory` of any of `roots`.
    fn list_parsed<T: Ord>(
        &self,
        roots: &[&str],
        subdirectory: &str,
        parse: fn(&str) -> Option<T>,
    ) -> io::Result<Vec<T>> {
        let mut names = Vec::new();
        for root in roots {
            let directory = join_path(root, subdirectory);
            names.extend(self.file_system.list(directory.trim_end_matches('/'))?);
        }
        let mut items: Vec<T> = names.iter().filter_map(|name| parse(name)).collect();
        items.sort_unstable();
        items.dedup();
        Ok(items)
    }

    fn get_partition_path(&self, partition: Partition) -> String {
        join_path(&self.directory, &partition.format_name())
    }

    fn get_path(&self, id: &SegmentId) -> String {
        join_path(&self.directory, &name::format_path(id))
    }
}
