//! The simulated radio: a UDP socket with optional loss.

use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use anyhow::{Context, Result};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;

/// Acks of many sensors arrive in bursts. The kernel may grant less.
const RECEIVE_BUFFER_BYTES: usize = 16 << 20;

pub(crate) struct Radio {
    socket: UdpSocket,
    is_ipv6: bool,
    loss: f64,
    rng: SmallRng,
}

impl Radio {
    /// Binds a socket that reaches all `relays`, on loopback if they are all there.
    pub fn bind<'a>(
        relays: impl Iterator<Item = &'a SocketAddr> + Clone,
        loss: f64,
    ) -> Result<Self> {
        let is_ipv6 = relays.clone().any(SocketAddr::is_ipv6);
        let is_local =
            (relays.clone()).all(|relay| relay.ip().is_loopback() && relay.is_ipv6() == is_ipv6);
        let ip: IpAddr = match (is_ipv6, is_local) {
            (false, true) => Ipv4Addr::LOCALHOST.into(),
            (false, false) => Ipv4Addr::UNSPECIFIED.into(),
            (true, true) => Ipv6Addr::LOCALHOST.into(),
            (true, false) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let socket = UdpSocket::bind((ip, 0))
            .with_context(|| format!("cannot bind a UDP socket on {ip}"))?;
        socket.set_nonblocking(true)?;
        // A smaller buffer only causes retransmissions.
        let _ = rustix::net::sockopt::set_socket_recv_buffer_size(&socket, RECEIVE_BUFFER_BYTES);
        Ok(Self {
            socket,
            is_ipv6,
            loss,
            rng: SmallRng::from_os_rng(),
        })
    }

    fn is_lost(&mut self) -> bool {
        self.loss > 0.0 && self.rng.random_bool(self.loss)
    }

    /// Sends a frame. A send error, such as an unreachable network, is a lost frame.
    pub fn send(&mut self, frame: &[u8], mut relay: SocketAddr) {
        if let (IpAddr::V4(ip), true) = (relay.ip(), self.is_ipv6) {
            relay.set_ip(ip.to_ipv6_mapped().into());
        }
        if !self.is_lost() {
            let _ = self.socket.send_to(frame, relay);
        }
    }

    /// Returns the length of the next datagram, or `None` if there is none.
    pub fn receive(&mut self, buffer: &mut [u8]) -> Result<Option<usize>> {
        loop {
            match self.socket.recv(buffer) {
                Ok(_) if self.is_lost() => {}
                Ok(length) => return Ok(Some(length)),
                Err(error) => match error.kind() {
                    ErrorKind::WouldBlock => return Ok(None),
                    ErrorKind::Interrupted | ErrorKind::ConnectionRefused => {}
                    _ => return Err(error).context("cannot receive from the UDP socket"),
                },
            }
        }
    }

    /// Waits for a datagram, a signal or `timeout`.
    pub fn wait(&self, timeout: Duration) -> Result<()> {
        let timeout = Timespec::try_from(timeout)?;
        match poll(
            &mut [PollFd::new(&self.socket, PollFlags::IN)],
            Some(&timeout),
        ) {
            Ok(_) | Err(Errno::INTR) => Ok(()),
            Err(error) => Err(error).context("cannot poll the UDP socket"),
        }
    }
}
