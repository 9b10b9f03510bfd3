//! Station definitions and address changes.

use std::net::{Ipv4Addr, SocketAddr};

use pastnet_protocol::StationId;
use serde::{Deserialize, Serialize};

use super::{Attributes, Coordinates};
use crate::Hash;

/// The most backhaul addresses that a station may have.
pub const MAX_BACKHAUL_ADDRESSES: usize = 4;
/// A DNS name has at most 253 bytes, and a colon and a port 6.
const MAX_ADDRESS_BYTES: usize = 259;

/// A base station. A later definition may change everything but `signing_root`, on which the
/// station's past signatures depend; [`crate::Registry`] keeps the root that holds a slot. If its entry is withheld, only `id` and `signing_root` are
/// known, and `name` is `#` and the id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Station {
    pub id: StationId,
    pub name: String,
    pub region: String,
    pub coordinates: Option<Coordinates>,
    pub radio_address: SocketAddr,
    /// Each is `host:port` with an IP address or a DNS name, in order of preference. A station
    /// without any only makes outbound connections.
    pub backhaul_addresses: Vec<String>,
    pub metrics_address: SocketAddr,
    /// The Ed25519 public key of its backhaul connections.
    #[serde(with = "hex")]
    pub transport_key: [u8; 32],
    /// The result of [`crate::Signer::get_signing_root`].
    #[serde(with = "hex")]
    pub signing_root: Hash,
    /// The fraction of the time, from 0 to 1, for which its power and link are expected to work.
    pub reliability: Option<f64>,
    pub attributes: Attributes,
}

impl Station {
    /// Returns the first of `backhaul_addresses` that needs no name resolution.
    pub fn get_backhaul_socket_address(&self) -> Option<SocketAddr> {
        self.backhaul_addresses
            .iter()
            .find_map(|address| address.parse().ok())
    }

    /// Returns whether the station is a process on the machine that provisioned it.
    pub fn is_local(&self) -> bool {
        self.get_backhaul_socket_address()
            .is_some_and(|address| address.ip().is_loopback())
    }

    /// Returns all its addresses.
    pub fn get_addresses(&self) -> StationAddresses {
        StationAddresses {
            radio: self.radio_address,
            backhaul: self.backhaul_addresses.clone(),
            metrics: self.metrics_address,
        }
    }

    /// Returns the definition with `addresses`.
    pub fn with_addresses(self, addresses: StationAddresses) -> Self {
        Self {
            radio_address: addresses.radio,
            backhaul_addresses: addresses.backhaul,
            metrics_address: addresses.metrics,
            ..self
        }
    }

    pub(super) fn validate(&self) -> Result<(), String> {
        match self.reliability {
            Some(reliability) if !(0.0..=1.0).contains(&reliability) => Err(format!(
                "station {:?} has the reliability {reliability}; expected 0 to 1",
                self.name
            )),
            _ => validate_backhaul_addresses(&self.backhaul_addresses),
        }
    }
}

/// Where a station is reached.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StationAddresses {
    /// UDP.
    pub radio: SocketAddr,
    /// TCP; see [`Station::backhaul_addresses`].
    pub backhaul: Vec<String>,
    /// TCP.
    pub metrics: SocketAddr,
}

/// Replaces the addresses of every earlier definition of `station`. Connections are authenticated
/// by the transport key, so a false address can only make the station unreachable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressChange {
    pub station: StationId,
    /// `None` if the entry is withheld.
    #[serde(skip)]
    pub addresses: Option<StationAddresses>,
}

pub(super) fn validate_backhaul_addresses(addresses: &[String]) -> Result<(), String> {
    if addresses.len() > MAX_BACKHAUL_ADDRESSES {
        return Err(format!(
            "there are {} backhaul addresses; the limit is {MAX_BACKHAUL_ADDRESSES}",
            addresses.len()
        ));
    }
    let is_valid = |address: &str| {
        let (host, port) = address.rsplit_once(':').unwrap_or_default();
        !host.is_empty()
            && port.parse::<u16>().is_ok()
            && address.len() <= MAX_ADDRESS_BYTES
            && address.bytes().all(|byte| byte.is_ascii_graphic())
    };
    match addresses.iter().find(|address| !is_valid(address)) {
        Some(address) => Err(format!(
            "the backhaul address {address:.300?} is not host:port"
        )),
        None => Ok(()),
    }
}

/// Serializes the stations of a record as the header shows them.
pub(super) mod header {
    use serde::{Deserializer, Serializer};

    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Identity {
        id: StationId,
        #[serde(with = "hex")]
        signing_root: Hash,
    }

    pub fn serialize<S: Serializer>(
        stations: &[Station],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(stations.iter().map(|station| Identity {
            id: station.id,
            signing_root: station.signing_root,
        }))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<Station>, D::Error> {
        let unspecified = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
        let create_station = |Identity { id, signing_root }| Station {
            id,
            name: format!("#{}", id.0),
            region: String::new(),
            coordinates: None,
            radio_address: unspecified,
            backhaul_addresses: Vec::new(),
            metrics_address: unspecified,
            transport_key: [0; 32],
            signing_root,
            reliability: None,
            attributes: Attributes::new(),
        };
        let identities = Vec::<Identity>::deserialize(deserializer)?;
        Ok(identities.into_iter().map(create_station).collect())
    }
}
