//! Mutually authenticated, encrypted backhaul connections.
//!
//! Every connection is TLS 1.3 over TCP with raw Ed25519 public keys (RFC 7250), which both sides
//! pin. Stations drive a [`Backhaul`] from their event loop; readers use a `RequestClient`.
//! `docs/internals/transport.md` describes the traffic classes and the limits.

mod backhaul;
#[cfg(feature = "client")]
mod client;
mod coalescing;
mod connection;
mod directory;
#[cfg(feature = "client")]
mod error;
mod framing;
mod path_delay;
mod scheduler;
mod send_queue;
mod socket;
mod tls;

pub use backhaul::{Backhaul, BackhaulCounters, FIRST_BACKHAUL_TOKEN, ReaderRequest};
#[cfg(feature = "client")]
pub use client::RequestClient;
pub use directory::{Directory, Endpoint, Identity, PeerId, PublicKey};
#[cfg(feature = "client")]
pub use error::TransportError;
pub use framing::{MAX_MESSAGE_BYTES, MessageReader, RequestNumber};
pub use scheduler::{Connections, Scheduler};
pub use send_queue::SendQueue;
pub use socket::{TcpStatistics, bind_listener, read_statistics};
pub use tls::TransportKey;
