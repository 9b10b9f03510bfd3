//! The JSON Lines record of what sensors took and what was acked.

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use pastnet_protocol::Decimal;
use pastnet_sensor::TakenReading;
use serde::de::IgnoredAny;
use serde::{Serialize, Serializer};

use crate::AckedReading;

/// Exceeds the length of any event.
const MAX_LINE_BYTES: u64 = 1 << 16;

#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Event<'a> {
    Taken {
        sensor: &'a str,
        index: u32,
        timestamp_ms: u64,
        #[serde(serialize_with = "serialize_values")]
        values: &'a [Option<Decimal>],
        at_ms: u64,
        /// Whether an earlier run took the reading, so that `at_ms` is not the time of measurement.
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        is_repeated: bool,
    },
    Acked {
        sensor: &'a str,
        #[serde(flatten)]
        reading: AckedReading,
    },
}

fn serialize_values<S: Serializer>(
    values: &[Option<Decimal>],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(
        values
            .iter()
            .map(|value| value.map(|value| value.to_string())),
    )
}

/// Appends whole lines with one write, so several threads and processes can share a file.
pub(crate) struct History {
    file: File,
    path: PathBuf,
    pending_lines: Vec<u8>,
}

/// Removes an event that a short write left incomplete, or ends any other last line. The lock
/// excludes the writes in progress.
fn repair_last_line(mut file: &File, path: &Path) -> std::io::Result<()> {
    file.lock()?;
    let length = file.metadata()?.len();
    if length > 0 {
        let mut tail = vec![0; length.min(MAX_LINE_BYTES) as usize];
        File::open(path)?.read_exact_at(&mut tail, length.saturating_sub(MAX_LINE_BYTES))?;
        let line = tail
            .rsplit(|byte| *byte == b'\n')
            .next()
            .unwrap_or_default();
        match serde_json::from_slice::<IgnoredAny>(line) {
            _ if line.is_empty() => {}
            Err(error) if error.is_eof() => file.set_len(length - line.len() as u64)?,
            _ => file.write_all(b"\n")?,
        }
    }
    file.unlock()
}

impl History {
    pub fn open(path: &Path) -> Result<Self> {
        let file = (OpenOptions::new().append(true).create(true).open(path))
            .with_context(|| format!("cannot open the history file {}", path.display()))?;
        repair_last_line(&file, path)
            .with_context(|| format!("cannot repair the history file {}", path.display()))?;
        Ok(Self {
            file,
            path: path.to_owned(),
            pending_lines: Vec::new(),
        })
    }

    pub fn record_taken(
        &mut self,
        sensor: &str,
        reading: TakenReading,
        values: &[Option<Decimal>],
        at_ms: u64,
        is_repeated: bool,
    ) {
        self.record(&Event::Taken {
            sensor,
            index: reading.index,
            timestamp_ms: reading.timestamp_ms,
            values,
            at_ms,
            is_repeated,
        });
    }

    pub fn record_acked(&mut self, sensor: &str, reading: AckedReading) {
        self.record(&Event::Acked { sensor, reading });
    }

    fn record(&mut self, event: &Event<'_>) {
        serde_json::to_writer(&mut self.pending_lines, event).expect("events serialize to memory");
        self.pending_lines.push(b'\n');
    }

    pub fn flush(&mut self) -> Result<()> {
        if self.pending_lines.is_empty() {
            return Ok(());
        }
        (self.file.lock_shared())
            .and_then(|()| self.file.write_all(&self.pending_lines))
            .and_then(|()| self.file.unlock())
            .with_context(|| format!("cannot write the history file {}", self.path.display()))?;
        self.pending_lines.clear();
        Ok(())
    }
}
