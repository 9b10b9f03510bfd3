//! The save path: an origin batches frames, every slot stores them, and the origin acks at `q` shares.

mod congestion;
mod gaps;
mod intake;
mod origin;
mod pacing;
mod rekey;
mod saver;
mod streamed;
#[cfg(test)]
mod tests;

pub use self::origin::{Origin, OriginIo, Route};
pub use self::saver::Saver;

/// An attempt field of at least this value is a challenge, from whose ack the sensor takes an upper
/// bound on the time. A lower one counts retransmissions.
const MIN_CHALLENGE: u64 = 1 << 55;

/// Ends the refused indices of a backlog's batch if the slot refused a spooled frame.
const SPOOL_REFUSAL: u16 = u16::MAX;
