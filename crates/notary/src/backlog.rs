//! What relays and origins have in common for backlogs: frames that an outage or an overload has
//! delayed, and that take only the rate that fresh frames leave. See `journal/backlog.md`.

use pastnet_protocol::Frame;

use crate::frame_list::{compress_frames, expand_frames};
use crate::packed::{compress, decompress};

/// A reading of this age can no longer be verified in time.
pub const BACKLOG_AGE_MS: u64 = 60_000;
/// A frame of this length has a backlog behind it, which its sensor sends only after the ack.
pub const BACKLOG_FRAME_BYTES: usize = 256;
/// A saved block is usually certified within this time. Only then is another copy sent.
pub const CERTIFICATE_WAIT_S: u32 = 30;
/// The most bytes that a backlog's list of frames expands to.
pub const MAX_LIST_BYTES: usize = 512 << 10;

/// What a notary holds of the blocks of a spooled frame. A frame has the least state of its blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum BlockState {
    /// The block is missing, and must wait until the holes before it are filled.
    Halted,
    Missing,
    /// The block was stored earlier and has no certificate. It may only lack its neighbours.
    Uncertified,
    /// Another frame has delivered the block within the last [`CERTIFICATE_WAIT_S`].
    Stored,
    /// Saving the block again would add nothing.
    Certified,
}

/// Returns true if `frame`, which asks for an ack, starts with an old reading or repeats many.
pub fn is_backlog(frame: &Frame<'_>, wall_ms: u64) -> bool {
    (frame.first_timestamp_ms())
        .is_some_and(|time_ms| time_ms < wall_ms.saturating_sub(BACKLOG_AGE_MS))
        || (frame.ack_request().is_retry && frame.as_bytes().len() >= BACKLOG_FRAME_BYTES)
}

/// Returns the packed `frames` in bulk form: a compressed [`crate::frame_list`].
pub fn compress_backlog(frames: &[u8]) -> Vec<u8> {
    compress(&compress_frames(frames))
}

/// Reverses [`compress_backlog`].
pub fn expand_backlog(bytes: &[u8]) -> Option<Vec<u8>> {
    expand_frames(&decompress(bytes, MAX_LIST_BYTES)?)
}
