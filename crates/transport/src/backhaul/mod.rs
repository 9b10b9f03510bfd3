//! A station's connections to its peers and readers, driven by a `mio` event loop.

mod deferral;
mod dialing;
mod lifecycle;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, RwLock, RwLockReadGuard};
use std::time::{Duration, Instant};

use mio::net::TcpListener;
use mio::{Interest, Token};
use pastnet_protocol::TrafficClass;
use rustc_hash::FxHashMap;

use self::deferral::DeferredQueue;
use self::dialing::Peer;
use crate::connection::Connection;
use crate::{
    Connections, Directory, MAX_MESSAGE_BYTES, PeerId, PublicKey, RequestNumber, Scheduler,
    SendQueue, TcpStatistics, TransportKey, bind_listener,
};

/// The backhaul uses this `mio` token and all higher ones.
pub const FIRST_BACKHAUL_TOKEN: Token = Token(1024);
/// The tokens of the connections follow this one.
const DEFERRED_QUEUE_TOKEN: Token = Token(FIRST_BACKHAUL_TOKEN.0 + 1);

/// One connection's share of a round of [`Backhaul::receive_messages`].
const READ_QUANTUM_BYTES: usize = 64 << 10;
/// A round starts no further message of a peer whose messages have taken this long.
const PEER_TIME_QUANTUM: Duration = Duration::from_millis(2);
/// A reader is not served while its queue is longer, and a peer with more queued saves is disconnected.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// IPv4 and TCP headers with the timestamp option.
const SEGMENT_HEADER_BYTES: u64 = 52;
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// Maintenance waits this long for another wake-up before it causes its own.
const MAINTENANCE_SLACK: Duration = Duration::from_millis(200);

/// A connection's `mio` token. Numbers are reused only after 2^32 connections.
type ConnectionId = u32;

/// A reader's request. Answer it with [`Backhaul::send_response`].
#[derive(Debug)]
pub struct ReaderRequest {
    pub request_id: u64,
    pub message: Vec<u8>,
}

/// Totals since the start, and the present connection counts.
#[derive(Debug, Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
#[serde(default)]
pub struct BackhaulCounters {
    /// Bytes of the messages for peers, before framing and encryption.
    pub peer_message_bytes: u64,
    /// Bytes sent to peers, with TLS, TCP and IPv4 headers and pure acknowledgements.
    pub peer_wire_bytes: u64,
    /// TCP segments sent to peers.
    pub peer_segments: u64,
    /// Bytes sent to readers, with the same headers.
    pub reader_wire_bytes: u64,
    /// Messages refused because the peer is down or its queue is full.
    pub dropped_messages: u64,
    pub failed_dials: u64,
    pub peer_connections: u64,
    pub reader_connections: u64,
    /// Bytes in all input and output queues.
    pub queued_bytes: u64,
}

impl BackhaulCounters {
    fn add_traffic(&mut self, link: &Link) {
        let segment_count = link.connection.read_statistics().sent_segment_count;
        let wire_bytes = link.connection.output.sent_bytes + segment_count * SEGMENT_HEADER_BYTES;
        if link.state == LinkState::Reader {
            self.reader_wire_bytes += wire_bytes;
        } else {
            self.peer_wire_bytes += wire_bytes;
            self.peer_segments += segment_count;
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum LinkState {
    /// Inbound, in the TLS handshake.
    Accepting,
    /// Outbound, until the peer confirms the connection with an empty frame.
    Dialing(PeerId),
    /// Inbound and never confirmed, because this side's own dial wins. The dialer closes it.
    Superseded,
    Peer(PeerId),
    Reader,
}

/// A connection with its role and scheduling state.
struct Link {
    connection: Connection,
    state: LinkState,
    /// When the link entered `state`.
    state_since: Instant,
    remote_key: Option<PublicKey>,
    /// Maintenance rounds since the last message in either direction.
    idle_round_count: u32,
    /// Whether reading was suspended while messages may have been buffered.
    has_buffered_messages: bool,
    is_in_read_queue: bool,
    is_in_write_queue: bool,
    /// Whether the socket is registered with the [`DeferredQueue`].
    is_deferrable: bool,
}

/// The listener and the connections of one station, with one connection per pair of stations.
///
/// Each iteration of the event loop passes readiness to [`Self::handle_event`], takes input with
/// [`Self::receive_messages`], [`Self::poll_unreachable_peer`] and [`Self::poll_request`], queues
/// output, and ends with [`Self::flush_output`]. Messages of one peer and class arrive in order and
/// exactly once, until the peer is reported as unreachable.
pub struct Backhaul {
    local_id: PeerId,
    key: TransportKey,
    server_config: Arc<rustls::ServerConfig>,
    directory: Arc<RwLock<Directory>>,
    poll_registry: mio::Registry,
    deferred_queue: DeferredQueue,
    /// Never empty. All have one token.
    listeners: Vec<TcpListener>,
    is_listener_ready: bool,
    /// Whether connections may be waiting that no further event will announce.
    has_accept_failed: bool,
    links: FxHashMap<ConnectionId, Link>,
    last_connection_id: ConnectionId,
    peers: FxHashMap<PeerId, Peer>,
    /// Peers without a link for which a message was sent.
    waiting_peers: BTreeSet<PeerId>,
    /// The results of [`Self::poll_unreachable_peer`].
    unreachable_peers: BTreeSet<PeerId>,
    read_queue: VecDeque<ConnectionId>,
    /// Readers that may have a request, in round-robin order.
    reader_queue: VecDeque<ConnectionId>,
    write_queue: Vec<ConnectionId>,
    scheduler: Scheduler,
    /// The origin of the times of `scheduler`.
    started_at: Instant,
    scratch: Box<[u8]>,
    next_maintenance_at: Instant,
    counters: BackhaulCounters,
}

impl Backhaul {
    /// Listens on `address`. Every key is refused until [`Self::set_directory`] is called.
    pub fn bind(
        address: SocketAddr,
        local_id: PeerId,
        key: TransportKey,
        poll_registry: &mio::Registry,
    ) -> io::Result<Self> {
        let directory = Arc::new(RwLock::new(Directory::default()));
        let shared_directory = directory.clone();
        let server_config = key.build_server_config(move |public_key| {
            lock_directory(&shared_directory)
                .find_identity(public_key)
                .is_some()
        });
        let mut backhaul = Self {
            local_id,
            key,
            server_config,
            directory,
            poll_registry: poll_registry.try_clone()?,
            deferred_queue: DeferredQueue::new(poll_registry)?,
            listeners: Vec::new(),
            is_listener_ready: false,
            has_accept_failed: false,
            links: FxHashMap::default(),
            last_connection_id: 0,
            peers: FxHashMap::default(),
            waiting_peers: BTreeSet::new(),
            unreachable_peers: BTreeSet::new(),
            read_queue: VecDeque::new(),
            reader_queue: VecDeque::new(),
            write_queue: Vec::new(),
            scheduler: Scheduler::default(),
            started_at: Instant::now(),
            scratch: vec![0; READ_QUANTUM_BYTES].into(),
            next_maintenance_at: Instant::now() + MAINTENANCE_INTERVAL,
            counters: BackhaulCounters::default(),
        };
        backhaul.add_listener(address)?;
        Ok(backhaul)
    }

    /// Accepts connections on `address` too.
    pub fn add_listener(&mut self, address: SocketAddr) -> io::Result<()> {
        let mut listener = TcpListener::from_std(bind_listener(address)?);
        (self.poll_registry).register(&mut listener, FIRST_BACKHAUL_TOKEN, Interest::READABLE)?;
        self.listeners.push(listener);
        Ok(())
    }

    /// Returns the first listener's address.
    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.listeners[0].local_addr()
    }

    /// Records the readiness of a token from [`FIRST_BACKHAUL_TOKEN`] upwards.
    pub fn handle_event(&mut self, event: &mio::event::Event) {
        if event.token() == FIRST_BACKHAUL_TOKEN {
            self.is_listener_ready = true;
            return;
        }
        if event.token() == DEFERRED_QUEUE_TOKEN {
            return self.poll_deferred_peers();
        }
        let id = event.token().0 as ConnectionId;
        if let Some(link) = self.links.get_mut(&id) {
            link.connection.record_readiness(event);
            self.schedule_link(id);
        }
    }

    /// Passes on each peer's messages for one quantum of bytes or of time, so a
    /// flooding peer cannot starve the others. Also accepts connections and advances handshakes.
    pub fn receive_messages(&mut self, mut handle_message: impl FnMut(PeerId, &[u8])) {
        self.accept_connections();
        for _ in 0..self.read_queue.len() {
            let Some(id) = self.read_queue.pop_front() else {
                break;
            };
            match self.read_link(id, &mut handle_message) {
                Ok(()) => self.schedule_link(id),
                Err(error) => self.close_link(id, &error),
            }
        }
    }

    /// Returns whether [`Self::receive_messages`] left input unread.
    pub fn has_unread_messages(&self) -> bool {
        !self.read_queue.is_empty()
    }

    /// Returns a peer whose connection or dial has failed, or for which a message was dropped.
    /// [`Self::receive_messages`] passes on none of its messages until this has returned it.
    pub fn poll_unreachable_peer(&mut self) -> Option<PeerId> {
        self.unreachable_peers.pop_first()
    }

    /// Returns the next request, taking readers in turn. A reader that does not take its
    /// responses is not served.
    pub fn poll_request(&mut self) -> Option<ReaderRequest> {
        for _ in 0..self.reader_queue.len() {
            let id = self.reader_queue.pop_front()?;
            let Some(link) = self.links.get_mut(&id) else {
                continue;
            };
            link.is_in_read_queue = false;
            link.has_buffered_messages = link.connection.output.count_bytes() > MAX_QUEUED_BYTES;
            if link.has_buffered_messages {
                continue;
            }
            match read_request(&mut link.connection, &mut self.scratch) {
                Ok(Some((number, message))) => {
                    link.idle_round_count = 0;
                    link.is_in_read_queue = true;
                    self.reader_queue.push_back(id);
                    if let Some(cancelled) = number.get_cancelled() {
                        link.connection.output.cancel_response(cancelled);
                        continue;
                    }
                    let request_id = u64::from(id) << 32 | u64::from(number.0);
                    return Some(ReaderRequest {
                        request_id,
                        message,
                    });
                }
                Ok(None) => self.schedule_link(id),
                Err(error) => self.close_link(id, &error),
            }
        }
        None
    }

    /// Queues a message for `peer_id`, and dials the peer if there is no connection.
    pub fn send_message(&mut self, peer_id: PeerId, class: TrafficClass, message: &[u8]) {
        let peer = self.peers.entry(peer_id).or_default();
        let link = (peer
            .link
            .and_then(|id| Some((id, self.links.get_mut(&id)?))))
        .filter(|(_, link)| link.state == LinkState::Peer(peer_id));
        let (id, queue) = match link {
            Some((id, link)) => (Some(id), &mut link.connection.output.messages),
            None => {
                if peer.link.is_none() {
                    self.waiting_peers.insert(peer_id);
                }
                if peer.is_down(Instant::now()) {
                    self.counters.dropped_messages += 1;
                    self.unreachable_peers.insert(peer_id);
                    return;
                }
                (None, &mut peer.backlog)
            }
        };
        let max_queued_bytes = match class {
            TrafficClass::Save => MAX_QUEUED_BYTES,
            _ => MAX_MESSAGE_BYTES,
        };
        if queue.count_class_bytes(class) > max_queued_bytes || message.len() > MAX_MESSAGE_BYTES {
            self.counters.dropped_messages += 1;
            return self.disconnect_peer(peer_id);
        }
        self.counters.peer_message_bytes += message.len() as u64;
        queue.push_message(class, message);
        if let Some(id) = id {
            self.schedule_output(id);
        }
    }

    /// Queues the response to a request. It is dropped if the reader has disconnected.
    pub fn send_response(&mut self, request_id: u64, message: &[u8]) {
        let id = (request_id >> 32) as ConnectionId;
        if let Some(link) = self
            .links
            .get_mut(&id)
            .filter(|link| link.state == LinkState::Reader)
        {
            (link.connection.output).push_response(RequestNumber(request_id as u32), message);
            self.schedule_output(id);
        }
    }

    /// Writes the queued output with one call per connection, starts dials and enforces timeouts.
    pub fn flush_output(&mut self, now: Instant) {
        let now_s = (now.saturating_duration_since(self.started_at)).as_secs_f64();
        for id in self.scheduler.release_frames(now_s, &mut self.links) {
            self.schedule_writing(id);
        }
        while let Some(id) = self.write_queue.pop() {
            let Some(link) = self.links.get_mut(&id) else {
                continue;
            };
            link.is_in_write_queue = false;
            if let Err(error) = link.connection.write_output() {
                self.close_link(id, &error);
            } else if link.has_buffered_messages
                && link.connection.output.count_bytes() <= MAX_QUEUED_BYTES
            {
                self.schedule_reading(id);
            }
        }
        if now >= self.next_maintenance_at {
            self.next_maintenance_at = now + MAINTENANCE_INTERVAL;
            self.run_maintenance(now);
        }
        self.dial_waiting_peers(now);
    }

    /// Returns how long the event loop may sleep after [`Self::flush_output`]; about 1 s at most.
    pub fn get_poll_timeout(&self, now: Instant) -> Duration {
        if self.is_listener_ready
            || !self.read_queue.is_empty()
            || !self.reader_queue.is_empty()
            || !self.unreachable_peers.is_empty()
        {
            return Duration::ZERO;
        }
        let release_at = (self.scheduler.get_next_timeout())
            .map(|due_s| self.started_at + Duration::from_secs_f64(due_s));
        self.waiting_peers
            .iter()
            .filter_map(|peer_id| self.peers.get(peer_id)?.next_dial_at)
            .chain(release_at)
            .fold(self.next_maintenance_at + MAINTENANCE_SLACK, Instant::min)
            .saturating_duration_since(now)
    }

    /// Collects the counters, with one system call per connection.
    pub fn collect_counters(&self) -> BackhaulCounters {
        let mut counters = self.counters;
        for link in self.links.values() {
            counters.add_traffic(link);
            counters.peer_connections += u64::from(matches!(link.state, LinkState::Peer(_)));
            counters.reader_connections += u64::from(link.state == LinkState::Reader);
        }
        counters.queued_bytes = self.count_queued_bytes() as u64;
        counters
    }

    fn count_queued_bytes(&self) -> usize {
        let backlog_bytes: usize = self.peers.values().map(|peer| peer.backlog.len()).sum();
        backlog_bytes
            + self
                .links
                .values()
                .map(|link| link.connection.count_queued_bytes())
                .sum::<usize>()
    }

    /// Puts a link in the read and write queues that its state calls for.
    fn schedule_link(&mut self, id: ConnectionId) {
        self.schedule_reading(id);
        self.schedule_writing(id);
    }

    fn schedule_reading(&mut self, id: ConnectionId) {
        if let Some(link) = self.links.get_mut(&id)
            && (link.connection.is_readable || link.has_buffered_messages)
            && !std::mem::replace(&mut link.is_in_read_queue, true)
        {
            match link.state {
                LinkState::Reader => self.reader_queue.push_back(id),
                _ => self.read_queue.push_back(id),
            }
        }
    }

    fn schedule_writing(&mut self, id: ConnectionId) {
        if let Some(link) = self.links.get_mut(&id)
            && link.connection.has_pending_output()
            && !std::mem::replace(&mut link.is_in_write_queue, true)
        {
            self.write_queue.push(id);
        }
    }

    /// Has the next flush consider the new output of `id`.
    fn schedule_output(&mut self, id: ConnectionId) {
        if let Some(link) = self.links.get_mut(&id) {
            link.idle_round_count = 0;
            self.scheduler
                .notify_output(id, &mut link.connection.output);
        }
        self.schedule_writing(id);
    }

    fn read_link(
        &mut self,
        id: ConnectionId,
        handle_message: &mut impl FnMut(PeerId, &[u8]),
    ) -> io::Result<()> {
        let Some(link) = self.links.get_mut(&id) else {
            return Ok(());
        };
        link.is_in_read_queue = false;
        if !std::mem::take(&mut link.has_buffered_messages) {
            link.connection.read_input(&mut self.scratch)?;
        }
        if !matches!(link.state, LinkState::Peer(_)) {
            self.advance_handshake(id)?;
        }
        if let Some(link) = self.links.get_mut(&id)
            && let LinkState::Peer(peer_id) = link.state
        {
            if self.unreachable_peers.contains(&peer_id) {
                link.has_buffered_messages = true;
                return Ok(());
            }
            let deadline = Instant::now() + PEER_TIME_QUANTUM;
            while let Some(message) = link.connection.input.pop_message()? {
                link.idle_round_count = 0;
                handle_message(peer_id, message);
                if !link.connection.input.is_drained() && Instant::now() >= deadline {
                    link.has_buffered_messages = true;
                    break;
                }
            }
        }
        Ok(())
    }
}

impl Connections for FxHashMap<ConnectionId, Link> {
    fn poll_connection(&mut self, id: u32) -> Option<(&mut SendQueue, TcpStatistics)> {
        let connection = &mut self.get_mut(&id)?.connection;
        let statistics = connection.read_statistics();
        Some((&mut connection.output, statistics))
    }

    fn get_queue(&mut self, id: u32) -> &mut SendQueue {
        &mut (self
            .get_mut(&id)
            .expect("the connection is open")
            .connection)
            .output
    }

    fn list_peer_statistics(&mut self) -> Vec<TcpStatistics> {
        let peers = (self.values()).filter(|link| matches!(link.state, LinkState::Peer(_)));
        peers
            .map(|link| link.connection.read_statistics())
            .collect()
    }
}

impl Link {
    fn register_socket(&mut self, id: ConnectionId, registry: &mio::Registry) -> io::Result<()> {
        let interest = Interest::READABLE | Interest::WRITABLE;
        registry.register(&mut self.connection.socket, Token(id as usize), interest)
    }
}

/// Takes a buffered request, or else reads one quantum and tries again.
fn read_request(
    connection: &mut Connection,
    scratch: &mut [u8],
) -> io::Result<Option<(RequestNumber, Vec<u8>)>> {
    if let Some(request) = connection.input.pop_numbered_message()? {
        return Ok(Some(request));
    }
    connection.read_input(scratch)?;
    connection.input.pop_numbered_message()
}

fn lock_directory(directory: &RwLock<Directory>) -> RwLockReadGuard<'_, Directory> {
    directory
        .read()
        .expect("the directory lock is never held across a panic")
}
