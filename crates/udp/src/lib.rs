//! A non-blocking UDP socket that batches system calls with `recvmmsg` and segmentation offload.
//! Each datagram is still a separate packet on the network.

use std::io::{self, ErrorKind, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};

/// Buffers per `recvmmsg` call.
const BUFFER_COUNT: usize = 32;
/// Receive offload can put many datagrams in one buffer. Untouched pages are not resident.
const BUFFER_BYTES: usize = 64 << 10;
/// The most payload in one call with segmentation offload.
const MAX_TRANSMIT_BYTES: usize = 60_000;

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
        let filled_buffers = metadata
            .into_iter()
            .zip(self.receive_buffers.chunks_exact(BUFFER_BYTES));
        filled_buffers
            .take(result.unwrap_or(0))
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
    /// their order can change. A datagram that the socket does not take is lost.
    pub fn flush_datagrams(&mut self) -> SendTotals {
        let mut totals = SendTotals::default();
        let get_key = |(destination, range): &(SocketAddr, Range<usize>)| {
            (range.len(), destination.port(), *destination)
        };
        self.queue.sort_by_key(get_key);
        for group in self
            .queue
            .chunk_by(|first, second| get_key(first) == get_key(second))
        {
            let (length, _, destination) = get_key(&group[0]);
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
                let transmit = Transmit {
                    destination,
                    ecn: None,
                    contents: &self.transmit_buffer,
                    segment_size: (batch.len() > 1).then_some(length),
                    src_ip: None,
                };
                if self
                    .state
                    .try_send((&self.socket).into(), &transmit)
                    .is_ok()
                {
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
}
