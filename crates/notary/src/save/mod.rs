//! The save path: an origin batches frames, every slot stores them, and the origin acks at `q` shares.

mod backlog_gate;
mod congestion;
pub mod frame_columns;
mod gaps;
mod intake;
mod load;
mod origin;
mod outside_relay;
mod pacing;
mod rekey;
mod saver;
pub mod split;
mod spooled;
mod streamed;
mod stretches;
#[cfg(test)]
mod tests;

pub use self::load::LoadControl;
pub use self::origin::{Origin, OriginIo, Route};
pub use self::saver::Saver;
pub use self::stretches::StretchReceiver;

/// An attempt field of at least this value is a challenge, from whose ack the sensor takes an upper
/// bound on the time. A lower one counts retransmissions.
pub const MIN_CHALLENGE: u64 = 1 << 55;

/// Ends the refused indices of a backlog's batch if the slot refused a spooled frame.
const SPOOL_REFUSAL: u16 = u16::MAX;

/// Returns true if all relays forward the request `frame` and get its ack. From a `round_trip_ms` of 1 s,
/// TCP needs over 2 s to repeat a lost packet. A small radio lacks the airtime for copies of the ack.
/// See `journal/slow-link-floors.md`.
pub fn is_hedged(frame: &pastnet_protocol::Frame<'_>, round_trip_ms: u64) -> bool {
    let request = frame.ack_request();
    round_trip_ms >= 1000 && request.range.is_some() && !request.needs_fragments
}
