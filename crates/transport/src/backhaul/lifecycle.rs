//! How the backhaul admits, limits and closes connections.

use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::time::Instant;

use mio::net::TcpStream;
use rustls::ServerConnection;

use super::{Backhaul, ConnectionId, DEFERRED_QUEUE_TOKEN, Link, LinkState, lock_directory};
use crate::connection::Connection;
use crate::framing::{MessageQueue, build_data_error};
use crate::socket::{CONNECT_TIMEOUT, HANDSHAKE_TIMEOUT, configure_stream};
use crate::{Directory, Identity, PeerId};

/// A connection without a message for this many maintenance rounds is closed.
const MAX_IDLE_ROUND_COUNT: u32 = 300;
/// Bounds the handshake work that one iteration of the event loop starts.
const MAX_ACCEPTS_PER_ITERATION: usize = 8;
/// The limit on inbound handshakes and, separately, on reader connections.
const MAX_INBOUND_CONNECTIONS: usize = 256;
/// Above this total the longest queues are discarded.
const MAX_TOTAL_QUEUED_BYTES: usize = 128 << 20;

impl Backhaul {
    /// Replaces the accepted keys and closes every connection whose key lost its role.
    pub fn set_directory(&mut self, directory: Directory) {
        let revoked_ids = self.select_links(|link| {
            let expected_identity = match link.state {
                LinkState::Accepting | LinkState::Dialing(_) | LinkState::Superseded => {
                    return false;
                }
                LinkState::Peer(peer_id) => Identity::Station(peer_id),
                LinkState::Reader => Identity::Reader,
            };
            link.remote_key
                .and_then(|key| directory.find_identity(&key))
                != Some(expected_identity)
        });
        *self
            .directory
            .write()
            .expect("the directory lock is never held across a panic") = directory;
        revoked_ids
            .into_iter()
            .for_each(|id| self.close_link(id, &"key is retired or revoked"));
    }

    /// Closes the connection with `peer_id`, and reports the peer as unreachable.
    pub fn disconnect_peer(&mut self, peer_id: PeerId) {
        let peer = self.peers.entry(peer_id).or_default();
        peer.backlog = MessageQueue::default();
        let is_established = |id: &_| self.links[id].state == LinkState::Peer(peer_id);
        if let Some(id) = peer.link.filter(is_established) {
            self.close_link(id, &"closed by the station");
        }
        self.unreachable_peers.insert(peer_id);
    }

    pub(super) fn accept_connections(&mut self) {
        for _ in 0..MAX_ACCEPTS_PER_ITERATION {
            if !self.is_listener_ready {
                return;
            }
            let is_idle = |error: &io::Error| error.kind() == ErrorKind::WouldBlock;
            let accepted = (self.listeners.iter().map(|listener| listener.accept()))
                .find(|result| !result.as_ref().is_err_and(is_idle))
                .unwrap_or(Err(ErrorKind::WouldBlock.into()));
            let result = accepted.and_then(|(socket, _)| {
                self.enforce_connection_limit(LinkState::Accepting);
                let tls = ServerConnection::new(self.server_config.clone());
                self.insert_link(
                    socket,
                    tls.map_err(build_data_error)?.into(),
                    LinkState::Accepting,
                )
            });
            if let Err(error) = result {
                // Maintenance retries, so that a lack of file descriptors causes no busy loop.
                self.is_listener_ready = false;
                if !is_idle(&error) {
                    self.has_accept_failed = true;
                    tracing::warn!(%error, "cannot accept a backhaul connection");
                }
            }
        }
    }

    /// Gives a link its role once the handshake, and for a dial the confirmation, has arrived.
    pub(super) fn advance_handshake(&mut self, id: ConnectionId) -> io::Result<()> {
        let Some(link) = self.links.get_mut(&id) else {
            return Ok(());
        };
        let Some(remote_key) = link.connection.get_remote_key() else {
            return Ok(());
        };
        if link.remote_key.replace(remote_key).is_none() {
            configure_stream((&link.connection.socket).into())?;
        }
        let identity = lock_directory(&self.directory).find_identity(&remote_key);
        match (link.state, identity) {
            (LinkState::Accepting, Some(Identity::Reader)) => {
                self.enforce_connection_limit(LinkState::Reader);
                if let Some(link) = self.links.get_mut(&id) {
                    link.state = LinkState::Reader;
                    // The first request may have arrived with the end of the handshake.
                    link.is_in_read_queue = true;
                    self.reader_queue.push_back(id);
                }
            }
            (LinkState::Accepting, Some(Identity::Station(peer_id))) => {
                let accepted_at = link.state_since;
                if self.has_preferred_link(peer_id, accepted_at) {
                    self.links
                        .entry(id)
                        .and_modify(|link| link.state = LinkState::Superseded);
                    self.enforce_connection_limit(LinkState::Superseded);
                } else {
                    self.establish_link(id, peer_id);
                }
            }
            (LinkState::Superseded, Some(_)) if link.connection.input.is_drained() => {}
            (LinkState::Dialing(peer_id), Some(Identity::Station(key_owner)))
                if key_owner == peer_id =>
            {
                if link.connection.input.pop_message()?.is_some() {
                    self.establish_link(id, peer_id);
                }
            }
            _ => {
                return Err(io::Error::other(
                    "key is retired or revoked, or the peer sent data too early",
                ));
            }
        }
        Ok(())
    }

    pub(super) fn close_link(&mut self, id: ConnectionId, cause: &dyn Display) {
        let Some(link) = self.links.remove(&id) else {
            return;
        };
        tracing::debug!(state = ?link.state, %cause, "closing a backhaul connection");
        self.counters.add_traffic(&link);
        let (LinkState::Dialing(peer_id) | LinkState::Peer(peer_id)) = link.state else {
            return;
        };
        let peer = self.peers.entry(peer_id).or_default();
        let was_current = peer.link.take_if(|current_id| *current_id == id).is_some();
        if link.state == LinkState::Peer(peer_id) {
            self.record_closed_connection(peer_id);
        } else if was_current {
            self.record_failed_dial(peer_id);
        }
    }

    pub(super) fn run_maintenance(&mut self, now: Instant) {
        self.is_listener_ready |= std::mem::take(&mut self.has_accept_failed);
        for link in self.links.values_mut() {
            link.idle_round_count += 1;
            link.connection.release_memory();
        }
        let expired_ids = self.select_links(|link| match link.state {
            LinkState::Peer(_) | LinkState::Reader => {
                link.idle_round_count > MAX_IDLE_ROUND_COUNT
                    && link.connection.output.count_bytes() == 0
            }
            _ if link.connection.has_received_bytes => now > link.state_since + HANDSHAKE_TIMEOUT,
            _ => now > link.state_since + CONNECT_TIMEOUT,
        });
        expired_ids
            .into_iter()
            .for_each(|id| self.close_link(id, &"handshake or idle timeout"));
        if self.count_queued_bytes() > MAX_TOTAL_QUEUED_BYTES {
            for (peer_id, peer) in &mut self.peers {
                if !std::mem::take(&mut peer.backlog).is_empty() {
                    self.unreachable_peers.insert(*peer_id);
                }
            }
        }
        while self.count_queued_bytes() > MAX_TOTAL_QUEUED_BYTES
            && let Some((&id, _)) = self
                .links
                .iter()
                .max_by_key(|(_, link)| link.connection.count_queued_bytes())
        {
            self.close_link(id, &"the total of queued bytes exceeds its limit");
        }
    }

    /// Decides whether an inbound connection from `peer_id` loses against the present link.
    ///
    /// When two stations dial each other, both keep the same connection, and neither has sent a
    /// message on the other one. A later inbound connection wins: the peer has lost the old one.
    fn has_preferred_link(&self, peer_id: PeerId, accepted_at: Instant) -> bool {
        let link = self
            .peers
            .get(&peer_id)
            .and_then(|peer| self.links.get(&peer.link?));
        link.is_some_and(|link| match link.state {
            // The peer can confirm a dial only after this side has finished the handshake.
            LinkState::Dialing(_) => link.remote_key.is_some() && self.local_id < peer_id,
            _ => accepted_at < link.state_since,
        })
    }

    fn establish_link(&mut self, id: ConnectionId, peer_id: PeerId) {
        let peer = self.peers.entry(peer_id).or_default();
        let previous_id = peer.record_connection(id);
        if let Some(link) = self.links.get_mut(&id) {
            let is_inbound = link.state == LinkState::Accepting;
            link.state = LinkState::Peer(peer_id);
            link.state_since = Instant::now();
            link.connection.output.messages = std::mem::take(&mut peer.backlog);
            if is_inbound {
                link.connection.output.push_confirmation();
            }
        }
        self.schedule_output(id);
        if let Some(previous_id) = previous_id {
            self.close_link(previous_id, &"replaced by an inbound connection");
        }
    }

    pub(super) fn insert_link(
        &mut self,
        socket: TcpStream,
        tls: rustls::Connection,
        state: LinkState,
    ) -> io::Result<ConnectionId> {
        let first_id = DEFERRED_QUEUE_TOKEN.0 as ConnectionId + 1;
        let mut id = self.last_connection_id;
        while id == self.last_connection_id || self.links.contains_key(&id) {
            id = id.wrapping_add(1).max(first_id);
        }
        self.last_connection_id = id;
        let mut link = Link {
            connection: Connection::new(socket, tls)?,
            state,
            state_since: Instant::now(),
            remote_key: None,
            idle_round_count: 0,
            has_buffered_messages: false,
            is_in_read_queue: false,
            is_in_write_queue: false,
            is_deferrable: false,
        };
        link.register_socket(id, &self.poll_registry)?;
        self.links.insert(id, link);
        Ok(id)
    }

    /// Makes room for one more link in `state` by closing the one that has been idle longest.
    fn enforce_connection_limit(&mut self, state: LinkState) {
        let ids = self.select_links(|link| link.state == state);
        if ids.len() >= MAX_INBOUND_CONNECTIONS {
            let get_rank = |id: &ConnectionId| {
                let link = &self.links[id];
                (link.idle_round_count, std::cmp::Reverse(link.state_since))
            };
            if let Some(id) = ids.into_iter().max_by_key(get_rank) {
                self.close_link(id, &"the connection limit is reached");
            }
        }
    }

    fn select_links(&self, is_selected: impl Fn(&Link) -> bool) -> Vec<ConnectionId> {
        self.links
            .iter()
            .filter(|(_, link)| is_selected(link))
            .map(|(id, _)| *id)
            .collect()
    }
}
