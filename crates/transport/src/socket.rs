//! TCP socket options and statistics.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

/// A connection fails when sent data stays unacknowledged for this long. Without the limit, TCP's
/// exponential backoff would keep a link silent for minutes after a partition has healed.
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED_DATA_TIMEOUT: Duration = Duration::from_secs(8);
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

/// Disables Nagle's algorithm and enables the detection of silent partitions.
pub(crate) fn configure_stream(socket: SockRef<'_>) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_DATA_TIMEOUT))?;
    let keepalive = TcpKeepalive::new()
        .with_time(KEEPALIVE_IDLE_TIME)
        .with_interval(KEEPALIVE_INTERVAL)
        .with_retries(3);
    socket.set_tcp_keepalive(&keepalive)
}

/// Returns the TCP segments sent, pure acknowledgements and retransmissions included.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub(crate) fn count_sent_segments(socket: &impl std::os::fd::AsRawFd) -> u64 {
    // The offset of `tcpi_segs_out` in `struct tcp_info`, to which the kernel only appends.
    const SEGMENTS_OUT_INDEX: usize = 136 / size_of::<u32>();
    let mut fields = [0u32; SEGMENTS_OUT_INDEX + 1];
    let mut length = size_of_val(&fields) as libc::socklen_t;
    // SAFETY: `fields` is writable for `length` bytes, and the kernel writes no more than that.
    // On failure it stays zeroed.
    unsafe {
        let pointer = fields.as_mut_ptr().cast();
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            pointer,
            &mut length,
        );
    }
    fields[SEGMENTS_OUT_INDEX].into()
}

/// Returns 0: only Linux reports the TCP segments sent.
#[cfg(not(target_os = "linux"))]
pub(crate) fn count_sent_segments<T>(_socket: &T) -> u64 {
    0
}
