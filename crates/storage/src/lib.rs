//! Durable storage of a station: file systems, the write-ahead log and sealed segments.
//!
//! Everything is synchronous and goes through [`FileSystem`], so the same code runs on a disk and
//! on the fault-injecting [`MemoryFileSystem`]. `docs/internals/storage.md` specifies the formats.

pub mod config_files;
mod file_system;
pub mod key_files;
mod log;
mod segment;
mod station_directory;
mod store;

pub use file_system::{
    File, FileSystem, MemoryFileSystem, MemorySnapshot, OsFileSystem, PowerLoss, get_os_sync_count,
    get_os_sync_time,
};
pub use log::{Location, Log, RECORD_HEADER_BYTES, Recovery};
pub use segment::{
    Leaf, Leaves, MAX_LEAF_BYTES, MAX_LEAF_READINGS, MAX_SEGMENT_BYTES, MAX_SEGMENT_LEAF_BYTES,
    MAX_SEGMENT_LEAVES, Segment, SegmentReader,
};
pub use station_directory::{
    ListenAddresses, LoraSettings, StationDirectory, copy_directory, encode_directory_name,
};
pub use store::{
    ExcerptPage, LeafPage, Partition, SegmentScan, SegmentStore, get_segment_directory,
};
