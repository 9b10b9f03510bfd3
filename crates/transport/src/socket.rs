//! TCP socket options and statistics.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

/// A connection fails when sent data stays unacknowledged for this long, or for
/// [`UNACKNOWLEDGED_DATA_ROUND_TRIPS`] if that is longer. Without the limit, TCP's exponential
/// backoff would keep a link silent for minutes after a partition has healed.
const UNACKNOWLEDGED_DATA_TIMEOUT: Duration = Duration::from_secs(8);
/// Allows for four losses of one segment.
const UNACKNOWLEDGED_DATA_ROUND_TRIPS: u32 = 20;
/// How long a dial waits for the first byte from one address.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(6);
/// Allows for three round trips over a satellite, with losses.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(3);
const LISTEN_BACKLOG: i32 = 1024;

/// Binds a non-blocking listener that a restarted process can bind again at once.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}

/// Disables Nagle's algorithm and enables the detection of silent partitions. Call it again after
/// the handshake, when the round trip is known.
pub(crate) fn configure_stream(socket: SockRef<'_>) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    {
        let round_trip = read_statistics(&*socket).unwrap_or_default().min_round_trip;
        let timeout = UNACKNOWLEDGED_DATA_TIMEOUT.max(round_trip * UNACKNOWLEDGED_DATA_ROUND_TRIPS);
        socket.set_tcp_user_timeout(Some(timeout))?;
        // CUBIC takes random loss for congestion. A kernel without BBR keeps its default.
        let _ = socket.set_tcp_congestion(b"bbr");
    }
    let keepalive = TcpKeepalive::new()
        .with_time(KEEPALIVE_IDLE_TIME)
        .with_interval(KEEPALIVE_INTERVAL)
        .with_retries(3);
    socket.set_tcp_keepalive(&keepalive)
}

/// What the kernel knows about the sending side of a connection.
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpStatistics {
    /// The bytes that are acknowledged, cumulatively or selectively.
    pub delivered_bytes: u64,
    /// Zero until it has been measured.
    pub min_round_trip: Duration,
    /// The smoothed round trip.
    pub round_trip: Duration,
    /// The time since data was last sent, which is about the age of `round_trip`.
    pub idle_time: Duration,
    /// Includes pure acknowledgements and retransmissions.
    pub sent_segment_count: u64,
}

/// Reads `TCP_INFO`. Returns `None` if the kernel does not report all fields.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub fn read_statistics(socket: &impl std::os::fd::AsRawFd) -> Option<TcpStatistics> {
    // Offsets in `struct tcp_info`, to which the kernel only appends.
    const SND_MSS: usize = 16;
    const SACKED: usize = 28;
    const LAST_DATA_SENT: usize = 44;
    const RTT: usize = 68;
    const BYTES_ACKED: usize = 120;
    const SEGS_OUT: usize = 136;
    const MIN_RTT: usize = 148;
    let mut bytes = [0u8; MIN_RTT + 4];
    let mut length = bytes.len() as libc::socklen_t;
    // SAFETY: `bytes` is writable for `length` bytes, and the kernel writes no more than that.
    let result = unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            bytes.as_mut_ptr().cast(),
            &mut length,
        )
    };
    if result != 0 || length as usize != bytes.len() {
        return None;
    }
    let read_field = |offset: usize| Some(u32::from_ne_bytes(*bytes[offset..].first_chunk()?));
    let segment_bytes = u64::from(read_field(SND_MSS)?);
    let acknowledged_bytes = u64::from_ne_bytes(*bytes[BYTES_ACKED..].first_chunk()?);
    let min_round_trip_us = read_field(MIN_RTT).filter(|value| *value != u32::MAX);
    Some(TcpStatistics {
        delivered_bytes: acknowledged_bytes + u64::from(read_field(SACKED)?) * segment_bytes,
        min_round_trip: Duration::from_micros(min_round_trip_us.unwrap_or(0).into()),
        round_trip: Duration::from_micros(read_field(RTT)?.into()),
        idle_time: Duration::from_millis(read_field(LAST_DATA_SENT)?.into()),
        sent_segment_count: read_field(SEGS_OUT)?.into(),
    })
}

/// Returns `None`: only Linux reports the statistics.
#[cfg(not(target_os = "linux"))]
pub fn read_statistics<T>(_socket: &T) -> Option<TcpStatistics> {
    None
}
