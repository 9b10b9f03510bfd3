//! What a client of the feed has, as its cursor states it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use pastnet_protocol::{CellId, SensorId};
use pastnet_replica::{CellCursor, ProcessId};
use serde::{Deserialize, Serialize};

use crate::api::selection::RowSelection;
use crate::parameters::decode_cursor;

/// Cursors of earlier releases start with one to three `~`, with `.` or with a letter.
pub const CURSOR_PREFIX: &str = "~~~~";

#[derive(Default, Serialize, Deserialize)]
pub struct Cursor {
    pub from_ms: u64,
    /// `None` before the first response of this release, which therefore sends the whole list.
    pub declarations: Option<DeclarationState>,
    /// Of the former names whose rows the client has removed, if there are any.
    pub former_names_digest: Option<[u8; 8]>,
    pub cells: BTreeMap<CellId, CopyState>,
    /// The ranges that the client lacks because it has applied the removal of another sensor with the same name.
    pub lost_ranges_ms: BTreeMap<SensorId, Range<u64>>,
    /// The cells whose copy was complete after the previous response.
    pub complete_cells: BTreeSet<CellId>,
}

/// The declarations that the client has.
#[derive(Serialize, Deserialize)]
pub struct DeclarationState {
    /// A process that knows all their records.
    pub process_id: ProcessId,
    /// By each cell that has any, their digest.
    pub digests: BTreeMap<CellId, [u8; 6]>,
}

/// The client has the rows of `copied`, and of `batch` those before its sensor and time.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct CopyState {
    pub copied: Option<Version>,
    pub batch: Option<(Version, (SensorId, u64))>,
}

/// A state of the selected rows of one cell.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Version {
    pub mark: CellCursor,
    /// The sensors from this number on did not exist.
    pub next_sensor_number: u32,
    /// Of the selected sensors, or `None` if those that may have entered or left the selection must be sent again.
    pub selection_digest: Option<[u8; 6]>,
}

impl Cursor {
    /// The copy behind a cursor of an earlier release may be wrong, so all its rows are replaced.
    pub fn parse(text: &str) -> Result<Self, &'static str> {
        if let Some(text) = text.strip_prefix(CURSOR_PREFIX) {
            return decode_cursor(text);
        }
        type Batch = (Option<u64>, SensorId, u64);
        type Release2 = (u64, Option<[u8; 8]>, BTreeMap<CellId, (u64, Option<Batch>)>);
        type Release1 = (
            SensorId,
            u64,
            Option<[u8; 8]>,
            Vec<(u64, u64, Option<[u8; 8]>)>,
        );
        type Release3 = (u64, Option<[u8; 8]>, BTreeMap<CellId, CopyState>);
        type Release5 = (
            u64,
            [Option<[u8; 8]>; 2],
            BTreeMap<CellId, CopyState>,
            BTreeMap<SensorId, Range<u64>>,
            BTreeSet<CellId>,
        );
        let (from_ms, cells) =
            if let Some(text) = (text.strip_prefix("~~~")).or(text.strip_prefix("~~")) {
                let (from_ms, _, cells, ..): Release5 = decode_cursor(text)?;
                (from_ms, Vec::from_iter(cells.into_keys()))
            } else if let Some(text) = text.strip_prefix('~') {
                let (from_ms, _, cells): Release3 = decode_cursor(text)?;
                (from_ms, Vec::from_iter(cells.into_keys()))
            } else if let Some(text) = text.strip_prefix('.') {
                let (from_ms, _, cells): Release2 = decode_cursor(text)?;
                (from_ms, Vec::from_iter(cells.into_keys()))
            } else {
                (decode_cursor::<Release1>(text)?.1, Vec::new())
            };
        let copied = Some(Version {
            mark: CellCursor::UNKNOWN,
            next_sensor_number: u32::MAX,
            selection_digest: None,
        });
        let unknown = CopyState {
            copied,
            batch: None,
        };
        Ok(Self {
            from_ms,
            cells: cells.into_iter().map(|cell| (cell, unknown)).collect(),
            ..Self::default()
        })
    }
}

/// Returns the digest of those of `sensors` whose number is below `next_number`, and of the times at which
/// `selection` excludes them.
pub fn digest_selection(
    selection: &RowSelection,
    sensors: &[SensorId],
    next_number: u32,
) -> Option<[u8; 6]> {
    let sensors = &sensors[..sensors.partition_point(|sensor| sensor.number() < next_number)];
    let mut bytes = Vec::new();
    for sensor in sensors {
        bytes.extend(sensor.0.to_be_bytes());
        for hidden_ms in selection.list_excluded_ranges(*sensor) {
            bytes.extend(
                [hidden_ms.start, hidden_ms.end]
                    .map(u64::to_be_bytes)
                    .as_flattened(),
            );
        }
    }
    blake3::hash(&bytes).as_bytes().first_chunk().copied()
}
