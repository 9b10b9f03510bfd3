//! Ends the connection of a client that has stopped reading.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use pastnet_transport::read_statistics;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

/// How often a blocked write checks for progress within one timeout.
const CHECKS_PER_TIMEOUT: u32 = 60;

/// A stream whose writes fail once they have been blocked, and nothing was delivered, for `timeout`.
pub struct WriteTimeout {
    stream: TcpStream,
    timeout: Duration,
    blocked_write: Option<BlockedWrite>,
}

/// A write stays blocked until a third of the send buffer is free, which takes a slow client minutes.
struct BlockedWrite {
    check_timer: Pin<Box<Sleep>>,
    delivered_bytes: Option<u64>,
    last_progress_at: Instant,
}

impl WriteTimeout {
    pub fn new(stream: TcpStream, timeout: Duration) -> Self {
        Self {
            stream,
            timeout,
            blocked_write: None,
        }
    }

    fn poll_with_timeout(
        &mut self,
        context: &mut Context<'_>,
        write: impl FnOnce(Pin<&mut TcpStream>, &mut Context<'_>) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        if let Poll::Ready(result) = write(Pin::new(&mut self.stream), context) {
            self.blocked_write = None;
            return Poll::Ready(result);
        }
        let check_interval = self.timeout / CHECKS_PER_TIMEOUT;
        let read_delivered_bytes = || read_statistics(&self.stream).map(|it| it.delivered_bytes);
        let blocked = self.blocked_write.get_or_insert_with(|| BlockedWrite {
            check_timer: Box::pin(sleep(check_interval)),
            delivered_bytes: read_delivered_bytes(),
            last_progress_at: Instant::now(),
        });
        loop {
            ready!(blocked.check_timer.as_mut().poll(context));
            let (now, delivered_bytes) = (Instant::now(), read_delivered_bytes());
            if delivered_bytes > blocked.delivered_bytes {
                (blocked.last_progress_at, blocked.delivered_bytes) = (now, delivered_bytes);
            } else if now - blocked.last_progress_at >= self.timeout {
                let message = format!("the client has read nothing for {:?}", self.timeout);
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, message)));
            }
            blocked.check_timer.as_mut().reset(now + check_interval);
        }
    }
}

impl AsyncRead for WriteTimeout {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

/// Flushing and shutting down a socket never block.
impl AsyncWrite for WriteTimeout {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_with_timeout(context, |stream, context| stream.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_with_timeout(context, |stream, context| {
            stream.poll_write_vectored(context, slices)
        })
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpSocket;

    use super::*;

    #[tokio::test]
    async fn write_stays_pending_if_the_client_reads_a_small_part_of_the_send_buffer() {
        let timeout = Duration::from_millis(100);
        let (server, client) = (TcpSocket::new_v4().unwrap(), TcpSocket::new_v4().unwrap());
        server.set_send_buffer_size(200_000).unwrap();
        client.set_recv_buffer_size(4096).unwrap();
        server.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let listener = server.listen(1).unwrap();
        let address = listener.local_addr().unwrap();
        let mut client = client.connect(address).await.unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        stream.writable().await.unwrap();
        while stream.try_write(&[0; 4096]).is_ok() {}
        let mut stream = WriteTimeout::new(stream, timeout);
        for _ in 0..2 {
            assert!(stream.write(&[0]).now_or_never().is_none());
            client.read_exact(&mut [0; 20_000]).await.unwrap();
            sleep(2 * timeout).await;
        }
        assert!(stream.write(&[0]).now_or_never().is_none());
        let error = stream.write(&[0]).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
    }
}
