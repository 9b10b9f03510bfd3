//! A slot's log, which compresses its records to spare the flash of a station.

use std::io;
use std::ops::{Deref, DerefMut};

use pastnet_storage::{Location, Log};

/// The first byte of a record whose other bytes are a zstd frame of a record of another version.
const COMPRESSED_VERSION: u8 = 2;
const COMPRESSION_LEVEL: i32 = 1;
const MIN_COMPRESSED_BYTES: usize = 256;
/// A commit of more than this belongs to a load at which CPU time matters more, and stays as it is.
const MAX_COMPRESSED_COMMIT_BYTES: usize = 48 << 10;

/// A [`Log`] whose `append` and `read` compress and expand records.
pub struct RecordLog {
    log: Log,
    compressor: zstd::bulk::Compressor<'static>,
    /// False at a load at which CPU time matters more.
    pub is_compressing: bool,
}

impl RecordLog {
    pub fn new(log: Log) -> Self {
        let compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL);
        Self {
            log,
            compressor: compressor.expect("zstd supports level 1"),
            is_compressing: true,
        }
    }

    pub fn append(&mut self, record: &[u8]) -> Location {
        let free_bytes = MAX_COMPRESSED_COMMIT_BYTES.saturating_sub(self.log.uncommitted_bytes());
        if self.is_compressing && (MIN_COMPRESSED_BYTES..=free_bytes).contains(&record.len()) {
            let mut bytes = vec![COMPRESSED_VERSION; record.len()];
            // This fails if compression would not shorten the record.
            if let Ok(length) = (self.compressor).compress_to_buffer(record, &mut bytes[1..]) {
                return self.log.append(&bytes[..1 + length]);
            }
        }
        self.log.append(record)
    }

    pub fn read(&self, location: Location) -> io::Result<Vec<u8>> {
        let bytes = self.log.read(location)?;
        match bytes.split_first() {
            Some((&COMPRESSED_VERSION, frame)) => {
                zstd::bulk::decompress(frame, MAX_COMPRESSED_COMMIT_BYTES)
            }
            _ => Ok(bytes),
        }
    }
}

impl Deref for RecordLog {
    type Target = Log;

    fn deref(&self) -> &Log {
        &self.log
    }
}

impl DerefMut for RecordLog {
    fn deref_mut(&mut self) -> &mut Log {
        &mut self.log
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pastnet_storage::MemoryFileSystem;

    use super::*;

    #[test]
    fn records_of_every_size_read_back_and_only_small_commits_shrink() {
        let (log, _) = Log::open(Arc::new(MemoryFileSystem::new(0)), "log", |_, _| {}).unwrap();
        let mut log = RecordLog::new(log);
        for (length, is_compressed) in [(255, false), (256, true), (49_152, true), (49_153, false)]
        {
            let record = vec![1; length];
            let location = log.append(&record);
            log.commit().unwrap();
            assert_eq!((location.length() as usize) < length, is_compressed);
            assert_eq!(log.read(location).unwrap(), record);
        }
    }
}
