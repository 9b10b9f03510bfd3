//! What a station's relay and notaries read, and the outbox to which they add.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use pastnet_evidence::Registry;
use pastnet_protocol::StationId;
use pastnet_storage::FileSystem;

use crate::disk_space::DiskSpace;
use crate::keys::KeyStore;
use crate::message::PeerMessage;
use crate::registry_store::RegistryStore;
use crate::relay::RelayIo;
use crate::{NodeConfig, Now, Output};

/// Only the node changes it.
pub(crate) struct Station {
    /// The time of the input being handled.
    pub now: Now,
    /// The shortest round trip to a quorum of one of its cells, or 0 without a slot.
    pub min_round_trip_ms: u64,
    pub config: NodeConfig,
    pub data: Arc<dyn FileSystem>,
    pub disk: DiskSpace,
    pub keys: KeyStore,
    pub registry_store: RegistryStore,
}

impl Station {
    pub fn registry(&self) -> &Registry {
        self.registry_store.registry()
    }

    pub fn create_relay_io<'a>(&'a self, outbox: &'a mut Outbox) -> RelayIo<'a> {
        RelayIo {
            now: self.now,
            station: self.config.station,
            min_round_trip_ms: self.min_round_trip_ms,
            tuning: &self.config.tuning,
            registry: self.registry(),
            keys: &self.keys,
            outbox,
        }
    }
}

/// Effects that await the driver, and messages that the station addressed to itself.
pub(crate) struct Outbox {
    station: StationId,
    pub outputs: VecDeque<Output>,
    pub loopback: VecDeque<Vec<u8>>,
}

impl Outbox {
    pub fn new(station: StationId) -> Self {
        Self {
            station,
            outputs: VecDeque::new(),
            loopback: VecDeque::new(),
        }
    }

    pub fn send(&mut self, station: StationId, message: &PeerMessage<'_>) {
        self.send_encoded(station, message.encode());
    }

    pub fn send_encoded(&mut self, station: StationId, message: Vec<u8>) {
        if station == self.station {
            self.loopback.push_back(message);
        } else {
            self.outputs.push_back(Output::Peer { station, message });
        }
    }

    pub fn transmit(&mut self, destination: SocketAddr, datagram: &[u8]) {
        self.outputs.push_back(Output::Radio {
            destination,
            datagram: datagram.to_vec(),
        });
    }
}
