//! The progress of one station's responses to a request for evidence.

use pastnet_evidence::read::{Cursor, Request, Selection};

use super::extent::get_remainder;

/// The most evidence that one station may add to one page, as expanded in memory.
pub(crate) const MAX_EVIDENCE_BYTES: usize = 128 << 20;
/// The most responses over which one station may spread the evidence of one selection.
const MAX_EVIDENCE_RESPONSES: u32 = 64;

pub(crate) struct EvidenceTransfer {
    /// What no response has covered yet.
    pub remainder: Selection,
    /// The excerpts of `remainder` that responses have held without advancing their cursor.
    skipped_count: usize,
    response_count: u32,
}

impl EvidenceTransfer {
    pub fn new(selection: Selection) -> Self {
        Self {
            remainder: selection,
            skipped_count: 0,
            response_count: 0,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.remainder.sensors.is_empty()
    }

    pub fn create_request(&self) -> Request {
        Request::new_evidence(self.remainder.clone(), self.skipped_count)
    }

    /// Records a response with `excerpt_count` excerpts and the cursor `complete`. Returns the cause
    /// if the transfer is incomplete and must not continue.
    pub fn record_response(
        &mut self,
        excerpt_count: usize,
        complete: Cursor,
    ) -> Result<(), &'static str> {
        let remainder = get_remainder(&self.remainder, complete);
        if remainder != self.remainder {
            (self.remainder, self.skipped_count) = (remainder, 0);
        } else if excerpt_count > 0 {
            self.skipped_count += excerpt_count;
        } else {
            return Err("its evidence cursor does not advance");
        }
        self.response_count += 1;
        match self.is_complete() || self.response_count < MAX_EVIDENCE_RESPONSES {
            true => Ok(()),
            false => Err("its evidence takes too many responses"),
        }
    }
}
