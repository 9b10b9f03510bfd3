//! The UDP socket of the radio bridge, its counters, and when it is read.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};

use mio::unix::SourceFd;
use mio::{Interest, Token};
use pastnet_notary::{Now, Tuning};
use pastnet_protocol::MAX_FRAME_BYTES;
use pastnet_udp::BatchSocket;

use crate::read_schedule::ReadSchedule;
use crate::report::RadioCounters;

pub(crate) const RADIO_TOKEN: Token = Token(0);
/// The kernel caps this at `net.core.rmem_max` and drops what exceeds it; sensors retransmit.
const SOCKET_BUFFER_BYTES: usize = 2 << 20;

pub(crate) struct Radio {
    pub socket: BatchSocket,
    pub counters: RadioCounters,
    schedule: ReadSchedule,
    /// Whether a datagram wakes the event loop.
    is_registered: bool,
}

impl Radio {
    /// Binds the socket. [`Self::update_schedule`] registers it.
    pub fn bind(address: SocketAddr, tuning: Tuning) -> io::Result<Self> {
        Ok(Self {
            socket: BatchSocket::bind(address, SOCKET_BUFFER_BYTES)?,
            counters: RadioCounters::default(),
            schedule: ReadSchedule::new(tuning),
            is_registered: false,
        })
    }

    /// Chooses between reading on arrival and on a timer, and returns the timer's monotonic time.
    pub fn update_schedule(
        &mut self,
        now: Now,
        registry: &mio::Registry,
    ) -> io::Result<Option<u64>> {
        let read_at_ms = self.schedule.plan_read(now, self.counters);
        let source = &mut SourceFd(&self.socket.as_fd().as_raw_fd());
        match (
            read_at_ms,
            std::mem::replace(&mut self.is_registered, read_at_ms.is_none()),
        ) {
            (None, false) => registry.register(source, RADIO_TOKEN, Interest::READABLE)?,
            (Some(_), true) => registry.deregister(source)?,
            _ => {}
        }
        Ok(read_at_ms)
    }

    /// Marks the socket as readable if its timer is due.
    pub fn handle_timeout(&mut self, now: Now) {
        self.socket.is_readable |= self.schedule.take_due_read(now);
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
