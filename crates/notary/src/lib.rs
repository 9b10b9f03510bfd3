//! The relay and notary state machines of a station.
//!
//! [`Node`] has no sockets, timers or threads: a driver passes it [`Input`]s with the time and
//! performs its [`Output`]s. It reaches the disk only through [`pastnet_storage::FileSystem`], so
//! the simulator runs the same code as a station. `docs/internals/protocol.md` describes the protocol.

mod alarm;
mod attester;
mod backlog;
mod clock;
mod context;
mod diagnosis;
mod disk_space;
mod endorsement;
pub mod frame_list;
mod gossip;
mod keys;
mod ledger;
mod logic;
mod marks;
mod membership_file;
pub mod message;
mod node;
mod notary;
pub mod packed;
mod read;
mod recent;
mod record_quota;
mod registry_store;
mod relay;
mod replacement;
mod save;
mod seal;
mod station;
mod store;
mod stretch;
mod sync;
#[cfg(test)]
mod test_support;
mod testimony;
mod time_mark;
mod tuning;

pub use clock::MAX_CLOCK_OFFSET_MS;
pub use disk_space::{DATA_RESERVE_BYTES, EXHAUSTED_DISK_BYTES, MIN_FREE_DISK_BYTES};
pub use logic::{FORWARDER_IP, FatalError, Input, Now, Output, StationLogic};
pub use node::{Node, NodeConfig};
pub use pastnet_evidence::read::{PeerStatus, RelayStatus, SlotStatus, Status};
pub use tuning::Tuning;

/// The result of an operation that can stop the station.
pub(crate) type Result<T> = std::result::Result<T, FatalError>;
