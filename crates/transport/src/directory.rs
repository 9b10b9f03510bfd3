//! The keys that a station accepts and the addresses that it dials.

use std::collections::HashMap;

/// An Ed25519 public key.
pub type PublicKey = [u8; 32];

/// The number of a station in the registry.
pub type PeerId = u16;

/// A station's backhaul addresses and the key that it must present.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Endpoint {
    /// Each is `host:port`, with a name or an IP address.
    pub addresses: Vec<String>,
    pub public_key: PublicKey,
}

/// The role that a key authenticates.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Identity {
    /// Exchanges one-way messages.
    Station(PeerId),
    /// Sends requests and receives responses.
    Reader,
}

/// The stations and readers in good standing. Every other key is refused.
#[derive(Debug, Clone, Default)]
pub struct Directory {
    identities: HashMap<PublicKey, Identity>,
    endpoints: HashMap<PeerId, Endpoint>,
    fallback_addresses: HashMap<PeerId, Vec<String>>,
}

impl Directory {
    /// Accepts the station's key and makes the station dialable.
    pub fn insert_station(&mut self, peer: PeerId, endpoint: Endpoint) {
        self.identities
            .insert(endpoint.public_key, Identity::Station(peer));
        self.endpoints.insert(peer, endpoint);
    }

    /// Sets the addresses of which one is dialed too, in turn, after each failed attempt to reach `peer`.
    pub fn set_fallback_addresses(&mut self, peer: PeerId, addresses: Vec<String>) {
        self.fallback_addresses.insert(peer, addresses);
    }

    /// Accepts a reader key. A key that belongs to a station keeps that role.
    pub fn insert_reader(&mut self, public_key: PublicKey) {
        self.identities
            .entry(public_key)
            .or_insert(Identity::Reader);
    }

    pub(crate) fn find_identity(&self, public_key: &PublicKey) -> Option<Identity> {
        self.identities.get(public_key).copied()
    }

    /// Returns the endpoint of `peer` for the attempt that follows `failure_count` failed ones.
    pub(crate) fn get_dial_endpoint(&self, peer: PeerId, failure_count: u32) -> Option<Endpoint> {
        let mut endpoint = self.get_endpoint(peer)?.clone();
        if let Some(fallbacks) = self.fallback_addresses.get(&peer)
            && let Some(retry_count) = (failure_count as usize).checked_sub(1)
            && let Some(index) = retry_count.checked_rem(fallbacks.len())
        {
            endpoint.addresses.push(fallbacks[index].clone());
        }
        Some(endpoint)
    }

    pub(crate) fn get_endpoint(&self, peer: PeerId) -> Option<&Endpoint> {
        self.endpoints.get(&peer)
    }
}
