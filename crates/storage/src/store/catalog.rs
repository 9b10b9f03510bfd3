//! The catalog: an empty file with the name of each segment that the store must hold.

use std::io;

use pastnet_evidence::read::SegmentId;

use super::{Partition, SegmentStore, name};
use crate::file_system::{get_parent, join_path};

/// The file in each partition of the catalog that lists the paths given to [`SegmentStore::add_recent_seal`].
/// It has the extension of the entries, so that a pattern which deletes all of them deletes it too.
const RECENT_FILE: &str = "recent.seal.entry";
/// More seals than an intact log names.
const MAX_RECENT_SEAL_COUNT: usize = 32;

impl SegmentStore {
    /// Durably records that the segments `ids`, which ascend, exist. Reads that overlap one fail
    /// while it has no file.
    pub fn add_to_catalog(&self, ids: &[SegmentId]) -> io::Result<()> {
        self.release_lookup_cache();
        let times_ms = ids
            .iter()
            .filter(|id| id.last_ms >= self.horizon_ms)
            .map(|id| id.first_ms)
            .chain(self.earliest_added_ms.get());
        self.earliest_added_ms.set(times_ms.min());
        for ids in ids.chunk_by(|a, b| Partition::from_id(a) == Partition::from_id(b)) {
            for id in ids {
                self.file_system.create_file(&self.get_catalog_path(id))?;
            }
            let path = self.get_catalog_path(&ids[0]);
            self.file_system.sync_directory(get_parent(&path))?;
        }
        Ok(())
    }

    /// Durably removes `id` from the catalog and quarantines its file.
    pub fn discard(&self, id: &SegmentId) -> io::Result<()> {
        if self.is_in_catalog(id)? {
            let path = self.get_catalog_path(id);
            self.file_system.remove(&path)?;
            self.file_system.sync_directory(get_parent(&path))?;
        }
        self.quarantine(id)
    }

    /// Returns the earliest timestamp of the segments that were added since the last call, without
    /// those before the horizon, which no lookup has needed.
    pub fn take_earliest_added_time_ms(&self) -> Option<u64> {
        self.earliest_added_ms.take()
    }

    /// Returns whether the catalog lists `id`.
    pub fn is_in_catalog(&self, id: &SegmentId) -> io::Result<bool> {
        let entry = self.file_system.open_file(&self.get_catalog_path(id))?;
        Ok(entry.is_some())
    }

    /// Durably records that the catalog has listed `id`. That outlasts the deletion of its entry, but
    /// not the loss or rollback of its directory.
    pub fn add_recent_seal(&self, id: &SegmentId) -> io::Result<()> {
        let (mut paths, path) = (self.read_recent_paths(id), name::format_path(id));
        if paths.contains(&path) {
            return Ok(());
        }
        paths.push(path);
        let text = paths[paths.len().saturating_sub(MAX_RECENT_SEAL_COUNT)..].join("\n");
        (self.file_system).replace_file(&self.get_recent_path(id), text.as_bytes())
    }

    /// Returns whether `id` is among the last seals of its partition that [`Self::add_recent_seal`] recorded.
    pub fn is_recent_seal(&self, id: &SegmentId) -> bool {
        self.read_recent_paths(id).contains(&name::format_path(id))
    }

    fn read_recent_paths(&self, id: &SegmentId) -> Vec<String> {
        // An unreadable file counts as empty, which can only make a missing seal count as a lost disk.
        let bytes = self.file_system.read_file(&self.get_recent_path(id));
        let bytes = bytes.ok().flatten().unwrap_or_default();
        Vec::from_iter(String::from_utf8_lossy(&bytes).lines().map(str::to_owned))
    }

    fn get_recent_path(&self, id: &SegmentId) -> String {
        join_path(get_parent(&self.get_catalog_path(id)), RECENT_FILE)
    }

    /// Returns whether there is no catalog, as in a store of release 0.1.
    pub fn lacks_catalog(&self) -> io::Result<bool> {
        Ok(self.file_system.list(&self.catalog_directory)?.is_empty())
    }

    /// Records the missing segments of `partition` as damaged, and adds the files that have no
    /// entry to the catalog. A missing segment whose entry was removed is no longer damaged.
    pub fn audit_partition(&self, partition: Partition) -> io::Result<()> {
        let files = self.list_ids(&[&self.directory], partition)?;
        let entries = self.list_ids(&[&self.catalog_directory], partition)?;
        let is_absent = |ids: &[SegmentId], id: &SegmentId| ids.binary_search(id).is_err();
        self.damaged.borrow_mut().retain(|id| {
            Partition::from_id(id) != partition
                || !is_absent(&files, id)
                || !is_absent(&entries, id)
        });
        for id in entries.iter().filter(|id| is_absent(&files, id)) {
            // The failure is recorded in `damaged`.
            let _ = self.read_segment(id, |_| Ok(()));
        }
        let mut new_ids = files;
        new_ids.retain(|id| is_absent(&entries, id));
        self.add_to_catalog(&new_ids)
    }

    /// Audits the next partition in a cycle over all of them, newest first.
    pub fn audit_next_partition(&mut self) -> io::Result<()> {
        let partitions = self.list_partitions()?;
        let next = (partitions.iter()).rfind(|partition| Some(**partition) < self.audit_cursor);
        self.audit_cursor = next.or(partitions.last()).copied();
        self.audit_cursor
            .map_or(Ok(()), |partition| self.audit_partition(partition))
    }

    fn get_catalog_path(&self, id: &SegmentId) -> String {
        join_path(&self.catalog_directory, &name::format_path(id)) + name::CATALOG_EXTENSION
    }
}
