//! Compresses the records of a slot's log, to spare the flash of a station.

use std::io;

use pastnet_storage::{Location, Log};

/// The first byte of a record whose other bytes are a zstd frame of a record of another version.
const COMPRESSED_VERSION: u8 = 2;
const COMPRESSION_LEVEL: i32 = 1;
const MIN_COMPRESSED_BYTES: usize = 256;
/// A commit of more than this belongs to a load at which CPU time matters more, and stays as it is.
const MAX_COMPRESSED_COMMIT_BYTES: usize = 48 << 10;

pub struct RecordCompressor {
    compressor: zstd::bulk::Compressor<'static>,
    /// False at a load at which CPU time matters more.
    pub is_enabled: bool,
}

impl RecordCompressor {
    pub fn new() -> Self {
        let compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL);
        Self {
            compressor: compressor.expect("zstd supports level 1"),
            is_enabled: true,
        }
    }

    /// Appends `record` to `log`, in the form that [`read_record`] expands.
    pub fn append(&mut self, log: &mut Log, record: &[u8]) -> Location {
        let free_bytes = MAX_COMPRESSED_COMMIT_BYTES.saturating_sub(log.uncommitted_bytes());
        if self.is_enabled && (MIN_COMPRESSED_BYTES..=free_bytes).contains(&record.len()) {
            let mut bytes = vec![COMPRESSED_VERSION; record.len()];
            // `bytes` is as long as `record`, so this fails unless compression shortens it.
            if let Ok(length) = (self.compressor).compress_to_buffer(record, &mut bytes[1..]) {
                return log.append(&bytes[..1 + length]);
            }
        }
        log.append(record)
    }
}

pub fn read_record(log: &Log, location: Location) -> io::Result<Vec<u8>> {
    let bytes = log.read(location)?;
    match bytes.strip_prefix(&[COMPRESSED_VERSION]) {
        Some(frame) => zstd::bulk::decompress(frame, MAX_COMPRESSED_COMMIT_BYTES),
        None => Ok(bytes),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pastnet_storage::MemoryFileSystem;

    use super::*;

    #[test]
    fn records_of_every_size_read_back_and_only_small_commits_shrink() {
        let (mut log, _) = Log::open(Arc::new(MemoryFileSystem::new(0)), "log", |_, _| {}).unwrap();
        let mut compressor = RecordCompressor::new();
        for (length, is_compressed) in [(255, false), (256, true), (49_152, true), (49_153, false)]
        {
            let record = vec![1; length];
            let location = compressor.append(&mut log, &record);
            log.commit().unwrap();
            assert_eq!((location.length() as usize) < length, is_compressed);
            assert_eq!(read_record(&log, location).unwrap(), record);
        }
    }
}
