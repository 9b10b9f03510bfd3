//! How the backhaul connects to a peer: name resolution, the peer's addresses in turn, and backoff.

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use rustls::ClientConnection;

use super::{Backhaul, ConnectionId, LinkState, lock_directory};
use crate::framing::{MessageQueue, build_data_error};
use crate::{PeerId, PublicKey};

const MIN_DIAL_BACKOFF: Duration = Duration::from_millis(50);
const MAX_DIAL_BACKOFF: Duration = Duration::from_secs(2);
/// How long a peer counts as down after all its addresses have failed. It exceeds the backoff
/// plus one connection timeout, so that a peer that stays silent stays down.
const DOWN_DURATION: Duration = Duration::from_secs(15);
const RESOLVER_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Peer {
    /// The established connection or the dial in progress.
    pub link: Option<ConnectionId>,
    /// Messages that wait for a connection.
    pub backlog: MessageQueue,
    pub next_dial_at: Option<Instant>,
    /// Until this time, messages are dropped instead of waiting for a connection.
    down_until: Option<Instant>,
    failure_count: u32,
    /// The addresses that the present attempt has yet to dial.
    untried_addresses: VecDeque<SocketAddr>,
    /// The next attempt starts with the address after this one.
    last_address: Option<SocketAddr>,
    resolver: Option<JoinHandle<Vec<SocketAddr>>>,
}

impl Peer {
    pub fn is_down(&self, now: Instant) -> bool {
        self.down_until.is_some_and(|time| now < time)
    }

    /// Records that `id` is the established connection, and returns the one that it replaces.
    pub fn record_connection(&mut self, id: ConnectionId) -> Option<ConnectionId> {
        (self.down_until, self.failure_count) = (None, 0);
        self.untried_addresses.clear();
        self.link.replace(id).filter(|previous| *previous != id)
    }

    /// Starts an attempt with `addresses`. Returns false while a name is being resolved.
    fn start_attempt(&mut self, addresses: Vec<String>) -> io::Result<bool> {
        let literals: Result<Vec<_>, _> = addresses.iter().map(|text| text.parse()).collect();
        let resolved = match (
            literals,
            self.resolver.take_if(|thread| thread.is_finished()),
        ) {
            (Ok(literals), _) => literals,
            (_, Some(thread)) => thread.join().unwrap_or_default(),
            _ if self.resolver.is_some() => return Ok(false),
            _ => {
                let resolve_addresses = move || {
                    let results = addresses.iter().flat_map(|text| text.to_socket_addrs());
                    results.flatten().collect()
                };
                self.resolver = Some(std::thread::Builder::new().spawn(resolve_addresses)?);
                return Ok(false);
            }
        };
        let last_index = resolved
            .iter()
            .position(|address| Some(*address) == self.last_address);
        self.untried_addresses = resolved.into();
        self.untried_addresses
            .rotate_left(last_index.map_or(0, |index| index + 1));
        Ok(true)
    }
}

impl Backhaul {
    pub(super) fn dial_waiting_peers(&mut self, now: Instant) {
        for peer_id in std::mem::take(&mut self.waiting_peers) {
            let peer = self.peers.entry(peer_id).or_default();
            if peer.link.is_some() {
                continue;
            }
            if peer.next_dial_at.is_some_and(|time| time > now) {
                self.waiting_peers.insert(peer_id);
            } else if let Err(error) = self.dial_peer(peer_id, now) {
                tracing::debug!(peer_id, %error, "cannot dial");
                self.record_failed_dial(peer_id);
            }
        }
    }

    pub(super) fn record_closed_connection(&mut self, peer_id: PeerId) {
        let peer = self.peers.entry(peer_id).or_default();
        peer.next_dial_at = Some(Instant::now() + MIN_DIAL_BACKOFF);
        self.unreachable_peers.insert(peer_id);
    }

    /// Goes on to the peer's next address, or else drops its backlog and backs off.
    pub(super) fn record_failed_dial(&mut self, peer_id: PeerId) {
        self.counters.failed_dials += 1;
        let (peer, now) = (self.peers.entry(peer_id).or_default(), Instant::now());
        if !peer.untried_addresses.is_empty() {
            peer.next_dial_at = Some(now);
            self.waiting_peers.insert(peer_id);
            return;
        }
        let backoff = MIN_DIAL_BACKOFF * (1 << peer.failure_count.min(8));
        peer.next_dial_at = Some(now + backoff.min(MAX_DIAL_BACKOFF));
        peer.down_until = Some(now + DOWN_DURATION);
        peer.failure_count = peer.failure_count.saturating_add(1);
        peer.backlog = MessageQueue::default();
        self.unreachable_peers.insert(peer_id);
    }

    fn dial_peer(&mut self, peer_id: PeerId, now: Instant) -> io::Result<()> {
        let peer = self.peers.entry(peer_id).or_default();
        let endpoint = lock_directory(&self.directory)
            .get_dial_endpoint(peer_id, peer.failure_count)
            .filter(|_| peer_id != self.local_id)
            .ok_or_else(|| io::Error::other("the peer is unknown, retired or revoked"));
        let endpoint = endpoint.inspect_err(|_| peer.untried_addresses.clear())?;
        if peer.untried_addresses.is_empty() && !peer.start_attempt(endpoint.addresses)? {
            peer.next_dial_at = Some(now + RESOLVER_POLL_INTERVAL);
            self.waiting_peers.insert(peer_id);
            return Ok(());
        }
        peer.last_address = peer.untried_addresses.pop_front();
        let address = (peer.last_address)
            .ok_or_else(|| io::Error::other("the peer has no address that resolves"))?;
        let id = self.connect_socket(peer_id, address, endpoint.public_key)?;
        self.peers.entry(peer_id).or_default().link = Some(id);
        Ok(())
    }

    fn connect_socket(
        &mut self,
        peer_id: PeerId,
        address: SocketAddr,
        public_key: PublicKey,
    ) -> io::Result<ConnectionId> {
        let socket = TcpStream::connect(address)?;
        let config = self.key.build_client_config(public_key);
        let tls = ClientConnection::new(config, address.ip().into()).map_err(build_data_error)?;
        self.insert_link(socket, tls.into(), LinkState::Dialing(peer_id))
    }
}
