//! The UDP socket of the radio bridge and its counters.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};

use mio::unix::SourceFd;
use mio::{Interest, Token};
use pastnet_protocol::MAX_FRAME_BYTES;
use pastnet_udp::BatchSocket;

use crate::report::RadioCounters;

/// The kernel caps this at `net.core.rmem_max` and drops what exceeds it; sensors retransmit.
const SOCKET_BUFFER_BYTES: usize = 2 << 20;

pub(crate) struct Radio {
    pub socket: BatchSocket,
    pub counters: RadioCounters,
}

impl Radio {
    pub fn bind(address: SocketAddr, registry: &mio::Registry, token: Token) -> io::Result<Self> {
        let socket = BatchSocket::bind(address, SOCKET_BUFFER_BYTES)?;
        registry.register(
            &mut SourceFd(&socket.as_fd().as_raw_fd()),
            token,
            Interest::READABLE,
        )?;
        Ok(Self {
            socket,
            counters: RadioCounters::default(),
        })
    }

    /// Makes one system call and returns its datagrams, except those longer than a frame.
    pub fn receive_datagrams(&mut self) -> impl Iterator<Item = (SocketAddr, &[u8])> {
        self.socket.receive_datagrams().filter(|(_, datagram)| {
            self.counters.received_datagrams += 1;
            self.counters.received_bytes += datagram.len() as u64;
            datagram.len() <= MAX_FRAME_BYTES
        })
    }

    /// Sends the queued datagrams.
    pub fn flush_datagrams(&mut self) {
        let totals = self.socket.flush_datagrams();
        self.counters.sent_datagrams += totals.sent_datagrams;
        self.counters.sent_bytes += totals.sent_bytes;
        self.counters.failed_sends += totals.failed_datagrams;
    }
}
