//! Applies the seals that are on a disk whose log has lost data.

use std::ops::Range;

use pastnet_evidence::read::SegmentId;

use super::seals::{apply_leaves, apply_stored_seal, verify_seal};
use crate::Result;
use crate::context::SlotIo;

/// A step ends after this many segments or readings, and other input is served until the next.
const STEP_SEGMENTS: usize = 64;
const STEP_READINGS: u32 = 300_000;
/// The pause between steps before the notary votes, and afterwards.
const PAUSES_MS: [u64; 2] = [3, 50];

/// Applies every stored seal whose last timestamp is in a range. A file that this station has not
/// stored, such as a copy from the archive, is verified first.
#[derive(Default)]
pub struct Rebuild {
    range_ms: Range<u64>,
    cursor: Option<SegmentId>,
    is_complete: bool,
    /// The monotonic time of the next step, once the first has been done.
    next_step_ms: Option<u64>,
}

impl Rebuild {
    pub fn new(range_ms: Range<u64>) -> Self {
        Self {
            range_ms,
            ..Self::default()
        }
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub fn get_next_timeout(&self) -> u64 {
        self.next_step_ms.unwrap_or(u64::MAX)
    }

    /// Does one step if it is due.
    pub fn advance(&mut self, io: &mut SlotIo<'_>) -> Result<()> {
        let (now_ms, Range { start, end }) = (io.context.now.monotonic_ms, self.range_ms.clone());
        if self.is_complete || self.next_step_ms > Some(now_ms) {
            return Ok(());
        }
        // A recovery writes the catalog of a new station, before any file was verified.
        let trusts_catalog = io.store.has_served() && !io.store.ledger.horizon().is_first_refill;
        let ids = (io.store.segments).list(start, end, self.cursor, STEP_SEGMENTS)?;
        let (mut reading_count, mut verified_ids) = (0, Vec::new());
        self.is_complete = ids.len() < STEP_SEGMENTS;
        for id in ids {
            if reading_count >= STEP_READINGS {
                self.is_complete = false;
                break;
            }
            self.cursor = Some(id);
            if id.last_ms >= end && end < u64::MAX {
                continue;
            }
            if io.store.segments.is_in_catalog(&id)?
                && (trusts_catalog || !io.store.segments.contains(&id)?)
            {
                reading_count += apply_stored_seal(io, &id)?;
                continue;
            }
            let bytes = (io.store.segments.read_verified_bytes(&id)).unwrap_or_default();
            let Some(segment) = verify_seal(io, id, &bytes) else {
                io.store.segments.quarantine(&id)?;
                continue;
            };
            // The file is replaced unless it is this notary's own encoding, whose index is correct.
            match segment.to_bytes() == bytes {
                true => verified_ids.push(id),
                false => io.store.segments.insert(&segment)?,
            }
            apply_leaves(io, id.is_signed, segment.list_leaves());
            reading_count += segment.reading_count();
        }
        let pause_ms = PAUSES_MS[usize::from(io.context.is_caught_up)];
        self.next_step_ms = (!self.is_complete).then_some(now_ms + pause_ms);
        Ok(io.store.segments.add_to_catalog(&verified_ids)?)
    }
}
