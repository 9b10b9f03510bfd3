//! Durable storage of a station: file systems, the write-ahead log and sealed segments.
//!
//! Everything is synchronous and goes through [`FileSystem`], so the same code runs on a disk and
//! on the fault-injecting [`MemoryFileSystem`].

mod file_system;
mod log;

pub use file_system::{
    File, FileSystem, MemoryFileSystem, MemorySnapshot, OsFileSystem, PowerLoss,
};
pub use log::{Location, Log, Recovery};
