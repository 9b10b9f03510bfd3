//! A non-blocking UDP socket that batches system calls with `recvmmsg` and segmentation offload.
//! Each datagram is still a separate packet on the network.
//!
//! A socket that is bound to all of a host's addresses answers each peer from the address to which
//! that peer last sent, because a connected socket, a NAT or a firewall drops any other reply.

use std::collections::HashMap;
use std::io::{self, ErrorKind, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};

use pastnet_protocol::Fragment;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};

/// Buffers per `recvmmsg` call.
const BUFFER_COUNT: usize = 32;
/// Receive offload can put many datagrams in one buffer. Untouched pages are not resident.
const BUFFER_BYTES: usize = 64 << 10;
/// The most payload in one call with segmentation offload.
const MAX_TRANSMIT_BYTES: usize = 60_000;

/// A peer's reply address is kept until at least this many other peers have sent a datagram.
const PEERS_PER_GENERATION: usize = 65_536;

/// The local address to which each recent peer sent, in two generations of bounded size.
#[derive(Default)]
struct ReplyAddresses {
    current: HashMap<SocketAddr, IpAddr>,
    previous: HashMap<SocketAddr, IpAddr>,
}

impl ReplyAddresses {
    fn insert(&mut self, peer: SocketAddr, local_ip: IpAddr) {
        if self.current.len() >= PEERS_PER_GENERATION {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.insert(peer, local_ip);
    }

    fn get(&self, peer: &SocketAddr) -> Option<IpAddr> {
        self.current
            .get(peer)
            .or_else(|| self.previous.get(peer))
            .copied()
    }
}

/// The totals of one [`BatchSocket::flush_datagrams`].
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct SendTotals {
    pub sent_datagrams: u64,
    pub sent_bytes: u64,
    pub failed_datagrams: u64,
}

/// A bound socket and its queue of outgoing datagrams.
pub struct BatchSocket {
    socket: UdpSocket,
    state: UdpSocketState,
    /// Whether the socket may hold unread datagrams. The owner sets it on a readiness event.
    pub is_readable: bool,
    /// `None` if the socket is bound to one address.
    reply_addresses: Option<ReplyAddresses>,
    receive_buffers: Box<[u8]>,
    /// Destinations and ranges of `queued_bytes`.
    queue: Vec<(SocketAddr, Range<usize>)>,
    queued_bytes: Vec<u8>,
    transmit_buffer: Vec<u8>,
}

impl BatchSocket {
    /// Binds `address` and asks for kernel buffers of `socket_buffer_bytes`. The kernel may grant
    /// less, and drops the datagrams that exceed them.
    pub fn bind(address: SocketAddr, socket_buffer_bytes: usize) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        // Linux caps the sizes silently; other systems refuse, and then the defaults apply.
        let _ = state.set_recv_buffer_size((&socket).into(), socket_buffer_bytes);
        let _ = state.set_send_buffer_size((&socket).into(), socket_buffer_bytes);
        Ok(Self {
            socket,
            state,
            is_readable: false,
            reply_addresses: address.ip().is_unspecified().then(ReplyAddresses::default),
            receive_buffers: vec![0; BUFFER_COUNT * BUFFER_BYTES].into(),
            queue: Vec::new(),
            queued_bytes: Vec::new(),
            transmit_buffer: Vec::new(),
        })
    }

    /// The bound address.
    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Makes one system call, updates `is_readable`, and returns the datagrams with their sources.
    pub fn receive_datagrams(&mut self) -> impl Iterator<Item = (SocketAddr, &[u8])> {
        let mut metadata = [RecvMeta::default(); BUFFER_COUNT];
        let mut chunks = self.receive_buffers.chunks_exact_mut(BUFFER_BYTES);
        let mut buffers: [IoSliceMut<'_>; BUFFER_COUNT] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let result = self
            .state
            .recv((&self.socket).into(), &mut buffers, &mut metadata);
        self.is_readable = match &result {
            Ok(buffer_count) => *buffer_count == quinn_udp::BATCH_SIZE.min(BUFFER_COUNT),
            Err(error) => error.kind() != ErrorKind::WouldBlock,
        };
        let buffer_count = result.unwrap_or(0);
        if let Some(reply_addresses) = &mut self.reply_addresses {
            for metadata in &metadata[..buffer_count] {
                if let Some(local_ip) = metadata.dst_ip {
                    reply_addresses.insert(metadata.addr, local_ip);
                }
            }
        }
        let filled_buffers = metadata
            .into_iter()
            .zip(self.receive_buffers.chunks_exact(BUFFER_BYTES));
        filled_buffers
            .take(buffer_count)
            .flat_map(|(metadata, buffer)| {
                let datagrams = buffer[..metadata.len].chunks(metadata.stride.max(1));
                datagrams.map(move |datagram| (metadata.addr, datagram))
            })
    }

    /// Queues a datagram until [`Self::flush_datagrams`].
    pub fn queue_datagram(&mut self, destination: SocketAddr, datagram: &[u8]) {
        let start = self.queued_bytes.len();
        self.queued_bytes.extend_from_slice(datagram);
        self.queue
            .push((destination, start..self.queued_bytes.len()));
    }

    /// Sends the queued datagrams, with one call for those of equal destination and length, so
    /// their order can change. Fragments keep theirs, because a receiver reassembles one datagram per
    /// sensor at a time. A datagram that the socket does not take is lost.
    pub fn flush_datagrams(&mut self) -> SendTotals {
        let mut totals = SendTotals::default();
        let get_key = |(destination, range): &(SocketAddr, Range<usize>)| {
            (range.len(), destination.port(), *destination)
        };
        self.queue.sort_by_cached_key(|entry| {
            let (length, port, destination) = get_key(entry);
            let is_whole = Fragment::parse(&self.queued_bytes[entry.1.clone()]).is_err();
            (is_whole.then_some(length), port, destination)
        });
        for group in self
            .queue
            .chunk_by(|first, second| get_key(first) == get_key(second))
        {
            let (length, _, destination) = get_key(&group[0]);
            let source_ip =
                (self.reply_addresses.as_ref()).and_then(|addresses| addresses.get(&destination));
            let segment_limit = self
                .state
                .max_gso_segments()
                .min(MAX_TRANSMIT_BYTES / length.max(1));
            for batch in group.chunks(segment_limit.max(1)) {
                self.transmit_buffer.clear();
                for (_, range) in batch {
                    self.transmit_buffer
                        .extend_from_slice(&self.queued_bytes[range.clone()]);
                }
                let send_from = |src_ip| {
                    let transmit = Transmit {
                        destination,
                        ecn: None,
                        contents: &self.transmit_buffer,
                        segment_size: (batch.len() > 1).then_some(length),
                        src_ip,
                    };
                    self.state
                        .try_send((&self.socket).into(), &transmit)
                        .is_ok()
                };
                // The kernel refuses a broadcast address, or one that the host has lost, as a source.
                if send_from(source_ip) || source_ip.is_some() && send_from(None) {
                    totals.sent_datagrams += batch.len() as u64;
                    totals.sent_bytes += self.transmit_buffer.len() as u64;
                } else {
                    totals.failed_datagrams += batch.len() as u64;
                }
            }
        }
        self.queue.clear();
        self.queued_bytes.clear();
        totals
    }
}

impl AsFd for BatchSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use pastnet_protocol::{SensorId, split_datagram};

    use super::*;

    #[test]
    fn batching_preserves_datagram_boundaries() {
        let bind = || BatchSocket::bind(([127, 0, 0, 1], 0).into(), 1 << 20).unwrap();
        let (mut sender, mut receiver) = (bind(), bind());
        let expected: Vec<_> = (0..100u8)
            .map(|value| vec![value; 20 + usize::from(value % 3)])
            .collect();
        for datagram in &expected {
            sender.queue_datagram(receiver.get_local_address().unwrap(), datagram);
        }
        assert_eq!(sender.flush_datagrams().sent_datagrams, 100);
        let (mut received, start) = (Vec::new(), Instant::now());
        while received.len() < expected.len() && start.elapsed() < Duration::from_secs(30) {
            received.extend(
                receiver
                    .receive_datagrams()
                    .map(|(_, datagram)| datagram.to_vec()),
            );
        }
        received.sort();
        assert_eq!(received, expected);
    }

    /// Linux routes all of 127.0.0.0/8 to the loopback interface.
    #[cfg(target_os = "linux")]
    #[test]
    fn replies_leave_from_the_address_that_each_request_arrived_on() {
        let mut server = BatchSocket::bind(([0; 4], 0).into(), 1 << 20).unwrap();
        let port = server.get_local_address().unwrap().port();
        // The last request is a broadcast, whose destination cannot be a source.
        let cases = [
            ([127, 0, 0, 2], [127, 0, 0, 2]),
            ([127, 0, 0, 3], [127, 0, 0, 3]),
            ([127, 255, 255, 255], [127, 0, 0, 1]),
        ];
        let clients = cases.map(|(server_ip, expected_ip)| {
            let client = UdpSocket::bind("127.0.0.1:0").unwrap();
            client.set_broadcast(true).unwrap();
            client
                .set_read_timeout(Some(Duration::from_secs(30)))
                .unwrap();
            client
                .send_to(b"frame", SocketAddr::from((server_ip, port)))
                .unwrap();
            (client, SocketAddr::from((expected_ip, port)))
        });
        let (mut sources, start) = (Vec::new(), Instant::now());
        while sources.len() < clients.len() && start.elapsed() < Duration::from_secs(30) {
            sources.extend(server.receive_datagrams().map(|(source, _)| source));
        }
        for source in sources {
            server.queue_datagram(source, b"ack");
        }
        server.flush_datagrams();
        for (client, expected) in clients {
            assert_eq!(client.recv_from(&mut [0; 8]).unwrap(), (3, expected));
        }
    }

    #[test]
    fn fragments_of_successive_datagrams_keep_their_order() {
        let mut sender = BatchSocket::bind(([127, 0, 0, 1], 0).into(), 1 << 20).unwrap();
        let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
        (receiver.set_read_timeout(Some(Duration::from_secs(30)))).unwrap();
        let mut fragments = Vec::new();
        for datagram in [[1; 60], [2; 60]] {
            split_datagram(SensorId(0), &datagram, 0, |fragment| {
                sender.queue_datagram(receiver.local_addr().unwrap(), fragment);
                fragments.push(fragment.to_vec());
            });
        }
        assert_eq!(sender.flush_datagrams().sent_datagrams, 4);
        for expected in fragments {
            let mut buffer = [0; 64];
            let length = receiver.recv(&mut buffer).unwrap();
            assert_eq!(buffer[..length], expected);
        }
    }

    #[test]
    fn reply_addresses_of_old_peers_are_dropped() {
        let get_peer = |number: usize| SocketAddr::from(((number as u32).to_be_bytes(), 1));
        let mut addresses = ReplyAddresses::default();
        for number in 0..=2 * PEERS_PER_GENERATION {
            addresses.insert(get_peer(number), [127, 0, 0, 1].into());
        }
        assert!(addresses.get(&get_peer(PEERS_PER_GENERATION - 1)).is_none());
        assert!(addresses.get(&get_peer(PEERS_PER_GENERATION)).is_some());
    }
}
