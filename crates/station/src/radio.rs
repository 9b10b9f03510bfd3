//! The UDP socket of the radio bridge, with batched system calls.

use std::io::{self, ErrorKind, IoSliceMut};
use std::net::SocketAddr;

use mio::net::UdpSocket;
use mio::{Interest, Token};
use pastnet_protocol::MAX_FRAME_BYTES;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};

use crate::report::RadioCounters;

/// Buffers per `recvmmsg` call.
const BUFFER_COUNT: usize = 32;
/// Receive offload can put many datagrams in one buffer. Untouched pages are not resident.
const BUFFER_BYTES: usize = 64 << 10;
/// The kernel caps this at `net.core.rmem_max` and drops what exceeds it; sensors retransmit.
const SOCKET_BUFFER_BYTES: usize = 2 << 20;
/// The most payload in one call with segmentation offload.
const MAX_TRANSMIT_BYTES: usize = 60_000;

pub(crate) struct Radio {
    socket: UdpSocket,
    state: UdpSocketState,
    /// Whether the socket may hold unread datagrams.
    pub is_readable: bool,
    receive_buffers: Box<[u8]>,
    replies: Vec<(SocketAddr, Vec<u8>)>,
    transmit_buffer: Vec<u8>,
    pub counters: RadioCounters,
}

impl Radio {
    pub fn bind(address: SocketAddr, registry: &mio::Registry, token: Token) -> io::Result<Self> {
        let mut socket = UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        registry.register(&mut socket, token, Interest::READABLE)?;
        Ok(Self {
            socket,
            state,
            is_readable: false,
            receive_buffers: vec![0; BUFFER_COUNT * BUFFER_BYTES].into(),
            replies: Vec::new(),
            transmit_buffer: Vec::new(),
            counters: RadioCounters::default(),
        })
    }

    /// Makes one system call and returns its datagrams, except those longer than a frame.
    pub fn receive_datagrams(&mut self) -> impl Iterator<Item = (SocketAddr, &[u8])> {
        let mut metadata = [RecvMeta::default(); BUFFER_COUNT];
        let mut chunks = self.receive_buffers.chunks_exact_mut(BUFFER_BYTES);
        let mut buffers: [IoSliceMut<'_>; BUFFER_COUNT] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let result = self.state.recv((&self.socket).into(), &mut buffers, &mut metadata);
        self.is_readable = match &result {
            Ok(buffer_count) => *buffer_count == quinn_udp::BATCH_SIZE.min(BUFFER_COUNT),
            Err(error) => error.kind() != ErrorKind::WouldBlock,
        };
        let counters = &mut self.counters;
        let filled_buffers = metadata.into_iter().zip(self.receive_buffers.chunks_exact(BUFFER_BYTES));
        filled_buffers
            .take(result.unwrap_or(0))
            .flat_map(|(metadata, buffer)| {
                let datagrams = buffer[..metadata.len].chunks(metadata.stride.max(1));
                datagrams.map(move |datagram| (metadata.addr, datagram))
            })
            .filter(|(_, datagram)| {
                counters.received_datagrams += 1;
                counters.received_bytes += datagram.len() as u64;
                datagram.len() <= MAX_FRAME_BYTES
            })
    }

    pub fn queue_datagram(&mut self, destination: SocketAddr, datagram: Vec<u8>) {
        self.replies.push((destination, datagram));
    }

    /// Sends the queued datagrams, with one call for those of equal destination and length.
    /// A datagram that the socket does not take is lost, as on the air.
    pub fn flush_datagrams(&mut self) {
        let get_key = |(destination, datagram): &(SocketAddr, Vec<u8>)| (*destination, datagram.len());
        self.replies.sort_by_key(get_key);
        for group in self.replies.chunk_by(|first, second| get_key(first) == get_key(second)) {
            let (destination, length) = get_key(&group[0]);
            let segment_limit = self.state.max_gso_segments().min(MAX_TRANSMIT_BYTES / length.max(1));
            for batch in group.chunks(segment_limit.max(1)) {
                self.transmit_buffer.clear();
                batch.iter().for_each(|(_, datagram)| self.transmit_buffer.extend(datagram));
                let transmit = Transmit {
                    destination,
                    ecn: None,
                    contents: &self.transmit_buffer,
                    segment_size: (batch.len() > 1).then_some(length),
                    src_ip: None,
                };
                if self.state.try_send((&self.socket).into(), &transmit).is_ok() {
                    self.counters.sent_datagrams += batch.len() as u64;
                    self.counters.sent_bytes += self.transmit_buffer.len() as u64;
                } else {
                    self.counters.failed_sends += batch.len() as u64;
                }
            }
        }
        self.replies.clear();
    }
}
