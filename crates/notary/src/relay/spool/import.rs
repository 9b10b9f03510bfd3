//! Moves the frames of release 0.5.0, which had one log for all cells, with little free space.
//!
//! A file can give back only its end. The log is therefore cut into chunks from its end, and those are then imported
//! from the first on, which keeps the frames' order. A crash duplicates at most one chunk.

use pastnet_protocol::Frame;
use pastnet_storage::Log;

use super::{DIRECTORY, Spool};
use crate::Result;
use crate::packed::{iterate_items, push_item};

const CHUNK_PREFIX: &str = "chunk-";
const CHUNK_BYTES: usize = 1 << 20;

fn format_chunk_path(number: usize) -> String {
    format!("{DIRECTORY}/{CHUNK_PREFIX}{number:06}")
}

impl Spool {
    /// Does nothing if there is no such log, and no chunk of an interrupted import.
    pub(super) fn import_shared_log(&mut self, now_ms: u64) -> Result<()> {
        if Log::exists(&*self.data, DIRECTORY)? {
            self.split_shared_log()?;
        }
        for name in self.data.list(DIRECTORY)? {
            let Some(Ok(number)) = name.strip_prefix(CHUNK_PREFIX).map(str::parse) else {
                continue;
            };
            let path = format_chunk_path(number);
            let chunk = self.data.read_file(&path)?.unwrap_or_default();
            for frame in iterate_items(&chunk).filter_map(|bytes| Frame::parse(bytes).ok()) {
                self.store_frame(&frame, 0, now_ms)?;
            }
            self.commit()?;
            self.data.remove(&path)?;
            self.data.sync_directory(DIRECTORY)?;
        }
        Ok(())
    }

    /// The chunks count from the log's start, so their numbers are the same after a crash.
    fn split_shared_log(&self) -> Result<()> {
        let (mut chunks, mut byte_count) = (Vec::<Vec<_>>::new(), 0);
        let (mut log, _) = Log::open(self.data.clone(), DIRECTORY, |location, bytes| {
            match chunks.last_mut() {
                Some(locations) if byte_count < CHUNK_BYTES => locations.push(location),
                _ => {
                    chunks.push(vec![location]);
                    byte_count = 0;
                }
            }
            byte_count += bytes.len();
        })?;
        for (number, locations) in chunks.iter().enumerate().rev() {
            let mut chunk = Vec::new();
            for location in locations {
                push_item(&mut chunk, &log.read(*location)?);
            }
            // A crash can leave the log with only part of a chunk that spans its files.
            let path = format_chunk_path(number);
            if self.data.open_file(&path)?.is_none() {
                self.data.replace_file(&path, &chunk)?;
            }
            self.data.sync_directory(DIRECTORY)?;
            log.truncate(locations[0])?;
        }
        Ok(log.delete()?)
    }
}
