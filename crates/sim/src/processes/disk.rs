//! Disk faults inside a real station process: a full disk, a failed fsync and power loss.
//!
//! Power loss undoes the writes that no fsync has covered and then kills the process. It does not undo
//! directory changes, which only the simulator does.

use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use pastnet_deployment::time::get_wall_time_ms;
use pastnet_protocol::StationId;
use pastnet_storage::{File, FileSystem};
use rand::Rng;

use super::sleep_until;
use crate::scenario::FaultKind;
use crate::timeline::Timeline;

/// The unit in which a torn write survives or is lost.
const SECTOR_BYTES: usize = 512;

/// What a file held before a write.
struct UnsyncedWrite {
    file: Arc<dyn File>,
    offset: u64,
    /// As long as the write, with zeros beyond the previous end.
    previous_bytes: Vec<u8>,
    previous_length: u64,
}

#[derive(Default)]
struct DiskState {
    unsynced_writes: Vec<UnsyncedWrite>,
    /// The writes and syncs since a power loss with `after_disk_calls` began.
    call_count: u64,
}

pub(super) struct FaultyDisk {
    timeline: Arc<Timeline>,
    station: StationId,
    state: Mutex<DiskState>,
}

impl FaultyDisk {
    /// Starts a thread that cuts the power at the station's next power loss without `after_disk_calls`.
    pub fn start(timeline: Arc<Timeline>, station: StationId) -> Arc<Self> {
        let now_ms = get_wall_time_ms();
        let next_power_loss = (timeline
            .faults
            .iter()
            .filter(|fault| fault.stations.contains(&station) && fault.start_ms > now_ms))
        .filter_map(|fault| match fault.kind {
            FaultKind::PowerLoss {
                torn,
                after_disk_calls: None,
            } => Some((fault.start_ms, torn)),
            _ => None,
        })
        .min();
        let disk = Arc::new(Self {
            timeline,
            station,
            state: Mutex::default(),
        });
        if let Some((time_ms, is_torn)) = next_power_loss {
            let disk = disk.clone();
            std::thread::spawn(move || {
                sleep_until(time_ms);
                disk.lose_power(&disk.lock(), is_torn)
            });
        }
        disk
    }

    pub fn wrap_file_system(self: &Arc<Self>, inner: Arc<dyn FileSystem>) -> Arc<dyn FileSystem> {
        Arc::new(FaultyFileSystem {
            disk: self.clone(),
            inner,
            open_files: Mutex::default(),
        })
    }

    fn lock(&self) -> MutexGuard<'_, DiskState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Counts a write or sync, and fails if an active fault satisfies `is_failing`.
    fn begin_call(
        &self,
        is_failing: impl Fn(&FaultKind) -> bool,
        error: ErrorKind,
    ) -> io::Result<MutexGuard<'_, DiskState>> {
        let mut state = self.lock();
        for kind in self
            .timeline
            .list_station_faults(self.station, get_wall_time_ms())
        {
            if let FaultKind::PowerLoss {
                torn,
                after_disk_calls: Some(call_count),
            } = *kind
            {
                state.call_count += 1;
                if state.call_count > call_count {
                    self.lose_power(&state, torn);
                }
            } else if is_failing(kind) {
                return Err(io::Error::new(error, format!("injected {kind:?}")));
            }
        }
        Ok(state)
    }

    fn lose_power(&self, state: &DiskState, is_torn: bool) -> ! {
        let mut random = self
            .timeline
            .create_random("power loss", self.station.0.into());
        for write in state.unsynced_writes.iter().rev() {
            let sectors = (write.offset..)
                .step_by(SECTOR_BYTES)
                .zip(write.previous_bytes.chunks(SECTOR_BYTES));
            let result = (sectors.filter(|_| !is_torn || random.random()))
                .try_for_each(|(offset, bytes)| write.file.write_at(offset, bytes))
                .and_then(|()| {
                    if is_torn {
                        Ok(())
                    } else {
                        write.file.set_length(write.previous_length)
                    }
                });
            if let Err(error) = result {
                tracing::error!("cannot undo an unsynced write: {error}");
            }
        }
        tracing::warn!(
            "injected power loss with {} unsynced writes",
            state.unsynced_writes.len()
        );
        std::process::exit(1)
    }
}

struct FaultyFileSystem {
    disk: Arc<FaultyDisk>,
    inner: Arc<dyn FileSystem>,
    open_files: Mutex<OpenFiles>,
}

/// The present name of each file that the station or an [`UnsyncedWrite`] holds open.
type OpenFiles = Vec<(String, Weak<dyn File>)>;

impl FaultyFileSystem {
    fn lock_open_files(&self) -> MutexGuard<'_, OpenFiles> {
        self.open_files
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }

    fn wrap_file(&self, name: &str, file: Box<dyn File>) -> Box<dyn File> {
        let (inner, mut open_files) = (Arc::from(file), self.lock_open_files());
        open_files.retain(|(_, file)| file.strong_count() > 0);
        open_files.push((name.to_owned(), Arc::downgrade(&inner)));
        let disk = self.disk.clone();
        Box::new(FaultyFile { disk, inner })
    }

    /// Drops the unsynced writes of the unlinked file `name`, which would keep its descriptor open.
    fn release_file(&self, name: &str) {
        for (_, file) in (self.lock_open_files()).extract_if(.., |(other, _)| other == name) {
            (self.disk.lock().unsynced_writes)
                .retain(|write| !file.ptr_eq(&Arc::downgrade(&write.file)));
        }
    }
}

impl FileSystem for FaultyFileSystem {
    fn open_file(&self, name: &str) -> io::Result<Option<Box<dyn File>>> {
        Ok(self
            .inner
            .open_file(name)?
            .map(|file| self.wrap_file(name, file)))
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(self.wrap_file(name, self.inner.create_file(name)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)?;
        self.release_file(to);
        for (name, _) in (self.lock_open_files().iter_mut()).filter(|(name, _)| name == from) {
            to.clone_into(name);
        }
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.inner.remove(name)?;
        self.release_file(name);
        Ok(())
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        self.inner.list(directory)
    }

    fn sync_directory(&self, directory: &str) -> io::Result<()> {
        self.inner.sync_directory(directory)
    }

    fn generate_salt(&self) -> io::Result<u32> {
        self.inner.generate_salt()
    }

    /// Only a `low_disk` gives the disk a known size.
    fn get_available_bytes(&self) -> Option<u64> {
        let mut faults =
            (self.disk.timeline).list_station_faults(self.disk.station, get_wall_time_ms());
        faults.find_map(|kind| match kind {
            FaultKind::LowDisk { free_kib } => Some(free_kib.saturating_mul(1024)),
            _ => None,
        })
    }
}

struct FaultyFile {
    disk: Arc<FaultyDisk>,
    inner: Arc<dyn File>,
}

impl File for FaultyFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.inner.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.disk.begin_call(
            |kind| matches!(kind, FaultKind::FullDisk {}),
            ErrorKind::StorageFull,
        )?;
        let previous_length = self.inner.get_length()?;
        let mut previous_bytes = self.inner.read_range(
            offset,
            bytes
                .len()
                .min(previous_length.saturating_sub(offset) as usize),
        )?;
        previous_bytes.resize(bytes.len(), 0);
        state.unsynced_writes.push(UnsyncedWrite {
            file: self.inner.clone(),
            offset,
            previous_bytes,
            previous_length,
        });
        self.inner.write_at(offset, bytes)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.inner.set_length(length)
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.disk.begin_call(
            |kind| matches!(kind, FaultKind::FailedFsync {}),
            ErrorKind::Other,
        )?;
        self.inner.sync()?;
        state
            .unsynced_writes
            .retain(|write| !Arc::ptr_eq(&write.file, &self.inner));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use pastnet_storage::MemoryFileSystem;

    use super::*;

    #[test]
    fn unsynced_writes_are_kept_until_their_file_is_unlinked() {
        let disk = FaultyDisk::start(Arc::default(), StationId(0));
        let file_system = disk.wrap_file_system(Arc::new(MemoryFileSystem::new(0)));
        let count_writes = || disk.lock().unsynced_writes.len();
        for name in ["first", "second"] {
            let file = file_system.create_file(name).unwrap();
            file.write_at(0, &[1]).unwrap();
        }
        assert_eq!(count_writes(), 2);
        file_system.rename("first", "second").unwrap();
        file_system.create_file("first").unwrap();
        file_system.remove("first").unwrap();
        assert_eq!(count_writes(), 1);
        file_system.remove("second").unwrap();
        assert_eq!(count_writes(), 0);
    }
}
