//! The UDP socket for radio bridges and packet forwarders, and its counters.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Interest, Token};
use pastnet_notary::{FORWARDER_IP, FatalError, Now};
use pastnet_protocol::{Frame, MAX_FRAME_BYTES};
use pastnet_udp::BatchSocket;

use crate::Clock;
use crate::forwarder::{Forwarders, is_forwarder_datagram};
use crate::report::RadioCounters;

/// The kernel caps this at `net.core.rmem_max` and drops what exceeds it; sensors retransmit.
const SOCKET_BUFFER_BYTES: usize = 2 << 20;
/// While only a few frames arrive, which wait for a batch window anyway, the socket is polled this
/// many times per window instead of waking the station for each.
const POLLS_PER_WINDOW: u64 = 5;
const MAX_POLLED_FRAMES: usize = 24;
const MAX_POLLED_FRAME_BYTES: usize = 256;

pub(crate) struct Radio {
    pub socket: BatchSocket,
    pub counters: RadioCounters,
    pub forwarders: Forwarders,
    token: Token,
    poll_interval: Duration,
    /// When to read next, while the socket is not in the event queue.
    poll_at: Option<Instant>,
    /// Since the last [`Self::update_polling`]. Any other datagram counts as too many.
    batched_frame_count: usize,
}

impl Radio {
    pub fn bind(
        address: SocketAddr,
        batch_window_ms: u64,
        registry: &mio::Registry,
        token: Token,
    ) -> io::Result<Self> {
        let socket = BatchSocket::bind(address, SOCKET_BUFFER_BYTES)?;
        registry.register(
            &mut SourceFd(&socket.as_fd().as_raw_fd()),
            token,
            Interest::READABLE,
        )?;
        Ok(Self {
            socket,
            counters: RadioCounters::default(),
            forwarders: Forwarders::default(),
            token,
            poll_interval: Duration::from_millis(batch_window_ms / POLLS_PER_WINDOW),
            poll_at: None,
            batched_frame_count: 0,
        })
    }

    /// Switches between polling and readiness events, by what has arrived since the last call.
    pub fn update_polling(&mut self, registry: &mio::Registry, now: Instant) -> io::Result<()> {
        let poll_at = match std::mem::take(&mut self.batched_frame_count) {
            0 => self.poll_at.filter(|poll_at| *poll_at > now),
            1..=MAX_POLLED_FRAMES => Some(now + self.poll_interval),
            _ => None,
        };
        let source = &mut SourceFd(&self.socket.as_fd().as_raw_fd());
        match (std::mem::replace(&mut self.poll_at, poll_at), poll_at) {
            (None, Some(_)) => registry.deregister(source),
            (Some(_), None) => registry.register(source, self.token, Interest::READABLE),
            _ => Ok(()),
        }
    }

    /// Returns the time until the socket must be read, or `None` if an event will announce that.
    pub fn get_poll_timeout(&self, now: Instant) -> Option<Duration> {
        (self.poll_at).map(|poll_at| poll_at.saturating_duration_since(now))
    }

    /// Makes one system call, reads the clock, and passes on the frames that arrived directly or
    /// through a packet forwarder. Returns false if there was no datagram.
    pub fn receive_frames(
        &mut self,
        clock: &impl Clock,
        mut use_frame: impl FnMut(Now, SocketAddr, &[u8]) -> Result<(), FatalError>,
    ) -> Result<bool, FatalError> {
        let mut datagrams = self.socket.receive_datagrams().peekable();
        let has_datagrams = datagrams.peek().is_some();
        let now = clock.get_now();
        for (source, datagram) in datagrams {
            self.counters.received_datagrams += 1;
            self.counters.received_bytes += datagram.len() as u64;
            if self.batched_frame_count <= MAX_POLLED_FRAMES {
                self.batched_frame_count += match is_batched_frame(datagram) {
                    true => 1,
                    false => MAX_POLLED_FRAMES + 1,
                };
            }
            if is_forwarder_datagram(datagram) {
                for (address, frame) in
                    (self.forwarders).handle_datagram(now.monotonic_ms, source, datagram)
                {
                    use_frame(now, address, &frame)?;
                }
            } else if datagram.len() <= MAX_FRAME_BYTES && source.ip() != FORWARDER_IP {
                use_frame(now, source, datagram)?;
            }
        }
        Ok(has_datagrams)
    }

    /// Queues a reply for the source of a frame.
    pub fn queue_reply(&mut self, clock: &impl Clock, destination: SocketAddr, datagram: &[u8]) {
        if destination.ip() == FORWARDER_IP {
            (self.forwarders).send_reply(clock.get_now().monotonic_ms, destination, datagram);
        } else {
            self.socket.queue_datagram(destination, datagram);
        }
    }

    /// Sends the queued datagrams.
    pub fn flush_datagrams(&mut self) {
        for (destination, datagram) in self.forwarders.outputs.drain(..) {
            self.socket.queue_datagram(destination, &datagram);
        }
        let totals = self.socket.flush_datagrams();
        self.counters.sent_datagrams += totals.sent_datagrams;
        self.counters.sent_bytes += totals.sent_bytes;
        self.counters.failed_sends += totals.failed_datagrams;
    }
}

/// Returns false for what must not wait: a forwarder's datagram, whose receive windows are fixed,
/// and the frames for which an origin ends its batch window early.
fn is_batched_frame(datagram: &[u8]) -> bool {
    datagram.len() < MAX_POLLED_FRAME_BYTES
        && !is_forwarder_datagram(datagram)
        && Frame::parse(datagram).is_ok_and(|frame| !frame.is_empty())
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;
    use crate::SystemClock;

    const POLL_INTERVAL: Duration = Duration::from_millis(200);
    /// The vectors `compact_frame`, `empty_frame` and `streamed_frame` of `docs/spec/radio-protocol.md`.
    const REQUEST_FRAME: &[u8] = b"\x43\x2a\x2a\x07\x08\x00\x00\x30\x28\x44\x0c\x52\xa4\
        \x09\x2a\x41\xe1\x60\x44\xf4\x68\x7b\x41\xc6\x4b\xf7";
    const EMPTY_FRAME: &[u8] = b"\x63\x95\x03\xa0\x02\x08\x01\x73\x42\x64\x92";
    const STREAMED_FRAME: &[u8] = b"\x83\x2a\x2a\x07\x08\x00\x00\x30\x28\x44\x0c\x3a\x52\xa4\
        \x09\x2a\x41\xe1\x60\x44\xf4\x68\x7b\x8c\xef\x24\x6b";

    #[test]
    fn only_batched_frames_suspend_the_events() {
        let mut poll = mio::Poll::new().unwrap();
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = "127.0.0.1:0".parse().unwrap();
        let mut radio = Radio::bind(address, 1000, poll.registry(), Token(0)).unwrap();
        let socket = UdpSocket::from(radio.socket.as_fd().try_clone_to_owned().unwrap());
        sender.connect(socket.local_addr().unwrap()).unwrap();
        let start = Instant::now();
        // Returns whether `datagram` caused an event, and whether the socket is polled after it.
        let mut deliver_datagram = |datagram: &[u8], elapsed: Duration| {
            if !datagram.is_empty() {
                sender.send(datagram).unwrap();
            }
            let mut events = mio::Events::with_capacity(1);
            poll.poll(&mut events, Some(POLL_INTERVAL)).unwrap();
            (radio.receive_frames(&SystemClock::default(), |_, _, _| Ok(()))).unwrap();
            radio
                .update_polling(poll.registry(), start + elapsed)
                .unwrap();
            (!events.is_empty(), radio.poll_at.is_some())
        };
        let zero = Duration::ZERO;
        assert_eq!(deliver_datagram(STREAMED_FRAME, zero), (true, true));
        assert_eq!(deliver_datagram(STREAMED_FRAME, zero), (false, true));
        assert_eq!(deliver_datagram(b"other", zero), (false, false));
        assert_eq!(deliver_datagram(REQUEST_FRAME, zero), (true, true));
        assert_eq!(deliver_datagram(EMPTY_FRAME, zero), (false, false));
        assert_eq!(deliver_datagram(STREAMED_FRAME, zero), (true, true));
        assert_eq!(deliver_datagram(b"", zero), (false, true));
        assert_eq!(deliver_datagram(b"", POLL_INTERVAL), (false, false));
        assert_eq!(deliver_datagram(b"other", POLL_INTERVAL), (true, false));
    }
}
