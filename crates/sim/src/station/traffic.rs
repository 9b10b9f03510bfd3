//! The bytes that simulated stations send, by kind of message.

use std::collections::BTreeMap;
use std::fmt;

use pastnet_notary::message::{CellMessage, PeerMessage, SetKind};

/// The kind of the packet headers and the retransmissions between stations.
pub(super) const PACKETS: &str = "packets";
/// The kind of all bytes for readers, which are not part of the backhaul.
pub(super) const READERS: &str = "readers";

/// Bytes by kind, and the readings that were taken meanwhile.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Traffic {
    byte_counts: BTreeMap<&'static str, u64>,
    pub reading_count: u64,
}

impl Traffic {
    pub(super) fn add_bytes(&mut self, kind: &'static str, byte_count: usize) {
        // `benchmarks/drain/count_bytes.py` reads these lines.
        tracing::trace!(target: "traffic", "{byte_count} {kind}");
        *self.byte_counts.entry(kind).or_default() += byte_count as u64;
    }

    pub(super) fn add_message(&mut self, message: &[u8]) {
        self.add_bytes(get_kind(message), message.len());
    }

    /// Adds the bytes of `other`.
    pub fn merge(&mut self, other: Self) {
        for (kind, byte_count) in other.byte_counts {
            *self.byte_counts.entry(kind).or_default() += byte_count;
        }
    }

    /// Returns the bytes between stations for each reading, with packet headers.
    pub fn get_bytes_per_reading(&self) -> f64 {
        let counts = self
            .byte_counts
            .iter()
            .filter(|(kind, _)| **kind != READERS);
        counts.map(|(_, count)| *count).sum::<u64>() as f64 / self.reading_count.max(1) as f64
    }
}

impl fmt::Display for Traffic {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.1} B", self.get_bytes_per_reading())?;
        let get_mean = |count: &u64| *count as f64 / self.reading_count.max(1) as f64;
        for (kind, count) in self.byte_counts.iter().filter(|it| *it.0 != READERS) {
            write!(formatter, ", {kind} {:.1}", get_mean(count))?;
        }
        let reader_bytes = self.byte_counts.get(READERS).map_or(0.0, get_mean);
        write!(formatter, "; {reader_bytes:.1} B to readers")
    }
}

fn get_kind(message: &[u8]) -> &'static str {
    match PeerMessage::decode(message) {
        Some(PeerMessage::Cell { message, .. }) => match message {
            CellMessage::Save(batch) if batch.is_backlog() => "backlog saves",
            CellMessage::Save(_) => "saves",
            CellMessage::Shares { .. } => "shares",
            CellMessage::Heartbeat(_) => "heartbeats",
            CellMessage::Testimony(_) => "testimony",
            CellMessage::Seal(_) => "seals",
            CellMessage::Sync(message) if message.set == SetKind::Testimony => "fetched testimony",
            CellMessage::Sync(_) => "repair",
            _ => "other",
        },
        Some(PeerMessage::Heard { .. }) => "heard",
        Some(PeerMessage::Forward { .. } | PeerMessage::Saved { .. }) => "requests",
        Some(PeerMessage::Backlog { .. }) => "backlog requests",
        Some(PeerMessage::Spooled { .. } | PeerMessage::Orphaned { .. }) => "spooled frames",
        Some(PeerMessage::Recheck { .. } | PeerMessage::Rechecked { .. }) => "rechecks",
        Some(PeerMessage::Stretches { .. } | PeerMessage::StretchesTaken { .. }) => "stretches",
        Some(PeerMessage::CoverageQueries { .. } | PeerMessage::Coverage { .. }) => "coverage",
        _ => "other",
    }
}
