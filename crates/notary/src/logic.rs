//! The boundary between a station's state machine and the driver that owns sockets and timers.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use pastnet_evidence::Registry;
use pastnet_evidence::read::LoraStatus;
use pastnet_protocol::StationId;

use crate::Status;

/// The host of [`Input::Radio`] sources that are LoRa concentrators. The replies of several stations
/// to one frame would collide in the sensor's receive window.
pub const FORWARDER_IP: IpAddr = IpAddr::V4(Ipv4Addr::UNSPECIFIED);

/// One reading of both clocks of a station.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// Milliseconds since an arbitrary origin. Never decreases.
    pub monotonic_ms: u64,
    /// Unix milliseconds. May be wrong, and may jump in either direction.
    pub wall_ms: u64,
}

/// An event for the state machine.
#[derive(Clone, Copy, Debug)]
pub enum Input<'a> {
    /// An unauthenticated datagram from the radio.
    Radio {
        source: SocketAddr,
        datagram: &'a [u8],
    },
    /// A message from a station whose identity the transport has authenticated.
    Peer {
        station: StationId,
        message: &'a [u8],
    },
    /// The connection with `station` has failed, so earlier messages to and from it may be lost.
    /// Every loss is reported in this way, before any message of a later connection. While `station`
    /// is known to be down, each message for it causes this input at once.
    Unreachable { station: StationId },
    /// A request from an authenticated reader. It gets exactly one [`Output::Response`].
    Request { request_id: u64, message: &'a [u8] },
    /// The time from [`StationLogic::get_next_timeout`] has been reached.
    Timeout,
}

/// An effect for the driver to perform.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// Sends a datagram on the radio.
    Radio {
        destination: SocketAddr,
        datagram: Vec<u8>,
    },
    /// Sends a message to a station. Messages of one traffic class arrive in order and exactly once,
    /// until [`Input::Unreachable`].
    Peer {
        station: StationId,
        message: Vec<u8>,
    },
    /// Closes the connection with a station. Both ends get [`Input::Unreachable`].
    Disconnect { station: StationId },
    /// Answers an [`Input::Request`].
    Response { request_id: u64, message: Vec<u8> },
}

/// A station's behaviour, as seen by the runtime and by the simulator.
///
/// A driver passes in the input that is ready, then [`Input::Timeout`] if it is due, then performs
/// every output before it waits or passes in the next timeout.
pub trait StationLogic {
    /// Processes one event. After an error the driver must drop the outputs and stop the station.
    fn handle_input(&mut self, now: Now, input: Input<'_>) -> Result<(), FatalError>;
    /// Returns the next effect, in order.
    fn poll_output(&mut self) -> Option<Output>;
    /// Returns the monotonic time in milliseconds at which [`Input::Timeout`] is due. It may be in the past.
    fn get_next_timeout(&self) -> u64;
    /// Returns true if the messages of deferrable peers can wait until just before the next
    /// [`Input::Timeout`], which saves the driver a wake-up for each.
    fn is_collecting_batch(&self) -> bool {
        false
    }
    /// Returns true if `station` is expected to send only frames for a batch. The answer turns to
    /// false only together with an [`Output::Peer`] for `station`.
    fn is_peer_deferrable(&self, _station: StationId) -> bool {
        false
    }
    /// Returns the registry records that this station holds.
    fn get_registry(&self) -> &Registry;
    /// Sets the part of [`Self::get_status`] that only the driver knows.
    fn set_lora_status(&mut self, _status: LoraStatus) {}
    /// Returns health figures and counters.
    fn get_status(&self, now: Now) -> Status;
}

/// A condition after which a station cannot keep its promises and must stop.
#[derive(Debug, thiserror::Error)]
pub enum FatalError {
    /// A write, sync or read of the station's own files failed.
    #[error("disk operation failed: {0}")]
    Disk(#[from] std::io::Error),
    /// A file in the keys directory is missing or malformed.
    #[error("key file `{name}` is unusable: {reason}")]
    KeyFile { name: String, reason: String },
    /// Stored data has a format that this release cannot read.
    #[error("stored data is unreadable: {0}")]
    Format(String),
}
