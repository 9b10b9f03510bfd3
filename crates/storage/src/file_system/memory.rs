//! An in-memory [`FileSystem`] with deterministic fault injection.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{File, FileSystem, get_parent, join_path};

/// The unit in which unsynced writes survive or are lost.
const SECTOR_BYTES: usize = 512;

/// What a power loss does to unsynced state.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PowerLoss {
    /// Every unsynced write and directory change is lost.
    DropUnsynced,
    /// Each unsynced sector, file length and directory change survives with probability 1/2.
    Tear,
}

#[derive(Clone, Default)]
struct Inode {
    current: Arc<Vec<u8>>,
    durable: Arc<Vec<u8>>,
    dirty_sectors: BTreeSet<usize>,
}

impl Inode {
    fn mark_dirty(&mut self, start: usize, end: usize) {
        self.dirty_sectors
            .extend(start / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES));
    }

    /// Makes durable the length and each dirty sector for which `should_persist` returns true.
    fn persist(&mut self, mut should_persist: impl FnMut() -> bool) {
        let durable = Arc::make_mut(&mut self.durable);
        if should_persist() {
            durable.resize(self.current.len(), 0);
        }
        let common_length = durable.len().min(self.current.len());
        for sector in std::mem::take(&mut self.dirty_sectors) {
            let range = sector * SECTOR_BYTES..((sector + 1) * SECTOR_BYTES).min(common_length);
            if !range.is_empty() && should_persist() {
                durable[range.clone()].copy_from_slice(&self.current[range]);
            }
        }
    }
}

/// One atomic change of a directory: names and the inodes that they now refer to.
type EntryChange = Vec<(String, Option<u64>)>;

fn apply_change(entries: &mut BTreeMap<String, u64>, change: EntryChange) {
    for (name, inode) in change {
        match inode {
            Some(inode) => entries.insert(name, inode),
            None => entries.remove(&name),
        };
    }
}

/// The contents of a [`MemoryFileSystem`] at one moment, including what was unsynced.
/// The default value is an empty disk.
#[derive(Clone, Default)]
pub struct MemorySnapshot {
    inodes: BTreeMap<u64, Inode>,
    entries: BTreeMap<String, u64>,
    durable_entries: BTreeMap<String, u64>,
    pending_changes: Vec<EntryChange>,
    next_inode: u64,
}

impl MemorySnapshot {
    fn change_entries(&mut self, change: EntryChange) {
        apply_change(&mut self.entries, change.clone());
        self.pending_changes.push(change);
    }

    fn get_used_bytes(&self) -> u64 {
        let lengths = self
            .entries
            .values()
            .map(|id| self.inodes[id].current.len());
        lengths.sum::<usize>() as u64
    }
}

#[derive(Default)]
struct Faults {
    failing_call: Option<u64>,
    first_failing_call: Option<u64>,
    fails_next_sync: bool,
    ignores_sync: bool,
    capacity_bytes: Option<u64>,
    /// An inode, and the offset of its unreadable byte, or `None` if it cannot be opened.
    bad_sector: Option<(u64, Option<u64>)>,
}

struct State {
    disk: MemorySnapshot,
    faults: Faults,
    random: ChaCha8Rng,
    /// Open handles per inode, since the last power loss or restore.
    handle_counts: BTreeMap<u64, usize>,
    /// Incremented to invalidate all open handles.
    epoch: u64,
    call_count: u64,
}

impl State {
    fn begin_call(&mut self) -> io::Result<()> {
        let call = self.call_count;
        self.call_count += 1;
        let is_crashed = self
            .faults
            .first_failing_call
            .is_some_and(|first| call >= first);
        if is_crashed || self.faults.failing_call == Some(call) {
            return Err(io::Error::other(format!("injected failure of call {call}")));
        }
        Ok(())
    }

    fn begin_sync(&mut self) -> io::Result<()> {
        self.begin_call()?;
        if std::mem::take(&mut self.faults.fails_next_sync) {
            return Err(io::Error::other("injected fsync failure"));
        }
        Ok(())
    }

    fn invalidate_handles(&mut self) {
        self.epoch += 1;
        self.handle_counts.clear();
        self.free_unreferenced_inodes();
    }

    fn free_unreferenced_inodes(&mut self) {
        let disk = &mut self.disk;
        let pending = disk.pending_changes.iter().flatten();
        let referenced: BTreeSet<u64> = (disk.durable_entries.values().copied())
            .chain(pending.filter_map(|(_, inode)| *inode))
            .chain(self.handle_counts.keys().copied())
            .collect();
        disk.inodes.retain(|inode, _| referenced.contains(inode));
    }
}

/// A disk for tests and simulation. Clones share the disk; all randomness comes from the seed.
#[derive(Clone)]
pub struct MemoryFileSystem {
    state: Arc<Mutex<State>>,
}

impl MemoryFileSystem {
    /// Creates an empty disk without faults.
    pub fn new(seed: u64) -> Self {
        let state = State {
            disk: MemorySnapshot::default(),
            faults: Faults::default(),
            random: ChaCha8Rng::seed_from_u64(seed),
            handle_counts: BTreeMap::new(),
            epoch: 0,
            call_count: 0,
        };
        Self {
            state: Arc::new(Mutex::new(state)),
        }
    }

    /// Creates a disk with a copy of the files under `path`, so that a test leaves them unchanged.
    pub fn load_directory(path: &Path) -> io::Result<Self> {
        let (file_system, mut directories) = (Self::new(0), vec![String::new()]);
        while let Some(directory) = directories.pop() {
            for entry in std::fs::read_dir(path.join(&directory))? {
                let name = join_path(&directory, &entry?.file_name().to_string_lossy());
                if path.join(&name).is_dir() {
                    directories.push(name);
                } else {
                    file_system.replace_file(&name, &std::fs::read(path.join(&name))?)?;
                }
            }
        }
        Ok(file_system)
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn open_handle(&self, state: &mut State, inode: u64) -> Box<dyn File> {
        *state.handle_counts.entry(inode).or_default() += 1;
        Box::new(MemoryFile {
            file_system: self.clone(),
            inode,
            epoch: state.epoch,
        })
    }

    /// Loses unsynced state as `mode` says and invalidates all open files.
    pub fn lose_power(&self, mode: PowerLoss) {
        let state = &mut *self.lock();
        let mut survives = || mode == PowerLoss::Tear && state.random.random();
        for inode in state.disk.inodes.values_mut() {
            if !inode.dirty_sectors.is_empty() {
                inode.persist(&mut survives);
            }
            inode.current = inode.durable.clone();
        }
        for change in std::mem::take(&mut state.disk.pending_changes) {
            if survives() {
                apply_change(&mut state.disk.durable_entries, change);
            }
        }
        state.disk.entries = state.disk.durable_entries.clone();
        state.invalidate_handles();
    }

    /// Fails one call, after `successful_calls` further calls. A failing write stores a prefix.
    pub fn fail_call(&self, successful_calls: u64) {
        let mut state = self.lock();
        state.faults.failing_call = Some(state.call_count + successful_calls);
    }

    /// Fails every call after `successful_calls` further calls, which models a crash there.
    pub fn fail_calls_after(&self, successful_calls: u64) {
        let mut state = self.lock();
        state.faults.first_failing_call = Some(state.call_count + successful_calls);
    }

    /// Fails the next sync. As on Linux, the dirty data stays readable but is never written.
    pub fn fail_next_sync(&self) {
        self.lock().faults.fails_next_sync = true;
    }

    /// Makes syncs report success without persisting, to show that a checker detects it.
    pub fn set_ignores_sync(&self, ignores_sync: bool) {
        self.lock().faults.ignores_sync = ignores_sync;
    }

    /// Fails writes that would grow the files beyond `capacity_bytes` with `StorageFull`.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.lock().faults.capacity_bytes = capacity_bytes;
    }

    /// Fails each read of the present file `name` that includes `offset`, or with `None` each open.
    pub fn set_bad_sector(&self, name: &str, offset: Option<u64>) {
        let state = &mut *self.lock();
        state.faults.bad_sector = Some((state.disk.entries[name], offset));
    }

    /// Removes all injected failures and the capacity limit.
    pub fn clear_faults(&self) {
        self.lock().faults = Faults::default();
    }

    /// Durably inverts the byte at `offset` of `name`. Returns false if there is no such byte.
    pub fn corrupt_byte(&self, name: &str, offset: u64) -> bool {
        let disk = &mut self.lock().disk;
        let Some(inode) = disk
            .entries
            .get(name)
            .and_then(|id| disk.inodes.get_mut(id))
        else {
            return false;
        };
        for contents in [&mut inode.current, &mut inode.durable] {
            if let Some(byte) = Arc::make_mut(contents).get_mut(offset as usize) {
                *byte = !*byte;
            }
        }
        offset < inode.current.len() as u64
    }

    /// Corrupts a random byte, before any trailing zeros, of a random file whose name starts
    /// with `prefix`. Returns the name and offset, or `None` if no such file has data.
    pub fn corrupt_random_byte(&self, prefix: &str) -> Option<(String, u64)> {
        let (name, offset) = {
            let state = &mut *self.lock();
            let mut candidates: Vec<(String, usize)> = (state.disk.entries.iter())
                .filter(|(name, _)| name.starts_with(prefix))
                .filter_map(|(name, id)| {
                    let contents = &state.disk.inodes[id].current;
                    Some((name.clone(), contents.iter().rposition(|&byte| byte != 0)?))
                })
                .collect();
            let last_index = candidates.len().checked_sub(1)?;
            let (name, last) = candidates.swap_remove(state.random.random_range(0..=last_index));
            (name, state.random.random_range(0..=last as u64))
        };
        self.corrupt_byte(&name, offset).then_some((name, offset))
    }

    /// Returns a copy of the disk. File contents are shared until they change.
    pub fn take_snapshot(&self) -> MemorySnapshot {
        self.lock().disk.clone()
    }

    /// Replaces the disk with `snapshot` and invalidates all open files.
    pub fn restore_snapshot(&self, snapshot: &MemorySnapshot) {
        let mut state = self.lock();
        state.disk = snapshot.clone();
        state.invalidate_handles();
    }

    /// Replaces the disk with an empty one.
    pub fn erase(&self) {
        self.restore_snapshot(&MemorySnapshot::default());
    }

    /// Returns the full name and length of every file, sorted by name.
    pub fn list_all_files(&self) -> Vec<(String, u64)> {
        let disk = &self.lock().disk;
        (disk.entries.iter())
            .map(|(name, id)| (name.clone(), disk.inodes[id].current.len() as u64))
            .collect()
    }

    /// Returns the total length of all files.
    pub fn get_used_bytes(&self) -> u64 {
        self.lock().disk.get_used_bytes()
    }

    /// Returns the number of calls so far that can be made to fail.
    pub fn get_call_count(&self) -> u64 {
        self.lock().call_count
    }
}

impl FileSystem for MemoryFileSystem {
    fn get_available_bytes(&self) -> Option<u64> {
        let state = self.lock();
        Some((state.faults.capacity_bytes?).saturating_sub(state.disk.get_used_bytes()))
    }

    fn open_file(&self, name: &str) -> io::Result<Option<Box<dyn File>>> {
        let mut state = self.lock();
        state.begin_call()?;
        let inode = state.disk.entries.get(name).copied();
        if inode.is_some_and(|inode| state.faults.bad_sector == Some((inode, None))) {
            return Err(io::Error::other("injected bad sector"));
        }
        Ok(inode.map(|inode| self.open_handle(&mut state, inode)))
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        let mut state = self.lock();
        state.begin_call()?;
        let inode = state.disk.next_inode;
        state.disk.next_inode += 1;
        state.disk.inodes.insert(inode, Inode::default());
        state
            .disk
            .change_entries(vec![(name.to_owned(), Some(inode))]);
        Ok(self.open_handle(&mut state, inode))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.lock();
        state.begin_call()?;
        let inode = *state.disk.entries.get(from).ok_or(ErrorKind::NotFound)?;
        let change = vec![(from.to_owned(), None), (to.to_owned(), Some(inode))];
        state.disk.change_entries(change);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.lock();
        state.begin_call()?;
        state.disk.change_entries(vec![(name.to_owned(), None)]);
        Ok(())
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        let mut state = self.lock();
        state.begin_call()?;
        let prefix = join_path(directory, "");
        let children: BTreeSet<&str> = (state.disk.entries.range(prefix.clone()..))
            .map_while(|(name, _)| name.strip_prefix(&prefix)?.split('/').next())
            .collect();
        Ok(children.into_iter().map(str::to_owned).collect())
    }

    fn sync_directory(&self, directory: &str) -> io::Result<()> {
        let mut state = self.lock();
        state.begin_sync()?;
        if !state.faults.ignores_sync {
            let disk = &mut state.disk;
            let is_in_directory = |change: &mut EntryChange| get_parent(&change[0].0) == directory;
            for change in disk.pending_changes.extract_if(.., is_in_directory) {
                apply_change(&mut disk.durable_entries, change);
            }
            state.free_unreferenced_inodes();
        }
        Ok(())
    }

    fn generate_salt(&self) -> io::Result<u32> {
        Ok(self.lock().random.random())
    }
}

struct MemoryFile {
    file_system: MemoryFileSystem,
    inode: u64,
    epoch: u64,
}

impl MemoryFile {
    fn get_inode<'a>(&self, state: &'a mut State) -> io::Result<&'a mut Inode> {
        let inode = state.disk.inodes.get_mut(&self.inode);
        inode
            .filter(|_| state.epoch == self.epoch)
            .ok_or_else(|| io::Error::other("file was opened before a power loss or restore"))
    }
}

impl File for MemoryFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.file_system.lock();
        state.begin_call()?;
        if let Some((inode, Some(bad_offset))) = state.faults.bad_sector
            && inode == self.inode
            && (offset..offset + buffer.len() as u64).contains(&bad_offset)
        {
            return Err(io::Error::other("injected bad sector"));
        }
        let contents = &self.get_inode(&mut state)?.current;
        let bytes = contents
            .get(offset as usize..)
            .and_then(|tail| tail.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.file_system.lock();
        let mut result = state.begin_call();
        let (start, mut end) = (offset as usize, offset as usize + bytes.len());
        if result.is_err() {
            end = start + state.random.random_range(0..=bytes.len());
        }
        let length = self.get_inode(&mut state)?.current.len();
        if let Some(capacity_bytes) = state.faults.capacity_bytes {
            let free_bytes = capacity_bytes.saturating_sub(state.disk.get_used_bytes());
            let max_end = length.saturating_add(free_bytes as usize);
            if end > max_end {
                end = max_end.max(start);
                result = Err(ErrorKind::StorageFull.into());
            }
        }
        if end > start {
            let inode = self.get_inode(&mut state)?;
            inode.mark_dirty(start.min(length), end);
            let contents = Arc::make_mut(&mut inode.current);
            contents.resize(length.max(end), 0);
            contents[start..end].copy_from_slice(&bytes[..end - start]);
        }
        result
    }

    fn get_length(&self) -> io::Result<u64> {
        let mut state = self.file_system.lock();
        state.begin_call()?;
        Ok(self.get_inode(&mut state)?.current.len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let mut state = self.file_system.lock();
        state.begin_call()?;
        let inode = self.get_inode(&mut state)?;
        let (old_length, length) = (inode.current.len(), length as usize);
        inode.mark_dirty(old_length.min(length), old_length.max(length));
        Arc::make_mut(&mut inode.current).resize(length, 0);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.file_system.lock();
        let result = state.begin_sync();
        let ignores_sync = state.faults.ignores_sync;
        let inode = self.get_inode(&mut state)?;
        if result.is_err() {
            inode.dirty_sectors.clear();
        } else if !ignores_sync {
            inode.persist(|| true);
        }
        result
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        let mut state = self.file_system.lock();
        if state.epoch == self.epoch
            && let Some(count) = state.handle_counts.remove(&self.inode)
            && count > 1
        {
            state.handle_counts.insert(self.inode, count - 1);
        }
    }
}
